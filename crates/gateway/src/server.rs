//! Accepts HTTP connections, and limits what they can hold before any key has been checked.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::{Request, Version};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::socket::{Seen, Socket};

/// For a request's line and headers together, as in Node.js. A longer one is answered with 431.
const MOST_HEAD_BYTES: usize = 16 << 10;
/// For a request's headers, counted from the connection's start or from the answer before. As in nginx.
const HEAD_TIMEOUT: Duration = Duration::from_secs(60);
/// After an error in accepting, which is mostly a lack of file descriptors.
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(10);
/// While files are lacking, a connection has so long to show its key, and newer ones wait in the listener's backlog. A burst is
/// accepted faster than it is read, so its callers would otherwise all pass for strangers.
const TIME_TO_SHOW_A_KEY: Duration = Duration::from_secs(1);

/// Comes with each request of a connection.
#[derive(Clone, Default)]
pub struct Standing(Arc<AtomicBool>);

impl Standing {
    /// A request has been let in, so its connection no longer makes way for new ones.
    pub fn trust(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[derive(Default)]
struct Connections {
    all: JoinSet<()>,
    /// Oldest first. Some have been trusted since, or have ended.
    strangers: VecDeque<(Standing, AbortHandle, Instant)>,
}

/// Answers until `stopping`, and then until the answers under way are sent. At `most_connections`, the oldest stranger's
/// makes way for a new one. If there is none, the new one is closed.
pub async fn serve(
    listener: TcpListener,
    router: Router,
    most_connections: usize,
    stopping: CancellationToken,
) {
    let mut connections = Connections::default();
    while let Some(accepted) = stopping.run_until_cancelled(listener.accept()).await {
        connections.forget_ended();
        let Ok((stream, _)) = accepted else {
            connections.close_a_stranger(TIME_TO_SHOW_A_KEY).await;
            tokio::time::sleep(ACCEPT_AGAIN_AFTER).await;
            continue;
        };
        if connections.all.len() < most_connections || connections.close_a_stranger(Duration::ZERO).await {
            let standing = Standing::default();
            let task =
                connections.all.spawn(answer(stream, router.clone(), standing.clone(), stopping.clone()));
            connections.strangers.push_back((standing, task, Instant::now()));
        }
    }
    drop(listener);
    while connections.all.join_next().await.is_some() {}
}

impl Connections {
    fn forget_ended(&mut self) {
        while self.all.try_join_next().is_some() {}
        if self.strangers.len() > 2 * self.all.len() {
            self.strangers.retain(|(_, task, _)| !task.is_finished());
        }
    }

    /// False if there is none of that age.
    async fn close_a_stranger(&mut self, least_age: Duration) -> bool {
        while let Some((Standing(is_trusted), task, _)) =
            self.strangers.pop_front_if(|(.., accepted)| accepted.elapsed() >= least_age)
        {
            if !is_trusted.load(Ordering::Relaxed) && !task.is_finished() {
                task.abort();
                self.all.join_next().await;
                return true;
            }
        }
        false
    }
}

async fn answer(stream: TcpStream, router: Router, standing: Standing, stopping: CancellationToken) {
    let socket = Socket::new(stream);
    converse(&socket, router, standing, &stopping).await;
    socket.close(&stopping).await;
}

async fn converse(socket: &Socket, router: Router, standing: Standing, stopping: &CancellationToken) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<_>| {
        // In HTTP/1.0, which nginx speaks by default, a close is the normal end of a body. Only a reset says that it is not whole.
        socket.set_resets(request.version() == Version::HTTP_10);
        request.extensions_mut().insert(standing.clone());
        router.call(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT).max_buf_size(MOST_HEAD_BYTES);
    let mut connection = pin!(http.serve_connection(TokioIo::new(socket.io()), service));
    let mut is_last_answer = false;
    loop {
        tokio::select! {
            biased;
            end = connection.as_mut() => {
                if end.is_ok() {
                    socket.set_resets(false);
                }
                return;
            }
            () = stopping.cancelled(), if !is_last_answer => {}
            seen = socket.watch() => match seen {
                Seen::HangUp => return,
                Seen::Backlog => {}
            },
        }
        is_last_answer = true;
        connection.as_mut().graceful_shutdown();
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::sync::Mutex;

    use axum::Extension;
    use axum::body::Body;
    use axum::routing::get;
    use futures::stream;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::mpsc;

    use super::*;

    /// Starts a server whose `/key` lets a caller in, and gives the way to connect to it.
    async fn server(most_connections: usize) -> impl AsyncFn() -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let router = Router::new().route("/key", get(async |standing: Extension<Standing>| standing.trust()));
        tokio::spawn(serve(listener, router, most_connections, CancellationToken::new()));
        async move || TcpStream::connect(address).await.unwrap()
    }

    /// The answer's status, or nothing if the connection is closed.
    async fn status(stream: &mut TcpStream, path: &str) -> String {
        let _ = stream.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).await;
        let mut head = [0; 1000];
        let length = stream.read(&mut head).await.unwrap_or(0);
        String::from_utf8_lossy(&head[..length]).split(' ').nth(1).unwrap_or_default().into()
    }

    #[tokio::test]
    async fn strangers_make_way_and_callers_who_were_let_in_do_not() {
        let connect = server(2).await;
        let (mut first, mut stranger) = (connect().await, connect().await);
        assert_eq!([status(&mut first, "/key").await, status(&mut stranger, "/").await], ["200", "404"]);
        let mut second = connect().await;
        assert_eq!([status(&mut second, "/key").await, status(&mut stranger, "/").await], ["200", ""]);
        assert_eq!(
            [status(&mut connect().await, "/key").await, status(&mut first, "/key").await],
            ["", "200"]
        );
    }

    /// Asks for an answer that never ends, with `after` behind the request. The sender is closed when the answer is dropped.
    async fn ask_for_ever(is_silent: bool, after: &[u8]) -> (TcpStream, mpsc::Sender<()>) {
        let (sender, receiver) = mpsc::channel::<()>(1);
        let receiver = Arc::new(Mutex::new(Some(receiver)));
        let answer = async move || {
            let pieces = stream::unfold(receiver.lock().unwrap().take(), move |receiver| async move {
                if is_silent {
                    std::future::pending::<()>().await;
                }
                Some((Ok::<_, Infallible>(vec![b'a'; 1000]), receiver))
            });
            Body::from_stream(pieces)
        };
        let listener = crate::listen("127.0.0.1:0".parse().unwrap()).unwrap();
        let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tokio::spawn(serve(listener, Router::new().route("/", get(answer)), 1, CancellationToken::new()));
        caller.write_all(&[b"GET / HTTP/1.1\r\n\r\n", after].concat()).await.unwrap();
        // With nothing left unread, closing the socket sends no reset.
        assert!(caller.read(&mut [0; 1000]).await.unwrap() > 0);
        (caller, sender)
    }

    #[tokio::test]
    async fn a_hang_up_is_noticed_whatever_followed_the_request() {
        for bytes_after in [0, 2, 20_000, 1 << 20] {
            let noticed = async {
                let (caller, answer) = ask_for_ever(true, &vec![b'x'; bytes_after]).await;
                drop(caller);
                answer.closed().await;
            };
            tokio::time::timeout(HEAD_TIMEOUT / 2, noticed).await.expect("the answer goes on");
        }
    }

    #[tokio::test]
    async fn a_caller_may_pause_again_and_again_but_not_stop_reading_for_good() {
        let (mut caller, answer) = ask_for_ever(false, b"").await;
        // The clock jumps only while the server waits for its socket.
        let pass = async |seconds| {
            tokio::time::pause();
            for _ in 0..seconds {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            tokio::time::resume();
        };
        for _ in 0..3 {
            pass(80).await;
            caller.read_exact(&mut vec![0; 10 << 20]).await.unwrap();
        }
        assert!(!answer.is_closed());
        let cut_off = async {
            while !answer.is_closed() {
                pass(crate::socket::WRITE_TIMEOUT.as_secs()).await;
            }
        };
        // The kernel may take a little more at first, which starts the time anew.
        tokio::time::timeout(Duration::from_secs(3600), cut_off).await.expect("it keeps its answer");
    }

    // Known issue: journal/bugs/gateway-a-long-pause-loses-its-answer.md
    #[tokio::test]
    #[should_panic(expected = "it has lost its answer")]
    async fn a_caller_who_pauses_for_an_hour_keeps_its_answer() {
        let (_caller, answer) = ask_for_ever(false, b"").await;
        tokio::time::pause();
        for _ in 0..3600 {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert!(!answer.is_closed(), "it has lost its answer");
    }

    #[tokio::test]
    async fn a_head_is_limited_in_size_and_in_time() {
        let connect = server(2).await;
        assert_ne!(status(&mut connect().await, &format!("/key?{}", "a".repeat(20_000))).await, "200");

        let mut idle = connect().await;
        idle.write_all(b"GET /key HTTP/1.1\r\nX: ").await.unwrap();
        assert_eq!(status(&mut connect().await, "/key").await, "200");
        tokio::time::pause();
        tokio::time::sleep(2 * HEAD_TIMEOUT).await;
        tokio::time::resume();
        tokio::time::timeout(HEAD_TIMEOUT / 2, idle.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
    }
}
