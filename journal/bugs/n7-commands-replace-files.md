# N7. `relay export` and other commands replaced files that were not theirs

**Status:** fixed

**How it showed.** `relay export ./my-model` put the toy's `model.safetensors` and `config.json` in place of the user's, and exited with 0.
`relay lab run scenario.toml --out .` rewrote that scenario, and `relay lab gate --out FILE` emptied any file.
`relay serve --data .` replaced a `manifest` and a `swarm.json`, emptied a `lock`, and deleted the oldest files in a folder `peers`.

**Cause.** Each wrote in place, with no look at what was there. So a full disk also left half a file, as of `journal/scores.jsonl` under `--record`.

**Fix.** `export` refuses a folder that holds another model. The lab replaces only what an earlier run wrote. `--data` refuses a folder with such files of another's, and leaves `lock`
and strange files in `peers` as they are. Whole files are saved through `crates/disk`.

**Test.** `export_replaces_no_other_model_and_may_be_repeated` and `data_replaces_none_of_the_files_that_were_in_its_folder` in `crates/relay/tests/swarm/saving.rs`, and
`out_replaces_an_earlier_run_and_nothing_else` in `crates/relay/tests/lab.rs`.

**Attacked.** `key` and `export` write through no dangling link. `--data .` left a foreign `swarm.key`, `peers`, `weights` and `identity.old` as they were. It [replaced a foreign `swarm.key.model`,
and added to a foreign `identity.key`](commands-foreign-files-in-data.md) of just 32 bytes. [Without links](disk-creators-race-without-links.md), two creators could both succeed.

**Cost.** A run's folder whose `scenario.toml` was edited, or written by a release with other settings, must be deleted by hand before it is used again.
