# A checkpoint that was removed twice was not written again

Found by an independent model-run test of the log (`checkpoint_removed_twice_is_not_restored.py`): the file stayed missing, and `/readyz` 503.

**Cause.** The check of the files requested a rewrite only if its error had changed, or new entries existed. A second removal within
one interval gave the same error.

**Fix.** An error that outlasts a rewrite causes another, with a delay that doubles up to a minute. A rewrite on every check would be
wasteful: the error also lasts while a lost file's last entries cannot be applied.

**Test.** `LogInterruptionTest.RewritesACheckpointThatIsRemovedAfterItsRewrite`. **Cost.** At most one more checkpoint per minute in that state.
