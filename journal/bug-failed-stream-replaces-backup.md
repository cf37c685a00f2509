# The documented streaming command destroys the previous backup

**Found by** an independent model-run test of the product's assumptions about other programs.

**Symptom.** With the nodes down, the command replaced an object of 47 MB with an empty one.

**Cause.** `rclone rcat` cannot tell a failed producer from the end of its input, and the manual used a fixed name. The writer of a pipe has no way to report a failure to its reader, so only the command could change.

**Fix.** The manual uploads under a temporary name, and moves the object after a success.

**Test.** `test_documented_commands_keep_the_previous_object_after_a_failure` runs the manual's commands with a mock of rclone.
