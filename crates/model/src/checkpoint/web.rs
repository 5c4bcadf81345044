//! Files on a web server, read by HTTP range requests. A broken transfer goes on from the byte that it reached.

use super::fence::Fence;
use super::line::{Failure, LONGEST_OUTAGE, Line};
use super::rate_limit::{self, Pause};
use crate::http;
use std::fmt;
use std::io::{self, ErrorKind, Read};
use std::sync::Mutex;
use std::time::Duration;
use ureq::http::Response;
use ureq::{Agent, Body};
use url::Url;

/// How many requests a node has under way at once. Each is for a chunk, so eight fill 600 Mbit/s at a round trip of 100 ms.
pub const PARALLEL_REQUESTS: usize = 8;

const MOST_REDIRECTS: usize = 10;

/// For each stage of a request. A body that takes longer is asked for again from where it stopped.
const PATIENCE: Duration = Duration::from_secs(30);

/// A tokenizer or an index of tensors is at most a few tens of megabytes.
pub const MOST_TEXT_BYTES: usize = 128 << 20;

#[derive(Clone)]
pub struct WebFolder {
    agent: Agent,
    /// The agent's.
    fence: Fence,
    /// A file's URL is its name between these two.
    prefix: String,
    query: String,
    /// Takes the place of `prefix` in requests, if that names a branch whose files may change.
    pinned_prefix: Option<String>,
    /// Sent to the folder's own server, and never to another that it redirects to.
    token: Option<String>,
    pause: Pause,
    line: Line,
}

/// Where a request goes, or has been answered.
#[derive(Clone, PartialEq)]
struct Link {
    url: Url,
    /// Whether that is the folder's own server.
    is_own: bool,
}

pub struct WebFile {
    folder: WebFolder,
    url: String,
    /// The same, whichever commit is read.
    pub named_url: String,
    /// Where `url` leads, if it redirects. Asking there directly saves a round trip, and the Hub's rate limit.
    shortcut: Option<Mutex<Link>>,
    pub length: u64,
    /// Its `ETag` or else its date, if the server gives one.
    pub version: Option<String>,
}

/// Which upload of a file may be read.
#[derive(Clone, Copy, PartialEq)]
pub enum Upload {
    /// Only the one that was opened.
    Opened,
    /// Any of the same length, for bytes that are then checked by their hash.
    Any,
}

impl WebFolder {
    /// The folder at `prefix`, which ends in a slash. `query` is empty, or begins with `?`.
    pub fn new(prefix: String, query: String, token: Option<String>, line: &Line) -> WebFolder {
        let fence = Fence::default();
        let agent = http::agent(fence.clone(), |config| {
            config
                .max_idle_connections_per_host(PARALLEL_REQUESTS)
                .timeout_recv_response(Some(PATIENCE))
                .timeout_recv_body(Some(PATIENCE))
        });
        WebFolder {
            agent,
            fence,
            prefix,
            query,
            pinned_prefix: None,
            token,
            pause: Pause::default(),
            line: line.clone(),
        }
    }

    pub fn pinned_to(self, pinned_prefix: Option<String>) -> WebFolder {
        WebFolder { pinned_prefix, ..self }
    }

    /// The commit that the folder now shows. The Hub tells it for any file, even one that is missing.
    pub fn commit(&self) -> io::Result<Option<String>> {
        let own = Link::own(&self.url("config.json"))?;
        let told = self.line.persevere(LONGEST_OUTAGE, |_| {
            let commit = |response: &Response<Body>| header(response, "x-repo-commit").map(String::from);
            // A repository's old name leads to its new one, and only that tells the commit.
            let (response, _) =
                self.follow(&own, None, |from, next| next.is_own && commit(from).is_none())?;
            match self.check(&response) {
                Err(Failure::Passing(error)) => Err(Failure::Passing(error)),
                // A mirror may refuse a file that it lacks. Any other refusal comes again.
                _ => Ok(commit(&response)),
            }
        })?;
        Ok(told.filter(|commit| commit.len() == 40 && commit.bytes().all(|digit| digit.is_ascii_hexdigit())))
    }

    pub fn open(&self, name: &str) -> io::Result<WebFile> {
        let url = self.url(name);
        let own = Link::own(&url)?;
        let (mut response, answered) =
            self.line.persevere(LONGEST_OUTAGE, |_| self.get(&own, Some((0, 1))))?;
        let (_, length) = content_range(&response)?;
        // Reading the one byte frees the connection for the next request.
        let _ = response.body_mut().with_config().limit(2).read_to_vec();
        let shortcut = (answered != own).then(|| Mutex::new(self.resolve(&own).unwrap_or(answered)));
        let named_url = format!("{}{name}{}", self.prefix, self.query);
        Ok(WebFile { folder: self.clone(), url, named_url, shortcut, length, version: version(&response) })
    }

    /// All of a file. Servers need not take ranges for this.
    pub fn text(&self, name: &str) -> io::Result<String> {
        let (link, mut text) = (Link::own(&self.url(name))?, Vec::new());
        self.line.persevere(LONGEST_OUTAGE, |brought| {
            let before = text.len();
            let (mut response, _) = self.get(&link, (before > 0).then_some((before as u64, 0)))?;
            if !content_range(&response).is_ok_and(|(start, _)| start == before as u64) {
                text.clear();
            }
            let room = (MOST_TEXT_BYTES - text.len()) as u64;
            let read = response.body_mut().as_reader().take(room).read_to_end(&mut text);
            *brought = text.len().saturating_sub(before);
            read.map_err(Failure::Passing)
        })?;
        if text.len() == MOST_TEXT_BYTES {
            return Err(ErrorKind::FileTooLarge.into());
        }
        String::from_utf8(text).map_err(io::Error::other)
    }

    fn url(&self, name: &str) -> String {
        format!("{}{name}{}", self.pinned_prefix.as_ref().unwrap_or(&self.prefix), self.query)
    }

    /// One request. `range` is an offset and a length, where a length of 0 means the rest.
    fn ask(&self, Link { url, is_own }: &Link, range: Option<(u64, u64)>) -> Result<Response<Body>, Failure> {
        self.pause.wait();
        let mut request = self.agent.get(url.as_str()).header("accept-encoding", "identity");
        if let Some((offset, length)) = range {
            let last = if length == 0 { String::new() } else { (offset + length - 1).to_string() };
            request = request.header("range", format!("bytes={offset}-{last}"));
        }
        if let Some(token) = self.token.as_ref().filter(|_| *is_own) {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        request.config().proxy(http::proxy_for(url)).build().call().map_err(|error| match error {
            ureq::Error::Io(error) if error.kind() == ErrorKind::PermissionDenied => Failure::Final(error),
            // Later it may be a router's own page, while that restarts.
            ureq::Error::Io(error) if is_of_tls(&error) && !self.line.has_answered() => Failure::Final(error),
            other => Failure::Passing(io::Error::other(other)),
        })
    }

    /// Where a `response` from `link` redirects to. The library would follow it too, but it sends credentials on to any port of
    /// the same host.
    fn redirection(&self, link: &Link, response: &mut Response<Body>) -> Result<Option<Link>, Failure> {
        let target = header(response, "location").filter(|_| response.status().is_redirection());
        let Some(target) = target else { return Ok(None) };
        let mut url = link.url.join(target).map_err(|error| Failure::Final(io::Error::other(error)))?;
        self.fence.lead(link.url.host_str().unwrap_or_default(), url.host_str().unwrap_or_default());
        let is_own = link.is_own && is_same_server(&link.url, &url);
        if is_own {
            let _ = (url.set_username(link.url.username()), url.set_password(link.url.password()));
        }
        // Reading the body frees the connection for the next request.
        let _ = response.body_mut().with_config().limit(1 << 16).read_to_vec();
        Ok(Some(Link { url, is_own }))
    }

    /// Follows redirects for as long as they are `worth_following`. Gives the last response, and the last link.
    fn follow(
        &self,
        link: &Link,
        range: Option<(u64, u64)>,
        worth_following: impl Fn(&Response<Body>, &Link) -> bool,
    ) -> Result<(Response<Body>, Link), Failure> {
        let mut link = link.clone();
        for _ in 0..=MOST_REDIRECTS {
            let mut response = self.ask(&link, range)?;
            match self.redirection(&link, &mut response)? {
                Some(next) if worth_following(&response, &next) => link = next,
                Some(next) => return Ok((response, next)),
                None => return Ok((response, link)),
            }
        }
        Err(Failure::Final(io::Error::other("the server redirects without end")))
    }

    /// A link that serves any part of a file. The Hub signs a link for the one range that it was asked with, so this names none.
    fn resolve(&self, own: &Link) -> Result<Link, Failure> {
        let (response, link) = self.follow(own, None, |_, next| next.is_own)?;
        if link.is_own { self.check(&response).map(|()| link) } else { Ok(link) }
    }

    /// A response with some of the file, and where it came from.
    fn get(&self, link: &Link, range: Option<(u64, u64)>) -> Result<(Response<Body>, Link), Failure> {
        let (response, link) = self.follow(link, range, |_, _| true)?;
        self.check(&response).map(|()| (response, link))
    }

    fn check(&self, response: &Response<Body>) -> Result<(), Failure> {
        let status = response.status();
        // The Hub says why.
        let why = header(response, "x-error-message").map(|it| format!(" ({it:.300})")).unwrap_or_default();
        let refusal =
            |kind, advice| io::Error::new(kind, format!("the server answered {status}{why}{advice}"));
        match status.as_u16() {
            200 | 206 => Ok(()),
            401 | 403 => Err(Failure::Final(refusal(
                ErrorKind::PermissionDenied,
                match self.token {
                    Some(_) => "; check the name, and that HF_TOKEN is valid and has access to it",
                    None => "; check the name, and for a gated or private Hugging Face model set HF_TOKEN",
                },
            ))),
            404 => Err(Failure::Final(match header(response, "x-error-code") {
                Some("RepoNotFound") => refusal(ErrorKind::Other, "; there is no such repository"),
                Some("RevisionNotFound") => refusal(ErrorKind::Other, "; it has no such branch or revision"),
                _ => refusal(ErrorKind::NotFound, ""),
            })),
            429 | 503 if let Some(wait) = rate_limit::wait_asked(response.headers()) => {
                let refusal = refusal(ErrorKind::Other, "; try later, or for Hugging Face set HF_TOKEN");
                if wait > rate_limit::LONGEST_WAIT {
                    return Err(Failure::Final(refusal));
                }
                self.pause.begin(wait);
                Err(Failure::Passing(refusal))
            }
            408 | 429 | 500.. => Err(Failure::Passing(refusal(ErrorKind::Other, ""))),
            _ => Err(Failure::Final(refusal(ErrorKind::Other, ""))),
        }
    }
}

impl Link {
    fn own(url: &str) -> io::Result<Link> {
        Ok(Link { url: Url::parse(url).map_err(io::Error::other)?, is_own: true })
    }
}

impl WebFile {
    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64, upload: Upload) -> io::Result<()> {
        let mut filled = 0;
        // Bytes that have a hash can come from other peers meanwhile.
        let outage = if upload == Upload::Any { Duration::ZERO } else { LONGEST_OUTAGE };
        self.folder.line.persevere(outage, |brought| {
            if filled == bytes.len() {
                return Ok(());
            }
            let mut response = self.get(offset + filled as u64, (bytes.len() - filled) as u64, upload)?;
            let mut body = response.body_mut().as_reader();
            while filled < bytes.len() {
                match body.read(&mut bytes[filled..]).map_err(Failure::Passing)? {
                    0 => return Err(Failure::Passing(ErrorKind::ConnectionAborted.into())),
                    count => (filled, *brought) = (filled + count, *brought + count),
                }
            }
            // Seeing the end of the body frees the connection for the next request.
            let _ = body.read(&mut [0]);
            Ok(())
        })
    }

    /// A response whose body begins at `offset` of this very file.
    fn get(&self, offset: u64, length: u64, upload: Upload) -> Result<Response<Body>, Failure> {
        let response = self.get_range(Some((offset, length)))?;
        let range = content_range(&response).map_err(Failure::Final)?;
        if range != (offset, self.length) || upload == Upload::Opened && version(&response) != self.version {
            return Err(Failure::Final(io::Error::other("the file on the server has changed")));
        }
        Ok(response)
    }

    fn get_range(&self, range: Option<(u64, u64)>) -> Result<Response<Body>, Failure> {
        let own = Link::own(&self.url).map_err(Failure::Final)?;
        let get = |link: &Link| self.folder.get(link, range).map(|(response, _)| response);
        let Some(shortcut) = &self.shortcut else { return get(&own) };
        let shortcut = || shortcut.lock().expect("nothing panics under this lock");
        let known = shortcut().clone();
        get(&known).or_else(|_| {
            // A signed link expires. Of the requests that find that out together, the first gets a new one.
            let mut link = shortcut();
            if *link == known {
                *link = self.folder.resolve(&own).unwrap_or(known);
            }
            let renewed = link.clone();
            drop(link);
            get(&renewed).or_else(|_| get(&own))
        })
    }
}

impl fmt::Debug for WebFile {
    /// Leaves out the secrets.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        without_secrets(&self.url).fmt(f)
    }
}

/// A URL without its user, password and query, for messages.
pub fn without_secrets(url: &str) -> String {
    let shown = |url: Url| url.origin().ascii_serialization() + url.path();
    Url::parse(url).map_or_else(|_| "the URL".into(), shown)
}

fn is_of_tls(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<rustls::Error>())
}

/// Whether credentials for `from` may go to `to`: the same server, or its usual port for HTTPS in place of that for HTTP.
fn is_same_server(from: &Url, to: &Url) -> bool {
    let is_upgrade = (from.scheme(), from.port(), to.scheme(), to.port()) == ("http", None, "https", None);
    from.origin() == to.origin() || is_upgrade && from.host() == to.host()
}

/// Where the body begins in its file, and the file's length.
fn content_range(response: &Response<Body>) -> io::Result<(u64, u64)> {
    let parse = || {
        let (range, length) = header(response, "content-range")?.strip_prefix("bytes ")?.split_once('/')?;
        Some((range.split_once('-')?.0.parse().ok()?, length.parse().ok()?))
    };
    let parsed = parse().filter(|_| response.status() == 206);
    parsed
        .ok_or_else(|| io::Error::other("the server does not take range requests; download the file instead"))
}

fn version(response: &Response<Body>) -> Option<String> {
    header(response, "etag").or_else(|| header(response, "last-modified")).map(Into::into)
}

fn header<'a>(response: &'a Response<Body>, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_stay_with_their_host_port_and_scheme() {
        let stays = |from: &str, to: &str| is_same_server(&from.parse().unwrap(), &to.parse().unwrap());
        assert!(stays("https://a/x", "https://A:443/y") && stays("http://a", "https://a"));
        for other in ["https://a:8443", "http://a", "http://a:443", "https://b.a", "https://a@b"] {
            assert!(!stays("https://a", other), "{other}");
        }
    }

    #[test]
    fn a_server_on_the_internet_cannot_have_this_machine_called() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        for host in ["127.0.0.1", "localhost", "0x7f.1", "[::ffff:127.0.0.1]"] {
            let prefix = format!("http://{host}:{port}/");
            let url = Url::parse(&prefix).unwrap();
            let folder = WebFolder::new(prefix, String::new(), None, &Line::default());
            folder.fence.lead("stranger.example", url.host_str().unwrap());
            // With a proxy in the environment, that would be called instead.
            if folder.agent.config().proxy().is_none() {
                let error = folder.text("secret").unwrap_err().to_string();
                assert!(error.contains("on this machine or its network"), "{error}");
            }
        }
        listener.set_nonblocking(true).unwrap();
        assert!(listener.accept().is_err());
    }
}
