//! What a gateway's owner decides.

use std::path::PathBuf;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};

use crate::keys::KeysFile;

/// How a gateway treats its callers.
#[derive(Clone)]
pub struct Options {
    /// If there are any, all but `/health` and the dashboard's empty page needs one of them.
    pub api_keys: Vec<String>,
    /// More keys, each with a name and perhaps a limit. With a file, a key is needed even while it has none.
    pub keys_file: Option<KeysFile>,
    /// Web sites whose pages may use the API, such as `https://chat.example`, or `*` for all.
    pub cors_origins: Vec<String>,
    /// Names under which the gateway answers, besides `localhost` and its addresses, or `*` for all.
    pub allowed_hosts: Vec<String>,
    /// Other names by which requests may ask for the swarm's model, or `*` for all.
    pub model_aliases: Vec<String>,
    /// Sessions beyond this many at once are refused as busy.
    pub max_sessions: usize,
    /// How long a session may stay stalled before it fails.
    pub stall_timeout: Duration,
    /// Whether to verify requests that have no `verify` field, as in [`relay_net::Client::verifying`].
    pub verify: Option<bool>,
    /// If set, the dashboard has buttons that start and kill peers, and their presses go here.
    pub buttons: Option<mpsc::Sender<Press>>,
    /// The folder for stored responses, which gateways may share. Without one, none is stored.
    pub responses: Option<PathBuf>,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            api_keys: Vec::new(),
            keys_file: None,
            cors_origins: Vec::new(),
            allowed_hosts: Vec::new(),
            model_aliases: Vec::new(),
            max_sessions: 4096,
            stall_timeout: Duration::from_secs(600),
            verify: None,
            buttons: None,
            responses: None,
        }
    }
}

/// What the dashboard asks of whoever runs the swarm's peers.
pub enum Button {
    /// Start one more.
    Start,
    /// Kill the one of this name, without warning.
    Kill(String),
}

/// A button, and where to say whether it worked.
pub type Press = (Button, oneshot::Sender<Result<(), String>>);
