# S3. Sixteen slow replicas made an idle peer think its uplink full

**Status:** fixed

**How it showed.** Each had four readers, claimed to be fast, and got a token every 3 s. All of 20 newcomers were refused.

**Cause.** A pace of 100 ms was believed of any replica for ever, and multiplied by its readers.

**Fix.** In judging whether the uplink is full, a replica that is over 5 s old counts at no more than twice the pace at which its rows have come
(`SteadyLoad::discount`). A stranger that keeps starting afresh is [still believed](peer-cheap-sessions-fill-a-peer.md).

**Test.** `slow_replicas_do_not_saturate_a_peer` in `crates/protocol/tests/strangers/claims.rs`.

**Cost.** None measured.
