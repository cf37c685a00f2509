# All nodes exit when etcd is restored after it was emptied

**Found by** independent model-run tests of the log and of recorded histories.

**Symptom.** The cluster runs on an emptied etcd, which then restarts on its former directories. Each node exits, reporting that the process at its
own address has replaced it. No data is lost.

**Cause.** A registration's generation comes only from etcd, so it restarts at 1. The restored registration of the previous process then looks like a
successor.

**State.** Open. A fix that continues the generation from the node's `catalog` file was written, but never compiled or merged.

**Tests.** `tests/known_bugs/log/older_etcd_makes_all_nodes_exit.py`, `tests/known_bugs/history/restored_etcd_stops_all_nodes.py`, expected to fail.
