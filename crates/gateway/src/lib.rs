//! A swarm over HTTP: OpenAI's and Anthropic's APIs under `/v1`, Ollama's under `/api`, a dashboard at `/`, and Prometheus metrics at `/metrics`.
//!
//! ```no_run
//! use relay_gateway::{Gateway, Options, listen};
//!
//! # async fn run(node: relay_net::NodeOptions) -> Result<(), Box<dyn std::error::Error>> {
//! let listener = listen("127.0.0.1:8080".parse()?)?;
//! let gateway = Gateway::start(listener, node, Options::default()).await?;
//! tokio::signal::ctrl_c().await?;
//! gateway.stop().await;
//! # Ok(())
//! # }
//! ```
//!
//! A request's session lives inside its response, and nothing queues between them. So a caller who hangs up
//! drops the session, and one who reads slowly polls it slowly.

mod access;
mod activity;
mod api;
mod app;
mod budget;
mod dashboard;
mod directory;
mod error;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod generation;
mod growth;
mod health;
mod keys;
mod lanes;
mod metrics;
mod options;
mod peer_metrics;
mod response_ages;
mod response_store;
mod schema;
mod scrape;
mod served;
mod server;
mod session;
mod socket;
mod surveyor;
mod turns;
mod unverified;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::{Router, middleware};
use relay_net::{Client, Identity, NetError, NodeOptions};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::access::{Access, Area};
use crate::activity::Activity;
pub use crate::api::LIMIT_NAMES;
use crate::app::App;
use crate::budget::Budget;
use crate::directory::{Directory, Invitation};
use crate::error::ApiError;
use crate::growth::Growth;
pub use crate::keys::KeysFile;
use crate::lanes::Lanes;
pub use crate::options::{Button, Options, Press};
pub use crate::peer_metrics::serve_peer_metrics;
use crate::response_store::ResponseStore;
pub use crate::schema::sandbox_main;
use crate::served::Served;
use crate::surveyor::Surveyor;
use crate::turns::Turns;

/// Left to itself the kernel buffers megabytes: thousands of tokens computed for a caller who is not reading.
const MOST_UNSENT_BYTES: u32 = 32 * 1024;
/// Enough for all of a gateway's callers to connect at once. So many may also be connected beside its sessions' callers.
const BACKLOG: u32 = 4096;
/// How long callers get to read that the gateway is stopping.
const LAST_WORDS: Duration = Duration::from_secs(1);

/// Serves HTTP from tasks of the current runtime.
pub struct Gateway {
    client: Client,
    stopping: CancellationToken,
    server: JoinHandle<()>,
}

impl Gateway {
    /// Takes a first look at the swarm, and then begins to answer.
    pub async fn start(
        listener: TcpListener,
        node: NodeOptions,
        options: Options,
    ) -> Result<Gateway, NetError> {
        let stopping = CancellationToken::new();
        // A client's new sessions wait for its survey, so watching takes a client of its own.
        let watcher = Client::start(NodeOptions { identity: Identity::random(), ..node.clone() })?;
        let surveyor = Surveyor::start(watcher).await;
        let (directory, invitation) = (Directory::new(node.key), Invitation::of(&node));
        let client = Client::start(node)?;

        let is_local = listener.local_addr().is_ok_and(|socket| socket.ip().is_loopback());
        let most_connections = options.max_sessions.saturating_add(BACKLOG as usize);
        let access = Access::new(&options, is_local);
        let keys = access.keys.clone();
        tokio::spawn(stopping.clone().run_until_cancelled_owned(keys.clone().follow_file()));
        let app = Arc::new(App {
            client: client.clone(),
            served: Served::new(client.model().clone(), &options),
            access,
            turns: Turns::new(keys.are_several()),
            budget: Budget::default(),
            growth: Growth::default(),
            growth_of_streams: Growth::default(),
            scores: Default::default(),
            retries: Default::default(),
            lanes: Lanes::default(),
            responses: ResponseStore::new(options.responses.clone(), !keys.is_open()),
            surveyor,
            directory,
            invitation,
            activity: Arc::new(Activity::new(options.max_sessions)),
            options,
            stopping: stopping.clone(),
        });
        tokio::spawn(
            stopping.clone().run_until_cancelled_owned(app.responses.clone().keep_tidy(SystemTime::now)),
        );
        let guard = |area| middleware::from_fn_with_state((app.clone(), area), app::guard);
        let operator = dashboard::routes().merge(scrape::routes()).route_layer(guard(Area::Operator));
        let router = Router::new()
            .merge(
                api::routes()
                    .route_layer(middleware::from_fn(unverified::tell))
                    .route_layer(guard(Area::Api)),
            )
            .merge(health::routes())
            .fallback(ApiError::no_such_path)
            .method_not_allowed_fallback(ApiError::wrong_method)
            .layer(middleware::map_response(error::rewrap))
            // Only the routes above are open to other sites.
            .layer(app.access.cors())
            .merge(operator.merge(dashboard::page()).method_not_allowed_fallback(ApiError::wrong_method))
            .with_state(app);

        let server = server::serve(listener, router, most_connections, stopping.clone());
        Ok(Gateway { client, stopping, server: tokio::spawn(server) })
    }

    /// Ends every open response with an error, and frees its chain.
    pub async fn stop(self) {
        self.stopping.cancel();
        let _ = tokio::time::timeout(LAST_WORDS, self.server).await;
        self.client.close().await;
    }
}

/// Opens a socket for a [`Gateway`], or for [`serve_peer_metrics`].
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // On Windows this would let it take a port that another program listens on.
    socket.set_reuseaddr(cfg!(unix))?;
    // A small send buffer also bounds what is in flight, which holds a long answer to 2 MB/s even on loopback.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MOST_UNSENT_BYTES)?;
    #[cfg(not(target_os = "linux"))]
    socket.set_send_buffer_size(MOST_UNSENT_BYTES)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
