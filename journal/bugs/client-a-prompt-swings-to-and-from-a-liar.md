# A prompt can swing to and from a liar until it is refused

**Status:** open (strangers)

**How it showed.** In one of 40,000 random worlds (`WORLDS=519463..519464`). A fast peer names other tokens to the client, on links with delays. The request changes
between that peer and three honest ones every 3 s or so, and is refused as `busy` after 28 s.

**Cause.** Not traced. It goes back to the liar within a second or so of each move, perhaps whenever one of the three misses an answer.

**Tried.** Nothing.

**Test.** `a_prompt_does_not_keep_going_back_to_a_peer_that_names_other_tokens` in `crates/protocol/tests/strangers/random_worlds.rs`, expected to fail.

**Cost.** None.

**Known issue.** On a very uneven network, a lying peer can now and then get a request refused as `busy`, although honest holders have room.
