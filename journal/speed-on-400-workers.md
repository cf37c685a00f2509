# Speed on 400 workers

## Questions for separate machines

On 400 workers, release 0.4.0 [kept p99 below 80 ms at no rate](time-on-400-workers.md). One machine has neither the stalls of shared hosts, nor a cost per packet, nor room for the rows.

1. On 40 machines with the same rows per worker: where does a worker's time go, and what does each change gain?
2. On 400 workers: which rate has p99 < 80 ms, also with a paused and a killed worker, and what limits it?
