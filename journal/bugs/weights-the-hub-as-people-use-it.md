# Names, commits, refusals and outages of the Hub

**Status:** fixed

**How it showed.** Found by comparing ours with the Hub's own client, on a stand-in for the Hub.

- After a new commit, a founder who had used a repository's old name or a `/resolve/main/` URL was shut out. After a second quantisation was added, her newcomers got no weights.
- An outage of 8 s ended hours of hashing, with the exit code of bad input.
- Pages' addresses, `hf.co/…` and branches with slashes were refused with false causes, and so was one GGUF file beside a `config.json` and a `tokenizer_config.json`.
- A revoked token, a request that awaits review and a mistyped name all lost their cause.

**Cause.** The commit was asked without following redirects, any failure meant "no commit", and files were listed at the branch. Every request had the patience that suits a volunteer, who has other sources.
Names were parsed in two places, and only a refusal's status was read.

**Fix.** `HubName` parses every form once. `Hub` pins any folder under `/resolve/`, and lists at the commit. `Line` knows whether the server has answered, and so whether to wait for minutes, and whether a failure may pass.
Only a failure that cannot pass makes a restart try the branch in place of its commit.

**Test.** `tests/test_hub_names.py`. The real Hub was not asked.

**Cost.** A folder's repository is listed too, which is one more request.
