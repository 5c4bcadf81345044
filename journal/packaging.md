# Shipping a binary

**Decision.** One wheel and one archive hold the same binary, linked by Zig against glibc 2.17. Windows is cross-built with MinGW and
checked under Wine. [docs/INSTALLING.md](../docs/INSTALLING.md) says what has never been run.

| target | command | result |
| --- | --- | --- |
| Linux, x86-64 | `scripts/package` | the wheel installs without Rust, and its swarm equals `relay reference` |
| Windows, x86-64 | `scripts/check-platforms` | under Wine 8.0, five ways of using it give Linux's digests |
| macOS, ARM | the same | `cargo check` passes |

## Options for Linux

| option | why not |
| --- | --- |
| build as usual | the binary needs the builder's glibc or a later one |
| a manylinux container | needs Docker, where the other tools all come from PyPI |
| static musl | needs a second Rust target, and ignores the system's name services, on which `--join HOST` may depend |
| **Zig as the linker, through maturin** | chosen |

None of the rejected ones was built.

## What porting took

Little: signals, priority, process groups and the limit on open files (`relay/src/system.rs`), the mode of key files, and reading
at an offset. The lab is left out elsewhere than on Linux. On Windows `SO_REUSEADDR` lets a socket take a port that is in use, so the
gateway sets it only on Unix. No arithmetic had to change.

Rust's standard library imports `ProcessPrng`, which Windows 10 has and Wine 8.0 does not, so the check gives Wine a stand-in of one
line. The binary is unchanged. The standard libraries for both targets were built from Debian's source of Rust 1.96; the script's
other way, `rustup target add`, has not been tried.
