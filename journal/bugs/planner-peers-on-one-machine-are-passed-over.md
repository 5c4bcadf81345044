# A session passed over honest peers that share a machine, and went abroad

**Status:** fixed

**Found by** a trace of every newcomer's plans, in the verified main job on machines.

**How it showed.** A newcomer's first plan had 690 holders to choose from, and stayed in one region. After one refusal it had 100 to 300, and up to 38% of those plans crossed regions.
Its standbys were drawn from the same few. The slowest sessions' chains took 200 to 430 ms in distance alone, for 100.

**Cause.** `pipeline/tries.rs` guards against [a crowd of identities on one machine](s13d-a-crowd-on-one-machine.md). It counted every replica that had yet to yield a token as a failed try, even one that was granted and at work.
Three at one machine or relay made that a crowd, and then all holders that the client had never heard came last. A verified session opens about 27 replicas at once, so it took only a few peers with a common address.

**Fix.** Tries count only at a machine or an address that has cost the session time: one of its peers is silent or has held it up, or three plans have dropped some.

**Test.** `a_machine_is_not_passed_over_because_one_plan_chose_several_of_its_peers` in `pipeline/tries.rs`. The tests in `strangers/crowds.rs` are unchanged.

**Cost.** A crowd that refuses at once gets up to two more rounds of specs. [verified-pace.md](../verified-pace.md) has the gain.
