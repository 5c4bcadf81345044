# C2. A peer set its own deadline, and could lengthen other peers'

**Status:** fixed

**How it showed.** A relay's round trip of 65 s in an advert, pongs with old stamps, or a bystander's far coordinates held repairs for 15 to 590 s.

**Cause.** Nothing bounded a time-out, and three of its inputs were a stranger's word.

**Fix.** An answer is waited for at most 4 s, and 3 s more for rows that may be ahead of it, beside the client's own lag and downlink. These limits
grow in proportion where the client's own shortest round trip is over 125 ms, which no stranger can raise. Fixed limits had made false holes in a
world whose every link is slow.

**Test.** `a_peer_that_never_answers_is_left_whatever_it_says_of_its_relay`, the test after it, and
`a_frozen_peer_is_left_whatever_coordinates_a_bystander_gives`, in `crates/protocol/tests/strangers/holdups.rs`.

**Cost.** An honest peer whose first answer takes longer is a suspect until that comes.
