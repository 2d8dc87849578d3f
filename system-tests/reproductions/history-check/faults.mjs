// Faults. Each process runs under its own group id, by which nftables rules in a private network namespace select its connections.
import { execFileSync } from 'node:child_process';
import { readFileSync, rmSync } from 'node:fs';
import * as h from '../harness.mjs';

const ZONE_FAULT_MS = 25_000;
const runNft = script => execFileSync('nft', ['-f', '-'], { input: script });
const getPortRange = member => { const port = Number(member.url.split(':').at(-1)); return member.id.startsWith('node') ? `${port}-${port + 9}` : `${port}-${port + 3}`; };

export async function createFaults(cluster, random, recordFault) {
  const { nodes, coordinators } = cluster;
  const members = [...coordinators, ...nodes];
  members.forEach((member, index) => { member.groupId = 7000 + index; });
  // The lower priority keeps starting JVMs from delaying the pods, which would cause timeouts.
  const startMember = member => h.restartMember(member, ['nice', '-n', '10', 'setpriv', `--regid=${member.groupId}`, '--clear-groups', ...member.command]);
  const stopMember = (member, signal) => h.isRunning(member) ? h.killMember(member, signal) : undefined;
  const sleepBetween = (minMs, maxMs) => h.sleep(random.nextInt(minMs, maxMs));
  const pickMembers = (candidates, count) => candidates.map(member => [random.nextFloat(), member]).sort((left, right) => left[0] - right[0]).slice(0, count).map(pair => pair[1]);
  const listOthers = (candidates, member) => candidates.filter(other => other !== member);
  /** Drops the packets, in the given conntrack directions, of the connections that `source` opens to `ports`. */
  const dropConnections = (source, ports, directions = 'original, reply') =>
    runNft(`add rule inet faults cut meta l4proto tcp ct mark ${source.groupId} ct original proto-dst ${ports} ct direction { ${directions} } drop`);
  const cutLinks = (member, others) => others.forEach(other => { dropConnections(member, getPortRange(other)); dropConnections(other, getPortRange(member)); });
  const cutPods = node => dropConnections(node, `${h.BASE_PORT}-${h.BASE_PORT + 19}`);
  const readClusterStatus = async () => (await h.callApi(`${nodes[0].url}/v1/cluster`, { token: cluster.operatorToken, timeoutMs: 5000 })).json;
  const waitUntilSafe = () => h.waitUntil(async () => { const status = await readClusterStatus(); return status?.nodes?.length === nodes.length && [...status.nodes, ...status.zones ?? []].every(part => part.safeToStop); }, 120_000, 'safeToStop on all nodes');
  /** Returns the nodes in the order in which they become the supervisor, which is that of the last log line with all members. */
  const listSuccession = () => nodes.flatMap(node => readFileSync(node.logFile, 'utf8').match(/^time=.*Members: \[.*\]/gm)).sort()
    .map(line => line.match(/node-\d+/g) ?? []).findLast(ids => ids.length === nodes.length).map(id => nodes.find(node => node.id === id));
  const listZoneMembers = zone => members.filter(member => member.zone === zone);

  async function healCluster() {
    runNft('flush chain inet faults cut');
    members.filter(member => !h.isRunning(member)).forEach(startMember);
    for (const node of nodes) await h.waitUntilReady(node);
  }

  const faults = {
    async kill(node) { await stopMember(node); await sleepBetween(0, 8000); },
    async terminate(node) { await stopMember(node, 'SIGTERM'); },
    pauseShort: node => h.pauseMember(node, random.nextInt(300, 3000)),
    pauseLong: node => h.pauseMember(node, random.nextInt(5000, 20_000)),
    async isolate(node) { cutLinks(node, listOthers(members, node)); cutPods(node); await sleepBetween(2000, 15_000); },
    async cutFromCluster(node) { cutLinks(node, listOthers(members, node)); await sleepBetween(2000, 15_000); },
    async cutFromPeers(node) { cutLinks(node, listOthers(nodes, node)); await sleepBetween(2000, 15_000); },
    async cutFromCoordinators(node) { cutLinks(node, coordinators); await sleepBetween(2000, 15_000); },
    async cutPair(node) { cutLinks(node, pickMembers(listOthers(nodes, node), 1)); await sleepBetween(5000, 25_000); },
    async cutOutgoing(node) { listOthers(nodes, node).forEach(other => dropConnections(node, getPortRange(other))); await sleepBetween(5000, 25_000); },
    async cutIncoming(node) { listOthers(nodes, node).forEach(other => dropConnections(other, getPortRange(node))); await sleepBetween(5000, 25_000); },
    async splitNodes() { const side = pickMembers(nodes, nodes.length >> 1); side.forEach(node => cutLinks(node, nodes.filter(other => !side.includes(other)))); await sleepBetween(5000, 25_000); },
    async dropSentPackets(node) {
      listOthers(members, node).forEach(other => { dropConnections(node, getPortRange(other), 'original'); dropConnections(other, getPortRange(node), 'reply'); });
      await sleepBetween(2000, 15_000);
    },
    async emptyDisk(node) { await waitUntilSafe(); await stopMember(node); rmSync(node.dataDir, { recursive: true }); await healCluster(); await waitUntilSafe(); },
    async oldDisk(node) {
      const copy = `${node.dataDir}.copy`;
      process.kill(node.pid, 'SIGSTOP');
      execFileSync('cp', ['-a', '--sparse=always', node.dataDir, copy]);
      process.kill(node.pid, 'SIGCONT');
      await sleepBetween(3000, 10_000);
      await waitUntilSafe();
      await stopMember(node);
      rmSync(node.dataDir, { recursive: true });
      execFileSync('mv', [copy, node.dataDir]);
      await healCluster();
      await waitUntilSafe();
    },
    async killDuringTakeover(node) { await stopMember(node); await sleepBetween(1200, 4000); await stopMember(pickMembers(listOthers(nodes, node), 1)[0]); await sleepBetween(0, 4000); },
    async pauseDuringTakeover(node) { await stopMember(node); await sleepBetween(1200, 4000); await h.pauseMember(pickMembers(listOthers(nodes, node), 1)[0], random.nextInt(2000, 8000)); },
    async pauseAllNodes() { const durationMs = random.nextInt(2000, 12_000); await Promise.all(nodes.map(node => h.pauseMember(node, durationMs))); },
    async killCoordinator() { await stopMember(random.pickItem(coordinators)); await sleepBetween(0, 5000); await healCluster(); await h.sleep(4000); },
    async emptyCoordinatorDisk() { const coordinator = random.pickItem(coordinators); await stopMember(coordinator); rmSync(coordinator.dataDir, { recursive: true }); await healCluster(); await h.sleep(10_000); },
    pauseCoordinator: () => h.pauseMember(random.pickItem(coordinators), random.nextInt(2000, 10_000)),
    async pauseCoordinatorMajority() { const durationMs = random.nextInt(2000, 12_000); await Promise.all(pickMembers(coordinators, 2).map(member => h.pauseMember(member, durationMs))); },
    async pauseNodesBriefly() { for (let index = 0; index < 12; index++, await sleepBetween(0, 1500)) await h.pauseMember(random.pickItem(nodes), random.nextInt(300, 900)); },
    async cutCoordinator() { const coordinator = random.pickItem(coordinators); cutLinks(coordinator, listOthers(random.pickItem([members, coordinators]), coordinator)); await sleepBetween(3000, 12_000); },
    async killCoordinatorMajority() { await Promise.all(pickMembers(coordinators, 2).map(member => stopMember(member))); await sleepBetween(1000, 15_000); },
    async killNodeAndCoordinator(node) { await Promise.all([node, random.pickItem(coordinators)].map(member => stopMember(member))); await sleepBetween(2000, 8000); },
    async killAllNodes() { await Promise.all(nodes.map(node => stopMember(node))); },
    async killAll() { await Promise.all(members.map(member => stopMember(member))); },
  };

  /** Each gets the nodes in the order of `listSuccession`. */
  const supervisorFaults = {
    async killSupervisor([first]) { await stopMember(first); await sleepBetween(12_000, 18_000); },
    pauseSupervisor: ([first]) => h.pauseMember(first, random.nextInt(1000, 18_000)),
    async cutSupervisor([first]) { cutLinks(first, random.pickItem([coordinators, listOthers(nodes, first)])); await sleepBetween(12_000, 18_000); },
    async killSupervisorAndPauseSuccessor([first, second]) { await stopMember(first); await sleepBetween(0, 1500); await h.pauseMember(second, random.nextInt(2000, 10_000)); },
    async pauseSupervisorDuringJoin([first, second]) { await stopMember(second); startMember(second); await sleepBetween(2000, 6000); await h.pauseMember(first, random.nextInt(3000, 10_000)); },
  };

  /** Each gets the members of one zone, which is safe to stop. */
  const zoneFaults = {
    async killZone(zone) { await Promise.all(zone.map(member => stopMember(member))); await h.sleep(ZONE_FAULT_MS); },
    async terminateZone(zone) { await Promise.all(zone.map(member => stopMember(member, 'SIGTERM'))); await h.sleep(ZONE_FAULT_MS); },
    pauseZone: zone => Promise.all(zone.map(member => h.pauseMember(member, ZONE_FAULT_MS))),
    async cutZone(zone) { zone.forEach(member => cutLinks(member, members.filter(other => !zone.includes(other)))); await h.sleep(ZONE_FAULT_MS); },
    async cutZoneLink(zone) {
      const otherZone = listZoneMembers(random.pickItem(members.filter(other => !zone.includes(other))).zone);
      zone.forEach(member => cutLinks(member, otherZone));
      await h.sleep(ZONE_FAULT_MS);
    },
    async emptyZone(zone) { await zoneFaults.killZone(zone); zone.forEach(member => rmSync(member.dataDir, { recursive: true })); },
  };

  async function injectFault(name) {
    if (name in zoneFaults) await waitUntilSafe();
    const succession = name in supervisorFaults || (name in zoneFaults && random.nextBoolean(0.5)) ? listSuccession() : undefined;
    const node = succession?.[0] ?? random.pickItem(nodes);
    const fault = { name, node: node.id, startMs: Date.now(), exitedBefore: members.filter(member => !h.isRunning(member)).map(member => member.id) };
    recordFault(fault);
    if (name in zoneFaults) {
      // After a failed link, either zone may be removed.
      if (name !== 'cutZoneLink') fault.survivingNodes = nodes.filter(other => other.zone !== node.zone).map(other => other.id);
      await zoneFaults[name](listZoneMembers(node.zone));
    } else {
      await (name in supervisorFaults ? supervisorFaults[name](succession) : faults[name](node));
    }
    fault.healedMs = Date.now();
    await healCluster();
    fault.readyMs = Date.now();
    console.log(`${new Date(fault.startMs).toISOString()} ${name} ${node.id}: ${fault.healedMs - fault.startMs} ms, ready after ${fault.readyMs - fault.healedMs} ms`);
  }

  runNft(`table inet faults {
    chain tag { type filter hook output priority 0; ${members.map(member => `meta skgid ${member.groupId} ct state new ct mark set ${member.groupId};`).join(' ')} }
    chain cut { type filter hook input priority 0; }
  }`);
  await Promise.all(members.map(member => stopMember(member)));
  await healCluster();
  return { faultNames: Object.keys({ ...faults, ...supervisorFaults, ...(nodes[0].zone && zoneFaults) }), injectFault };
}
