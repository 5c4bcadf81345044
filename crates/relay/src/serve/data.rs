//! The `--data` folder, and the identity in it, which no two running peers may share.
//!
//! Peers with one key replace each other's adverts and take each other's messages. A lock keeps a second peer
//! out of the same folder. A copy of the folder is found out through the swarm: the advert under our key then
//! leads to a *twin*, a node that can prove that key and is not this process.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use relay_disk::Readers;
use relay_net::settings::DIAL_TIMEOUT;
use relay_net::{About, Client, Identity, Monitor, NodeOptions, Report};
use relay_protocol::{Address, PeerState};
use tokio::time::{sleep, timeout};

use crate::failure::BadInput;
use crate::output::Output;

/// A slow search for a twin must not keep a returning holder from its sessions. Gossip shows one that is missed.
const LONGEST_DELAY: Duration = Duration::from_secs(2);

pub struct Data {
    dir: PathBuf,
    /// The system lifts it however the process ends.
    _lock: File,
}

impl Data {
    pub fn lock(dir: &Path) -> anyhow::Result<Data> {
        let open = |()| File::options().write(true).create(true).truncate(false).open(dir.join("lock"));
        let file = relay_disk::create_folder(dir, Readers::Usual).and_then(open);
        // A disk is made read-only after an error, and still has all that its peer comes back with.
        let file =
            file.or_else(|error| match relay_disk::is_read_only(&error) && Identity::is_kept_in(dir) {
                true => File::open(dir.join("lock")).map_err(|_| error),
                false => Err(error),
            });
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

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The folder's identity, or a new one if a peer of `node`'s swarm is using that already.
    pub async fn identity(&self, node: &NodeOptions, output: Output) -> anyhow::Result<Identity> {
        let may_be_copied = Identity::is_kept_in(&self.dir);
        let identity = Identity::load_or_create(&self.dir)?;
        if may_be_copied && let Ok(Some(address)) = timeout(LONGEST_DELAY, find_twin(node, &identity)).await {
            output.warn(format_args!("{}; this peer takes a new one", self.describe_twin(&address)));
            return Ok(Identity::renew(&self.dir)?);
        }
        Ok(identity)
    }

    /// Ends if a twin that started earlier turns up, as when copies start at the same moment or apart.
    pub async fn until_twin(&self, node: NodeOptions, own: Monitor) -> anyhow::Error {
        loop {
            sleep(DIAL_TIMEOUT).await;
            if let Some(Report { twin: Some(contact), about, .. }) = own.report().await
                && About::ask(&contact, node.key).await.is_ok_and(|twin| twin.started_ms < about.started_ms)
            {
                return match Identity::renew(&self.dir) {
                    Ok(_) => anyhow!(
                        "{}; this peer now has a new one, so start it again",
                        self.describe_twin(&contact.address)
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

/// The address that the swarm has for `identity`, if somebody answers there.
async fn find_twin(node: &NodeOptions, identity: &Identity) -> Option<Address> {
    if node.join.is_empty() {
        return None;
    }
    let scout = Client::start(NodeOptions { identity: Identity::random(), ..node.clone() }).ok()?;
    let mut adverts = scout.survey().await.into_iter();
    let advert = adverts.find(|it| it.contact.id == identity.id() && it.state != PeerState::Gone)?;
    About::ask(&advert.contact, node.key).await.ok().map(|_| advert.contact.address.clone())
}
