# N5. `--invite` founded a swarm that was open to all, if `--data` had joined another

**Status:** fixed

**How it showed.** A former volunteer ran `relay serve --invite --model mine --data DIR`. A stranger with only the address fetched the weights, and the
invitation died at the next start.

**Cause.** Whether it founds a swarm was asked of the old `swarm.json`, whatever model that was of. And a `swarm.json` that could not be read counted as none,
so a private swarm's folder could start without its key.

**Fix.** The model is opened first, and the pin counts only if it is of that model. An invitation to a public swarm, which only a member can now print, comes
with a warning. A damaged pin is refused, unless the user names a swarm to join.

**Test.** `a_former_volunteer_founds_a_private_swarm` and `a_private_swarm_does_not_turn_public_when_its_pin_is_damaged` in
`crates/relay/tests/swarm/founders.rs`.

**Attacked.** The reproducer was run again, and every way from flags and an old pin to a swarm without a key was traced. None was found.

**Cost.** None.
