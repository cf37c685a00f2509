# The rules of admission and memory

These rules stood in the manual at commit `dc660c7`. [Overload](../docs/overload.md) is the current, shorter description.

## The cost of a search

The coordinator estimates each request's *work*, its duration on all cores of the idle cluster, from the queries, the probed and tail rows,
the precision, `k`, and the filter's size and clauses. It corrects the probed rows by those that similar searches of the collection have scanned. It also
estimates the request's memory: its vectors, 128 bytes per hit, and twice its compiled filter. With `include_attributes`, each hit
also counts as the largest record that the schema allows. Large searches wait while the running ones of their size (up to 8 MB, up to 64 MB, or more)
hold 128 MB of such records. For a filter of over 8 clauses, a sample of up to 64 tail rows estimates how many tail rows it is evaluated for.

| | Small: at most 0.25 ms of work and 256 KiB | Large: all others, such as most batches and exact searches |
|---|---|---|
| Start | At once | At once or after a wait. Each size class, a factor of 4 in work, has its own queue. |
| In progress | Up to 4,096, and as few as 64 while the mean latency exceeds `--target-latency-ms` (60) | Per class, as many as finish together in `--target-latency-ms`, or 4 in four times that, and in an eighth of their timeout. Three collections may each run one regardless. |
| 429 at once | Beyond that limit | If its predicted end is after 60% of `timeout_ms`, or after twice the target latency with 64 others waiting |
| 429 later | Never | If it has not started after 75% of `timeout_ms`, as while the collection is unavailable |
| Memory | 128 MB | 128 MB, which one request may exceed |
| Between collections | At a limit, a collection below its equal share is still admitted, up to twice the limit | Collections take turns in a queue. A collection below its share of the memory is admitted, up to 1.5 GB in total. |

Large searches never cause a refusal of small ones by their count or memory, but they share the cores. Predictions use the measured duration
per estimated work of the last searches, so they include the load from other nodes. A client that prefers waiting to 429 sets a longer `timeout_ms`.

A search whose compiled filter exceeds 256 KiB copies it into every request, which blocks the event loops. While the node also runs other reads, it therefore
pauses after each round, for 4 ms per megabyte sent and at most a sixteenth of its remaining time.

Nodes do not coordinate their admissions, and each starts at least one search per class. If every node of a large cluster receives batches
that each take a large part of their timeout, they can time out together. Send those to a few nodes, or give them a longer timeout.

## Reads of the tail

A filtered search scans the tail in slices of about 500,000 clause evaluations, between which other requests run. Work that has expired in
the queue of the query threads is dropped.

Each `get` reads the IDs of the whole tail. A collection runs one such pass per query thread. Further gets wait, and get 429 once the waiting
ones cover 256 million rows per thread.

## Large bodies

Searches have their own threads for decoding bodies over 128 KiB and encoding results of over 4,096 hits, so upserts and gets do not delay them.
A search gets 504 if the encoding of such a result has not started by `timeout_ms`. An encoding that has started is completed and sent.

## Long reads

A search or `get` keeps one snapshot for its whole timeout, also beside writes and compactions. From its second second on, the coordinator renews a
lease on that snapshot at every holder of its segments, once per second. A lease ends 5 s after its last renewal, so a paused or dead
coordinator delays the removal of replaced files by no more than that.

Per collection, a worker holds at most 1,024 leases. If replaced tails and change histories that only leases hold exceed 256 MiB, it keeps the
oldest lease and drops those that add to that memory, whose reads start again. A read also starts again if a worker that it needs has restarted.

## Memory

A node sizes these limits from one figure: `--memory-budget-mib`, by default the memory of its machine or cgroup. Below 8 GiB they shrink in proportion.

| Buffers | From 8 GiB | At least | At the limit |
|---|---|---|---|
| Request bodies over 128 KiB | 1 GiB | 128 MiB | 429 |
| Upserts in progress, of all collections | 160 MiB | 32 MiB | 429 |
| Rows that gets are collecting | 256 MiB | 64 MiB | 429 |
| Large responses, from their encoding until the client has read them | 512 MiB | 64 MiB | 429 replaces a result of over 4,096 hits or components |
| Applied log entries of all collections, kept for a node that returns from a pause | 256 MiB | 64 MiB | That node gets a checkpoint |
| Log entries that a disk or a responsive node still needs; at most half for one log | 1 GiB | 256 MiB | The same |

In the first four rows, a buffer of at most 1/64 of the limit may use a further quarter of it, so small requests succeed beside large ones. One upsert, get
or response may exceed its limit. A reader that accepts less than 64 KiB in 30 s is disconnected.

### Tails

Every [tail](storage-rules.md#tail-backlog) counts, with its replaced and flushed rows until they are freed, 5 s later. A tail is *blocked* while
`auto_compaction` is off, fewer than `replication_factor` workers are live, the collection's first import is running, or a requested flush has taken over 20 s.
The blocked tails form one group, and all others a second.

A group's *limit* is a quarter of the figure, at least 192 MiB and also above 8 GiB, less half of the other group's memory. So neither group starves
the other, and all tails together stay below two such quarters.

| A group holds | Effect |
|---|---|
| Its limit | The largest tails that are not blocked are flushed, until the rest hold half of the limit. An untrained one is trained first, so its searches become approximate. An upsert gets 429 if its collection holds the whole limit. |
| Up to 7/6 of it | Upserts into ever smaller tails get 429, down to half of the limit |
| Up to 4/3 of it | Likewise down to empty tails. An upsert counts like a tail of 32 times its size, so small writes succeed after bulk loads are refused. |

A 429 ends by itself about 6 s later, unless the tail is blocked; the message then names the cause. Deletes and retries of applied writes always succeed.
Untrained collections with a `list_count` are trained early only while they hold half of the limit themselves, because no retraining replaces their
model; run `sivf retrain` once they are loaded.

A node decides by its own figure, and every node holds every tail, so set the figure of the smallest node on all nodes.

### Other memory

The figure is not a cap on the process. Segments, checkpoints, training and searches have their own limits, which do not shrink. The allocator returns freed
pages after about 10 s, and at once while the process uses over half of the figure.

## Retrying writes

A request answered 4xx was not applied. After 5xx or no answer it may still take effect, at most once, whatever error a retry gets. To retry safely, add a `session_id` from `POST /sessions` and a `sequence_number` to `/upsert` or `/delete`. The log applies one copy among all retries.

Give each write of a session a new, higher uint64, such as 1, 2, 3. Concurrent writes may arrive in any order. A session remembers ranges of consecutive applied numbers: its highest 65,536, or at least 52 once all sessions of the collection have 1,048,576 together. Random numbers therefore work only for that many writes.

Also add a `nonce`: a nonzero uint64 that the operating system's generator draws for each write, and that its retries repeat. Without one, another write with a used number counts as a retry, and is dropped with 200. That happens when a process resumes twice from one memory snapshot. A collection remembers the nonces of its latest 262,144 writes. The shipped clients send one.

A collection has 10,000 sessions; one more expires the least recently used. It remembers the highest range of 40,000 expired ones.

| A write whose number is | Gets |
|---|---|
| In a remembered range, also of an expired session | 200; it is not applied again |
| The same, with another or a forgotten `nonce` | 500 `UNKNOWN`. This request is not applied. Send further writes in a new session. |
| Above the range of an expired session, or of a session that never existed | 400. No copy was applied; send it in a new session. |
| Below the remembered ranges, or of a forgotten session | 500 `UNKNOWN`. This request is not applied, but an earlier copy may have been. If you sent none, send it in a new session. |

Any other 4xx answer to a retry, such as 404 or 429, says nothing about the earlier copies.

A request, a session and a job belong to one collection, never to a later one of the same name. If the collection is dropped during a request, a read gets 404, and a write whose outcome the node does not know gets 503. A node that has no evidence that the request preceded the drop, and has applied nothing, uses the new collection. `DELETE` with a `session_id` drops only that session's collection, and otherwise gets 404, so it is safe to retry.

## Web pages

A node without API keys answers 403 to requests that another site's page could make a browser send:

| Request | Refused if |
|---|---|
| Any but `GET` and `HEAD` | `Sec-Fetch-Site` is neither `same-origin` nor `none`; or it is absent, and `Origin` differs from `Host` |
| Any, without TLS and `--insecure` | `Host` could be a public domain: it is no IP address, no name without a dot, not below `.localhost`, and not the node's own host |

A proxy that passes a domain as `Host` therefore needs nodes with keys or `--insecure`.
