# Why we keep our own yamux

**Problem.** We carry some 530 lines of yamux that a library covers, and [cpu.md](cpu.md) found that they save no CPU.
What they do give is a promise of SECURITY.md: strangers who send what nobody reads cannot fill a node's memory. We
would go back if the library's settings could keep that promise.

They cannot. The figures are from the sources of `libp2p-yamux` 0.48.0 and `yamux` 0.14.1, for the 16,384 callers that
a node lets in. They are arithmetic, not measurements.

| | unread on one connection | on all |
| --- | --- | --- |
| `libp2p-yamux`, whose only setting is the number of streams | 256 KiB a stream at first; windows that are read from grow to 1 GiB in all | no bound of its own |
| `yamux` itself, with the least window that it accepts and our 256 streams | 64 MiB | 1 TiB; four connections reach 256 MiB |
| the same with only 4 streams | 1 MiB | 16 GiB |
| **ours** | 80 MiB | 256 MiB, and under 64 KiB for each connection |

The protocol gives each new stream 256 KiB that the receiver cannot withhold, so no setting for one connection makes
the sum small. It takes a count over all connections, and dropping one that adds to a sum that is too large
(`transport/yamux/session/unread.rs`). The library moves frames from the socket into each stream's buffer whether or
not that is read, and does not tell how full its buffers are.

**Not tried:** counting from outside, as the bytes that came from the socket less those that streams gave out. Headers,
and the data of streams that were dropped, would be counted for ever, unless that wrapper parsed frames and followed
streams, which is most of a yamux again. Patching the library would leave us more code to keep than we have.

**Go back** once the library reports what a connection has buffered. The wire is the same, and `transport/tests.rs`
holds us to that.

**Found on the way:** SECURITY.md said 256 MiB in all. Heaps under 64 KiB are not counted, so that steps never touch
the shared sum, and a full house of them is another 1 GiB. It now says so.
