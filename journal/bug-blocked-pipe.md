# A blocked pipe expires a backup, and makes it ignore signals

**Found by** an independent model-run test of the product's assumptions about other programs.

**Symptoms.** If the consumer of `sivf backup -` pauses for 150 s, as an uploader does during an outage of its storage, the backup fails. Meanwhile SIGTERM and SIGINT have no effect.
`sivf restore -` with a stalled input likewise ignored the first signal, and kept its job open.

**Causes.** Only requests for parts renewed the job. After a signal, both commands joined the thread that was blocked on the pipe before they ended their job.

**Fix.** A thread renews the job while the command lives. After a failure, the commands end the job first, and exit with their usual message if their threads have not ended a second later.

**Rejected.** `O_NONBLOCK` would change the pipe for every process that shares it. Writes of `PIPE_BUF` bytes after a `poll` need two system calls per 4 KiB.

**Cost.** One log entry per 10 s. A consumer that hangs forever now pins the snapshot until the command is stopped or its job is cancelled.

**Tests.** `test_backup_outlasts_its_timeout_while_the_output_is_blocked` and the two `test_sigterm_ends_…` in `tests/test_backup_stream.py`.
