import { readUserClaims } from "../../typescript/src/token-claims.js";

const PLACEHOLDER_WEB_ID = "https://alice.example/profile#me";

/** Reads only the documents that can change the answer. */
export const EXAMPLE_RULE = "demand";

const PREFIXES = `PREFIX sn: <https://social.example/ns#>
PREFIX dc: <http://purl.org/dc/terms/>
PREFIX foaf: <http://xmlns.com/foaf/0.1/>
`;

/** Returns the example queries by title. They start at the WebID in `token`. */
export function createExamples(token: string): Record<string, string> {
  const viewer = `<${findWebId(token) ?? PLACEHOLDER_WEB_ID}>`;
  const homepagePattern = `WHERE {
  ${viewer}
    sn:city ?city ; sn:followList ?list .
  ?list sn:follows ?author .
  ?author foaf:name ?authorName ; sn:post ?post .
  ?post sn:mentions ?city ;
    dc:created ?created ; sn:text ?text .
  OPTIONAL {
    { ?post sn:like ?like . ?like sn:likedBy ?liker }
    UNION
    { ?post sn:comment ?comment .
      ?comment sn:text ?commentText }
  }
}`;
  return {
    "Homepage, newest first": `${PREFIXES}
SELECT ?post ?created ?authorName ?text
  ?liker ?comment ?commentText
${homepagePattern}
ORDER BY DESC(?created)`,

    "Top 20 with counts": `${PREFIXES}
SELECT ?post ?created ?authorName ?text
  (COUNT(?liker) AS ?likeCount)
  (COUNT(?commentText) AS ?commentCount)
${homepagePattern}
GROUP BY ?post ?created ?authorName ?text
ORDER BY DESC(?created)
LIMIT 20`,

    "Followed users": `${PREFIXES}
SELECT ?name ?user WHERE {
  ${viewer}
    sn:followList ?list .
  ?list sn:follows ?user .
  ?user foaf:name ?name .
}
ORDER BY ?name`,

    "Profile triples": `SELECT ?predicate ?object WHERE {
  ${viewer}
    ?predicate ?object .
}
ORDER BY ?predicate`,
  };
}

function findWebId(token: string): string | undefined {
  const { webid, sub } = readUserClaims(token);
  return [webid, sub].find((claim) => claim && /^https?:\/\/[^\s<>"{}|^`\\]+$/.test(claim));
}
