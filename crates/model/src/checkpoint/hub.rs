//! The Hugging Face Hub, or a mirror of it: a repository's files, all at one commit.

use super::files::Folder;
use super::line::Line;
use super::web::WebFolder;
use crate::hub_name::{HubName, split_revision};
use serde_json::Value;
use std::collections::BTreeSet;
use std::env;

const ENDPOINT: &str = "https://huggingface.co/";
/// Both lead to the first.
const SHORT_ENDPOINTS: [&str; 2] = ["https://hf.co/", "https://www.huggingface.co/"];

pub struct Hub {
    /// Ends in a slash.
    endpoint: String,
    token: Option<String>,
    line: Line,
}

/// A folder, and the commit that it is read at, if its server tells of any.
pub type Pinned = (WebFolder, Option<String>);

impl Hub {
    pub fn from_environment(line: &Line) -> Hub {
        let variable = |name| Some(env::var(name).ok()?.trim().to_owned()).filter(|value| !value.is_empty());
        let endpoint = variable("HF_ENDPOINT").unwrap_or_else(|| ENDPOINT.into());
        let endpoint = format!("{}/", endpoint.trim_end_matches('/'));
        Hub { endpoint, token: variable("HF_TOKEN"), line: line.clone() }
    }

    /// The Hub that `url` is on, and the path there. A mirror's token does not go to the Hub itself.
    pub fn of_url<'a>(url: &'a str, line: &Line) -> Option<(Hub, &'a str)> {
        let own = Hub::from_environment(line);
        if let Some(path) = url.strip_prefix(&own.endpoint) {
            return Some((own, path));
        }
        let path = SHORT_ENDPOINTS.into_iter().chain([ENDPOINT]).find_map(|it| url.strip_prefix(it))?;
        let token = own.token.filter(|_| own.endpoint == ENDPOINT);
        Some((Hub { endpoint: ENDPOINT.into(), token, line: own.line }, path))
    }

    /// The same on a line of its own, so that no outage is waited out.
    pub fn apart(&self) -> Hub {
        Hub { endpoint: self.endpoint.clone(), token: self.token.clone(), line: Line::default() }
    }

    /// The files of `name` at `commit`, or else at its revision's latest.
    pub fn repository(&self, name: &HubName, commit: Option<&str>) -> Result<Pinned, String> {
        let revision = name.revision.as_deref().unwrap_or("main");
        self.folder_at(&format!("{}/{}/resolve/{revision}/", name.owner, name.repository), "", commit)
    }

    /// The same for any `path` that ends in a slash. Only one within `OWNER/REPOSITORY/resolve/REVISION` has commits.
    pub fn folder_at(&self, path: &str, query: &str, commit: Option<&str>) -> Result<Pinned, String> {
        let named = self.folder(path, query)?;
        let Some((repository, rest)) = path.split_once("/resolve/") else { return Ok((named, None)) };
        let commit = match commit {
            Some(commit) => Some(commit.to_owned()),
            None => named.commit().map_err(|error| format!("cannot ask for its commit: {error}"))?,
        };
        let within = split_revision(rest).1.unwrap_or_default();
        let pinned = commit.as_ref().map(|it| format!("{}{repository}/resolve/{it}/{within}", self.endpoint));
        Ok((named.pinned_to(pinned), commit))
    }

    /// The names of the repository's files. None if the Hub has no list of them.
    pub fn list(&self, name: &HubName, commit: Option<&str>) -> Result<BTreeSet<String>, String> {
        let revision = commit.or(name.revision.as_deref()).unwrap_or("main");
        let path = format!("{}/{}/revision/{revision}", name.owner, name.repository);
        let listing = Folder::Web(self.folder("api/models/", "")?).text(&path)?;
        let listing: Value = listing.and_then(|text| serde_json::from_str(&text).ok()).unwrap_or_default();
        let files = listing["siblings"].as_array().into_iter().flatten();
        Ok(files.filter_map(|file| file["rfilename"].as_str()).map(Into::into).collect())
    }

    fn folder(&self, path: &str, query: &str) -> Result<WebFolder, String> {
        if self.token.iter().flat_map(|it| it.chars()).any(|letter| !letter.is_ascii_graphic()) {
            return Err("HF_TOKEN has a space or a sign in it that no token has".into());
        }
        Ok(WebFolder::new(format!("{}{path}", self.endpoint), query.into(), self.token.clone(), &self.line))
    }
}
