//! From an amount of memory to a span and a cache.

use bytesize::ByteSize;
use relay_model::device::{Device, DeviceMemory};
use relay_model::{Footprint, Part};
use relay_protocol::{Holding, SAVED_ROWS_PER_POSITION, allocated_positions};
use sysinfo::{MemoryRefreshKind, RefreshKind, System};

use crate::failure::BadInput;

/// Less would not fit one session of ordinary length.
pub const LEAST_POSITIONS: u32 = 1024;
/// Compute runs out before a larger cache does, unless one session needs it.
pub const MOST_POSITIONS: u32 = 65_536;
/// A checkpoint may claim any context.
const LONGEST_CONTEXT: u32 = 1 << 20;
/// For the program's code, its messages, and what the allocator keeps. Busy peers were seen to take 54 MB.
const PROGRAM_BYTES: u64 = 80_000_000;

pub struct Budget {
    bytes: u64,
    /// A default gives way to a user who asks for more.
    is_binding: bool,
    footprint: Footprint,
    blocks: u16,
    context: u32,
    gpu: Option<GpuBudget>,
}

/// Unlike the machine's own memory, a GPU's cannot be overdrawn.
struct GpuBudget {
    bytes: u64,
    needs: DeviceMemory,
    /// How many of the model's blocks it takes.
    blocks: u16,
}

impl Budget {
    pub fn new(given: Option<ByteSize>, footprint: Footprint, blocks: u16, context: u32) -> Budget {
        let bytes = given.map_or_else(|| free_bytes() / 2, |size| size.0);
        Budget { bytes, is_binding: given.is_some(), footprint, blocks, context, gpu: None }
    }

    /// `given` then bounds the device's memory, and the machine's share stays within what it has to spare.
    pub fn with_device(self, given: Option<ByteSize>, device: Option<&dyn Device>) -> Budget {
        let Some(device) = device else { return self };
        let needs = device.memory();
        let bytes = given.map_or(needs.free / 10 * 9, |size| size.0.min(needs.free));
        let blocks = (0..self.blocks).filter(|&index| device.takes(Part::Block(index))).count() as u16;
        Budget {
            bytes: self.bytes.min(free_bytes() / 2),
            gpu: Some(GpuBudget { bytes, needs, blocks }),
            ..self
        }
    }

    /// What is needed of the machine's memory. Any of the blocks that a GPU does not take may be among those held.
    fn needed(&self, holding: Holding, positions: u32) -> u64 {
        let on_gpu =
            self.gpu.as_ref().map_or(0, |gpu| length(holding).saturating_sub(self.blocks - gpu.blocks));
        let block = self.footprint.block + allocated_positions(positions) * self.footprint.position;
        memory(self.footprint, self.blocks, holding, positions) - u64::from(on_gpu) * block
    }

    /// What is needed of the GPU's memory and what it has, if that is less.
    fn gpu_shortage(&self, holding: Holding, positions: u32) -> Option<[u64; 2]> {
        let gpu = self.gpu.as_ref()?;
        let needed = device_memory(gpu.needs, self.footprint, length(holding).min(gpu.blocks), positions);
        (needed > gpu.bytes).then_some([needed, gpu.bytes])
    }

    /// Chooses what the user has not: the longest span with a useful cache, then the largest cache for it.
    pub fn size(&self, holding: Option<Holding>, positions: Option<u32>) -> Result<(Holding, u32), BadInput> {
        let fits = |holding, positions| {
            self.needed(holding, positions) <= self.bytes && self.gpu_shortage(holding, positions).is_none()
        };
        let useful = positions.unwrap_or(Footprint::useful_positions(self.context).max(LEAST_POSITIONS));
        let longest = || (1..=self.blocks).rfind(|&len| fits(Holding::Any(len), useful));
        let chosen = match holding {
            Some(Holding::Any(len)) => Holding::Any(len.min(self.blocks)),
            Some(pinned) => pinned,
            None => Holding::Any(longest().unwrap_or(1)),
        };
        let most = self.context.clamp(MOST_POSITIONS, LONGEST_CONTEXT);
        let largest = || (LEAST_POSITIONS..=most).rfind(|&positions| fits(chosen, positions));
        let positions = positions.or_else(largest).unwrap_or(LEAST_POSITIONS);
        let refusal = |bytes: [u64; 2], whose: &str, advice: &str| {
            let ([needed, given], span) = (bytes.map(|bytes| ByteSize(bytes).display().si()), length(chosen));
            let needs = format!("a span of {span} with {positions} positions of KV cache needs {needed}");
            Err(BadInput(format!("{needs}, and {whose} budget is {given}; {advice}")))
        };
        if let Some(bytes) = self.gpu_shortage(chosen, positions) {
            return refusal(bytes, "the GPU's", "hold fewer blocks, or raise --memory");
        }
        if !fits(chosen, positions) && (self.is_binding || holding.is_none()) {
            return refusal([self.needed(chosen, positions), self.bytes], "the", "raise --memory");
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

/// The most that so many blocks will take of a GPU, with their KV caches, the head and a batch.
pub fn device_memory(needs: DeviceMemory, footprint: Footprint, blocks: u16, positions: u32) -> u64 {
    u64::from(blocks) * (needs.block + allocated_positions(positions) * footprint.position)
        + needs.head
        + needs.working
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
        Budget::new(Some(ByteSize::mb(megabytes) + PROGRAM_BYTES), FOOTPRINT, 80, 32_768)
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
    fn a_short_context_leaves_room_for_blocks_and_a_long_one_gets_a_cache_that_holds_it() {
        let size = |gigabytes, context| {
            Budget::new(Some(ByteSize::gb(gigabytes)), FOOTPRINT, 80, context).size(None, None).unwrap()
        };
        assert_eq!([4096, 32_768].map(|context| length(size(8, context).0)), [10, 8]);
        assert_eq!(size(900, 131_072), (Holding::Any(80), 131_072));
    }

    #[test]
    fn a_gpu_bounds_the_span_and_spares_the_machine_its_blocks() {
        let size = |gpu_gigabytes, gpu_blocks, holding| {
            let needs = DeviceMemory { free: 0, block: 500_000_000, head: 900_000_000, working: 600_000_000 };
            let gpu = Some(GpuBudget { bytes: ByteSize::gb(gpu_gigabytes).0, needs, blocks: gpu_blocks });
            let budget = Budget { gpu, ..Budget::new(Some(ByteSize::gb(8)), FOOTPRINT, 80, 32_768) };
            budget.size(holding, None).ok().map(|(holding, _)| length(holding))
        };
        assert_eq!([24, 140, 1].map(|gigabytes| size(gigabytes, 80, None)), [Some(39), Some(80), None]);
        assert_eq!(size(24, 80, Some(Holding::Any(50))), None);
        // All of a span might be the CPU's.
        assert_eq!(size(24, 40, None), Some(8));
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
