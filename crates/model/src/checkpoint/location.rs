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
    pub fn on_hub(name: &str) -> Result<Location, String> {
        let (name, quantisation) = name.split_once(':').map_or((name, None), |(name, tag)| (name, Some(tag)));
        let mut pieces = name.splitn(3, '/');
        let (owner, repository) = (pieces.next().unwrap_or_default(), pieces.next().unwrap_or_default());
        let (repository, revision) = repository.split_once('@').unwrap_or((repository, "main"));

        let hub = Hub::from_environment();
        let folder = Folder::Web(hub.folder(&format!("{owner}/{repository}/resolve/{revision}/")));
        if let Some(file) = pieces.next() {
            return Ok(Location::of_gguf(folder, file));
        }
        // A repository of GGUF files may have a `config.json` too.
        let has = |name| folder.text(name).map(|text| text.is_some());
        if quantisation.is_none() && has("config.json")? && has("tokenizer_config.json")? {
            return Ok(Location { folder, gguf: None, name: repository.into() });
        }
        let files = hub.gguf_files(&format!("{owner}/{repository}"), revision)?;
        if files.is_empty() && quantisation.is_none() {
            return Ok(Location { folder, gguf: None, name: repository.into() });
        }
        let file = choose(&files, quantisation)?;
        check_plain(file)?;
        Ok(Location::of_gguf(folder, file))
    }

    fn of_gguf(folder: Folder, file: &str) -> Location {
        let stem = stem(file);
        Location { folder, gguf: Some(file.into()), name: stem.rsplit('/').next().unwrap_or(stem).into() }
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
        Ok(files)
    }
}

/// The one file whose name ends in the quantisation, in either case.
fn choose<'a>(files: &'a [String], quantisation: Option<&str>) -> Result<&'a str, String> {
    let fits = |file: &&String| {
        let (stem, wanted) = (stem(file).to_lowercase(), quantisation.unwrap_or_default().to_lowercase());
        wanted.is_empty()
            || stem.strip_suffix(&wanted).is_some_and(|rest| !rest.ends_with(char::is_alphanumeric))
    };
    match files.iter().filter(fits).collect::<Vec<_>>()[..] {
        [only] => Ok(only),
        _ if files.is_empty() => Err("it has no GGUF files".into()),
        _ => Err(format!("add `:QUANTISATION` or `/FILE` to choose one of its files: {}", files.join(", "))),
    }
}

/// A GGUF file's name without its extension, and without its number if it is one of several.
fn stem(file: &str) -> &str {
    split_name(file).map_or(file.trim_end_matches(".gguf"), |(stem, _)| stem)
}

#[cfg(test)]
mod tests {
    use super::*;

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
