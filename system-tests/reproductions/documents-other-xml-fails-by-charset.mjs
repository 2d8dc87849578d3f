// Promises P52, P3; a regression against 6a36ad67. Trigger: XML that is not RDF, with a charset in its Content-Type that is not UTF-8.
// With CONTROL=1, the Content-Type has no charset.
import * as h from './harness.mjs';
import { describeResult, readValues, serveCases } from './documents-support.mjs';

const createType = charset => h.IS_CONTROL ? 'text/xml' : `text/xml; charset=${charset}`;
const CASES = [
  { name: 'a valid sitemap of 21 MB', contentType: createType('ISO-8859-1'), body: `<urlset>${'<url><loc>urn:x:page</loc></url>'.repeat(660_000)}</urlset>` },
  { name: 'a UTF-8 feed labelled us-ascii', contentType: createType('us-ascii'), body: '<?xml version="1.0" encoding="UTF-8"?><rss><title>Café</title></rss>' },
  { name: 'a UTF-8 feed labelled windows-1252', contentType: createType('windows-1252'), body: '<?xml version="1.0" encoding="UTF-8"?><rss><title>“News”</title></rss>' },
];

await h.runScenario(async () => {
  const getUrl = await serveCases(CASES);
  const { nodes } = await h.startCluster();
  const violations = [];
  for (const testCase of CASES) {
    const result = await readValues(nodes[0], getUrl(testCase));
    if (result.entries[0].outcome !== 'not_rdf') violations.push(`${testCase.name}: expected not_rdf, got ${describeResult(result)}`);
  }
  return violations;
});
