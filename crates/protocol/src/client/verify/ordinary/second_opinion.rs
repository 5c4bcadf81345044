//! Whether an ordinary session's NaN is the model's or a peer's.
//!
//! A NaN spreads down a chain, so any of its peers may have made it. It is the model's once it has come twice, and no peer
//! that the swarm can do without has been in every chain that gave it.

use crate::routing::holes;
use crate::{NodeId, Span};

#[derive(Default)]
pub(super) struct SecondOpinion {
    /// The session's length when a chain last gave a NaN.
    length: u32,
    /// The peers that have been in every such chain, and that no chain has yet been told to avoid.
    suspects: Vec<NodeId>,
    /// Those that the present chain was told to avoid.
    pub avoided: Vec<NodeId>,
    /// Blocks whose other holders were all away when the last NaN came, if no token has come since.
    pub lacking: Option<Span>,
}

impl SecondOpinion {
    /// Takes the peers of a `chain` that gave a NaN, and says whether another chain is worth trying. A chain that does
    /// without a suspect clears it, so the tries come to an end.
    pub fn is_wanted(
        &mut self,
        length: u32,
        chain: Vec<NodeId>,
        blocks: Span,
        holders: &[(NodeId, Span)],
    ) -> bool {
        let is_first = std::mem::replace(&mut self.length, length) != length;
        if is_first {
            self.suspects = chain;
        } else {
            // One that was to be avoided is let back in when the others are silent or full for a moment.
            self.suspects.append(&mut self.avoided);
            self.suspects.retain(|peer| chain.contains(peer));
        }
        self.avoided.clear();
        for &suspect in &self.suspects {
            let others = holders.iter().filter(|(peer, _)| *peer != suspect && !self.avoided.contains(peer));
            if holes(blocks, others.map(|&(_, span)| span)).is_empty() {
                self.avoided.push(suspect);
            }
        }
        self.suspects.retain(|peer| !self.avoided.contains(peer));
        is_first || !self.avoided.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_that_cannot_be_spared_together_are_avoided_in_turn() {
        let [a, b, c, d] = [1, 2, 3, 4].map(|id| NodeId([id; 32]));
        let holders =
            [(a, 0, 5), (b, 3, 8), (c, 0, 3), (d, 5, 8)].map(|(id, from, to)| (id, Span::new(from, to)));
        let mut opinion = SecondOpinion::default();
        let mut avoided_after = |chain: [NodeId; 2]| {
            opinion.is_wanted(9, chain.into(), Span::new(0, 8), &holders).then(|| opinion.avoided.clone())
        };
        assert_eq!(avoided_after([a, b]), Some(vec![a]));
        assert_eq!(avoided_after([c, b]), Some(vec![b]));
        assert_eq!(avoided_after([a, d]), None);
    }

    #[test]
    fn a_suspect_that_has_got_into_the_second_chain_too_is_not_cleared_by_it() {
        let ([liar, honest], all) = ([1, 2].map(|id| NodeId([id; 32])), Span::new(0, 8));
        let mut opinion = SecondOpinion::default();
        let wanted = [liar, liar, honest]
            .map(|peer| opinion.is_wanted(9, vec![peer], all, &[(liar, all), (honest, all)]));
        assert_eq!(wanted, [true, true, false]);
    }
}
