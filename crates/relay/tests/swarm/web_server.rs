//! A stand-in for the Hugging Face Hub, on a bad line. The Hub wants a token, and redirects to a file server on
//! another port, which must not get it. Links to that server expire, and it breaks off transfers and sometimes has no room.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs, io, thread};

use serde_json::json;

pub const TOKEN: &str = "hf_secret";

/// A link serves so many requests.
const LINK_LIFE: u64 = 20;

pub struct Hub {
    /// Where `owner/model` has the files of the folder.
    pub endpoint: String,
    state: Arc<State>,
}

struct State {
    dir: PathBuf,
    file_server: String,
    requests: AtomicU64,
    sent_bytes: AtomicU64,
    /// Once it has sent so many bytes, it refuses everything.
    quota: AtomicU64,
}

struct Request {
    path: String,
    token: Option<String>,
    range: Option<String>,
}

impl Hub {
    pub fn start(dir: &Path) -> Hub {
        let [hub, files] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let state = Arc::new(State {
            dir: dir.into(),
            file_server: format!("http://{}", files.local_addr().unwrap()),
            requests: 0.into(),
            sent_bytes: 0.into(),
            quota: u64::MAX.into(),
        });
        let endpoint = format!("http://{}", hub.local_addr().unwrap());
        serve(hub, state.clone(), State::answer_as_hub);
        serve(files, state.clone(), State::answer_with_file);
        Hub { endpoint, state }
    }

    /// The bytes of files that it has sent since the last call.
    pub fn take_sent_bytes(&self) -> u64 {
        self.state.sent_bytes.swap(0, Relaxed)
    }

    pub fn set_quota(&self, bytes: u64) {
        self.state.quota.store(bytes, Relaxed);
    }
}

fn serve(
    listener: TcpListener,
    state: Arc<State>,
    answer: fn(&State, Request, &TcpStream) -> io::Result<()>,
) {
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let state = state.clone();
            thread::spawn(move || {
                let mut lines = BufReader::new(&stream).lines().map_while(Result::ok);
                while read_request(&mut lines).is_some_and(|request| answer(&state, request, &stream).is_ok())
                {
                }
            });
        }
    });
}

fn read_request(lines: &mut impl Iterator<Item = String>) -> Option<Request> {
    let path = lines.next()?.split(' ').nth(1)?.into();
    let headers: Vec<String> = lines.take_while(|line| !line.is_empty()).collect();
    let header = |start| headers.iter().find_map(|line| line.strip_prefix(start)).map(Into::into);
    Some(Request { path, token: header("authorization: Bearer "), range: header("range: bytes=") })
}

fn respond(mut stream: &TcpStream, status: u16, headers: &str, body: &[u8], sent: usize) -> io::Result<()> {
    let head = format!("HTTP/1.1 {status} -\r\n{headers}content-length: {}\r\n\r\n", body.len());
    stream.write_all(&[head.as_bytes(), &body[..sent]].concat())?;
    if sent < body.len() { Err(io::ErrorKind::ConnectionAborted.into()) } else { Ok(()) }
}

fn refuse(stream: &TcpStream, status: u16) -> io::Result<()> {
    respond(stream, status, "", &[], 0)
}

impl State {
    fn answer_as_hub(&self, request: Request, stream: &TcpStream) -> io::Result<()> {
        if request.token.as_deref() != Some(TOKEN) {
            return refuse(stream, 401);
        }
        if request.path == "/api/models/owner/model/revision/main" {
            let names =
                fs::read_dir(&self.dir)?.map(|file| json!({"rfilename": file.unwrap().file_name().to_str()}));
            let listing = json!({"siblings": Vec::from_iter(names)}).to_string();
            return respond(stream, 200, "", listing.as_bytes(), listing.len());
        }
        match request
            .path
            .strip_prefix("/owner/model/resolve/main/")
            .and_then(|rest| rest.split('?').next())
            .filter(|name| self.dir.join(name).exists())
        {
            Some(name) => {
                let expiry = self.requests.load(Relaxed) + LINK_LIFE;
                respond(stream, 302, &format!("location: {}/{name}?{expiry}\r\n", self.file_server), &[], 0)
            }
            None => refuse(stream, 404),
        }
    }

    fn answer_with_file(&self, request: Request, stream: &TcpStream) -> io::Result<()> {
        let (name, expiry) = request.path[1..].split_once('?').unwrap();
        let number = self.requests.fetch_add(1, Relaxed);
        if number > expiry.parse().unwrap() || number % 11 == 10 {
            return refuse(stream, 503);
        }
        if request.token.is_some() || self.sent_bytes.load(Relaxed) >= self.quota.load(Relaxed) {
            return refuse(stream, 403);
        }
        let file = fs::read(self.dir.join(name))?;
        let mut headers =
            format!("etag: \"{:?}\"\r\n", relay_clock::file_date(&fs::metadata(self.dir.join(name))?)?);
        let (status, body) = match request.range.as_ref().and_then(|range| range.split_once('-')) {
            Some((first, last)) => {
                let (first, last) = (first.parse().unwrap(), last.parse().unwrap_or(file.len() - 1));
                headers += &format!("content-range: bytes {first}-{last}/{}\r\n", file.len());
                (206, &file[first..=last])
            }
            None => (200, &file[..]),
        };
        let sent = if number.is_multiple_of(3) { body.len().div_ceil(2) } else { body.len() };
        self.sent_bytes.fetch_add(sent as u64, Relaxed);
        respond(stream, status, &headers, body, sent)
    }
}
