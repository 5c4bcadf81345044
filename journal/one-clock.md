# One module for the clocks

## The problem

The store of responses learnt in three bugs that a date gives no age. Three later modules then made the same mistake: a wrong date [erased a day's counts](bugs/clock-a-wrong-date-erases-a-day-s-use.md),
[deleted a left model at once](bugs/clock-a-wrong-date-ends-a-left-model-s-week.md), and [stopped a member's peer](bugs/clock-a-step-stops-a-member-s-peer.md). Nothing told their authors.

## The options

| option | |
| --- | --- |
| mend each place | that is what was done for the store, and it did not last |
| go by the swarm's date, as DHT entries do | strangers would have a say in what is deleted, and a node that is alone has no such date |
| a type for dates that has no subtraction | HTTP headers, files and `humantime` all want `SystemTime`, so each use would convert, and could subtract then |
| **one crate, and Clippy's `disallowed-methods`** | `SystemTime::now`, `elapsed`, `duration_since` and files' dates are errors elsewhere. The three places that must subtract dates each give their reason |

## Two monotonic clocks

`since_boot` counts sleep, and tells a member's peer that it has been away. There, too long is the safe side.

An `Age` decides deletions, where too short is the safe side. It leaves sleep out, because the kernel learns a suspend's length from the same hardware clock that gives a wrong date.
So a laptop that is awake for four hours a day keeps a left model for six weeks, unless the room is needed.

We considered also taking a forward step of the date for a doubt, after which a peer asks all again and needs no answer. That would cover a frozen virtual machine. It would also stop answers for seconds at each step,
and such a machine's connections are broken anyway, so that its next handshakes compare removals.
