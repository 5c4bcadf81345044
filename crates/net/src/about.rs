//! What a node tells anyone who asks: its version, its name and what it has contributed.
//!
//! This is the one stream protocol without a version, and it speaks JSON, so that any two builds understand
//! each other well enough to say why they cannot work together. Names and tallies are asked for here, and not
//! gossiped, because only people want them.

use std::io;
use std::time::Duration;

use futures::{AsyncReadExt, AsyncWriteExt};
use libp2p::StreamProtocol;
use relay_model::ModelInfo;
use relay_protocol::Contact;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::call::Call;
use crate::settings::DIAL_TIMEOUT;
use crate::wire::{Opened, PROTOCOL};
use crate::{Given, Ledger, SwarmKey};

pub(crate) const ABOUT_PROTOCOL: StreamProtocol = StreamProtocol::new("/relay-chain/about");

/// A longer answer is cut off, and so fails to parse. It leaves room for the fields of later versions.
const MOST_ANSWER_BYTES: u64 = 4096;

/// A node's own account of itself. Nothing checks it, so it is for showing and never for routing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct About {
    /// The version of the wire protocol that it speaks, such as [`PROTOCOL`].
    pub protocol: String,
    /// The version of the program.
    pub release: String,
    /// What its owner calls it. Two peers may have the same name.
    pub name: Option<String>,
    /// What it computes on: `CPU`, or a GPU's name.
    pub device: Option<String>,
    /// When it started, in milliseconds since 1970 by its own clock.
    pub started_ms: u64,
    /// Positions computed, once for each block that they passed, in all the runs that its [`Ledger`] has.
    pub block_positions: u64,
    /// Bytes of weights given to other nodes, likewise.
    pub given_bytes: u64,
}

impl About {
    /// Names are cut to this many characters, so that they fit a table.
    pub const MOST_NAME_CHARS: usize = 32;

    /// Asks `node`, on a connection of its own. Only the holder of that node's key can answer.
    pub async fn ask(node: &Contact, key: Option<SwarmKey>) -> io::Result<About> {
        About::ask_within(DIAL_TIMEOUT, node, key).await
    }

    pub(crate) async fn ask_within(
        time: Duration,
        node: &Contact,
        key: Option<SwarmKey>,
    ) -> io::Result<About> {
        let answer = async {
            let (mut call, mut bytes) = (Call::make(node, ABOUT_PROTOCOL, key, None).await?, Vec::new());
            call.stream().take(MOST_ANSWER_BYTES).read_to_end(&mut bytes).await?;
            About::parse(&bytes)
        };
        timeout(time, answer).await?
    }

    /// Of a node of this build that starts now.
    pub(crate) fn starting(name: Option<String>) -> About {
        About {
            protocol: PROTOCOL.to_string(),
            release: env!("CARGO_PKG_VERSION").into(),
            name,
            started_ms: relay_clock::unix_time().as_millis() as u64,
            ..About::default()
        }
    }

    pub(crate) fn given(&self) -> Given {
        Given { block_positions: self.block_positions, given_bytes: self.given_bytes }
    }

    /// With totals that a crash cannot take back.
    pub(crate) async fn saved_in(self, ledger: &Ledger) -> About {
        let Given { block_positions, given_bytes } = ledger.save(self.given()).await;
        About { block_positions, given_bytes, ..self }
    }

    /// Writes itself to an asker. A connection carries one such stream, so the connection limits bound the tasks.
    pub(crate) fn answer(self, Opened { mut stream, lease, .. }: Opened, ledger: Ledger) {
        tokio::spawn(timeout(DIAL_TIMEOUT, async move {
            let _lease = lease;
            let json = serde_json::to_vec(&self.saved_in(&ledger).await).expect("it is plain data");
            stream.write_all(&json).await?;
            stream.close().await
        }));
    }

    /// A stranger wrote the texts, and they are shown on terminals.
    fn parse(json: &[u8]) -> io::Result<About> {
        let printable = |text: &str| -> String {
            ModelInfo::printable_name(text).chars().take(About::MOST_NAME_CHARS).collect()
        };
        let about: About = serde_json::from_slice(json)?;
        Ok(About {
            protocol: printable(&about.protocol),
            release: printable(&about.release),
            name: about.name.as_deref().map(printable),
            device: about.device.as_deref().map(printable),
            ..about
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_version_is_understood_and_cannot_steer_a_terminal() {
        let json = format!(r#"{{"protocol":"/9","name":"\u001b[2J{}","colour":"red"}}"#, "x".repeat(99));
        let about = About::parse(json.as_bytes()).unwrap();
        assert_eq!(about.protocol, "/9");
        assert_eq!(about.name, Some(format!("[2J{}", "x".repeat(29))));
    }

    #[test]
    fn a_name_cannot_reverse_the_rest_of_its_line() {
        let about = About::parse(br#"{"name":"Ada\u202e\u2067","device":"\u202eCPU"}"#).unwrap();
        assert_eq!((about.name.unwrap(), about.device.unwrap()), ("Ada".into(), "CPU".into()));
    }
}
