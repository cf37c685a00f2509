# A retried creation of an import left an open job

**Found by** a model-run test of the clients.

**Symptom.** A node was paused while `sivf-import` sent `POST /imports`. After the import had succeeded, a second job stayed `uploading` for an hour, and large deletes by filter got 429.

**Cause.** The call had no session, so each attempt created a job.

**Fix.** It takes a session, like `/train`. The Python client and `sivf collection open-import` send one, which costs a request. `sivf import` and `sivf restore` do not; their surplus job expires after 2 minutes.

**Test.** `test_retried_creation_of_an_import_leaves_one_job` in `tests/python_client/test_model_switch.py`.
