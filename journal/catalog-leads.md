# Leads in the catalog that led to no change

| Lead | What was tried | Outcome |
|---|---|---|
| A paused etcd member gives a stale read, and so a false 404 | For 120 s, four clients created, read, dropped and read collections through different nodes, while etcd members were paused 65 times for 0.3 to 2 s. | All 3,328 cycles had the right statuses, and no node logged a falling revision. Not reproduced. |
| A watch from the compacted revision omits a delete event | Reading only. | The deleted keys are leases, placeholders, and the keys of collections that the dropped IDs already list. So a node may count another as live or as the controller until its next periodic read, which delays work. Each change of the catalog reads etcd first. |
| Beyond 2,048 ranges, a returning node keeps the files of dropped collections | [Reproduced](bug-returning-node-keeps-dropped-files.md). | Open. That node cannot tell a dropped collection from one that etcd has lost, so it keeps the files and logs their IDs. An unbounded set would outgrow one etcd value. |
| A node of a new cluster was once unready for 40 s with "etcd's catalog may lack collections" | 60 starts of three new nodes on a loaded machine. | The slowest took 2.8 s. The same message did last [after a forced recovery](bug-returning-nodes-drop-recovered-collection.md), which is fixed. |
