# K4. Sixty-four slow sources held up a newcomer's weights

**Status:** fixed

**How it showed.** SECURITY.md admitted it. With 70 sources that drip before one that gives, a fetch got nothing in the two minutes that it was watched.

**Cause.** A fetch asks more sources while nothing comes, but at most 64 at once, and never hung up on one. And it tried only the 48 likeliest peers of a survey,
which are those that claim to hold the weights, as anybody can.

**Fix.** The number of sources doubles with each 4 s in which nothing comes. Once all 64 places are taken, the last 16 are held only on trial, and pass from one
untried node to the next (`net/src/weights/roster.rs`). The other 48 are left alone, since on a slow link of our own every call needs minutes for a chunk, and a source
that gives a chunk moves among them. Trials grow from 4 s to 64 s and back, in case the honest source is slow too. Each survey also tries 16 other peers at random.

**Test.** `nor_do_more_of_them_than_are_ever_asked_at_once` in `crates/net/src/weights/tests.rs`, and the one in `roster.rs`.

**Attacked.** By reading, for a chunk that is lost when its call is hung up, and for a trial that never ends. Neither was found.

**Cost.** On a link of a few Mbit/s a fetch spreads over many sources sooner. Sources that together give one true chunk in every 4 s are still not replaced: that
fetch ends, but at 2 Mbit/s.
