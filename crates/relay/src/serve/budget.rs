//! From an amount of memory to a span and a cache.

use bytesize::ByteSize;
use relay_model::device::{Device, DeviceMemory};
use relay_model::{CacheCost, Footprint, Part, last_that};
use relay_protocol::{Holding, SAVED_ROWS_PER_POSITION, allocated_positions};
use sysinfo::{MemoryRefreshKind, RefreshKind, System};

use super::cgroup;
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
    /// Each GPU's, with what may be used of it as `free`.
    each: Vec<DeviceMemory>,
    /// How many of the model's blocks they take.
    blocks: u16,
}

impl Budget {
    pub fn new(given: Option<ByteSize>, footprint: Footprint, blocks: u16, context: u32) -> Budget {
        let bytes = given.map_or_else(|| free_bytes() / 2, |size| size.0);
        Budget { bytes, is_binding: given.is_some(), footprint, blocks, context, gpu: None }
    }

    /// `given` then bounds each GPU's memory, and the machine's share stays within what it has to spare.
    pub fn with_device(self, given: Option<ByteSize>, device: Option<&dyn Device>) -> Budget {
        let Some(device) = device else { return self };
        let mut each = device.memory();
        for DeviceMemory { free, .. } in &mut each {
            *free = given.map_or(*free / 10 * 9, |size| size.0.min(*free));
        }
        let blocks = (0..self.blocks).filter(|&index| device.takes(Part::Block(index))).count() as u16;
        Budget { bytes: self.bytes.min(free_bytes() / 2), gpu: Some(GpuBudget { each, blocks }), ..self }
    }

    /// What is needed of the machine's memory. Any of the blocks that a GPU does not take may be among those held.
    fn needed(&self, holding: Holding, positions: u32) -> u64 {
        let on_gpu =
            self.gpu.as_ref().map_or(0, |gpu| length(holding).saturating_sub(self.blocks - gpu.blocks));
        let caches = |holding| cache_memory(&self.footprint, holding, positions);
        let on_cpu = caches(holding).min(u64::from(length(holding) - on_gpu) * caches(Holding::Any(1)));
        let spared = u64::from(on_gpu) * self.footprint.block + caches(holding) - on_cpu;
        memory(&self.footprint, self.blocks, holding, positions) - spared
    }

    /// How many blocks each GPU could hold, with a cache of so many positions.
    pub fn room_on_gpus(&self, positions: u32) -> Vec<u16> {
        self.gpu.iter().flat_map(|gpu| &gpu.each).map(|gpu| self.room_on(gpu, positions)).collect()
    }

    fn room_on(&self, gpu: &DeviceMemory, positions: u32) -> u16 {
        let blocks = gpu.free.saturating_sub(gpu.head + gpu.working) / with_cache(gpu, positions);
        blocks.min(self.blocks.into()) as u16
    }

    /// What is needed of the GPUs' memory and what they have, if that is too little.
    fn gpu_shortage(&self, holding: Holding, positions: u32) -> Option<[u64; 2]> {
        let GpuBudget { each, blocks } = self.gpu.as_ref()?;
        let (blocks, first) = (length(holding).min(*blocks), &each[0]);
        let room: usize = each.iter().map(|gpu| usize::from(self.room_on(gpu, positions))).sum();
        // No block lies across two GPUs, so nearly one's worth may go unused on each but the last.
        let unused = (each.len() as u64 - 1) * with_cache(first, positions);
        let needed = device_memory(each, blocks, positions) + unused;
        (room < blocks.into() || first.free < first.head + first.working)
            .then(|| [needed, each.iter().map(|gpu| gpu.free).sum()])
    }

    /// Chooses what the user has not: the longest span with a useful cache, then the largest cache for it.
    pub fn size(&self, holding: Option<Holding>, positions: Option<u32>) -> Result<(Holding, u32), BadInput> {
        let fits = |holding, positions| {
            self.needed(holding, positions) <= self.bytes && self.gpu_shortage(holding, positions).is_none()
        };
        let useful = positions.unwrap_or(Footprint::useful_positions(self.context).max(LEAST_POSITIONS));
        let longest = || last_that(1..=self.blocks.into(), |len| fits(Holding::Any(len as u16), useful));
        let chosen = match holding {
            Some(Holding::Any(len)) => Holding::Any(len.min(self.blocks)),
            Some(pinned) => pinned,
            None => Holding::Any(longest().unwrap_or(1) as u16),
        };
        let most = self.context.clamp(MOST_POSITIONS, LONGEST_CONTEXT);
        let largest = || last_that(LEAST_POSITIONS..=most, |positions| fits(chosen, positions));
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
pub fn memory(footprint: &Footprint, blocks: u16, holding: Holding, positions: u32) -> u64 {
    let may_hold_an_end = match holding {
        Holding::Any(len) => len > 0,
        Holding::Pinned(span) => span.start == 0 || span.end == blocks,
    };
    let held = u64::from(length(holding)) * footprint.block + cache_memory(footprint, holding, positions);
    let activations = u64::from(positions) * SAVED_ROWS_PER_POSITION * footprint.activation;
    // Room for one more block holds a block's file while it is repacked, and at other times a batch's buffers.
    let once = if length(holding) > 0 { PROGRAM_BYTES + activations + footprint.block } else { 0 };
    held + u64::from(may_hold_an_end) * footprint.ends + once
}

/// What the caches of the held blocks take, each at its own cost. A peer that chooses its span may come to hold the dearest.
fn cache_memory(footprint: &Footprint, holding: Holding, positions: u32) -> u64 {
    let mut sums = vec![0];
    let bytes = |cost: &CacheCost| cost.bytes(positions, allocated_positions(positions));
    footprint.caches.iter().for_each(|cost| sums.push(sums[sums.len() - 1] + bytes(cost)));
    let mut spans = sums.iter().zip(sums.iter().skip(length(holding).into())).map(|(start, end)| end - start);
    match holding {
        Holding::Any(_) => spans.max(),
        Holding::Pinned(span) => spans.nth(span.start.into()),
    }
    .expect("the model has the blocks that are held")
}

/// The most that so many blocks will take of these GPUs together, with their KV caches, the head and a batch.
pub fn device_memory(gpus: &[DeviceMemory], blocks: u16, positions: u32) -> u64 {
    u64::from(blocks) * with_cache(&gpus[0], positions)
        + gpus.iter().map(|gpu| gpu.head + gpu.working).sum::<u64>()
}

/// What one block takes of a GPU.
fn with_cache(gpu: &DeviceMemory, positions: u32) -> u64 {
    gpu.block + allocated_positions(positions) * gpu.position
}

pub fn length(holding: Holding) -> u16 {
    match holding {
        Holding::Any(len) => len,
        Holding::Pinned(span) => span.len(),
    }
}

/// The memory that is free, within a container's or a service's limit if there is one.
pub fn free_bytes() -> u64 {
    let system = System::new_with_specifics(
        RefreshKind::nothing().with_memory(MemoryRefreshKind::nothing().with_ram()),
    );
    system.available_memory().min(cgroup::spare_bytes().unwrap_or(u64::MAX))
}

#[cfg(test)]
mod tests {
    use relay_protocol::Span;

    use super::*;

    /// About a 70B model's at four bits. A block with a useful cache takes 567 MB, and that cache's activations 1,074 MB.
    fn footprint() -> Footprint {
        let caches = vec![CacheCost::Position(4096); 80];
        Footprint { block: 500_000_000, ends: 1_500_000_000, caches, activation: 32_768 }
    }

    /// With `megabytes` beyond what the program takes.
    fn size(megabytes: u64, holding: Option<Holding>, positions: Option<u32>) -> Option<(Holding, u32)> {
        Budget::new(Some(ByteSize::mb(megabytes) + PROGRAM_BYTES), footprint(), 80, 32_768)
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
    fn each_block_s_cache_is_charged_its_own_cost() {
        let footprint = Footprint { caches: [1, 1, 100, 10].map(CacheCost::Position).into(), ..footprint() };
        let bytes = |holding| cache_memory(&footprint, holding, 1024) / allocated_positions(1024);
        assert_eq!([0, 1, 2, 4].map(|len| bytes(Holding::Any(len))), [0, 100, 110, 112]);
        assert_eq!([0, 1, 2].map(|start| bytes(Holding::Pinned(Span::new(start, start + 2)))), [2, 101, 110]);
    }

    /// A machine of 8 GB, whose GPUs have so many each, and take so many of the 80 blocks.
    fn with_gpus(gigabytes: &[u64], blocks: u16) -> Budget {
        let each = gigabytes.iter().enumerate().map(|(index, &gigabytes)| DeviceMemory {
            free: ByteSize::gb(gigabytes).0,
            block: 500_000_000,
            position: 4096,
            head: if index == 0 { 900_000_000 } else { 0 },
            working: 600_000_000,
        });
        Budget {
            gpu: Some(GpuBudget { each: each.collect(), blocks }),
            ..Budget::new(Some(ByteSize::gb(8)), footprint(), 80, 32_768)
        }
    }

    #[test]
    fn several_gpus_add_up_in_whole_blocks() {
        let budget = with_gpus(&[24, 12, 1], 80);
        let (holding, positions) = budget.size(None, None).ok().unwrap();
        assert_eq!((length(holding), budget.room_on_gpus(positions)), (58, vec![39, 19, 0]));
        assert!(budget.size(Some(Holding::Any(59)), Some(positions)).is_err());
    }

    #[test]
    fn a_short_context_leaves_room_for_blocks_and_a_long_one_gets_a_cache_that_holds_it() {
        let size = |gigabytes, context| {
            Budget::new(Some(ByteSize::gb(gigabytes)), footprint(), 80, context).size(None, None).unwrap()
        };
        assert_eq!([4096, 32_768].map(|context| length(size(8, context).0)), [10, 8]);
        assert_eq!(size(900, 131_072), (Holding::Any(80), 131_072));
    }

    #[test]
    fn a_gpu_bounds_the_span_and_spares_the_machine_its_blocks() {
        let size = |gpu_gigabytes, gpu_blocks, holding| {
            let budget = with_gpus(&[gpu_gigabytes], gpu_blocks);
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
