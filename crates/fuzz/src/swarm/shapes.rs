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

/// Whether `message` asks for the tap of a replica that one of the `earlier` has opened.
#[cfg(test)]
pub fn reads_tap<'a>(message: &Message, earlier: impl Iterator<Item = &'a Message>) -> bool {
    let Message::Subscribe(subscribe) = message else { return false };
    earlier
        .filter_map(opening)
        .any(|(id, open)| id == subscribe.source && open.tap == Some(subscribe.boundary))
}

/// Whether it opens a child of such a replica, for other blocks.
#[cfg(test)]
pub fn reshapes<'a>(message: &Message, earlier: impl Iterator<Item = &'a Message>) -> bool {
    let Some((_, child)) = opening(message) else { return false };
    earlier
        .filter_map(opening)
        .any(|(id, open)| child.parent.is_some_and(|it| it.id == id) && open.span != child.span)
}

#[cfg(test)]
fn opening(message: &Message) -> Option<(relay_protocol::ReplicaId, relay_protocol::Open)> {
    let Message::Spec(spec) = message else { return None };
    Some((spec.id, spec.open?))
}

fn rows(message: &Message) -> Option<&Rows> {
    match message {
        Message::Inputs { rows, .. } | Message::Outputs { rows, .. } => Some(rows),
        _ => None,
    }
}
