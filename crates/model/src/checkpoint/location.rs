//! From what a user writes after `--model` to a folder of files: a path, a URL, or a name on the Hugging Face Hub.

use super::files::{Folder, check_plain};
use super::gguf::split_name;
use super::hub::Hub;
use super::line::Line;
use super::web::WebFolder;
use crate::hub_name::HubName;
use std::collections::BTreeSet;
use std::path::Path;

/// For a folder at the root of its server.
const UNNAMED: &str = "model";

pub struct Location {
    pub folder: Folder,
    /// A GGUF file in it. Without one, it is a Hugging Face folder.
    pub gguf: Option<String>,
    /// What to call the model.
    pub name: String,
    /// Of a repository on the Hub. All its files are read there.
    pub commit: Option<String>,
}

impl Location {
    pub fn on_disk(path: &Path) -> Location {
        let last = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        if path.is_dir() {
            let name = last(&path.canonicalize().unwrap_or_else(|_| path.into()));
            return Location { folder: Folder::Disk(path.into()), gguf: None, name, commit: None };
        }
        Location::of_gguf(Folder::Disk(path.parent().unwrap_or(path).into()), &last(path))
    }

    /// On the Hub its files are read at `commit`, or else at the latest.
    pub fn at_url(url: &str, commit: Option<&str>, line: &Line) -> Result<Location, String> {
        let url = url.split('#').next().unwrap_or(url);
        let (path, query) = url.split_at(url.find('?').unwrap_or(url.len()));
        if let Some((hub, page)) = Hub::of_url(path, line)
            && let Some(name) = HubName::of_page(page)
        {
            return Location::on_hub(&hub, &name, commit);
        }
        let path = path.trim_end_matches("config.json").trim_end_matches('/');
        let (prefix, gguf, name) = match path.rsplit_once('/').unwrap_or_default() {
            // The name is told to everyone, so it never comes from the user, the password or the host.
            ("http:/" | "https:/", _) => (path, None, UNNAMED),
            (prefix, file) if file.ends_with(".gguf") => (prefix, Some(file.into()), stem(file)),
            (_, last) => (path, None, last),
        };
        let prefix = format!("{prefix}/");
        let (folder, commit) = match Hub::of_url(&prefix, line) {
            Some((hub, path)) => hub.folder_at(path, query, commit)?,
            None => (WebFolder::new(prefix, query.into(), None, line), None),
        };
        Ok(Location { folder: Folder::Web(folder), gguf, name: name.into(), commit })
    }

    /// Its files are read at `commit`, or else at the latest.
    pub fn on_hub(hub: &Hub, name: &HubName, commit: Option<&str>) -> Result<Location, String> {
        let (folder, commit) = hub.repository(name, commit)?;
        let folder = Folder::Web(folder);
        if let Some(file) = name.file {
            return Ok(Location { commit, ..Location::of_gguf(folder, file) });
        }
        // A repository of GGUF files may have these two as well.
        let has = |name| folder.text(name).map(|text| text.is_some());
        let has_settings =
            name.quantisation.is_none() && has("config.json")? && has("tokenizer_config.json")?;
        let listed = match has_settings {
            false => hub.list(name, commit.as_deref())?,
            true if has("model.safetensors.index.json")? => BTreeSet::new(),
            // It is most likely a folder, which is read without a list.
            true => hub.apart().list(name, commit.as_deref()).unwrap_or_default(),
        };
        let files = gguf_models(&listed);
        let is_folder = has_settings && listed.iter().any(|file| file.ends_with(".safetensors"));
        if is_folder || files.is_empty() && name.quantisation.is_none() {
            return Ok(Location { folder, gguf: None, name: name.repository.into(), commit });
        }
        let file = choose(&files, name.quantisation)?;
        check_plain(file)?;
        Ok(Location { commit, ..Location::of_gguf(folder, file) })
    }

    fn of_gguf(folder: Folder, file: &str) -> Location {
        Location { folder, gguf: Some(file.into()), name: last_part(stem(file)).into(), commit: None }
    }
}

/// The models in GGUF among a repository's files, each by its first file.
fn gguf_models(listed: &BTreeSet<String>) -> Vec<String> {
    let mut files = Vec::from_iter(listed.iter().filter(|file| file.ends_with(".gguf")).cloned());
    files.dedup_by(|later, earlier| stem(later) == stem(earlier));
    if !files.iter().all(|file| is_sidecar(file)) {
        files.retain(|file| !is_sidecar(file));
    }
    files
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
        let name = |rest: &str| {
            Location::at_url(&format!("https://ada:secret@host.gguf{rest}"), None, &Line::default())
                .unwrap()
                .name
        };
        for root in ["", "/", "//", "/config.json", "?key=secret", "/?key=a/secret", "/#secret"] {
            assert_eq!(name(root), UNNAMED, "{root}");
        }
        for path in ["/fish", "/fish/config.json?secret", "/a/fish.gguf#secret"] {
            assert_eq!(name(path), "fish", "{path}");
        }
    }
}
