//! How attention in integers is shared out among a GPU's blocks. That changes only its speed.

use crate::Result;
use crate::arguments::{AppendArgs, IntegerArgs, RoundArgs};
use crate::geometry::{Geometry, SLICE};
use crate::kernels::Module;
use crate::pass::Pass;
use crate::tables::{Group, MOST_SCORE_BYTES, MOST_TASKS, Round, Schedule, Viewer};
use crate::tiling::Tiling;
use relay_model::PAGE_POSITIONS;

/// As in kernels/integers.cu.
const SEGMENT_POSITIONS: u32 = 8 * PAGE_POSITIONS;
const TASK_WORDS: usize = 8;
/// So many blocks fill the largest GPUs, so a session that has them shares out no segments.
const MANY_BLOCKS: usize = 256;

impl Geometry {
    /// Of one rounded query.
    fn query_bytes(self) -> usize {
        2 * self.key_slices() * SLICE + 16
    }

    /// Of one row's sums over some segments.
    fn result_bytes(self) -> usize {
        self.heads * (self.value_slices() * SLICE + 4) * size_of::<f32>()
    }

    /// What a row takes, beside the results of segments that are shared out.
    pub fn integer_row_bytes(self) -> usize {
        self.heads * self.query_bytes() + self.result_bytes()
    }
}

/// The kernel for a pass, and how many queries each of its tasks has.
fn kernel(pass: &Pass<'_>, geometry: Geometry, most_rows: usize) -> (&'static str, usize) {
    let are_few = pass.tiling.map_or(most_rows * geometry.group() <= 32, |tiling| tiling.granule() < 32);
    match (geometry.key_slices(), are_few) {
        _ if pass.kernels.has(Module::Integers, "attend_4") => ("attend_4", 4),
        _ if geometry.value_heads == 0 => ("attend_16", 16),
        (1, true) => ("attend_1_32", 32),
        (2, true) => ("attend_2_32", 32),
        (1, false) => ("attend_1_64", 64),
        (2, false) => ("attend_2_64", 64),
        _ => ("attend_16", 16),
    }
}

/// Its table has the tasks, and then a `Shared` for each row. Its room is for the queries, and for the results.
pub fn schedule(pass: &Pass<'_>, geometry: Geometry, groups: &[Group]) -> Schedule {
    let viewers = groups.iter().flat_map(|group| &group.viewers);
    let most_rows = viewers.clone().map(|viewer| viewer.positions.len()).max().unwrap_or(0);
    let (kernel, tile) = kernel(pass, geometry, most_rows);
    let most_results = MOST_SCORE_BYTES / geometry.result_bytes() / viewers.count();
    let (mut tasks, mut rows, mut rounds, mut results) = (Vec::new(), Vec::new(), Vec::new(), 0);
    for group in groups {
        let first_task = tasks.len();
        for &Viewer { first_row, ref positions, table } in &group.viewers {
            let (queries, segments) =
                (positions.len() * geometry.group(), positions.end.div_ceil(SEGMENT_POSITIONS));
            let is_small = queries.div_ceil(tile) * geometry.kv_heads < MANY_BLOCKS;
            let is_shared =
                pass.tiling.map_or(is_small, |tiling| matches!(tiling, Tiling::Deep | Tiling::Narrow))
                    && positions.len() * segments as usize <= most_results;
            let (shares, first_result) = (if is_shared { segments } else { 1 }, results);
            // The last queries see the most, so they begin first.
            for (share, first) in
                (0..shares).flat_map(|share| (0..queries).step_by(tile).rev().map(move |it| (share, it)))
            {
                let (first, count) = (first as u32, tile.min(queries - first) as u32);
                let task: [u32; TASK_WORDS] =
                    [first_row, positions.start, first, count, table, first_result, shares, share];
                tasks.push(task);
            }
            for position in positions.clone() {
                rows.push([position, results, shares]);
                results += geometry.heads as u32 * shares;
            }
        }
        let mut gathers = group.gathers.clone();
        rounds.extend((first_task..tasks.len()).step_by(MOST_TASKS).map(|first| Round {
            tasks: first..tasks.len().min(first + MOST_TASKS),
            gathers: gathers.take(),
            ..Round::default()
        }));
    }
    let queries = pass.rows * geometry.heads * geometry.query_bytes();
    Schedule {
        table: [tasks.as_flattened(), rows.as_flattened()].concat(),
        rounds,
        room: [queries, results as usize / geometry.heads * geometry.result_bytes(), 0],
        kernel: Some(kernel),
    }
}

/// The kernels of one pass.
pub struct Integers {
    /// With the fields that no block changes.
    pub argument: IntegerArgs,
    kernel: &'static str,
}

impl Integers {
    /// Given the addresses of the schedule's table and room, and of what is attended. `None` for a schedule of floats.
    pub fn new(schedule: &Schedule, [tasks, queries, results, attended]: [u64; 4]) -> Option<Integers> {
        let rows = tasks + task_offset(schedule.rounds.last().map_or(0, |round| round.tasks.end));
        let argument = IntegerArgs { queries, tasks, rows, results, attended, ..IntegerArgs::default() };
        Some(Integers { argument, kernel: schedule.kernel? })
    }

    /// Rounds the queries, and caches the keys and values.
    pub fn append(&self, pass: &Pass<'_>, heads: usize, append: AppendArgs) -> Result<()> {
        let argument = RoundArgs { append, queries: self.argument.queries };
        pass.kernels.launch(Module::Integers, "append", [pass.rows, heads, 1], &argument)
    }

    pub fn attend(&self, pass: &Pass<'_>, round: &Round, argument: IntegerArgs) -> Result<()> {
        let argument = IntegerArgs { tasks: argument.tasks + task_offset(round.tasks.start), ..argument };
        let grid = [round.tasks.len(), argument.heads.kv_heads as usize, 1];
        pass.kernels.launch(Module::Integers, self.kernel, grid, &argument)
    }

    /// After the last round.
    pub fn finish(pass: &Pass<'_>, argument: &IntegerArgs) -> Result<()> {
        pass.kernels.launch(
            Module::Integers,
            "finish",
            [pass.rows, argument.heads.heads as usize, 1],
            argument,
        )
    }
}

fn task_offset(index: usize) -> u64 {
    (index * size_of::<[u32; TASK_WORDS]>()) as u64
}
