# JSON over HTTP/2

## Problem

HTTP/2 carried only gRPC, so a node preferred HTTP/1.1 in ALPN for the sake of browsers. A proxy that offers both then sent
gRPC over HTTP/1.1 and got 404, and one that used only HTTP/2 got 415 for JSON.

## Decision

A second port would leave the choice to every proxy's configuration. A second HTTP/2 session class cannot work, because a proxy
mixes both APIs on one connection. A JSON request is therefore a call of `GrpcSession` whose only message is its body. It
shares the flow control and the memory limits, and both HTTP versions use one `DispatchApiRequest`. ALPN prefers HTTP/2.

## Failures

Since curl now selects HTTP/2, two requests that used to get 401 ended in its error 92, each in 30 of 30 attempts with curl 7.88:

| Request | Cause | Fix |
|---|---|---|
| An 8 MB body without a key | The early response was followed by `RST_STREAM(NO_ERROR)`, as RFC 9113 permits, and curl discarded it. | After a JSON response the node discards the rest of the body instead. |
| `Authorization: Bearer ` with an empty key | nghttp2 refuses a value with trailing white space. | That validation is off. |

The first guess attributed the second failure to the reset too. Reverting each fix alone separated them.
