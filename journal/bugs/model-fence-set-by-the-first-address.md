# A stranger's name could open the fence by being near at first

**Status:** fixed

**How it showed.** Found by reading. A name that resolves to 127.0.0.1 once, where nothing answers, and to the stranger's server on the next attempt, could then redirect to any address of the founder's
machine or network. So could a server on the internet to which a mirror on the founder's network had led.

**Cause.** The very first address decided for all later requests, whoever answered them.

**Fix.** Each host is held to the farthest address that it has had, and to that of every host that has redirected to it.

**Test.** `a_name_that_was_near_at_first_leads_nowhere_near_once_it_has_been_far` and `a_near_mirror_may_lead_to_the_internet_but_that_not_back` in `crates/model/src/checkpoint/fence.rs`.

**Attacked.** Only by reading: every redirect is noted before it is followed, and under the same spelling of the host as is resolved. Nothing was found.

**Cost.** A mirror on one's own network is refused once a server on the internet has redirected back to it.
