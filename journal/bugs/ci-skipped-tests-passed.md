# CI passed tests that were skipped

**Status:** fixed

**How it showed.** By reading. If `nft`, `ss` or miniupnpd could not be installed, the tests of NAT, of a real cut, of home routers and all of the audit were skipped, and CI passed.
A banner said so, but half an hour of the gate's output came after it.

**Cause.** pytest exits with 0 after a skip, and `scripts/test` goes on after a failed installation.

**Fix.** `.ci/run` passes `--forbid-skips`, with which a skip fails the run, and it names each skipped test again just above its last lines. `tests/skips.py` has the only excuses, which are for what no script can
mend: a kernel that refuses namespaces although the tools are there, a machine on which `scripts/test` may not install packages, and a processor for which NVIDIA has no compiler.
It also lists the three tests that `cargo test` ignores, and a fourth would fail. A missing browser was never a skip. `scripts/test` alone still names skips and passes.

**Test.** `tests/test_skips.py`.

**Attacked.** Independently. [A mistake in the tests' own network](ci-a-typo-excused-a-skip.md) was still excused, which is fixed.

**Cost.** CI now fails if Debian's registry does not hand out miniupnpd in two tries.
