# A backup to a URL writes a local directory

**Symptom.** `sivf backup s3://backups/monday` exited with 0 and created `./s3:/backups/monday`. A test restore from there succeeded too.
`--data-dir`, `credentials` and `generate` did the same.

**Cause.** A URL is a valid relative path.

**Fix.** A path whose first component ends with a colon is refused. That covers `dbfs:/x`, `host:/x`, and `s3:/x`, to which Python's `Path` shortens
a URL. So is `user@host:x`, unless two digits follow the colon, as in `items@12:30`. `host:x` equals a local name.
`RefuseUrlsAsPaths` adds the check to every option of type `FILE` or `DIRECTORY`; Python has `convert_path`.

**Test.** `test_path_options.py`.
