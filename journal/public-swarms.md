# Telling a public swarm, and telling the user

**The problem.** Any stranger in a route could change tokens. `--verify` was off by default, and a gateway had no such flag and ignored `RELAY_VERIFY`. Verifying everywhere
would halve the capacity of private swarms and of `relay up`, where there is no stranger. So a client must know whether its swarm is public, in a way that no stranger can bend.

## What is public

| a swarm with no key is public if | fails when |
| --- | --- |
| the address that it is joined by is not loopback | a volunteer points a gateway at their own peer, `127.0.0.1:4001` |
| the node that it is joined by says so | that node is on loopback and another lets strangers in; it also costs a message |
| any advert names an address beyond loopback | a stranger advertises `127.0.0.1`, and is reached by a connection that the DHT made |
| **any of the addresses joined by, any advert or any connection is beyond loopback, or is a circuit; and that is never forgotten** | every remote peer is reached through a tunnel on loopback, and advertises that |

The first three were rejected by reading, and not built. The last is `net/src/strangers.rs`. It is in the client library, so no command can forget it. The lab turns it off.
Tunnels [have since been told apart](bugs/verifying-a-swarm-behind-tunnels-passes-for-local.md) too.

A fresh client that joins on loopback knows nothing when its first session is asked for. Surveying first would delay every local session. So such a session starts unverified, the
question is put again before each of its events, and it starts again, verified, if the answer changes before its first result. A route is shown before it can influence a token, and only after its
peers have answered, so a stranger's connection is always seen in time.

If the answer changes in mid-answer, the user is told that all blocks are unverified. Failing there would let any newcomer end the running answers. Starting again would
mean replaying a steered caller's picks, for something that happens once in a client's life.

## How an answer says so

Text in the answer would break tool calls, JSON formats and the comparison with `relay reference`. An event of a new type may be refused by a typed client. So it is a field beside `digest`, which
OpenAI's and Anthropic's libraries pass on and Ollama's drops, and a header, since hidden states are a binary file.

## Wrong guesses

- That a peer which rounds upwards soon changes a token. In `seeded:8`, five of eight seeds gave the reference's 400 tokens. In `seeded:96` all eight differed, after 36 to 257 tokens, so the test uses that.
- That a note would do on a terminal. A chat wipes its notes after each answer, so the warning now follows the answer.

`tests/test_public.py` has the stories.
