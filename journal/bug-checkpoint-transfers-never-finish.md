# A restarted node never catches up when several checkpoints share its link

**Found by** an independent model-run test of the log.

**Symptom.** With 8 collections of 37 MB at 50 Mbit/s, none was ready after 95 s and 589 MB. The same bytes in 2 collections took 48 s.

**Cause.** All logs fetch at once, a chunk has a fixed timeout of 3 s, and one late chunk discards the whole transfer.

**The same mistake elsewhere** (lead L8). A batch of entries had 1 s, and a source discarded its checkpoint 5 s after the last request, even
while a chunk was on its way or before the caller had returned for a slow capture.

**Fix.** A node downloads at most four checkpoints at once, and a chunk may take 1 min; the transport detects a silent source by itself. The source
keeps the checkpoint and the entries after it for that long while a transfer is unfinished. The timeout of a batch doubles from 1 s to 1 min.

**Failed attempt.** One growing timeout for all sources delayed a node whose known replicas were all dead, which `ReplacesEveryReplicaUnderLoad`
showed. Each source now has its own, and a node reads the replicas from etcd after any long failure.

**Cost.** An abandoned transfer holds the source's memory for 65 s instead of 5 s. By calculation, a node still needs about 2.3 Mbit/s for four chunks.

**Test.** `LogSlownessTest.FetchesEntriesAndCheckpointsOverASlowLink`.
