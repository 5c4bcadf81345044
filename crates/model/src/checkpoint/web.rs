//! Files on a web server, read by HTTP range requests. A broken transfer goes on from the byte that it reached.

use super::fence::Fence;
use rustls::crypto::ring;
use std::io::{self, ErrorKind, Read};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{fmt, thread};
use ureq::http::{Response, Uri};
use ureq::tls::TlsConfig;
use ureq::unversioned::transport::DefaultConnector;
use ureq::{Agent, Body, ResponseExt};
use url::Url;

/// How many requests a node has under way at once. Each is for a chunk, so eight fill 600 Mbit/s at a round trip of 100 ms.
pub const PARALLEL_REQUESTS: usize = 8;

/// A request is given up after so many attempts in a row that brought next to nothing. The wait between them doubles.
const ATTEMPTS: u32 = 6;
const FIRST_WAIT: Duration = Duration::from_millis(250);
/// An attempt that brought less counts as fruitless, so that a server cannot hold a request for hours by dripping.
const LEAST_BYTES_PER_SECOND: f64 = 2000.0;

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
    /// Sent to the folder's own server, and never to another that it redirects to.
    token: Option<String>,
}

pub struct WebFile {
    folder: WebFolder,
    url: String,
    /// Where `url` last redirected to. Asking there directly saves a round trip, and the Hub's rate limit.
    shortcut: Mutex<Option<Uri>>,
    pub length: u64,
    /// Its `ETag` or else its date, if the server gives one.
    pub version: Option<String>,
}

/// Why an attempt failed.
enum Failure {
    Passing(io::Error),
    Final(io::Error),
}

impl WebFolder {
    /// The folder at `prefix`, which ends in a slash. `query` is empty, or begins with `?`.
    pub fn new(prefix: String, query: String, token: Option<String>) -> WebFolder {
        let fence = Fence::default();
        #[allow(
            deprecated,
            reason = "Noise links `ring` already, and the other provider is a second large C library"
        )]
        let tls = TlsConfig::builder().unversioned_rustls_crypto_provider(ring::default_provider().into());
        let config = Agent::config_builder()
            .tls_config(tls.build())
            .http_status_as_error(false)
            .max_redirects(0)
            .user_agent(concat!("relay-chain/", env!("CARGO_PKG_VERSION")))
            .max_idle_connections_per_host(PARALLEL_REQUESTS)
            .timeout_resolve(Some(PATIENCE))
            .timeout_connect(Some(PATIENCE))
            .timeout_recv_response(Some(PATIENCE))
            .timeout_recv_body(Some(PATIENCE));
        WebFolder {
            agent: Agent::with_parts(config.build(), DefaultConnector::new(), fence.clone()),
            fence,
            prefix,
            query,
            token,
        }
    }

    pub fn open(&self, name: &str) -> io::Result<WebFile> {
        let url = self.url(name);
        let mut response = persevere(|_| self.get(&url, true, Some((0, 1))))?;
        let (_, length) = content_range(&response)?;
        // Reading the one byte frees the connection for the next request.
        let _ = response.body_mut().with_config().limit(2).read_to_vec();
        let (shortcut, version) = (Mutex::new(redirection(&response, &url)), version(&response));
        Ok(WebFile { folder: self.clone(), url, shortcut, length, version })
    }

    /// All of a file. Servers need not take ranges for this.
    pub fn text(&self, name: &str) -> io::Result<String> {
        let (url, mut text) = (self.url(name), Vec::new());
        persevere(|brought| {
            let before = text.len();
            let mut response = self.get(&url, true, (before > 0).then_some((before as u64, 0)))?;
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
        format!("{}{name}{}", self.prefix, self.query)
    }

    /// One request. `range` is an offset and a length, where a length of 0 means the rest.
    fn ask(&self, url: &Url, is_own: bool, range: Option<(u64, u64)>) -> Result<Response<Body>, Failure> {
        let mut request = self.agent.get(url.as_str()).header("accept-encoding", "identity");
        if let Some((offset, length)) = range {
            let last = if length == 0 { String::new() } else { (offset + length - 1).to_string() };
            request = request.header("range", format!("bytes={offset}-{last}"));
        }
        if let Some(token) = self.token.as_ref().filter(|_| is_own) {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        request.call().map_err(|error| match error {
            ureq::Error::Io(error) if error.kind() == ErrorKind::PermissionDenied => Failure::Final(error),
            other => Failure::Passing(io::Error::other(other)),
        })
    }

    /// Follows redirects. The library would too, but it sends credentials on to any port of the same host.
    fn follow(
        &self,
        url: &str,
        mut is_own: bool,
        range: Option<(u64, u64)>,
    ) -> Result<Response<Body>, Failure> {
        let malformed = |error: url::ParseError| Failure::Final(io::Error::other(error));
        let mut url = Url::parse(url).map_err(malformed)?;
        for _ in 0..=MOST_REDIRECTS {
            let mut response = self.ask(&url, is_own, range)?;
            let target = header(&response, "location").filter(|_| response.status().is_redirection());
            let Some(target) = target else { return Ok(response) };
            let mut next = url.join(target).map_err(malformed)?;
            self.fence.lead(url.host_str().unwrap_or_default(), next.host_str().unwrap_or_default());
            is_own &= is_same_server(&url, &next);
            if is_own {
                let _ = (next.set_username(url.username()), next.set_password(url.password()));
            }
            // Reading the body frees the connection for the next request.
            let _ = response.body_mut().with_config().limit(1 << 16).read_to_vec();
            url = next;
        }
        Err(Failure::Final(io::Error::other("the server redirects without end")))
    }

    /// A response with some of the file.
    fn get(&self, url: &str, is_own: bool, range: Option<(u64, u64)>) -> Result<Response<Body>, Failure> {
        let response = self.follow(url, is_own, range)?;
        let status = response.status();
        let refusal = |kind, advice| io::Error::new(kind, format!("the server answered {status}{advice}"));
        match status.as_u16() {
            200 | 206 => Ok(response),
            401 | 403 => Err(Failure::Final(refusal(
                ErrorKind::PermissionDenied,
                "; check the name, and for a gated or private Hugging Face model set HF_TOKEN",
            ))),
            404 => Err(Failure::Final(refusal(ErrorKind::NotFound, ""))),
            408 | 429 | 500.. => Err(Failure::Passing(refusal(ErrorKind::Other, ""))),
            _ => Err(Failure::Final(refusal(ErrorKind::Other, ""))),
        }
    }
}

impl WebFile {
    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let mut filled = 0;
        persevere(|brought| {
            if filled == bytes.len() {
                return Ok(());
            }
            let mut response = self.get(offset + filled as u64, (bytes.len() - filled) as u64)?;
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
    fn get(&self, offset: u64, length: u64) -> Result<Response<Body>, Failure> {
        let shortcut = || self.shortcut.lock().expect("nothing panics under this lock");
        let known = shortcut().clone();
        // A signed link expires, and then the file's own URL gives a new one.
        let response = match known.map(|uri| self.folder.get(&uri.to_string(), false, Some((offset, length))))
        {
            Some(Ok(response)) => response,
            _ => {
                let response = self.folder.get(&self.url, true, Some((offset, length)))?;
                *shortcut() = redirection(&response, &self.url);
                response
            }
        };
        let range = content_range(&response).map_err(Failure::Final)?;
        if range != (offset, self.length) || version(&response) != self.version {
            return Err(Failure::Final(io::Error::other("the file on the server has changed")));
        }
        Ok(response)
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

/// Repeats `attempt` until it succeeds or fails for good. It counts the bytes that it brings in its argument.
fn persevere<T>(mut attempt: impl FnMut(&mut usize) -> Result<T, Failure>) -> io::Result<T> {
    let mut fruitless = 0;
    loop {
        let (mut brought, started) = (0, Instant::now());
        match attempt(&mut brought) {
            Ok(result) => return Ok(result),
            Err(Failure::Passing(_)) if is_fruitful(brought, started.elapsed()) => fruitless = 0,
            Err(Failure::Passing(_)) if fruitless + 1 < ATTEMPTS => {
                thread::sleep(FIRST_WAIT * (1 << fruitless));
                fruitless += 1;
            }
            // Callers take `UnexpectedEof` to mean that the file is cut short, and here only the transfer was.
            Err(Failure::Passing(error)) => return Err(io::Error::other(error)),
            Err(Failure::Final(error)) => return Err(error),
        }
    }
}

fn is_fruitful(bytes: usize, time: Duration) -> bool {
    bytes as f64 > LEAST_BYTES_PER_SECOND * time.as_secs_f64()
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

/// Where the response came from, if that is another server than `url`'s.
fn redirection(response: &Response<Body>, url: &str) -> Option<Uri> {
    let (asked, answered) = (url.parse::<Uri>().ok()?, response.get_uri());
    (asked.authority() != answered.authority()).then(|| answered.clone())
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
            let folder = WebFolder::new(prefix, String::new(), None);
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

    #[test]
    fn a_server_that_drips_is_given_up() {
        let mut attempts = 0;
        let dripped = persevere(|brought| {
            thread::sleep(Duration::from_millis(2));
            (*brought, attempts) = (1, attempts + 1);
            if attempts > ATTEMPTS { Ok(()) } else { Err(Failure::Passing(ErrorKind::TimedOut.into())) }
        });
        assert!(dripped.is_err());
    }
}
