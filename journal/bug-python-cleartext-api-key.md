# The Python client sent its API key in cleartext

Found by an earlier review (`docs/security.md`), and reproduced by `k25_api_key_is_sent_in_cleartext.py`.

## Symptom

`sivf.Client` and `sivf-import` sent `SIVF_API_KEY` to a remote `http://` endpoint.

## Cause

The scheme was not checked.

## Fix

The constructor refuses a key with an `http` endpoint other than `localhost` or a loopback address, unless `insecure=True`
(`--insecure`) is given.

## Test

`test_key_is_refused_with_a_remote_cleartext_endpoint` in `tests/python_client/test_client_security.py`.

## Cost

A program that sends a key over remote HTTP on purpose must add the option.
