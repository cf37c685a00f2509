# A fetch tried a silent node first, with a doubled timeout

**Symptom.** `JobFaultTest` failed after an unrelated change had shifted its random choices. With the controller cut off from its peers, a training took
21.9 s; the limit is 20 s, and the preceding steps took 17 s.

**Cause.** A node that is cut off only from its peers keeps its lease, and the new controller needs about 7 s to find it absent. A worker asks the members
for a model in random order. One that had already waited 5 s for that node could draw it first again, and then waited 10 s, since each timeout doubles.

**Fix.** For 30 s after a timeout, `FileTransfer::OrderPeers` puts that node after the other live ones. It stays a fallback, so availability is unchanged.
A slow holder gets a smaller share of the copies meanwhile.

**Test.** `FileTasksTest.InstallsWaitOnlyOnceForASilentNodeWithALease`: twelve installs took 55 s of simulated time, and now take less than 10 s.
`JobFaultTest` is unchanged.
