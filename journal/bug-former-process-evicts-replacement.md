# After etcd is emptied, a former process evicts its replacement

**Found by** an independent model-run reading of the code, and reproduced in a scripted simulation, not on real processes.

**Symptom.** A process is paused, etcd is emptied, and a replacement starts with an empty directory. When the former process resumes, the replacement exits.

**Cause.** With neither a registration nor a file, the replacement took generation 1.

**Fix.** Running nodes remember the generation that a registration has displaced without exceeding it. They report it during the confirmation that such a process awaits
before it is ready, and it then takes over from that generation.

**Limit.** The generation is kept only in memory, by nodes that had seen it.

**Test.** `ClusterDirectoryTest.KeepsAReplacementThatStartsOnAnEmptiedStore`.
