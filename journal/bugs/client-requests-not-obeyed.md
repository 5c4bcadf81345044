# The Python client returned something other than what was asked

**Status:** fixed

**How it showed.** `hidden_states(block=5)` gave one block thirty times, `max_new_tokens=200` gave 64 tokens, `n=4` one choice, and an adapter's name the
base model. `score(["1984", "2001"])` took the texts for ids. `{"blocks": [5]}` got the last block from the gateway. Reading found more:
`max_tokens=None` and `n_predict=-1` gave 16 tokens, `score` ignored a temperature, a prompt of ids lost its options, bytes and fractions were ids, and
`/detokenize` ignored `skip_special_tokens`.

**Cause.** The gateway names an unknown field in a header, since stock clients send many harmless ones. Our client never read that header. It also added its
own default limit to the caller's, of which the lower counts, and passed each item of a prompt through `int`.

**Fix.** The client raises for every field that the header names, so it needs no list of other libraries' words. It refuses by itself what the gateway would
obey but its result cannot carry. `n` gives a list, and a limit under any name replaces the default. `/v1/hidden_states`, which no stock client calls, refuses
all that it does not read, but for labels and sampling settings. The other endpoints refuse some thirty more names.

**Not chosen.** Refusing unknown fields at every endpoint would shut out agents, which add fields with each release.

**Test.** `tests/test_client.py`.

**Cost.** A keyword that only the header names is refused after its request has been computed.
