//! The forms in which people have the name of a model on the Hugging Face Hub.

/// What a name says, of which all but the repository may be left out.
#[derive(Debug, Default, PartialEq)]
pub struct HubName<'a> {
    pub owner: &'a str,
    pub repository: &'a str,
    /// As it is written in a URL.
    pub revision: Option<String>,
    pub file: Option<&'a str>,
    pub quantisation: Option<&'a str>,
}

impl<'a> HubName<'a> {
    /// `OWNER/REPOSITORY`, perhaps with `@REVISION`, and then perhaps `/FILE.gguf` or `:QUANTISATION`.
    pub fn parse(name: &'a str) -> Option<Self> {
        let (owner, rest) = name.split_once('/')?;
        let (rest, quantisation) = rest.split_once(':').map_or((rest, None), |(rest, tag)| (rest, Some(tag)));
        let (repository, rest) = rest.split_at(rest.find(['@', '/']).unwrap_or(rest.len()));
        let (revision, file) = match rest.strip_prefix('@') {
            Some(rest) if rest.ends_with(".gguf") => split_revision(rest),
            Some(revision) => (Some(revision), None),
            None => (None, rest.strip_prefix('/')),
        };
        let is_sound = [owner, repository].iter().all(|it| is_word(it, "-_."))
            && revision.is_none_or(|it| {
                it.split('/').all(|it| is_word(it.trim_start_matches(['_', '-']), "-_.%@+"))
            })
            && quantisation.is_none_or(|it| it.is_empty() || is_word(it, "-_."))
            && file.is_some() == name.ends_with(".gguf")
            && (file.is_none() || quantisation.is_none());
        let revision = revision.map(|it| it.replace('/', "%2F"));
        is_sound.then_some(HubName { owner, repository, revision, file, quantisation })
    }

    /// The `path` of a page that a browser shows: a repository's, a commit's, a folder's or a file's.
    pub fn of_page(path: &'a str) -> Option<Self> {
        let mut parts = path.trim_end_matches('/').splitn(4, '/');
        let end = parts.next()?.len() + 1 + parts.next()?.len();
        let name = HubName::parse(&path[..end])?;
        let Some(page) = parts.next() else { return Some(name) };
        let (revision, within) = split_revision(parts.next().unwrap_or("main"));
        let name = HubName { revision: revision.map(|it| it.replace('/', "%2F")), ..name };
        match (page, within) {
            ("blob", Some(file)) if file.ends_with(".gguf") => Some(HubName { file: Some(file), ..name }),
            // The files of a large quantisation have a folder of its name.
            ("tree", quantisation) => Some(HubName { quantisation, ..name }),
            ("blob" | "commit", _) if within.is_none_or(|file| !file.contains('/')) => Some(name),
            _ => None,
        }
    }
}

/// A revision, and the path after it. Only the Hub's own, such as `refs/pr/3`, can be told from a path with their slashes.
pub fn split_revision(text: &str) -> (Option<&str>, Option<&str>) {
    match text.match_indices('/').nth(if text.starts_with("refs/") { 2 } else { 0 }) {
        Some((end, _)) => (Some(&text[..end]), Some(&text[end + 1..])),
        None => (Some(text), None),
    }
}

fn is_word(word: &str, signs: &str) -> bool {
    word.starts_with(char::is_alphanumeric)
        && word.chars().all(|it| it.is_alphanumeric() || signs.contains(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_the_name_of_what_it_shows() {
        for (page, name) in [
            ("a/b/", "a/b"),
            ("a/b/tree/main", "a/b@main"),
            ("a/b/tree/main/Q4_K_M/", "a/b@main:Q4_K_M"),
            ("a/b/tree/refs%2Fpr%2F3", "a/b@refs/pr/3"),
            ("a/b/tree/my%2Fbranch", "a/b@my/branch"),
            ("a/b/tree/_dev@2", "a/b@_dev@2"),
            ("a/b/commit/12ab", "a/b@12ab"),
            ("a/b/blob/v2/config.json", "a/b@v2"),
            ("a/b/blob/refs/pr/3/c/d.gguf", "a/b@refs%2Fpr%2F3/c/d.gguf"),
            ("a/b/blob/refs%2Fpr%2F3/d.gguf", "a/b@refs/pr/3/d.gguf"),
        ] {
            assert_eq!(HubName::of_page(page).expect(page), HubName::parse(name).expect(name));
        }
        for other in ["a", "a/b/resolve/main/c.gguf", "a/b/discussions", "a/b/blob/main/c/config.json"] {
            assert_eq!(HubName::of_page(other), None, "{other}");
        }
    }

    #[test]
    fn a_path_is_no_name() {
        for path in ["a", "a/b.gguf", "a/b/c", "./a/b", "/a/b", "a/b@", "a/b@c/../d", "a:b/c", "a/b c"] {
            assert_eq!(HubName::parse(path), None, "{path}");
        }
    }
}
