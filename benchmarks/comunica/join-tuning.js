// Comunica plans joins from the seed's cardinalities, which are mostly 0, and so chooses cross products and nested
// loops. Its configuration cannot prevent that, so this module patches the two actors.
import { ActorRdfJoinMultiSmallest } from "@comunica/actor-rdf-join-inner-multi-smallest";
import { ActorRdfJoinNestedLoop } from "@comunica/actor-rdf-join-inner-nestedloop";

const PROHIBITIVE_COST = { iterations: 1e15, persistedItems: 0, blockingItems: 0, requestTime: 0 };

const { getJoinCoefficients } = ActorRdfJoinNestedLoop.prototype;
ActorRdfJoinNestedLoop.prototype.getJoinCoefficients = async function (...args) {
  return (await getJoinCoefficients.apply(this, args)).map(() => PROHIBITIVE_COST);
};

const { sortJoinEntries } = ActorRdfJoinMultiSmallest.prototype;
ActorRdfJoinMultiSmallest.prototype.sortJoinEntries = async function (...args) {
  return moveConnectedPairFirst(await sortJoinEntries.apply(this, args));
};

function moveConnectedPairFirst(entries) {
  for (const first of entries) {
    const second = entries.find((entry) => entry !== first && haveCommonVariable(first, entry));
    if (second) return [...new Set([first, second, ...entries])];
  }
  return entries;
}

function haveCommonVariable(left, right) {
  const listNames = (entry) => entry.metadata.variables.map(({ variable }) => variable.value);
  return listNames(left).some((name) => listNames(right).includes(name));
}
