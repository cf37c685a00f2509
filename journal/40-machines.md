# 40 machines with `embedding`

## The question

Release 0.4.0 had not run on 40 machines. One machine has neither their 160 cores and 900 GB of disk, nor a network. So only separate machines can tell:

1. Which rate do they sustain on about 100M × 768 rows, and what limits it?
2. Does p99 hold through a pause and a kill at 80% of that rate?
3. Does it hold through a repair, an import, a backup and a retraining at half of it, and how much disk do these need?
