# Short steps on the event loop

**Problem.** A search passed from the coordinator's event loop to a query thread and back for its routing, and again for the tail. On 40 virtual machines at 200 queries/s, each of these steps had
p50 0.5 and p99 7 ms, because the host wakes an idle virtual core late. Coordinators that ran everything on one thread had a p99 of 49 to 52 ms against 57, and 59 against 63 to 70, on machines of two cores.
On four cores, the differences between machines hid any effect.

| Option | Assessment |
|---|---|
| Always on the loop | At 15,000 worker requests per second, the loop needs about 0.8 cores without these steps. Large batches and filters would block it. |
| Scan the tail during the round, with the predicted threshold | It hides the second step, but keeps its wake-ups, and needs another pass for the rows of the fresh snapshot. Not built. |
| **On the loop, if the step is estimated at up to 1 ms and the loop was at most 60% busy in the last 50 ms** | Chosen |

Workers and log replicas keep the query threads, since other nodes wait for their loops. One merge per full chunk of the tail also projects that chunk, which takes a few milliseconds.
