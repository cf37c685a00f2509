# A new host accepted a revoked API key

**Found by** an independent model-run test of operations (`added_host_accepts_revoked_api_key.py`).

**Symptom.** After the documented rotation, a host that `sivf credentials` added gave the revoked key full access, and refused the current one.

**Cause.** The command copied the top-level key file, which the rotation did not name. Reading it showed a second form: a renewal of certificates
recreated each key file that had been removed from a host.

**Fix.** Existing hosts' key files are never created again. A new host gets a key file or `ca.pem` only if the top-level file and all existing hosts'
copies are equal; otherwise the command names the difference and writes nothing. Copying from the hosts was rejected, because either side can be the stale one.

**Tests.** `test_new_host_gets_no_file_that_another_host_has_revoked`, `test_renewal_restores_no_removed_key`.

**Cost.** Hosts that deliberately have different keys need the new host's file placed by hand. The command cannot see a change made only on the machines.
