# After a cut

**Decision.** A connection still ends after 8 s without an acknowledgement, and the transport now makes sure that the first message after a
heal arrives within about a second. A process that runs short of open files closes idle connections early. The storm of dials itself is the
protocol's to prevent. **The worst failure seen on real machines was reproduced only in part.** [heal.md](heal.md) has what the protocol does.

| the first message after a cut of | 1.7 s | 3.4 s | 4.1 s | 6.7 s | 9 s | 12.3 s | 17.3 s | 30 s | 180 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| was answered, at cb1cfae, after | 1.41 s | 3.17 s | 2.23 s | never | never | never | never | never | never |
| at 3267b5d | 0.73 s | 0.06 s | 0.36 s | 0.78 s | 0.28 s | 0.00 s | 0.04 s | 0.21 s | 0.33 s |

One run each, with the kernel dropping the packets: `unshare -rn cargo test --offline -p relay-net heals -- --ignored --nocapture`.

## Three faults of the transport

- **TCP's back-off** kept a connection silent for up to 4 s after a heal, or until it timed out. `TCP_RTO_MAX_MS` now caps it at 1 s. That needs
  Linux 6.15; on older kernels and other systems this fault remains.
- **A half-open connection swallowed the first answer.** The side that had been sending gave the connection up and dialed anew, and the other side
  answered on the old one. A message on a newer connection now ends the older ones, which is reported as `Lost` before the message.
- **A message could join a dial that had sent its last SYN**, and fail with it. Such messages now get a dial of their own.

A message can still be lost if the heal comes in the last second before its connection times out. The sender is then told `Lost` within that second.

**Not chosen: connections that outlast the cut.** A timeout of 60 s would spare the dials. But a node whose address changes would then send into
dead connections for a minute, and after longer cuts the dials are needed anyway. **Nor a cap on dials:** those into the cut hang for 5 s each, and
would hold up the ones that can succeed. There is at most one dial for each destination.

## The region that did not resume

With 2,100 peers on 35 machines, 1,623 of asia's 1,638 sessions had not resumed 72 s after a cut of 30 s healed, and most had last been told
`no_holder`. The simulator had said 16 s for the main job. All runs below use that control plane, and are single runs on a loaded machine.

| | longest wait | what became of asia's sessions |
| --- | --- | --- |
| the main job on 16 machines ([hosts](hosts.md)) | 73 and 75 s | all resumed |
| `region-cut.toml` with `real_transport` (80f8813) | 68 s | 419 broken promises |
| 2,100 peers, 1,500 sessions, all in asia, with `real_transport` | 58 s | the last resumed 36 s after the heal |
| the same, with 200 open files a client | 62 s | 40 s after it |
| the same, with 100 files, and clients sharing cores and addresses as on the machines | 102 s | 9 had not resumed after 70 s |
| 2,100 peers, 6,000 sessions, 200 files, shared cores and addresses | | 44 had not resumed after 72 s |

The limits on files and the sharing were patched into the simulator for these runs, and not kept. So `real_transport` alone accounts for what the
machines did at the main job's size. Replays through new connections are slow, and a region that cannot carry its sessions has far more left to do at the heal.

**The clients ran out of open files.** Each waiting session called every holder of the blocks in doubt, each second. With 2,100 peers a client's
connections then peak at 352 in the median and 1,410 at the 99th percentile, not counting dials. The lab puts 100 clients in a process, and those
machines allowed a process 20,000 files. Without a file, a dial fails at once, which the session takes for a dead holder. At the heal the waiting dials
all succeed, and then hold their files for the minute that an idle connection was kept.

Real processes show that on one machine, scaled down to 240 peers and 88 sessions:

```sh
ulimit -n 4000; scripts/cut-region.py target/release/relay journal/cuts.toml --out run --cut asia=25..55 --settle-s 25
```

| | files allowed | the clients' files after the heal | broken promises | last resumed after | later sessions without a token |
| --- | --- | --- | --- | --- | --- |
| 30e4102 | 20,000 | over 5,000 for a minute | 2 | 11.2 s | 3 of 21 |
| 30e4102 | 4,000 | all 4,000 for 50 s | 114 | 12.7 s | 14 of 31 |
| 1570edc, which closes idle connections when files are short, and has the new membership | 4,000 | 1,000 within 15 s | 115 | 10.6 s | 1 of 17 |

So the transport's part frees the files, and the promises that break need a protocol that calls fewer holders. `relay serve` also kept the usual soft
limit of 1,024 files; every networked command now raises it, and a process warns when it has used three quarters.

**What is not explained.** In no run here did nearly all sessions stay stuck, and those that did said `capacity`, not `no_holder`. Seven processes at their limit
are 140,000 dials that each repeat a SYN every second, through a tunnel that runs on the machine's own cores. That may have lost so many packets that
even dials within asia failed. It is a guess, and only those machines can test it.

**Wrong guesses.** Shards alone are not the cause: with 120 peers in shards of at most 40, every session resumed within 8.4 s of the heal. Nor did shards
and few files together stop any session, in a run of 280 peers.
