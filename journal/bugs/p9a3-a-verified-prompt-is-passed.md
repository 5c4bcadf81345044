# P9a3. A newcomer can pass a verified session that has long been told that it lacks a holder

**Status:** open (notices)

**Only** in rare cases.

**How it showed.** After [P9a2](p9a2-a-verified-prompt-loses-a-holder.md) and [P9b](p9b-verified-capacity.md), in 5 of about 20,000 seeds of the fuzzer in which no session was passed before: 2110869,
2113243, 2202956, 2211240 with `--patient`, and 2230988 without gossip.

**Cause.** Those fixes tell `capacity` after about 5 s, where a prompt was told `progress` for 28 s and a session under way `repairing` for 8. So its 10 s of starving now end sooner.
Meanwhile the session avoids peers that have lied to it, or waits to share the holders out anew, and another client's newcomer can use them at once. Only the session's own client holds
verified newcomers back. In 2110869 its holders' answers were late by fits, behind the newcomer's prefill, and it started anew 200 s later than before.

**Tried.** A prompt's notice now ends as soon as two holders answer. That changed neither of the two seeds that it was tried on.

A session that lacks a holder was also made to tell the remaining holders that it starves, as one that lacks room does. That mended 2113243 and 2202956, but not 2211240, and 2110869, which had come to pass,
failed again: a newcomer that had been let in between two spells of the lack had its first token before the session. On 400 fresh seeds with `--liars` nothing changed. It was not kept, because a
holder cannot tell a verified newcomer from an ordinary one. One verified session would have all ordinary requests refused for as long as it lacks a holder, which refusing them does not give it.

A message that keeps only verified newcomers out has the same fault, now that all of a public swarm's requests are verified by default.
Refusing a prompt that has been told of the lack for 10 s would not do, since in 2113243 and 2202956 a session that had had tokens was passed.

**Test.** `no_newcomer_passes_a_verified_session_that_has_long_lacked_a_holder` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.
The seeds above have since been redrawn. In its world a liar turns honest between two of the session's retests, and a newcomer passes on each of 40 seeds.

**Cost.** None.

**Known issue.** A verified session that has waited over 10 s for a second holder can be passed by a verified newcomer.
