# Short steps on the event loop

**Problem.** A search passed from the coordinator's event loop to a query thread and back for its routing, and again for the tail. On 40 virtual machines at 200 queries/s, each of these steps had
p50 0.5 and p99 7 ms, because the host wakes an idle virtual core late. Coordinators that ran everything on one thread had a p99 of 49 to 52 ms against 57, and 59 against 63 to 70, on machines of two cores.
On four cores, the differences between machines hid any effect.

| Option | Assessment |
|---|---|
| Always on the loop | At 15,000 worker requests per second, the loop needs about 0.8 cores without these steps. Large batches and filters would block it. |
| Scan the tail during the round, with the predicted threshold | It hides the second step, but keeps its wake-ups, and needs another pass for the rows of the fresh snapshot. Not built. |
| **On the loop, if the step is estimated at up to 1 ms and the loop was at most 40% busy in the last 50 ms** | Chosen |

The limit was first 60%. On 400 workers at 10,000 and 15,000 queries/s, the loops then ran for an estimated 70% of the time, while the other three cores were mostly idle. At that utilization,
a queueing estimate puts the wait for the loop above the cost of the wake-ups. The two limits were not compared by a measurement.

Workers and log replicas keep the query threads, since other nodes wait for their loops. One merge per full chunk of the tail also projects that chunk, which takes a few milliseconds.

## The batch delay

The [delay](large-fan-out.md#the-batch-delay) was proportional to the running queries per worker, and itself makes them run longer. With 80 workers at 3,000 queries/s, it had p50 6 and p99 18 ms while the workers were 23% busy.
The batched round took 26 and 75 ms, against 12 and 38 at 1,200/s. For 400 workers and 15,000/s, arithmetic gives about 1.3 ms, which saves about a twentieth of the messages.

The share of saved messages is also proportional to that ratio, so the delay now grows with its square. It stays proportional while the loop is over 60% busy, since each batch has fixed costs there. Overloaded workers
still raise the ratio to 1. A delay below 0.25 ms is omitted. `BatchDelayGrowsWithTheRunningQueriesPerWorker` has the new values, with its old tolerance.

## Results

One coordinator on two cores, and 48 workers on two others, of a loaded machine; 300,000 × 768 rows in 8,192 lists; 300 queries/s, each on 10 workers. The three programs alternated. Cells are means per query.

| | Loop and query threads, µs | Routing and tail stages, ms | Batch wait, ms |
|---|---|---|---|
| Before | 1,320; 1,359; 1,331 | 1.05, 1.22, 1.35 | 2.1, 2.6, 2.2 |
| Steps on the loop | 1,220; 1,204; 1,244 | 0.27, 0.31, 0.28 | 1.8, 2.4, 2.5 |
| That and the squared delay | 1,310; 1,357; 1,104 | | 0.7, 0.4, 2.7 |

The searches' p99 followed the machine's other load, from 44 to 97 ms in no order. In two runs, the shorter delay spent the CPU time that the first change saves. In the third, the workers were congested, and the delay grew.

## Where the loop's time goes

The aim was to halve the coordinator's CPU time, and **it was missed**. In an inclusive profile at 3,400 worker requests per second, the loop's work outside the two steps was:

| Part | Share |
|---|---|
| `sendmsg`, `epoll_wait` and `recv` | 27%, 11% and 8% |
| Choosing holders, and building and parsing messages | 18% |
| Frames and their checksums | 7% |
| The second probe decision | 5% |

We had suspected the copies of the query and work per segment. Copies take about 4%, and the code has no pass over the segments per query. By the slope of four trials on 40 machines, a request costs the loop about 45 µs.
A thread for the sockets would take half of that, but add two wake-ups to each round, so it was not built. A machine whose loop saturates can run two coordinators.
