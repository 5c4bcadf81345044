//! A block's experts in the machine's memory, while the rest of the block is on the GPU.
//!
//! The CPU computes them, from the least visited upwards. Meanwhile the GPU fetches and computes the most visited, and the two meet
//! wherever this machine's cores and its bus make them. Both give the same bits, so that place changes nothing but the time.

use crate::Result;
use crate::arguments::{Choice, ExpertsArgs, Finish};
use crate::driver::{Buffer, Gpu, Pinned, wrong_arithmetic};
use crate::linear::{Inputs, Linear};
use crate::pack::Layout;
use crate::pass::{Buffers, Pass, Scratch, Selection};
use crate::tiling::Tiling;
use relay_kernels::{LARGE_TASK, keep_threads_awake, share_out};
use relay_model::device::{CpuExpert, ExpertsConfig, Source, cpu_experts};
use std::sync::Mutex;
use std::thread;

/// With fewer rows the CPU waits for an expert's weights, which the bus would bring no sooner.
const LEAST_STREAMED_ROWS: usize = 8;

#[derive(Debug)]
pub struct HostExperts {
    /// It must be dropped before the weights.
    _pinned: Option<Pinned>,
    experts: Vec<CpuExpert>,
    config: ExpertsConfig,
    /// Of one expert on the GPU. `None` if no kernel reads its format as the CPU has it.
    streamed_bytes: Option<usize>,
}

/// One expert's part in a pass.
struct Visit<'a> {
    expert: &'a CpuExpert,
    /// Its rows, whose places follow each other.
    rows: &'a [u32],
    first_place: usize,
    outputs: &'a mut [f32],
}

impl HostExperts {
    pub fn load(gpu: &Gpu, config: ExpertsConfig, width: usize, source: &dyn Source) -> HostExperts {
        let experts = cpu_experts(&config, width, source);
        let layers = experts[0].layers();
        let are_quantised = layers
            .iter()
            .flat_map(|(layer, _)| layer.packed())
            .all(|it| Layout::of_slabs(it.format).is_some());
        let streamed_bytes = are_quantised.then(|| layers.into_iter().map(Linear::streamed_bytes).sum());
        let all = experts.iter().flat_map(CpuExpert::layers).flat_map(|(layer, _)| layer.packed());
        let _pinned = streamed_bytes.and_then(|_| gpu.pin(all.map(|tensor| tensor.bytes)));
        HostExperts { _pinned, experts, config, streamed_bytes }
    }

    /// The room on the GPU for what one expert makes of so many rows.
    pub fn product_bytes(config: ExpertsConfig, rows: usize) -> usize {
        rows * 2 * config.inner_width * size_of::<f32>()
    }

    /// Gives the routed choices their places, and leaves those places' outputs for `combine`. The prepared rows are the residual's,
    /// after `norm`. The GPU does `meanwhile` first, which may prepare others.
    pub fn apply(
        &self,
        pass: &Pass<'_>,
        spare: &mut Scratch,
        norm: &Buffer,
        argument: &ExpertsArgs,
        meanwhile: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let (gpu, width, chosen) = (&pass.kernels.gpu, pass.width, self.config.router.chosen);
        keep_threads_awake();
        let mut choices = vec![Choice::default(); pass.rows * chosen];
        let mut inputs = vec![0.0; pass.rows * width];
        gpu.read(argument.choices, &mut choices)?;
        gpu.read(pass.buffers.floats, &mut inputs)?;
        if choices.iter().any(|choice| choice.expert as usize >= self.experts.len()) {
            return Err(wrong_arithmetic(gpu.name(), "it chose an expert that the model lacks"));
        }
        let (sources, counts) = place(&mut choices, chosen, self.experts.len());
        gpu.write(argument.choices, &choices)?;
        meanwhile()?;

        let mut outputs = vec![0.0; choices.len() * width];
        let (mut rest, mut first_place) = (&mut outputs[..], 0);
        let visits = Vec::from_iter(counts.into_iter().map(|(count, expert)| {
            let (rows, outputs) = (&sources[first_place..][..count], rest.split_off_mut(..count * width));
            let outputs = outputs.expect("there is a place for each choice");
            first_place += count;
            Visit { expert: &self.experts[expert], rows, first_place: first_place - count, outputs }
        }));
        let mut turns = vec![(); visits.len()];
        let queue = Mutex::new(visits.into_iter());
        let waiting = || queue.lock().expect("nothing panics under this lock");
        let mut compute = || {
            keep_threads_awake();
            share_out(&mut turns, LARGE_TASK, |_, turns| {
                for Visit { expert, rows, outputs, .. } in turns.iter().map_while(|()| waiting().next()) {
                    let rows = rows.iter().map(|&row| &inputs[row as usize * width..][..width]);
                    expert.apply(&Vec::from_iter(rows).concat(), outputs);
                }
            })
        };
        let least = match (self.streamed_bytes, pass.tiling) {
            (None, _) | (_, Some(Tiling::Shallow)) => usize::MAX,
            (_, Some(_)) => 0,
            (_, None) => LEAST_STREAMED_ROWS,
        };
        let busiest = || {
            let mut visits = waiting();
            visits.as_slice().last().is_some_and(|it| it.rows.len() >= least).then(|| visits.next_back())?
        };
        // It gives the first place that the GPU has computed.
        let mut stream = |first| {
            gpu.write(argument.sources, &sources)?;
            let mut visits = std::iter::once(first).chain(std::iter::from_fn(busiest));
            visits.try_fold(0, |_, it| self.stream(pass, spare, norm, argument, &it).map(|()| it.first_place))
        };
        let on_cpu = match busiest() {
            None => {
                compute();
                choices.len()
            }
            // A known-answer test must not depend on who is faster.
            Some(first) if pass.tiling.is_some() => stream(first)?,
            Some(first) => thread::scope(|scope| {
                let streaming = scope.spawn(|| stream(first));
                compute();
                streaming.join().expect("streaming does not panic")
            })?,
        };
        if on_cpu == 0 { Ok(()) } else { gpu.write(argument.outputs, &outputs[..on_cpu * width]) }
    }

    /// Has the GPU compute one expert's places.
    fn stream(
        &self,
        pass: &Pass<'_>,
        spare: &mut Scratch,
        norm: &Buffer,
        argument: &ExpertsArgs,
        visit: &Visit<'_>,
    ) -> Result<()> {
        let (gpu, ExpertsConfig { inner_width, activation, .. }) = (&pass.kernels.gpu, self.config);
        let sizes = [HostExperts::product_bytes(self.config, pass.rows), self.streamed_bytes.unwrap_or(0)];
        let [product, mut weights] = spare.divide(gpu, sizes)?;
        let [gate_up, down] = visit.expert.layers();
        let gate_up = Linear::stream(gpu, gate_up, pass.width, &mut weights)?;
        let down = Linear::stream(gpu, down, inner_width, &mut weights)?;

        let pass = &Pass { rows: visit.rows.len(), buffers: Buffers { product, ..pass.buffers }, ..*pass };
        let sources = argument.sources + (visit.first_place * size_of::<u32>()) as u64;
        pass.normalise(norm, Selection { count: pass.rows, sources })?;
        gate_up.apply(pass, Inputs::Rows, product, Finish::Store)?;
        pass.activate(activation, inner_width, false, pass.all_rows())?;
        let to = argument.outputs + (visit.first_place * pass.width * size_of::<f32>()) as u64;
        down.apply(pass, Inputs::Rows, to, Finish::Store)
    }
}

/// Gives each choice its place. Returns each place's row, and each visited expert after its count of places: the fewest first.
fn place(choices: &mut [Choice], chosen: usize, experts: usize) -> (Vec<u32>, Vec<(usize, usize)>) {
    let mut counts = Vec::from_iter((0..experts).map(|expert| (0, expert)));
    choices.iter().for_each(|choice| counts[choice.expert as usize].0 += 1);
    let mut order = Vec::from_iter(0..choices.len());
    order.sort_by_key(|&index| counts[choices[index].expert as usize]);
    order.iter().zip(0..).for_each(|(&index, place)| choices[index].place = place);
    counts.retain(|&(count, _)| count > 0);
    counts.sort_unstable();
    (order.into_iter().map(|index| (index / chosen) as u32).collect(), counts)
}
