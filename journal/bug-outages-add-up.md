# A second short outage failed a long job

**Found by** a model-run test of maintenance.

**Symptom.** Two workers restart in turn for 35 s each, with 100 s of progress in between. An import without a spare worker fails during the second outage.

**Cause.** The 2 minutes of retries counted from the job's first failure. Only a committed rewrite step reset them, which an import or a k-means lacks.

**Fix.** They also start again after an attempt that has finished a task, up to 8 times between two committed steps.

A reset without a limit was the first idea, and is wrong: each attempt of an import starts from its parts, so an error at the last task would block the collection's jobs forever.
For the same reason, an attempt that ends on a full disk resets nothing.

**Cost.** A job with a recurring error after some tasks makes up to 8 more attempts before it fails.

**Test.** `SingleFaultTest.SeparateOutagesDoNotAddUpToTheRetryTimeout`.
