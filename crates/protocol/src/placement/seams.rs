//! *Seams*: the block boundaries at which peers prefer their spans to begin and end.
//!
//! If spans end where many others begin, chains need no short hops to bridge the offsets, and a lost hop has holders that
//! replace it one for one. An even grid would waste up to a whole step of it in every span. With uneven steps, every
//! length of span has some places where it fits exactly, or misses by one block.

use crate::Span;

/// The blocks from each seam to the next, over and over, from both ends of the model towards its middle. Only one seam can be
/// the other end of a span that holds an end, so that is where the steps must be short.
const STEPS: [u16; 6] = [4, 3, 4, 4, 5, 4];

/// The longest part of `span` that runs from one seam to another, in a model of `blocks`. It may be empty.
pub(super) fn core(span: Span, blocks: u16) -> Span {
    let mut seams = (span.start..=span.end).filter(|&boundary| is_seam(boundary.min(blocks - boundary)));
    let start = seams.next().unwrap_or(span.end);
    Span::new(start, seams.next_back().unwrap_or(start))
}

fn is_seam(from_end: u16) -> bool {
    let offsets = STEPS.iter().scan(0, |end, &step| Some(std::mem::replace(end, *end + step)));
    offsets.into_iter().any(|offset| offset == from_end % STEPS.iter().sum::<u16>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_short_span_fits_somewhere_or_misses_by_one() {
        for len in 3..=22 {
            let best = (24..48).map(|start| core(Span::new(start, start + len), 200).len()).max();
            assert!(best >= Some(len - 1), "{len} blocks keep {best:?}");
        }
    }
}
