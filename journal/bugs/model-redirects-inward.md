# A stranger's server could make a founder publish what its own network serves

**Status:** fixed

**How it showed.** Redirects were followed anywhere. So a model's URL could lead to a private model on the founder's network, or its
`chat_template.jinja` to the address at which a cloud gives a machine its credentials, and the swarm got what was read.

**Cause.** Only the token was kept from other servers.

**Fix.** Each connection's address is checked as its name is resolved, so a name that changes gains nothing. It may not be nearer than the
first server's, in the order internet, own network, own machine. A proxy resolves names itself, and must be trusted to do the same.

**Test.** `no_later_server_is_nearer_than_the_first` in `crates/model/src/checkpoint/fence.rs`, and
`a_server_on_the_internet_cannot_have_this_machine_called` in `web.rs` beside it.

**Attacked.** Read for other ways inward. The first address was trusted even if it never answered: see `model-fence-set-by-the-first-address.md`.

**Cost.** A public address that redirects to a mirror on the user's network is refused: name the mirror. A name with both public and private
addresses is called only at the public ones. A server on one's own network can still lead to another there, and public addresses all count as the internet.
