# The minimum of the admission limit

**Problem.** Each coordinator admitted at least 64 small searches until most took 480 ms. For 22 coordinators and workers that answer 6,000 per second, Little's law
then gives 235 ms. So an overloaded cluster kept its throughput, and answered nearly everything late.

**Method.** `ManyCoordinatorsTest` has 22 coordinators and 400 FIFO workers in virtual time; a search asks 20. Up to 5,400 searches/s, 99% take under 80 ms.
Twice that is offered. It is a model.

| The minimum falls while most searches exceed | Answered/s | Within 80 ms |
|---|---|---|
| 480 ms, as before | 6,400 to 6,530 | 7 to 50 |
| During refusals, both the target and 1.5 times the mean latency of intervals without refusals | 6,230 to 6,400 | 400 to 1,200 after a gradual rise of the load, whose queues count as unloaded latency |
| The same, measured only with fewer than four searches in progress | 6,050 to 6,390 | 4,335 at first, and 151 after 30 s |
| **The same, and the minimum rises by 1 per interval instead of a ninth** | 5,930 to 5,960 | **4,800 to 5,060** for 130 s |

- Only refusals lower the threshold, so up to 64 closed-loop clients are still never refused. The unloaded latency keeps the throughput of a cluster whose idle latency exceeds the target.
- **The third row passed a test of 9 s.** With multiplicative steps in both directions, the coordinators' minimums drifted apart. One reached four, took the others' queue for
  the unloaded latency, and raised the latency for all.
- That still happens with 50 coordinators in the model, whose share is seven searches each. They then behave like the first row.
- **Any refusal was too weak a sign of overload.** On 40 machines at 3,000 queries/s, with a third of the workers' time idle, 9% of the searches were refused, against 2% before; audits differed between those runs.
  Their latency came from stalls, which a lower limit does not cure, and the lower limit caused the next refusals. The threshold now falls only while a quarter of the searches are refused, as a mean over 0.8 s. Without that mean, a model with an
  idle latency of 210 ms lost a third of its throughput. With it, twice the capacity gets 4,860 to 5,070 timely answers per second, and **1.2 to 1.5 times the capacity is answered late, as before**.
- A node that was idle for a second admits 64 again. Clusters of up to seven workers are unchanged.
