# The commands sent the API key in cleartext

**Found** as a limit in docs/security.md, and reproduced by an independent model-run test (`k25_api_key_is_sent_in_cleartext.py`).

**Symptom.** With `SIVF_API_KEY` set, `sivf status --endpoint http://HOST` sent the key to a host other than loopback.

**Cause.** The HTTP client and the gRPC stream client added the key whatever the scheme.

**Fix.** `ParseEndpoint`, which both use, also for the endpoints that a cluster advertises, refuses a key with such an endpoint unless the command has
`--insecure`. Omitting the key silently was the alternative; it would turn a typing error into an unexplained 401.

**Test.** `test_command_sends_a_key_in_cleartext_only_on_request`.

**Cost.** Commands that use a key with a remote cluster without TLS need `--insecure`.
