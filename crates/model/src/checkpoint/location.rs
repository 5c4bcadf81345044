//! From what a user writes after `--model` to a folder of files: a path, a URL, or a name on the Hugging Face Hub.

use super::files::{Folder, check_plain};
use super::gguf::split_name;
use super::web::WebFolder;
use serde_json::Value;
use std::collections::BTreeSet;
use std::env;
use std::path::Path;

/// For a folder at the root of its server.
const UNNAMED: &str = "model";

pub struct Location {
    pub folder: Folder,
    /// A GGUF file in it. Without one, it is a Hugging Face folder.
    pub gguf: Option<String>,
    /// What to call the model.
    pub name: String,
}

/// The Hugging Face Hub, or a mirror of it.
struct Hub {
    /// Ends in a slash.
    endpoint: String,
    token: Option<String>,
}

impl Location {
    pub fn on_disk(path: &Path) -> Location {
        let last = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        if path.is_dir() {
            let name = last(&path.canonicalize().unwrap_or_else(|_| path.into()));
            return Location { folder: Folder::Disk(path.into()), gguf: None, name };
        }
        Location::of_gguf(Folder::Disk(path.parent().unwrap_or(path).into()), &last(path))
    }

    pub fn at_url(url: &str) -> Location {
        let url = url.split('#').next().unwrap_or(url);
        let (path, query) = url.split_at(url.find('?').unwrap_or(url.len()));
        let hub = Hub::from_environment();
        let token = hub.token.filter(|_| url.starts_with(&hub.endpoint));
        let folder = |prefix: &str| Folder::Web(WebFolder::new(format!("{prefix}/"), query.into(), token));
        let path = path.trim_end_matches("config.json").trim_end_matches('/');
        match path.rsplit_once('/').unwrap_or_default() {
            // The name is told to everyone, so it never comes from the user, the password or the host.
            ("http:/" | "https:/", _) => Location { folder: folder(path), gguf: None, name: UNNAMED.into() },
            (prefix, file) if file.ends_with(".gguf") => Location::of_gguf(folder(prefix), file),
            (_, last) => Location { folder: folder(path), gguf: None, name: last.into() },
        }
    }

    /// `OWNER/REPOSITORY`, perhaps with `@REVISION`, and then perhaps `/FILE.gguf` or `:QUANTISATION`.
    /// All files are read at one commit, which it returns: the given one, or else the revision's latest.
    pub fn on_hub(name: &str, commit: Option<&str>) -> Result<(Location, Option<String>), String> {
        let (name, quantisation) = name.split_once(':').map_or((name, None), |(name, tag)| (name, Some(tag)));
        let mut pieces = name.splitn(3, '/');
        let (owner, repository) = (pieces.next().unwrap_or_default(), pieces.next().unwrap_or_default());
        let (repository, revision) = repository.split_once('@').unwrap_or((repository, "main"));

        let hub = Hub::from_environment();
        let path = |revision: &str| format!("{owner}/{repository}/resolve/{revision}/");
        let named = hub.folder(&path(revision));
        let commit = commit.map(String::from).or_else(|| named.commit());
        let folder =
            Folder::Web(named.pinned_to(commit.as_deref().map(|it| hub.endpoint.clone() + &path(it))));
        if let Some(file) = pieces.next() {
            return Ok((Location::of_gguf(folder, file), commit));
        }
        // A repository of GGUF files may have a `config.json` too.
        let has = |name| folder.text(name).map(|text| text.is_some());
        if quantisation.is_none() && has("config.json")? && has("tokenizer_config.json")? {
            return Ok((Location { folder, gguf: None, name: repository.into() }, commit));
        }
        let files = hub.gguf_files(&format!("{owner}/{repository}"), revision)?;
        if files.is_empty() && quantisation.is_none() {
            return Ok((Location { folder, gguf: None, name: repository.into() }, commit));
        }
        let file = choose(&files, quantisation)?;
        check_plain(file)?;
        Ok((Location::of_gguf(folder, file), commit))
    }

    fn of_gguf(folder: Folder, file: &str) -> Location {
        Location { folder, gguf: Some(file.into()), name: last_part(stem(file)).into() }
    }
}

impl Hub {
    fn from_environment() -> Hub {
        let variable = |name| env::var(name).ok().filter(|value| !value.is_empty());
        let endpoint = variable("HF_ENDPOINT").unwrap_or_else(|| "https://huggingface.co".into());
        Hub { endpoint: format!("{}/", endpoint.trim_end_matches('/')), token: variable("HF_TOKEN") }
    }

    fn folder(&self, path: &str) -> WebFolder {
        WebFolder::new(format!("{}{path}", self.endpoint), String::new(), self.token.clone())
    }

    /// The repository's models in GGUF, each by its first file. None if the Hub has no list of its files.
    fn gguf_files(&self, repository: &str, revision: &str) -> Result<Vec<String>, String> {
        let listing =
            Folder::Web(self.folder("api/models/")).text(&format!("{repository}/revision/{revision}"))?;
        let listing: Value = listing.and_then(|text| serde_json::from_str(&text).ok()).unwrap_or_default();
        let files = listing["siblings"]
            .as_array()
            .into_iter()
            .flatten()
            .filter_map(|file| file["rfilename"].as_str());
        let sorted: BTreeSet<&str> = files.filter(|file| file.ends_with(".gguf")).collect();
        let mut files: Vec<String> = sorted.into_iter().map(Into::into).collect();
        files.dedup_by(|later, earlier| stem(later) == stem(earlier));
        if !files.iter().all(|file| is_sidecar(file)) {
            files.retain(|file| !is_sidecar(file));
        }
        Ok(files)
    }
}

/// The file whose name ends in the quantisation, in either case, or else whose folder does. Of `fish-Q4_K_M` and `fish-UD-Q4_K_M`
/// that is the first, since the tag `UD-Q4_K_M` names the other.
fn choose<'a>(files: &'a [String], quantisation: Option<&str>) -> Result<&'a str, String> {
    let wanted = quantisation.map(str::to_lowercase).filter(|tag| !tag.is_empty() && tag != "latest");
    // Each file that fits, with what stands before the tag.
    let fitting = |name_of: fn(&str) -> &str| {
        let before_tag = |file: &'a String| {
            let name = name_of(file).to_lowercase();
            let Some(wanted) = &wanted else { return Some((file.as_str(), String::new())) };
            let rest = name.strip_suffix(wanted).filter(|rest| !rest.ends_with(char::is_alphanumeric))?;
            Some((file.as_str(), last_part(rest).to_owned()))
        };
        Some(Vec::from_iter(files.iter().filter_map(before_tag))).filter(|found| !found.is_empty())
    };
    let found = fitting(stem).or_else(|| fitting(|file| file.rsplit_once('/').unwrap_or_default().0));
    let found = found.unwrap_or_default();
    let plainest = found.iter().filter(|(_, own)| found.iter().all(|(_, other)| other.starts_with(own)));
    match plainest.collect::<Vec<_>>()[..] {
        [(only, _)] => Ok(only),
        _ if files.is_empty() => Err("it has no GGUF files".into()),
        _ => Err(format!("add `:QUANTISATION` or `/FILE` to choose one of its files: {}", files.join(", "))),
    }
}

/// Whether it is no model, but a vision projector, an importance matrix or a drafter's head for the model beside it.
fn is_sidecar(file: &str) -> bool {
    let name = last_part(stem(file)).to_lowercase();
    let mut words = name.split(|letter: char| !letter.is_alphanumeric());
    ["imatrix", "mtp-", "eagle3-", "dflash-"].iter().any(|start| name.starts_with(start))
        || name.ends_with("imatrix")
        || words.any(|word| word == "mmproj")
}

fn last_part(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

/// A GGUF file's name without its extension, and without its number if it is one of several.
fn stem(file: &str) -> &str {
    split_name(file).map_or(file.trim_end_matches(".gguf"), |(stem, _)| stem)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tag_names_the_plainest_model_that_has_it() {
        let all = "fish-BF16 mmproj-BF16 fish.mmproj-F16 mtp-fish-Q8_0 imatrix fish-F16 fish-Q8_0 fish-Q4_K_M fish-UD-Q4_K_M \
                   UD-Q6_K/fish-UD-Q6_K-00001-of-00002 Q6_K/fish-Q6_K-00001-of-00002 fish-UD-Q2_K_XL Q3_K/model cod-Q5_0 fish-Q5_0";
        let files =
            Vec::from_iter(all.split(' ').map(|it| format!("{it}.gguf")).filter(|it| !is_sidecar(it)));
        for (tag, file) in [
            ("bf16", "fish-BF16"),
            ("F16", "fish-F16"),
            ("Q8_0", "fish-Q8_0"),
            ("Q4_K_M", "fish-Q4_K_M"),
            ("UD-Q4_K_M", "fish-UD-Q4_K_M"),
            ("Q6_K", "Q6_K/fish-Q6_K"),
            ("Q2_K_XL", "fish-UD-Q2_K_XL"),
            ("Q3_K", "Q3_K/model"),
        ] {
            assert_eq!(choose(&files, Some(tag)).map(stem), Ok(file));
        }
        assert!([Some("Q5_0"), Some("Q2_K"), None].iter().all(|&tag| choose(&files, tag).is_err()));
        assert_eq!(choose(&files[..1], Some("latest")), Ok("fish-BF16.gguf"));
    }

    #[test]
    fn a_model_is_named_by_its_urls_path_alone() {
        let name = |rest: &str| Location::at_url(&format!("https://ada:secret@host.gguf{rest}")).name;
        for root in ["", "/", "//", "/config.json", "?key=secret", "/?key=a/secret", "/#secret"] {
            assert_eq!(name(root), UNNAMED, "{root}");
        }
        for path in ["/fish", "/fish/config.json?secret", "/a/fish.gguf#secret"] {
            assert_eq!(name(path), "fish", "{path}");
        }
    }
}
