# G11. A hang-up was not noticed if any byte followed the request

**Status:** fixed

**How it showed.** With a line break after its body, an answer that was not streamed ran on to its end after its caller had gone.

**Cause.** hyper stops reading, and so misses the end of input, while it holds bytes of a next request.

**Fix.** The socket is watched for its close beside the connection. A close can also wait behind megabytes that nobody reads. So once 16 KiB have lain
unread for a second, further input is discarded, and the present answer is the connection's last.

**Test.** `a_hang_up_is_noticed_whatever_followed_the_request` in `crates/gateway/src/server.rs`.

**Attacked.** 300 pipelined requests, 600 behind a slow answer, a half-close, and an upload with pauses of 1.5 s were all answered.

**Cost.** A client that pipelines over 16 KiB behind a slow answer must send it again on a new connection, as HTTP provides.
