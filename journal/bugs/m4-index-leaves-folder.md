# M4. A stranger's repository could make its founder publish other weights

**Status:** fixed

**How it showed.** An index that named `../../../../ada/private/resolve/main/model.safetensors` had the founder read a private repository
with `HF_TOKEN`, and serve it. `../private/model.safetensors` did the same on disk. So did a symbolic link, and one named
`chat_template.jinja` published any text file.

**Cause.** The names in `model.safetensors.index.json` were joined to the folder's path or URL unchecked, and links were followed anywhere.

**Fix.** `check_plain` (`model/src/checkpoint/files.rs`) allows only relative paths of letters, digits and a few harmless signs, both for an index and for the Hub's
list of files. A folder's file may be a link only to a place within it, or to a blob of the Hugging Face cache that it lies in.

**Test.** `an_index_names_only_files_within_its_folder` and `a_link_leaves_a_folder_only_for_the_blobs_of_hugging_face_s_cache` in
`crates/model/tests/checkpoints/folders.rs`.

**Attacked.** Four ways were left, and are closed: [three on disk](model-links-and-pipes.md) and [redirects](model-redirects-inward.md). We found no
way to let a user's own folder of links in, as a clone's links look the same. A GGUF file that the user names may itself be a link to anywhere.

**Cost.** A folder that its user made of symbolic links to other places is refused too, as it cannot be told from a stranger's. The error
says to copy or hard-link. A link to a whole folder, or to a GGUF file, works as before.
