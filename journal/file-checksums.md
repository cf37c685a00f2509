# Checksums of files that end in a checksum

## Problem

The manifest identifies a file by its size and the CRC-32C of all its bytes. Model and bitmap files ended in the
CRC-32C of their preceding bytes. The CRC of a message followed by its own CRC is a constant, so the manifest recorded
the same checksum for every such file, and any well-formed file of the right size passed. Tests that flip or truncate
bytes cannot show this: they break the inner checksum too.

Two black-box tests replace a stopped node's file with that of another collection:

| Replaced file | Result before the fix |
|---|---|
| Model with the same centroids in reverse order | The fingerprint check refused it, but the file matched its reference, so it was never fetched again. The node was still not ready after 60 s. |
| Bitmap with equally many deleted rows | Accepted. A complete answer of 2,000 hits held 1,273 deleted rows. |

## Options

| Option | Verdict |
|---|---|
| Fetch a file again whenever it fails to parse | Not built: repairs the model, but the bitmap parses. |
| SHA-256 in the manifest | Not built: it changes the file reference, the transfer and the scrub for all files. |
| Rotate the trailing CRC by 15 bits | Chosen: one function. The file's CRC then depends on the contents, and both tests pass. |
