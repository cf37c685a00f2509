# A collection answers "no hits" during its restore

**Symptom.** From the creation of the collection until the publication, and for good after a killed restore, searches returned 200, complete and
empty. Callers could not tell that from "nothing matches".

**Cause.** To readers, a restore's target was an ordinary empty collection.

**Fix.** `Manifest.is_restoring` is set by the creation or by the job, and cleared by the publication. Meanwhile every read of rows gets 503.
404 would invite a client to create the collection. Deriving the state from the jobs would end it when a failed restore's placeholder expires, so it
is stored, and `PATCH` gives it up. New fields request it, so that older logs apply as before.

That exposed a second defect. An application that retries its writes during 404 nearly always wrote between the creation and the job, which made the
restore refuse itself, and would now have left the collection unreadable. So a restore's collection starts with a placeholder job at index 1, above
which every write ranks.

A first version let the command send that `PATCH` after it had found other settings or an empty backup. If a second restore had begun meanwhile, its
collection answered "no hits". The command now decides both before it creates a job, and never clears the flag.

**Imports** keep answering. A restore brings back rows that readers already rely on; an import that creates its collection has no earlier contents.
`docs/cli.md` promises that such a collection stays, empty, after a failure, and writers beside a first import read their own rows.

**Cost.** No rows can be read during a restore, not even those written meanwhile. A read tests one more flag.

**Tests.** `assert_reads_are_refused` in `test_backup.py`, with killed, cancelled, repeated and abandoned restores.
