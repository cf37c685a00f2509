# A log seems to stall because etcd was emptied after its creation

**Found by** an earlier model-run test, as a lead: etcd is emptied 1 s after a creation, one replica stays down, and the log accepts no write.

**Reproduction.** Three real nodes; a collection is created and written, etcd is killed, and n2 stays down. Each row is one run per listed delay.

| n2 stops | n0 and n1 | etcd | Delay after the creation | Writes |
|---|---|---|---|---|
| Before the creation, or with etcd | Keep running | Emptied | 0 s, 1 s | Continue |
| With etcd | Restart | Emptied | 1 s, 10 s | Stall |
| With etcd | Restart | Intact | 1 s | Stall |
| Before the creation | Restart | Emptied | 0 s | Stall |
| Before the creation | Restart | Emptied | 1 s | Continue |
| Before the creation | Restart | Intact | 0 s, 1 s | Stall |

**Cause.** The emptied etcd was a wrong guess. In each stall, both other replicas had restarted before the log had [excluded](../docs/log.md#exclusion) n2, and `/readyz` said so:
`n0 is restarted, n1 is restarted, n2 is unreachable`. A new log needs about 1 s to exclude a replica that is already down. Without the exclusion, the absent replica may have the only intact copy of a write.

**State.** No separate bug. It is the known issue "A log or etcd can stay down although a majority runs", whose tests show it.
