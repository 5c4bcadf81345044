//! Adds up the peers' [meters](super::meter): what each member has given and used.
//!
//! The asker sends the first day that it wants, as two bytes, and the peer its counts from then on, in postcard.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures::{AsyncReadExt, AsyncWriteExt, StreamExt, stream};
use libp2p::StreamProtocol;
use relay_protocol::{Advert, Contact, PeerState};
use serde::Serialize;
use tokio::time::timeout;

use super::meter::{Counts, Day, Meter};
use super::{MemberName, Members};
use crate::call::Call;
use crate::settings::DIAL_TIMEOUT;
use crate::wire::Opened;
use crate::{Given, SwarmKey};

pub(crate) const USE_PROTOCOL: StreamProtocol = StreamProtocol::new("/relay-chain/use/1");

/// Room for a thousand members on each of [`Meter::MOST_DAYS`].
const MOST_ANSWER_BYTES: u64 = 4 << 20;
const ASKED_AT_ONCE: usize = 32;

/// What the peers that have answered say.
#[derive(Clone, Default, Serialize)]
pub struct Credit {
    /// The latest day first, and then by name.
    pub lines: Vec<CreditLine>,
    /// How many peers are counted.
    pub answered: usize,
    /// How many more are in the swarm. Their work is missing, as is that of peers which are off.
    pub silent: usize,
}

/// One member on one day.
#[derive(Clone, Serialize)]
pub struct CreditLine {
    /// Counted from 1970, in UTC.
    pub day: Day,
    /// Who.
    pub member: MemberName,
    /// By this member's peers, to anybody.
    pub given: Given,
    /// By anybody's peers, to this member.
    pub used: Given,
}

impl Members {
    /// Asks each of `peers` about the last so many `days`.
    pub async fn credit(&'static self, peers: &[Arc<Advert>], days: u16) -> Credit {
        let present = peers.iter().filter(|peer| peer.state != PeerState::Gone);
        let first = Day::first_of_last(days);
        let questions = Vec::from_iter(present.map(|peer| self.ask_use(peer.contact.clone(), first)));
        let mut answers = stream::iter(questions).buffer_unordered(ASKED_AT_ONCE);
        let (mut credit, mut sums) = (Credit::default(), BTreeMap::<_, [Given; 2]>::new());
        while let Some(answer) = answers.next().await {
            let Ok((giver, days)) = answer else {
                credit.silent += 1;
                continue;
            };
            credit.answered += 1;
            for (day, counts) in days {
                for (user, given) in counts {
                    sums.entry((std::cmp::Reverse(day), giver.clone())).or_default()[0] += given;
                    sums.entry((std::cmp::Reverse(day), user)).or_default()[1] += given;
                }
            }
        }
        let lines = sums.into_iter().map(|((day, member), [given, used])| CreditLine {
            day: day.0,
            member,
            given,
            used,
        });
        Credit { lines: lines.collect(), ..credit }
    }

    async fn ask_use(
        &'static self,
        peer: Contact,
        first: Day,
    ) -> io::Result<(MemberName, BTreeMap<Day, Counts>)> {
        let mut call = Call::make(&peer, USE_PROTOCOL, Some(SwarmKey::of(self)), None).await?;
        let (giver, mut bytes) = (self.name_of(peer.id).ok_or(io::ErrorKind::ConnectionAborted)?, Vec::new());
        let exchange = async {
            call.stream().write_all(&first.0.to_le_bytes()).await?;
            call.stream().flush().await?;
            call.stream().take(MOST_ANSWER_BYTES).read_to_end(&mut bytes).await
        };
        timeout(DIAL_TIMEOUT, exchange).await??;
        Ok((giver, postcard::from_bytes(&bytes).map_err(io::Error::other)?))
    }
}

impl Meter {
    pub(crate) fn answer(&self, Opened { mut stream, lease, .. }: Opened) {
        let meter = self.clone();
        tokio::spawn(timeout(DIAL_TIMEOUT, async move {
            let (_lease, mut first) = (lease, [0; 2]);
            stream.read_exact(&mut first).await?;
            let counts = postcard::to_stdvec(&meter.since(Day(u16::from_le_bytes(first))));
            stream.write_all(&counts.expect("it is plain data")).await?;
            stream.close().await
        }));
    }
}
