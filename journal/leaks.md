# Leaks and ways in that stay

[SECURITY.md](../SECURITY.md#not-defended) lists what is not defended. Each of these was judged by reading: does it break a promise, or give an attacker much that it would not have anyway?
[A lost revocation](bugs/security-a-lost-revocation.md) and [a swarm behind tunnels](bugs/verifying-a-swarm-behind-tunnels-passes-for-local.md) did, and are fixed. These do not.

| | why it stays |
| --- | --- |
| Standbys read a prompt, and no route names them | A route promises who can change a token, not who reads. It is shown once the peers are chosen, and any holder may be chosen, so naming standbys would keep nothing from anybody |
| A peer can find two histories with one running hash in 2^32 tries | It must be free to choose both, so neither is the true one. Passing a forgery off as the true rows takes 2^64. A hop that forges both could simply have lied, and verified tokens are compared bit by bit |
| No member of a private swarm can be shut out alone | Members hold the key and identities are free, so a list of banned ones would stop nobody. A new key does shut one out, and the others keep their weights |
| Swarms that one machine founded long ago share a key | Their members know that key already, so only replacing it helps, as the changelog says |
| `--join HOST:PORT` and `--nearby` believe whoever answers | The user has named no key to hold the answer to. An invitation or a printed address names one, and an impostor without a swarm's key fails the handshake |
| A gated model is open to all in a public swarm | Anybody may be a peer, and a peer needs the weights. The founder's token is never passed on |
| Stored responses are not encrypted | Their files and folders are for their owner alone. A key would lie on the same disk |
| Under Wine, 229 of 8,000 raced links led out of a model's folder | [Wine resolves the path a second time](bugs/model-link-race-on-windows.md), where Windows names the open file. It takes an attacker who can write to that folder during a founding. Windows itself is still untried |
| A relay can pass only its peer's own checks, and all circuits count as one address | It reads and changes nothing. To sessions that peer is cut off, which they survive like any cut. A caller's address by circuit is only the relay's word, so counting by it would give a relay any number |
| Strangers can stop drafts, or hold a fetch to 2 Mbit/s | Both cost only time that no promise covers |
| A node can be made to dial a third party 40 times, and a relayed peer tells three private addresses | The dials carry none of the stranger's data, and are limited for each address. Without those addresses, two nodes behind one router could not connect directly |

The denials of service that do break a promise are [known issues](../docs/KNOWN_ISSUES.md#what-a-stranger-can-do), each with its test. All rest on free identities or free claims.
