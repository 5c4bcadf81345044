# P6b. Half a second of silence cost a slow session its KV cache

**Status:** fixed

**How it showed.** Among peers whose tokens take 4 s or more, a cut of 1.2 s ended, and the sessions went on replaying on cold peers for 12 s. The outside check
saw a session move to cold peers just after its old one had answered again, which looks the same.

**Cause.** A replica is given up if its peer leaves three specs unanswered and is no suspect, since that peer must be answering other questions. But where tokens
take seconds a deadline has up to a second of grace, and the repeats have none. So they ran out first, and the client closed the replica of a peer that was only silent.

**Fix.** A replica counts as ignored only if its peer has answered something since the last repeat (`Replica::is_ignored`).

**Test.** `a_short_cut_costs_a_slow_session_no_kv_cache` in `crates/lab/tests/simulation/waits.rs`.

**Attacked.** Independently. On 12 fresh seeds no wait is too long, where one was on each. Cuts of 2 s over round trips of 150 ms cost no KV cache, before or after. The waits of 6 s that are left [have no notice](k14g-a-slow-token-has-no-notice.md).
In 12,500 fresh seeds of the fuzzer, also with `--patient`, `--real-transport` and without gossip, this and the nine fixes made with it brought no new failure but one needless refusal, and removed two.

**Cost.** None.
