# Zones

## Problem

Placement knew only node IDs. With two nodes per machine, both copies of a segment, or two replicas of a log, could share a machine,
and a new log always took the first three IDs, which are typically neighbors. With zones ignored, all four cases of
`ZoneSimulationTest` fail.

## Decisions

**The default zone is the advertised host.** Every node derives it from the registered RPC address, so nodes of release 0.1.0 have a
zone without registering one. The machine's host name would need a new field, and differs between containers anyway.

**Which clusters use zones.** With two copies, a zone holds at most half of all copies, whatever its size.

| Option | 100 + 1 workers | 4 + 4 workers | Chosen |
|---|---|---|---|
| Always spread | One node holds every row, and the larger host's loss still stops the logs | A host's loss loses no segment | No |
| Spread only with three zones | Even | 3 of 7 segments have both copies on one host | No |
| Also with two, if neither has over two thirds | Even | A host's loss loses no segment | Yes |

With three zones the guarantee wins over balance: 8 + 1 + 1 workers hold about 10, 40 and 40 of 160 copies each, and the status says so.
Absent members count in this rule, or an outage would switch it and move data.

**The rebalancer needed its own change.** It filled the emptiest worker and stopped when no move to it existed. In a dominant zone that
worker stays the emptiest forever, so the other zones would never be balanced. Trying every destination costs workers × shards
comparisons per check, 4 million with 1,000 workers. It now skips a zone only if a move exists that the zone alone forbids, so a balanced
cluster costs two passes over the shards.

**The first division** keeps its ring, which gives consecutive shards one first holder. The copies that repeat a zone are all removed
first and then placed by load, so they return to the workers that lost one: 4,000 shards on 1,000 workers in three zones give each 7
to 9 copies, in 0.1 s on a loaded machine including the test's setup. For that, `Placement` now uses hash tables instead of a map keyed by pairs of
strings, and ranks only workers that are not overloaded. Its choices without zones are unchanged.

**Extra copies prefer another zone, but do not require one.** Otherwise, with three zones, the third copy of a hot shard could go only to
one zone, also when that is the overloaded one. Their removal keeps as many zones as possible.

**A log replica moves for its zone only while all three are live**, and never the leader's.

## Not done

A forced recovery picks spare replicas without regard to zones; the controller moves them afterwards. Members of etcd are placed by the operator.
