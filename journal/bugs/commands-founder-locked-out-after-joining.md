# A founder who had once come back by a friend's invitation was refused her own key

**Status:** fixed

**How it showed.** From then on her usual `relay serve --invite --data DIR` ended with "--data belongs to a private swarm; give ... --invite if you founded it so".

**Cause.** Her folder now said that she had joined that swarm, and only a founder looked for a key there.

**Fix.** With `--invite` and no other key, a private swarm's folder gives the key that it holds for that model, whoever founded the swarm. None is made for one who joined.

**Test.** `a_founder_who_has_once_come_back_by_a_friend_s_invitation_still_has_her_key` in `crates/relay/tests/swarm/founders.rs`.

**Attacked.** A former founder took her folder into another's private swarm of the same model, and then gave `--invite` alone. She got her own old key and never his, and could join him again.
But [her invitation was then to her old swarm](commands-old-key-for-another-s-swarm.md), where she used to get an error.

**Cost.** None.
