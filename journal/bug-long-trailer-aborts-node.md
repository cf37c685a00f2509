# A long chunked trailer aborted a node, and a header in pieces had no limit

**Found by** an independent model-run test of the API (`long_chunked_trailer_aborts_node.py`, `header_in_pieces_has_no_size_limit.py`).

**Symptom.** A trailer field above 65,535 bytes after a large body ended the process with `std::length_error`; a read-only key sufficed.
A header sent in pieces that end inside a field grew without limit: 24 MB from clients without a key took 378 MiB.

**Cause.** Both come from using Beast's `request_parser` as it is. It stores every field in a container that throws at 64 KiB, does not
limit trailers, and compares `header_limit` with the bytes of one call. Our own check saw only an incomplete trailer.

**Fix.** `RequestParser` derives from `basic_parser`. It stores only the fields that the API reads, discards trailers, adds up the header's
bytes, and gives Beast at most 16 KiB per call, so the limit does not depend on how reads divide the input. Trailers also no longer act as
headers, as a `Content-Encoding` there did. The HTTP client had the same parser for responses; its buffer is now limited to 32 KiB, below the
size at which Beast throws.

**Considered.** Keeping Beast's parser and only slicing its input stops both symptoms, but 16 KiB of empty fields would still take about 4,000 allocations.

**Tests.** `HttpServerTest.RefusesLongTrailerAfterALargeBody`, `TrailerDoesNotActAsAHeader`, `LimitsTheWholeHeaderWhenItArrivesInPieces`.

**Cost.** A trailer above 16 KiB gets 400. Speed was not measured.
