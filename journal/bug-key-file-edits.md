# Edits of key files prevented restarts, or revoked nothing

**Found by** model-run tests of the clients, and the second by a reading of the manual.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After the documented revocation by emptying a file, no node restarted. | Only the reload skipped empty files. `sivf up` also required `read-only.key`. | One function parses the files for both. `sivf up` takes any key of the host. | `test_node_restarts_after_a_key_file_is_emptied` |
| A syntax error in any key file kept a removed key valid, with only a log line. | The reload was all or nothing. | Valid files apply. An invalid one adds no key, and keeps those that it still lists outside a comment. | `test_syntax_error_does_not_prevent_a_revocation` |
| An added host had no `named.keys`. | `sivf credentials` listed only the other two files. | It is copied under the same conditions. | `test_new_host_gets_the_named_keys` |

Revoking all keys of an invalid file was rejected, since a typing error would stop all clients. For the same reason, a file that has none of its former keys,
such as one saved as UTF-16, keeps them all. A key also keeps its former access and scope until its file is valid.
A node still refuses to start with an invalid file, or without any key.
