# After a network outage, coordinators stayed absent for up to its length again

- **Found in** [the zone run](../zones-at-full-size.md#the-zone), whose coordinator rejoined 26 s after the network had returned. Script: `operator-coordinator-rejoins-late`.
- **Symptom:** if a majority was cut off, nothing was fetched for that time. Otherwise the ensemble had no spare member.
- **Cause:** ZooKeeper never closes an election's connections, and TCP doubles its gaps between retransmissions. At the end of a cut of 35 s, `ss` showed them established,
  with unsent votes, seven retransmissions and 18 s until the next. ZooKeeper's own repetitions of a vote also double their gaps, up to 60 s.
- **Fix:** a member that has found no leader for 3 s replaces those connections, and again every 3 s (`ReconnectingElection`). Each new connection repeats the last vote, as after any reconnection.

Seconds from the network's return until all three serve, with TLS, on loopback with nftables:

| Cut | Before | After |
| --- | --- | --- |
| All from each other, 30 s | 24.7, 25.9, 25.3; release 0.3.0: 25.2 | 0.5, 0.6, 0.5; with JDK 17: 0.4, 0.5, 0.6 |
| All from each other, 110 s | 105.1 | 0.6 |
| The leader, for 32, 33.5 and 35 s | 24.8, 21.9, 20.3 | 0.4, 0.8, 0.5 |

| Option, judged from ZooKeeper's source | Why not |
| --- | --- |
| `zookeeper.fastleader.maxNotificationInterval` | The repeated votes queue behind the first in the same socket |
| `tcpKeepAlive` | TCP sends no keep-alive while it has unacknowledged data |
| `TCP_USER_TIMEOUT` | ZooKeeper uses the JDK's sockets, which lack that option |

**Cost:** a thread for each election, and two or four connections every 3 s from a member without a leader. It was not run on separate machines.
