//! The `--data` folder, and the identity in it, which no two running peers may share.
//!
//! Peers with one key replace each other's adverts and take each other's messages. A lock keeps a second peer
//! out of the same folder. A copy of the folder is found out through the swarm: the advert under our key then
//! leads to a *twin*, a node that can prove that key and is not this process.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use relay_net::settings::DIAL_TIMEOUT;
use relay_net::{About, Client, Identity, Monitor, NodeOptions};
use relay_protocol::{Address, PeerState};
use tokio::time::{sleep, timeout};

use crate::failure::BadInput;
use crate::output::Output;

/// A slow search for a twin must not keep a returning holder from its sessions. Later searches take their time.
const LONGEST_DELAY: Duration = Duration::from_secs(2);

/// Each search for a twin costs a membership sync, so the pauses between them double up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

pub struct Data {
    dir: PathBuf,
    /// The system lifts it however the process ends.
    _lock: File,
}

impl Data {
    pub fn lock(dir: &Path) -> anyhow::Result<Data> {
        let file = fs::create_dir_all(dir).and_then(|()| File::create(dir.join("lock")));
        let file =
            file.with_context(|| format!("cannot write to {}; choose another --data", dir.display()))?;
        // Some file systems have no locks. The search for twins covers those.
        if let Err(TryLockError::WouldBlock) = file.try_lock() {
            bail!(BadInput(format!(
                "another peer is running on {}; give each peer its own --data (they can share --weights)",
                dir.display()
            )));
        }
        Ok(Data { dir: dir.into(), _lock: file })
    }

    /// The folder's identity, or a new one if a peer of `node`'s swarm is using that already.
    pub async fn identity(&self, node: &NodeOptions, output: Output) -> anyhow::Result<Identity> {
        let may_be_copied = Identity::is_kept_in(&self.dir);
        let identity = Identity::load_or_create(&self.dir)?;
        if may_be_copied
            && let Ok(Some((address, _))) = timeout(LONGEST_DELAY, find_twin(node, &identity)).await
        {
            output.warn(format_args!("{}; this peer takes a new one", self.describe_twin(&address)));
            return Ok(Identity::renew(&self.dir)?);
        }
        Ok(identity)
    }

    /// Ends if a twin that started earlier turns up, as when copies start at the same moment or apart.
    pub async fn until_twin(&self, node: NodeOptions, own: Monitor) -> anyhow::Error {
        let mut pause = DIAL_TIMEOUT;
        loop {
            sleep(pause).await;
            pause = (2 * pause).min(LONGEST_PAUSE);
            if let Some((address, twin)) = find_twin(&node, &node.identity).await
                && own.report().await.is_some_and(|own| twin.started_ms < own.about.started_ms)
            {
                return match Identity::renew(&self.dir) {
                    Ok(_) => anyhow!(
                        "{}; this peer now has a new one, so start it again",
                        self.describe_twin(&address)
                    ),
                    Err(error) => error.into(),
                };
            }
        }
    }

    fn describe_twin(&self, address: &Address) -> String {
        let (dir, address) = (self.dir.display(), address.0.escape_debug());
        format!(
            "{dir} is a copy of the --data of the peer at {address}, which is running with the same identity"
        )
    }
}

/// Whoever answers at the address that the swarm has for `identity`.
async fn find_twin(node: &NodeOptions, identity: &Identity) -> Option<(Address, About)> {
    if node.join.is_empty() {
        return None;
    }
    let scout = Client::start(NodeOptions { identity: Identity::random(), ..node.clone() }).ok()?;
    let mut adverts = scout.survey().await.into_iter();
    let advert = adverts.find(|it| it.contact.id == identity.id() && it.state != PeerState::Gone)?;
    Some((advert.contact.address.clone(), About::ask(&advert.contact, node.key).await.ok()?))
}
