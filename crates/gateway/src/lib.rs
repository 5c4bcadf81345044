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
mod json_line;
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
use std::time::Duration;

use axum::{Router, middleware};
use relay_disk::seal;
use relay_net::{Client, Identity, NetError, NodeOptions};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::access::{Access, Area};
use crate::activity::Activity;
pub use crate::api::LIMIT_NAMES;
use crate::api::other_swarms::{self, OtherSwarm};
use crate::app::App;
use crate::budget::Budget;
use crate::directory::{Directory, Invitation};
use crate::error::ApiError;
use crate::growth::Growth;
pub use crate::json_line::on_one_line;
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
    clients: Vec<Client>,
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
        Gateway::start_with_others(listener, node, Vec::new(), options).await
    }

    /// The same for several swarms, whose models have different names. A request goes to the one whose model it names, and else to the `first`.
    /// Each of the `others` also has all of a gateway's paths under `/swarms/N/`, counting from 2.
    pub async fn start_with_others(
        listener: TcpListener,
        first: NodeOptions,
        others: Vec<NodeOptions>,
        options: Options,
    ) -> Result<Gateway, NetError> {
        let stopping = CancellationToken::new();
        let is_local = listener.local_addr().is_ok_and(|socket| socket.ip().is_loopback());
        let most_connections =
            options.max_sessions.saturating_mul(1 + others.len()).saturating_add(BACKLOG as usize);
        let access = Access::new(&options, is_local);
        let responses = ResponseStore::new(options.responses.clone(), !access.keys.is_open());
        let (budget, lanes, growths) = (Budget::default(), Arc::<Lanes>::default(), <[Growth; 2]>::default());
        let join = async |node: NodeOptions, options: Options, others| {
            // A client's new sessions wait for its survey, so watching takes a client of its own.
            let watcher = Client::start(NodeOptions { identity: Identity::random(), ..node.clone() })?;
            let surveyor = Surveyor::start(watcher).await;
            let (directory, invitation) = (Directory::new(node.key), Invitation::of(&node));
            let client = Client::start(node)?;
            Ok::<_, NetError>(Arc::new(App {
                served: Served::new(client.model().clone(), &options),
                client,
                access: access.clone(),
                turns: Turns::new(access.keys.are_several()),
                budget: budget.clone(),
                growth: growths[0].clone(),
                growth_of_streams: growths[1].clone(),
                scores: Default::default(),
                liars: Default::default(),
                retries: Default::default(),
                lanes: lanes.clone(),
                responses: responses.clone(),
                surveyor,
                directory,
                invitation,
                activity: Arc::new(Activity::new(options.max_sessions)),
                options,
                stopping: stopping.clone(),
                others,
            }))
        };
        let mut joined = Vec::new();
        for node in others {
            let options = Options { model_aliases: Vec::new(), buttons: None, ..options.clone() };
            let app = join(node, options, Vec::new()).await?;
            joined.push(OtherSwarm { api: api_routes().with_state(app.clone()), app });
        }
        let app = join(first, options, joined).await?;
        tokio::spawn(stopping.clone().run_until_cancelled_owned(access.keys.follow_file()));
        tokio::spawn(stopping.clone().run_until_cancelled_owned(responses.keep_tidy(relay_clock::date)));

        let (mut router, mut clients) = (routes(&app), vec![app.client.clone()]);
        for (OtherSwarm { app, .. }, number) in app.others.iter().zip(2..) {
            router = router.nest_service(&format!("/swarms/{number}/"), routes(app));
            clients.push(app.client.clone());
        }
        let server = server::serve(listener, router, most_connections, stopping.clone());
        Ok(Gateway { clients, stopping, server: tokio::spawn(server) })
    }

    /// Ends every open response with an error, and frees its chain.
    pub async fn stop(self) {
        self.stopping.cancel();
        let _ = tokio::time::timeout(LAST_WORDS, self.server).await;
        futures::future::join_all(self.clients.into_iter().map(Client::close)).await;
    }
}

fn api_routes() -> Router<Arc<App>> {
    api::routes().route_layer(middleware::from_fn(unverified::tell))
}

/// All paths of one swarm.
fn routes(app: &Arc<App>) -> Router {
    let guard = |area| middleware::from_fn_with_state((app.clone(), area), app::guard);
    let pass_on = middleware::from_fn_with_state(app.clone(), other_swarms::pass_on);
    let operator = dashboard::routes().merge(scrape::routes()).route_layer(guard(Area::Operator));
    Router::new()
        .merge(api_routes().route_layer(pass_on).route_layer(guard(Area::Api)))
        .merge(health::routes())
        .fallback(ApiError::no_such_path)
        .method_not_allowed_fallback(ApiError::wrong_method)
        .layer(middleware::map_response(error::rewrap))
        // Only the routes above are open to other sites.
        .layer(app.access.cors())
        .merge(operator.merge(dashboard::page()).method_not_allowed_fallback(ApiError::wrong_method))
        .with_state(app.clone())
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
