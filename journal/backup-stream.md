# A backup as one stream

**Problem.** A backup needed a local directory of its size, so it reached object storage only through a second copy. A pipe has no random access, but the directory's reader verifies all
files first, and its manifest comes last.

| Option | Verdict |
|---|---|
| An S3 client in sivf | Credentials, retries and one protocol per provider. Standard clients do that. |
| A tar archive of the directory | `SHA256SUMS` comes last, so a restore would upload all rows before it could verify one. |
| Spool the stream to a directory, then restore | It needs the disk that the stream should spare. |
| **Records with chained SHA-256 checksums, the manifest first** | Chosen |

Parts are written in the order of their arrival, so a slow node holds up no buffer. The reader returns the last rows only after the end record, so a truncated stream never commits. A stream cannot start again
with a later snapshot, as a directory does after a rolling restart.

**Measured,** once, on a machine with a load average over 200, with SeaweedFS 4.09 and rclone 1.60 on loopback. 500,000 x 128 rows, 260 MB: `sivf backup - | rclone rcat` took 4.4 s and 69 MB of
memory, and `rclone cat | sivf restore -` 20 s and 285 MB. rclone's default chunks limit a streamed object to 48 GiB; `--s3-chunk-size` raises that.
