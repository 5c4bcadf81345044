//! *Seams*: the block boundaries at which peers prefer their spans to begin and end.
//!
//! If spans end where many others begin, chains need no short hops to bridge the offsets, and a lost hop has holders that
//! replace it one for one. An even grid would waste up to a whole step of it in every span. With uneven steps, every
//! length of span has some places where it fits exactly, or misses by one block.

use crate::Span;

/// The blocks from each seam to the next, over and over.
const STEPS: [u16; 6] = [4, 3, 4, 4, 5, 4];

/// The longest part of `span` that runs from one seam to another, in a model of `blocks`. It may be empty.
pub(super) fn core(span: Span, blocks: u16) -> Span {
    let all =
        STEPS.iter().cycle().scan(0u16, |end, &step| Some(std::mem::replace(end, end.saturating_add(step))));
    let mut seams =
        all.take_while(|&seam| seam < blocks).chain([blocks]).skip_while(|&seam| seam < span.start);
    let start = seams.next().unwrap_or(blocks);
    Span::new(start, seams.take_while(|&seam| seam <= span.end).last().unwrap_or(start))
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
