# A test of readiness during an outage of etcd failed now and then

**Found by** a full CI run on a loaded machine.

**Symptom.** `test_readiness_follows_the_local_member_but_not_an_outage_of_etcd` found n0 unready.

**Cause.** The test killed the members one after another. If it was descheduled in between, n0 rightly saw its own member fail beside a quorum. A
delay of 0.4 s between the kills made 4 of 4 runs fail.

**Fix.** The test pauses all members before it kills them. With the same delay, 4 of 4 runs passed.

**Independent check.** A model-run review judged it as strict as before. Both versions assert readiness only about 60 ms after the outage began; in the review, it held for 7 s in 8 of 8 runs.

**Test.** That test.
