//! From an amount of memory to a span and a cache.

use bytesize::ByteSize;
use relay_model::Footprint;
use relay_protocol::{Holding, SAVED_ROWS_PER_POSITION, allocated_positions};
use sysinfo::{MemoryRefreshKind, RefreshKind, System};

use crate::failure::BadInput;

/// Less would not fit one session of ordinary length.
const LEAST_POSITIONS: u32 = 1024;
/// Compute runs out before a larger cache does.
const MOST_POSITIONS: u32 = 65_536;
/// For the program's code, its messages, and what the allocator keeps. Busy peers were seen to take 54 MB.
const PROGRAM_BYTES: u64 = 80_000_000;

pub struct Budget {
    bytes: u64,
    /// A default gives way to a user who asks for more.
    is_binding: bool,
    footprint: Footprint,
    blocks: u16,
}

impl Budget {
    pub fn new(given: Option<ByteSize>, footprint: Footprint, blocks: u16) -> Budget {
        let bytes = given.map_or_else(|| free_bytes() / 2, |size| size.0);
        Budget { bytes, is_binding: given.is_some(), footprint, blocks }
    }

    /// Chooses what the user has not: the longest span with a useful cache, then the largest cache for it.
    pub fn size(&self, holding: Option<Holding>, positions: Option<u32>) -> Result<(Holding, u32), BadInput> {
        let fits = |holding, positions| memory(self.footprint, self.blocks, holding, positions) <= self.bytes;
        let longest = || {
            (1..=self.blocks)
                .rfind(|&len| fits(Holding::Any(len), positions.unwrap_or(Footprint::USEFUL_POSITIONS)))
        };
        let chosen = match holding {
            Some(Holding::Any(len)) => Holding::Any(len.min(self.blocks)),
            Some(pinned) => pinned,
            None => Holding::Any(longest().unwrap_or(1)),
        };
        let largest = || (LEAST_POSITIONS..=MOST_POSITIONS).rfind(|&positions| fits(chosen, positions));
        let positions = positions.or_else(largest).unwrap_or(LEAST_POSITIONS);
        if !fits(chosen, positions) && (self.is_binding || holding.is_none()) {
            let [needed, given] = [memory(self.footprint, self.blocks, chosen, positions), self.bytes]
                .map(|bytes| ByteSize(bytes).display().si());
            return Err(BadInput(format!(
                "a span of {} with {positions} positions of KV cache needs {needed}, and the budget is {given}; raise --memory",
                length(chosen)
            )));
        }
        Ok((chosen, positions))
    }
}

/// The most that the program, weights, KV caches and saved activations will take, in a model of `blocks`.
pub fn memory(footprint: Footprint, blocks: u16, holding: Holding, positions: u32) -> u64 {
    let may_hold_an_end = match holding {
        Holding::Any(len) => len > 0,
        Holding::Pinned(span) => span.start == 0 || span.end == blocks,
    };
    let block = footprint.block + allocated_positions(positions) * footprint.position;
    let activations = u64::from(positions) * SAVED_ROWS_PER_POSITION * footprint.activation;
    // Room for one more block holds a block's file while it is repacked, and at other times a batch's buffers.
    let once = if length(holding) > 0 { PROGRAM_BYTES + activations + footprint.block } else { 0 };
    u64::from(length(holding)) * block + u64::from(may_hold_an_end) * footprint.ends + once
}

pub fn length(holding: Holding) -> u16 {
    match holding {
        Holding::Any(len) => len,
        Holding::Pinned(span) => span.len(),
    }
}

/// The memory that is free, within a container's limit if there is one.
pub fn free_bytes() -> u64 {
    let system = System::new_with_specifics(
        RefreshKind::nothing().with_memory(MemoryRefreshKind::nothing().with_ram()),
    );
    let limit =
        system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory.saturating_sub(limits.rss));
    system.available_memory().min(limit)
}

#[cfg(test)]
mod tests {
    use relay_protocol::Span;

    use super::*;

    /// About a 70B model's at four bits. A block with a useful cache takes 567 MB, and that cache's activations 1,074 MB.
    const FOOTPRINT: Footprint =
        Footprint { block: 500_000_000, ends: 1_500_000_000, position: 4096, activation: 32_768 };

    /// With `megabytes` beyond what the program takes.
    fn size(megabytes: u64, holding: Option<Holding>, positions: Option<u32>) -> Option<(Holding, u32)> {
        Budget::new(Some(ByteSize::mb(megabytes) + PROGRAM_BYTES), FOOTPRINT, 80)
            .size(holding, positions)
            .ok()
    }

    #[test]
    fn blocks_come_first_and_the_rest_goes_to_cache() {
        assert_eq!(size(8000, None, None), Some((Holding::Any(8), 19_531)));
        assert_eq!(size(900_000, None, None), Some((Holding::Any(80), MOST_POSITIONS)));
        assert_eq!(size(2700, None, None), Some((Holding::Any(1), 2851)));
        assert_eq!(size(2550, None, None), None);
    }

    #[test]
    fn what_the_user_chose_stands_if_it_fits() {
        assert_eq!(size(8000, None, Some(1)), Some((Holding::Any(11), 1)));
        assert_eq!(size(8000, Some(Holding::Any(12)), None), None);
        assert_eq!(size(0, Some(Holding::Any(0)), None), Some((Holding::Any(0), MOST_POSITIONS)));
        let (middle, last) = (Holding::Pinned(Span::new(1, 2)), Holding::Pinned(Span::new(79, 80)));
        assert_eq!(size(1600, Some(middle), None), Some((middle, 8553)));
        assert_eq!(size(1600, Some(last), None), None);
    }
}
