# W2, K9. The reserve for replays refuses sessions in small swarms that have room

**Status:** open (admission)

**How it showed.** With a tenth of the main job's peers and load, 6 to 69% of all requests are refused, on each of eight seeds. The limit is 0.1%.

**Cause.** `for_replays` (`protocol/src/server/reserve.rs`) keeps up to 62% of a cache free if the other holders of any one of its blocks could not
replay the fullest holder's sessions in time. One thin block so closes every chain, and the waits of W1 come anyway.

**Tried.** Without that reserve, and with W1's prototype, nobody was refused on ten seeds. Without either, a small `chats` went from 20% refused to
none, but from 10 long waits to 36, and `overload` needs the reserve. Left to try: apply it only where the swarm as a whole is full.

**Test.** `seventy_peers_take_a_tenth_of_the_main_job_s_load` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail.

**Cost.** None.

**Known issue.** A swarm of some dozens of peers can refuse up to two thirds of its requests as `busy` while much of its KV cache is free.
