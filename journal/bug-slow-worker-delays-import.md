# One slow worker delays an import

**Found by** the [run on 400 workers](time-on-400-workers.md): 90% of the machines had built their segments after 200 s, and the last after 336 s. It had lost 41% of its time to other tenants.

**Cause.** Idle workers took only tasks that had not started. A running task moved only after four times the mean time, and then began again. So a worker that was two to four times slower kept its last tasks while all others waited.
Once a task had moved, the slow worker also got no more copies, so segments of its shards went to other workers, and had to be moved after the import.

**Fix.** A worker without any task repeats one that has run for 5 s and 1.25 times the mean. It must be a holder of the task's shard, or for partitioning any worker.
The first success counts, and the controller stops waiting for the other attempt without blaming its worker. The same applies to the steps of a rewrite, but not to paced work.

Simulated seconds from the first build to the publication, on 8 workers. Each background closure takes 1 s, and a multiple of that on one worker. One seed; an asterisk marks segments outside their shard's holders.

| Slowdown | 1 | 2 | 3 | 4 | 5 | 6 | 8 |
|---|---|---|---|---|---|---|---|
| Before | 23 | 30 | 33 | 41 * | 44 * | 47 * | 29 * |
| After | 23 | 27 | 29 | 29 | 29 | 34 | 29 |

With closures of 4 s, the time at a slowdown of 4 fell from 183 to 129 s, against 92 s without one. The slow worker then still lost its copies, probably because its calls reached their timeout. This has not run on separate machines.

Lowering the factor of four was rejected: it discards an attempt that may be nearly done, and the worker's copies with it.

**Cost.** At most a tenth of the tasks, plus one, run twice. The losing worker finishes its attempt, and its files remain until the job or the step ends.
Every build still reads the runs of a slow worker, and waits for its copy.

**Test.** `ImportCostTest.IdleWorkersRepeatTheTasksOfASlowOne`.
