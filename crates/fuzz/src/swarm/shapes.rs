//! All that the fuzzer knows of the messages' shapes. When they change, only this file has to.

use relay_protocol::{Message, Rows};

use super::model::MODEL;

/// The type that names a session's state on a peer.
pub const KEY: &str = "ReplicaId";

/// Types and fields that only the two ends of a message know. An attacker that copies a message between others has to
/// put in its own. All else it could work out.
pub const SECRETS: &[&str] = &[KEY, "Secret", "capability"];

/// Gives `forged` the hash that its receiver will work out, as any liar would. It was made from `original`, and
/// `earlier` has the message with the activations before those, unless they are the first.
pub fn rehash<'a>(original: &Message, forged: &mut Message, earlier: impl Iterator<Item = &'a Message>) {
    let (Some(original), Message::Inputs { rows: forged, .. } | Message::Outputs { rows: forged, .. }) =
        (rows(original), forged)
    else {
        return;
    };
    if forged.hash != original.hash || forged == original {
        return;
    }
    let model = MODEL.info();
    let before = earlier.filter_map(rows).filter(|rows| rows.end() == original.start);
    let befores = before.map(|rows| Some(rows.hash)).chain([None]);
    let right = befores
        .flat_map(|before| (0..=model.blocks).map(move |boundary| (boundary, before)))
        .find(|&(boundary, before)| original.hash_after(model, boundary, before) == Some(original.hash));
    forged.hash =
        right.and_then(|(at, before)| forged.hash_after(model, at, before)).unwrap_or(original.hash);
}

fn rows(message: &Message) -> Option<&Rows> {
    match message {
        Message::Inputs { rows, .. } | Message::Outputs { rows, .. } => Some(rows),
        _ => None,
    }
}
