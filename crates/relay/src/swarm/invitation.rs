//! One word that holds all that a friend needs to join a swarm.
//!
//! It is `relay1`, or `relay2` for one member, and then in base 32 its contents and four bytes of their hash. Letters and digits alone survive
//! a chat's formatting, and a double click selects them all.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use data_encoding::BASE32_NOPAD;
use relay_net::{JoinAddress, JoinTarget, NodeOptions, Pass, SwarmKey};
use relay_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::arguments;
use crate::failure::BadInput;

const PREFIX: &str = "relay";
/// A longer text is not decoded.
const MOST_CHARS: usize = 600;
/// All of them are dialed.
const MOST_SOCKETS: usize = 20;
const CHECK_BYTES: usize = 4;
/// So many letters of base 32 in a row are taken for a piece of an invitation. Words and host names have fewer.
const LEAST_PIECE: usize = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Invitation {
    trust: Trust,
    model: [u8; 8],
    sockets: Vec<SocketAddr>,
}

/// What shows that the right node has answered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Trust {
    /// A private swarm's key. Any member may answer, so the invitation outlasts its maker's identity.
    Key([u8; 32]),
    /// In a public swarm, the id of the node.
    Node([u8; 32]),
    /// One member's, in a swarm that has members. Any other may answer.
    Member(Box<Pass>),
}

impl Invitation {
    /// To the swarm of `node`, through the node `host`, which listens at `sockets`.
    pub fn new(node: &NodeOptions, host: NodeId, mut sockets: Vec<SocketAddr>) -> Invitation {
        sockets.dedup();
        let trust = node.key.map_or(Trust::Node(host.0), |key| Trust::Key(key.to_bytes()));
        Invitation { trust, model: node.model.info().lasting_id().to_le_bytes(), sockets }
    }

    /// The same for one member, and through `others` as well.
    pub fn for_member(&self, pass: Pass, others: &[SocketAddr]) -> Invitation {
        let sockets = self.sockets.iter().chain(others.iter().filter(|it| !self.sockets.contains(it)));
        Invitation {
            trust: Trust::Member(pass.into()),
            model: self.model,
            sockets: sockets.copied().collect(),
        }
    }

    /// Whether `text` is meant as one. Addresses have a slash or a colon.
    pub fn is_meant_by(text: &str) -> bool {
        text.trim_start().starts_with(PREFIX) && !text.contains(['/', ':'])
    }

    /// Whether one begins anywhere in `text`, even if line breaks have cut it up.
    pub fn is_in(text: &str) -> bool {
        words(&text.replace(char::is_whitespace, "")).chain(words(text)).any(has_beginning)
    }

    /// `text` without any invitation, for errors that repeat what the user typed. One that a line break has cut in
    /// two becomes two arguments, so if there is one among those, all that could be a piece of it goes too.
    pub fn blank_out(text: &str) -> String {
        let is_typed = arguments::as_typed().iter().any(|it| Invitation::is_in(&it.to_string_lossy()));
        let is_secret = |word: &str| has_beginning(word) || is_piece(word) && is_typed;
        let blanked = |part: &str| {
            let word = part.trim_end_matches(|c: char| !c.is_ascii_alphanumeric());
            if is_secret(word) { format!("INVITATION{}", &part[word.len()..]) } else { part.to_owned() }
        };
        text.split_inclusive(|c: char| !c.is_ascii_alphanumeric()).map(blanked).collect()
    }

    pub fn key(&self) -> Option<SwarmKey> {
        match &self.trust {
            Trust::Key(key) => Some(SwarmKey::from_bytes(*key)),
            Trust::Node(_) => None,
            Trust::Member(pass) => Some(SwarmKey::for_member(Pass::clone(pass))),
        }
    }

    pub fn is_on_loopback(&self) -> bool {
        self.sockets.iter().all(|socket| socket.ip().is_loopback())
    }

    pub fn model_id(&self) -> u64 {
        u64::from_le_bytes(self.model)
    }

    pub fn targets(&self) -> impl Iterator<Item = JoinTarget> {
        self.sockets.iter().map(|&socket| match self.trust {
            Trust::Key(_) | Trust::Member(_) => JoinTarget::from(socket),
            Trust::Node(id) => JoinTarget::from(&JoinAddress::new(NodeId(id), socket)),
        })
    }

    /// Of this encoding, and not of the protocol: the nodes themselves say if they differ in that.
    fn version(&self) -> &'static str {
        if let Trust::Member(_) = self.trust { "2" } else { "1" }
    }

    fn decode(letters: &str) -> Option<Invitation> {
        let bytes = BASE32_NOPAD.decode(letters.to_ascii_uppercase().as_bytes()).ok()?;
        let (contents, check) = bytes.split_last_chunk::<CHECK_BYTES>()?;
        let is_whole = blake3::hash(contents).as_bytes().starts_with(check);
        postcard::from_bytes(contents)
            .ok()
            .filter(|it: &Invitation| is_whole && (1..=MOST_SOCKETS).contains(&it.sockets.len()))
    }
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_ascii_alphanumeric())
}

/// Whether an invitation of any version begins in this word of letters and digits.
fn has_beginning(word: &str) -> bool {
    let word = word.to_ascii_lowercase();
    let letters =
        word.split_once(PREFIX).and_then(|(_, rest)| rest.strip_prefix(|c: char| c.is_ascii_digit()));
    letters.is_some_and(|letters| letters.len() >= LEAST_PIECE)
}

/// Errors name files by hexadecimal hashes. One piece in seven million looks like one.
fn is_piece(word: &str) -> bool {
    word.len() >= LEAST_PIECE
        && !word.chars().all(|c| c.is_ascii_hexdigit())
        && word.chars().all(|c| matches!(c, 'a'..='z' | '2'..='7'))
}

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = postcard::to_stdvec(self).expect("it is plain data");
        bytes.extend_from_slice(&blake3::hash(&bytes).as_bytes()[..CHECK_BYTES]);
        write!(f, "{PREFIX}{}{}", self.version(), BASE32_NOPAD.encode(&bytes).to_ascii_lowercase())
    }
}

/// No error repeats the text, since most of a secret may be in it.
impl FromStr for Invitation {
    type Err = BadInput;

    fn from_str(text: &str) -> Result<Invitation, BadInput> {
        // Mail programs break long lines.
        let word: String = text.chars().filter(|c| !c.is_whitespace()).take(MOST_CHARS).collect();
        let problem = match word.strip_prefix(PREFIX).and_then(|rest| rest.split_at_checked(1)) {
            Some((version, letters)) if version.parse::<u8>().is_ok() => {
                match (Invitation::decode(letters), version) {
                    (Some(invitation), _) if invitation.version() == version => return Ok(invitation),
                    (None, "1" | "2") => "this invitation is cut off or mistyped; copy all of it again",
                    _ => "this invitation was made by a later release of relay; upgrade",
                }
            }
            _ => {
                "that is no invitation, which would begin with `relay1` or `relay2`; an address goes after --join, and a model after --model"
            }
        };
        Err(BadInput(problem.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn example() -> Invitation {
        Invitation {
            trust: Trust::Key([7; 32]),
            model: [9; 8],
            sockets: vec!["192.0.2.1:4001".parse().unwrap()],
        }
    }

    #[test]
    fn it_is_one_short_word_that_survives_a_line_break() {
        let word = example().to_string();
        assert!(word.len() < 100 && word.chars().all(|c| c.is_ascii_alphanumeric()));
        let broken = format!(" {}\n{}\n", &word[..40], &word[40..]);
        assert_eq!(broken.parse::<Invitation>().unwrap(), example());
        assert_eq!(example().key().unwrap().to_bytes(), [7; 32]);
    }

    #[test]
    fn a_hash_is_not_taken_for_a_piece() {
        assert!(is_piece(&example().to_string()[20..][..LEAST_PIECE]) && !is_piece("abcdef234567abcd"));
    }

    #[test]
    fn one_that_would_have_many_addresses_dialed_is_refused() {
        let with = |count| Invitation { sockets: vec!["192.0.2.1:1".parse().unwrap(); count], ..example() };
        assert_eq!(
            [16, 24, 1000].map(|count| with(count).to_string().parse::<Invitation>().is_ok()),
            [true, false, false]
        );
    }

    #[test]
    fn every_cut_and_every_wrong_letter_is_noticed() {
        let word = example().to_string();
        let refusal = |text: &str| text.parse::<Invitation>().unwrap_err().0;
        for at in 6..word.len() {
            let other = if word[at..].starts_with('a') { 'b' } else { 'a' };
            assert!(refusal(&word[..at]).contains("cut off"));
            assert!(refusal(&format!("{}{other}{}", &word[..at], &word[at + 1..])).contains("mistyped"));
        }
        assert!(refusal(&word.replacen('1', "2", 1)).contains("upgrade"));
        assert!(refusal("relayé").contains("no invitation"));
    }
}
