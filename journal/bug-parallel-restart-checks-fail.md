# `/readyz?for=restart` answered 503 to more than 16 parallel callers

**Reported by** the session's lead, as a remaining case of B13.

**Cause.** Each call read etcd, and a limit of 16 pending reads protected etcd from callers without an API key.

**Fix.** One check runs at a time, and callers share it. A success counts only for callers that arrived before the check began.

**Cost.** A caller may wait for two checks.

**Test.** `ReadinessTest.ConcurrentRestartChecksSucceedAndShareReads`.
