"""The limits of PROMISES.md, and the little that is granted on top of them."""

RESUME_S, NOTICE_S, FIRST_S = 10, 5, 30
SLACK_S = 0.3  # on every limit, besides the lateness that was measured at the time
STALE_S = 5  # how long a reason may stay false after holders have come: "a join is known in seconds"
RELAY_LOSS_S = 3  # in which a peer notices a silent relay (promise 59)
DIAL_S = 5  # after which a node gives up a dial
ADVERT_S = 240  # for which a dead peer still counts as a second holder (promise 86)
AWAY_S = 3  # for which one must have been out of reach, for a client to miss it for 4 s (promise 113)
UNNOTICED_S = 1  # for which a client can still count on a holder that has fallen silent
LONG_PREFILL_S = 10  # a prompt that alone takes this long through idle peers is "long by itself"
FORGET_S = 30  # the documents give no figure for how long `status` may list a dead peer
MOST_HELD_TOKENS = 31  # that wait for their witnesses, and are replayed too (VERIFIED.md)
MOST_LATE_TOKENS = 64  # that a lost witness may have confirmed (promise 114)
FOREVER = 1e9
REFUSALS = ("busy", "no_holder", "unreachable")
