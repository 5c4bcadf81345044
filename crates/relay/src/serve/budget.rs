//! From an amount of memory to a span and a cache.

use bytesize::ByteSize;
use relay_model::device::{Device, DeviceMemory, Room};
use relay_model::{CacheCost, Footprint, Part, last_that};
use relay_protocol::{Holding, SAVED_ROWS_PER_POSITION, allocated_positions};
use sysinfo::{MemoryRefreshKind, RefreshKind, System};

use super::{Allowance, cgroup};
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
    given: Option<Allowance>,
    footprint: Footprint,
    blocks: u16,
    context: u32,
    gpu: Option<GpuBudget>,
}

/// Unlike the machine's own memory, a GPU's cannot be overdrawn.
struct GpuBudget {
    /// Each GPU's, with what may be used of it as `free`.
    each: Vec<DeviceMemory>,
    /// How many of the model's blocks they have kernels for.
    blocks: u16,
    /// Whether the machine's own memory is meant for blocks too. If not, it gets only those of a span that the user has chosen.
    lengthens_span: bool,
}

/// Where the blocks of a span lie, at most, if the GPUs have kernels for them.
#[derive(Debug, Default)]
pub struct Division {
    /// What each GPU has room for, which may be more than the span needs.
    pub rooms: Vec<Room>,
    /// So many lie on the GPUs with all their weights, and so many without their experts.
    pub whole: u16,
    pub split: u16,
    /// So many find no room there.
    pub on_cpu: u16,
}

impl Budget {
    pub fn new(given: Option<Allowance>, footprint: Footprint, blocks: u16, context: u32) -> Budget {
        let bytes = given.map_or_else(|| free_bytes() / 2, |given| given.own);
        Budget { bytes, given, footprint, blocks, context, gpu: None }
    }

    /// One amount then bounds each GPU's memory, and the machine's share stays within what it has to spare.
    pub fn with_device(self, device: Option<&dyn Device>) -> Budget {
        let Some(device) = device else { return self };
        let (mut each, mut bytes) = (gpu_memory(device), self.bytes);
        match self.given {
            // It has one budget with the machine.
            given if each[0].is_shared => bytes = given.map_or(bytes, Allowance::in_all),
            Some(Allowance { card: Some(card), .. }) => {
                each.iter_mut().for_each(|gpu| gpu.free = gpu.free.min(card))
            }
            given => {
                each.iter_mut()
                    .for_each(|gpu| gpu.free = given.map_or(gpu.free / 10 * 9, |it| it.own.min(gpu.free)));
                bytes = bytes.min(free_bytes() / 2);
            }
        }
        Budget { bytes, ..self }.with_gpus(each, |part| device.takes(part))
    }

    /// Each may be filled up to what it has `free`.
    pub fn with_gpus(self, each: Vec<DeviceMemory>, takes: impl Fn(Part) -> bool) -> Budget {
        let blocks = (0..self.blocks).filter(|&index| takes(Part::Block(index))).count() as u16;
        let lengthens_span = self.given.is_some_and(|given| given.card.is_some());
        Budget { gpu: Some(GpuBudget { each, blocks, lengthens_span }), ..self }
    }

    /// What is needed of the machine's memory. Any of the blocks that no GPU has kernels for may be among those held.
    fn needed(&self, holding: Holding, positions: u32) -> u64 {
        let Some(gpu) = &self.gpu else { return memory(&self.footprint, self.blocks, holding, positions) };
        let Division { split, on_cpu, .. } = self.divide(holding, positions);
        let on_gpu = length(holding).saturating_sub(self.blocks - gpu.blocks + on_cpu);
        let caches = |holding| cache_memory(&self.footprint, holding, positions);
        let is_state = |cost: &CacheCost| matches!(cost, CacheCost::Recurrent(_));
        let states = some_cache_memory(&self.footprint, holding, positions, is_state);
        let on_cpu =
            caches(holding).min(states + u64::from(length(holding) - on_gpu) * caches(Holding::Any(1)));
        let spared = u64::from(on_gpu) * self.footprint.block + caches(holding) - on_cpu;
        let experts = u64::from(split.min(on_gpu)) * gpu.each[0].experts;
        let shared = if gpu.each[0].is_shared { self.on_gpus(holding, positions) } else { 0 };
        memory(&self.footprint, self.blocks, holding, positions) - spared + shared + experts
    }

    /// The most that is taken of all memories together, or only of the GPUs' if they have room for the whole span.
    pub fn taken(&self, holding: Holding, positions: u32) -> u64 {
        match &self.gpu {
            Some(gpu) if !gpu.each[0].is_shared => {
                let is_divided = self.left_over(holding, positions) != [0; 2];
                self.on_gpus(holding, positions) + u64::from(is_divided) * self.needed(holding, positions)
            }
            _ => self.needed(holding, positions),
        }
    }

    fn on_gpus(&self, holding: Holding, positions: u32) -> u64 {
        let Division { whole, split, .. } = self.divide(holding, positions);
        self.gpu.as_ref().map_or(0, |gpu| {
            device_memory(&gpu.each, whole, positions)
                + u64::from(split) * with_cache(&gpu.each[0], positions)[1]
        })
    }

    /// As few blocks as can be go to the CPU, and then as few as can be are split: a split block takes little of a GPU, and is
    /// much faster than one on the CPU.
    pub fn divide(&self, holding: Holding, positions: u32) -> Division {
        let Some(GpuBudget { each, blocks, .. }) = &self.gpu else { return Division::default() };
        let wanted = length(holding).min(*blocks);
        let mut lacking =
            each.iter().fold(wanted, |left, it| left.saturating_sub(self.room_on(it, positions)[0]));
        let rooms = Vec::from_iter(each.iter().map(|gpu| {
            let ([as_whole, as_split], bytes) = (self.room_on(gpu, positions), with_cache(gpu, positions));
            let more @ 1.. = lacking.min(as_split - as_whole) else {
                return Room { whole: as_whole, split: 0 };
            };
            lacking -= more;
            let spare = gpu.free - gpu.head - gpu.working - u64::from(as_whole + more) * bytes[1];
            let whole = (spare / (bytes[0] - bytes[1])) as u16;
            Room { whole, split: as_whole + more - whole }
        }));
        let split = rooms.iter().map(|room| room.split).sum();
        Division { rooms, whole: wanted - split - lacking, split, on_cpu: lacking }
    }

    /// How many blocks of a span have any weights in the machine's memory for want of room on a GPU, and how many have all.
    fn left_over(&self, holding: Holding, positions: u32) -> [u16; 2] {
        let Division { split, on_cpu, .. } = self.divide(holding, positions);
        [split + on_cpu, on_cpu]
    }

    /// For whole blocks, or for split ones.
    fn room_on(&self, gpu: &DeviceMemory, positions: u32) -> [u16; 2] {
        let room = gpu.free.saturating_sub(gpu.head + gpu.working);
        with_cache(gpu, positions).map(|bytes| (room / bytes).min(self.blocks.into()) as u16)
    }

    /// What one block needs at least of the first GPU, which is the largest, and what that has, if it is too little.
    fn gpu_shortage(&self, positions: u32) -> Option<[u64; 2]> {
        let first = self.gpu.as_ref()?.each[0];
        let least = device_memory(&[first], 0, positions) + with_cache(&first, positions)[1];
        (least > first.free).then_some([least, first.free])
    }

    /// Whether a span that it chooses may reach beyond the GPUs. It must, if they can hold only split blocks.
    fn lengthens_span(&self, positions: u32) -> bool {
        self.gpu.as_ref().is_some_and(|gpu| {
            gpu.lengthens_span || matches!(self.room_on(&gpu.each[0], positions), [0, split] if split > 0)
        })
    }

    /// Chooses what the user has not: the longest span with a useful cache, then the largest cache for it. No block leaves a GPU
    /// for the sake of a larger cache.
    pub fn size(&self, holding: Option<Holding>, positions: Option<u32>) -> Result<(Holding, u32), BadInput> {
        let fits = |holding, positions, most_left_over: [u16; 2]| {
            self.needed(holding, positions) <= self.bytes
                && self.gpu_shortage(positions).is_none()
                && self
                    .left_over(holding, positions)
                    .iter()
                    .zip(most_left_over)
                    .all(|(&left, most)| left <= most)
        };
        let useful = positions.unwrap_or(Footprint::useful_positions(self.context).max(LEAST_POSITIONS));
        let allowed = if self.lengthens_span(positions.unwrap_or(LEAST_POSITIONS)) { self.blocks } else { 0 };
        let longest =
            || last_that(1..=self.blocks.into(), |len| fits(Holding::Any(len as u16), useful, [allowed; 2]));
        let chosen = match holding {
            Some(Holding::Any(len)) => Holding::Any(len.min(self.blocks)),
            Some(pinned) => pinned,
            None => Holding::Any(longest().unwrap_or(1) as u16),
        };
        // A span that fits on the GPUs with any cache stays there, unless the user has asked for both memories.
        let stays = allowed == 0 && self.left_over(chosen, positions.unwrap_or(LEAST_POSITIONS)) == [0; 2];
        let left_over = if stays { [0; 2] } else { self.left_over(chosen, useful) };
        let most = self.context.clamp(MOST_POSITIONS, LONGEST_CONTEXT);
        let largest = || last_that(LEAST_POSITIONS..=most, |positions| fits(chosen, positions, left_over));
        let positions = positions.or_else(largest).unwrap_or(LEAST_POSITIONS);
        let refusal = |span: u16, bytes: [u64; 2], whose: &str| {
            let [needed, given] = bytes.map(|bytes| ByteSize(bytes).display().si());
            let needs = format!("a span of {span} with {positions} positions of KV cache needs {needed}");
            Err(BadInput(format!("{needs}, and {whose} budget is {given}; raise --memory")))
        };
        if let Some(bytes) = self.gpu_shortage(if allowed > 0 { useful } else { positions }) {
            return refusal(1, bytes, "the GPU's");
        }
        if !fits(chosen, positions, left_over) && (self.given.is_some() || holding.is_none()) {
            return refusal(length(chosen), [self.needed(chosen, positions), self.bytes], "the");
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
    some_cache_memory(footprint, holding, positions, |_| true)
}

/// The same for the caches that it `counts`.
fn some_cache_memory(
    footprint: &Footprint,
    holding: Holding,
    positions: u32,
    counts: impl Fn(&CacheCost) -> bool,
) -> u64 {
    let mut sums = vec![0];
    let bytes =
        |cost: &CacheCost| u64::from(counts(cost)) * cost.bytes(positions, allocated_positions(positions));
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
    u64::from(blocks) * with_cache(&gpus[0], positions)[0]
        + gpus.iter().map(|gpu| gpu.head + gpu.working).sum::<u64>()
}

/// Of each of its GPUs. One that shares the machine's memory has all that the machine could free, and splits no block.
pub fn gpu_memory(device: &dyn Device) -> Vec<DeviceMemory> {
    let with_true_room = |gpu: DeviceMemory| match gpu.is_shared {
        true => DeviceMemory { free: free_bytes(), split_block: gpu.block, ..gpu },
        false => gpu,
    };
    device.memory().into_iter().map(with_true_room).collect()
}

/// What one block takes of a GPU, whole and split.
fn with_cache(gpu: &DeviceMemory, positions: u32) -> [u64; 2] {
    [gpu.block, gpu.split_block.min(gpu.block)].map(|it| it + allocated_positions(positions) * gpu.position)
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
    use relay_model::Model;
    use relay_protocol::Span;

    use super::*;

    /// About a 70B model's at four bits. A block with a useful cache takes 567 MB, and that cache's activations 1,074 MB.
    fn footprint() -> Footprint {
        let caches = vec![CacheCost::Position(4096); 80];
        Footprint { block: 500_000_000, ends: 1_500_000_000, caches, activation: 32_768 }
    }

    /// With `megabytes` beyond what the program takes.
    fn size(megabytes: u64, holding: Option<Holding>, positions: Option<u32>) -> Option<(Holding, u32)> {
        Budget::new(Some((ByteSize::mb(megabytes) + PROGRAM_BYTES).into()), footprint(), 80, 32_768)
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
        given_with_gpus("8GB", gigabytes, blocks)
    }

    fn given_with_gpus(given: &str, gigabytes: &[u64], blocks: u16) -> Budget {
        let each = gigabytes.iter().enumerate().map(|(index, &gigabytes)| DeviceMemory {
            free: ByteSize::gb(gigabytes).0,
            is_shared: false,
            block: 500_000_000,
            split_block: 500_000_000,
            experts: 0,
            position: 4096,
            head: if index == 0 { 900_000_000 } else { 0 },
            working: 600_000_000,
        });
        Budget::new(Some(given.parse().unwrap()), footprint(), 80, 32_768)
            .with_gpus(each.collect(), |part| matches!(part, Part::Block(index) if index < blocks))
    }

    #[test]
    fn several_gpus_add_up_in_whole_blocks() {
        let budget = with_gpus(&[24, 12, 1], 80);
        let (holding, positions) = budget.size(None, None).ok().unwrap();
        let rooms = Vec::from_iter(budget.divide(holding, positions).rooms.iter().map(|room| room.whole));
        assert_eq!((length(holding), rooms), (58, vec![39, 19, 0]));
        assert_eq!([58, 59].map(|len| budget.divide(Holding::Any(len), positions).on_cpu), [0, 1]);
    }

    #[test]
    fn a_short_context_leaves_room_for_blocks_and_a_long_one_gets_a_cache_that_holds_it() {
        let size = |gigabytes, context| {
            Budget::new(Some(ByteSize::gb(gigabytes).into()), footprint(), 80, context)
                .size(None, None)
                .unwrap()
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
        assert_eq!([50, 60].map(|len| size(24, 80, Some(Holding::Any(len)))), [Some(50), None]);
        // All of a span might be the CPU's.
        assert_eq!(size(24, 40, None), Some(8));
    }

    #[test]
    fn a_card_and_memory_add_up_if_both_are_given_or_the_span_needs_them() {
        let division = |given, holding| {
            let budget = given_with_gpus(given, &[12], 80);
            let (holding, positions) = budget.size(holding, None).ok().unwrap();
            assert!(
                budget.on_gpus(holding, positions) <= 12_000_000_000
                    && budget.needed(holding, positions) <= budget.bytes
            );
            [length(holding), budget.divide(holding, positions).on_cpu]
        };
        assert_eq!(["32GB", "12GB+32GB"].map(|given| division(given, None)), [[18, 0], [68, 50]]);
        assert_eq!([20, 30].map(|len| division("32GB", Some(Holding::Any(len)))), [[20, 0], [30, 12]]);
    }

    #[test]
    fn blocks_are_split_before_any_goes_to_the_cpu_and_no_memory_is_overdrawn() {
        let division = |given, cards: &[u64], holding| {
            let mut budget = given_with_gpus(given, cards, 80);
            let each = &mut budget.gpu.as_mut().unwrap().each;
            each.iter_mut().for_each(|gpu| (gpu.split_block, gpu.experts) = (30_000_000, 470_000_000));
            let (holding, positions) = budget.size(holding, None).ok().unwrap();
            let Division { rooms, whole, split, on_cpu } = budget.divide(holding, positions);
            for (room, gpu) in rooms.iter().zip(&budget.gpu.as_ref().unwrap().each) {
                let caches = u64::from(room.whole + room.split) * allocated_positions(positions) * 4096;
                let weights = u64::from(room.whole) * 500_000_000 + u64::from(room.split) * 30_000_000;
                assert!(caches + weights + gpu.head + gpu.working <= gpu.free);
            }
            assert!(u64::from(split) * 470_000_000 + u64::from(on_cpu) * 500_000_000 < budget.bytes);
            [whole, split, on_cpu]
        };
        // With a useful cache a block takes 575.5 MB, or split 105.5. The first card has 1,500 MB of other needs, and the machine 3,154.
        assert_eq!(division("16GB", &[12], None), [18, 0, 0]);
        assert_eq!(division("16GB", &[12], Some(Holding::Any(24))), [16, 8, 0]);
        assert_eq!(division("12GB+16GB", &[12], None), [13, 27, 0]);
        assert_eq!(division("12GB+16GB", &[12, 6], None), [22, 27, 0]);
        assert_eq!(division("3GB+16GB", &[3], None), [0, 14, 10]);
        // No whole block fits on this card.
        assert_eq!(division("16GB", &[2], None), [0, 4, 19]);
    }

    #[test]
    fn recurrent_states_are_charged_to_the_machine_though_their_blocks_are_on_a_gpu() {
        let mut budget = with_gpus(&[24], 80);
        let needed = |budget: &Budget| budget.needed(Holding::Any(8), 4096);
        let qwen = concat!(env!("CARGO_MANIFEST_DIR"), "/../model/tests/fixtures/families/qwen3.5/folder");
        let recurrence = Model::open(&qwen.parse().unwrap()).unwrap().info().recurrence.unwrap();
        let before = needed(&budget);
        budget.footprint.caches.iter_mut().step_by(2).for_each(|it| *it = CacheCost::Recurrent(recurrence));
        assert_eq!(needed(&budget) - before, 4 * recurrence.cache_bytes(4096));
    }

    #[test]
    fn a_gpu_that_shares_the_machine_s_memory_shares_its_budget() {
        let mut budget = given_with_gpus("24GB", &[120], 80);
        budget.gpu.iter_mut().for_each(|gpu| gpu.each[0].is_shared = true);
        let (holding, positions) = budget.size(None, None).ok().unwrap();
        assert_eq!(length(holding), 33);
        assert!((23_900_000_000..=24_000_000_000).contains(&budget.taken(holding, positions)));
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
