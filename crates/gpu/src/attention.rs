//! A block's attention, and the tables that tell its kernels whose rows they have.

use crate::Result;
use crate::arguments::{AttentionArgs, Finish};
use crate::driver::{Buffer, Gpu, address};
use crate::kernels::Module;
use crate::linear::{Inputs, Linear};
use crate::pass::{Pass, Scratch, Sizes};
use crate::tiling::Tiling;
use relay_model::PAGE_POSITIONS;
use relay_model::device::{AttentionConfig, Config, HeadNorms, Pairing, Projection, Rope, Source};
use std::ops::Range;

/// As in cuda/attention.cu.
const QUERIES: usize = 4;
const LANES: usize = 16;
const PAGE: usize = PAGE_POSITIONS as usize;

/// The scores that are in memory at once. Beyond this, a batch's tasks take several rounds.
pub const MOST_SCORE_BYTES: usize = 128 << 20;
/// From so many tasks on, `values_4` still fills a GPU, and reads the weights half as often as `values_2`.
const MANY_TASKS: usize = 64;

/// A `Task` of cuda/attention.cu.
type Task = [u32; 7];

/// The same in every block that a GPU takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Geometry {
    pub heads: usize,
    pub kv_heads: usize,
    pub head_width: usize,
}

impl Geometry {
    /// `None` unless the attention is grouped.
    pub fn of(config: &AttentionConfig) -> Option<Geometry> {
        let Projection::Grouped(grouped) = config.projection else { return None };
        Some(Geometry { heads: config.heads, kv_heads: grouped.kv_heads, head_width: grouped.head_width })
    }

    pub fn page_bytes(self) -> usize {
        PAGE * self.kv_heads * 2 * self.head_width * size_of::<u16>()
    }

    /// With room for attention's two layers.
    pub fn sizes(self, sizes: Sizes, rows: usize, width: usize) -> Sizes {
        let projected = (self.heads + 2 * self.kv_heads) * self.head_width;
        sizes.with_layer(rows, width, projected).with_layer(rows, self.attended_width(), 0)
    }

    pub fn attended_width(self) -> usize {
        self.heads * self.head_width
    }

    /// The bytes of one float for each lane of each of a task's queries.
    fn task_bytes(self) -> usize {
        self.kv_heads * QUERIES * LANES * size_of::<f32>()
    }
}

/// What attention must know of a pass, on the GPU. It serves all the pass's blocks.
pub struct Tables {
    /// With the fields that no block changes.
    common: AttentionArgs,
    /// One block's share of the pages' addresses, in bytes.
    table_bytes: usize,
    rounds: Vec<Round>,
}

/// Tasks whose scores fit in memory together.
#[derive(Default)]
struct Round {
    tasks: Range<usize>,
    pages: usize,
    most_pages: usize,
}

impl Tables {
    /// `sessions` are the positions of each session's rows. `pages` has, block by block, all of each session's pages.
    pub fn new(
        pass: &Pass<'_>,
        scratch: &mut Scratch,
        (config, geometry): (&Config, Geometry),
        sessions: &[Range<u32>],
        pages: &[u64],
    ) -> Result<Tables> {
        let (mut rows, mut tasks, mut table) = (Vec::new(), Vec::new(), 0);
        for positions in sessions {
            tasks.extend(tasks_of(geometry, rows.len() as u32, positions.clone(), table));
            rows.extend(positions.clone().map(|position| [position, table]));
            table += positions.end.div_ceil(PAGE_POSITIONS);
        }
        let rounds = rounds(geometry, &mut tasks);
        let turns = Vec::from_iter(rows.iter().flat_map(|&[position, _]| turns(&config.rope, position)));
        let decays = rounds.iter().map(|round| round.pages * geometry.task_bytes()).max().unwrap_or(0);

        let uploads: [&[u8]; 4] = [
            bytemuck::cast_slice(&rows),
            bytemuck::cast_slice(&turns),
            bytemuck::cast_slice(&tasks),
            bytemuck::cast_slice(pages),
        ];
        let [a, b, c, d] = uploads.map(<[u8]>::len);
        let attended = pass.rows * geometry.attended_width() * size_of::<f32>();
        let sizes = [a, b, c, d, attended, 4 * decays, decays, tasks.len() * geometry.task_bytes()];
        let gpu = &pass.kernels.gpu;
        let addresses @ [rows, turns, tasks, pages, attended, weights, decays, shares] =
            scratch.divide(gpu, sizes)?;
        addresses.into_iter().zip(uploads).try_for_each(|(to, bytes)| gpu.write(to, bytes))?;
        let common = AttentionArgs {
            projected: pass.buffers.product,
            residual: pass.buffers.residual,
            attended,
            rows,
            turns,
            tasks,
            pages,
            weights,
            decays,
            shares,
            width: config.width as u32,
            heads: geometry.heads as u32,
            kv_heads: geometry.kv_heads as u32,
            head_width: geometry.head_width as u32,
            pairs_are_halves: (config.rope.pairing == Pairing::Halves).into(),
            epsilon: config.norm_epsilon,
            ..AttentionArgs::default()
        };
        Ok(Tables { common, table_bytes: table as usize * size_of::<u64>(), rounds })
    }
}

fn tasks_of(
    geometry: Geometry,
    first_row: u32,
    positions: Range<u32>,
    table: u32,
) -> impl Iterator<Item = Task> {
    let group = (geometry.heads / geometry.kv_heads) as u32;
    let queries = positions.len() as u32 * group;
    (0..queries).step_by(QUERIES).map(move |first| {
        let count = (queries - first).min(QUERIES as u32);
        let pages = (positions.start + (first + count - 1) / group) / PAGE_POSITIONS + 1;
        [first_row, positions.start, first, count, table, pages, 0]
    })
}

/// Gives each task its place among the scores of its round.
fn rounds(geometry: Geometry, tasks: &mut [Task]) -> Vec<Round> {
    let room = MOST_SCORE_BYTES / (5 * geometry.task_bytes());
    let mut rounds = Vec::<Round>::new();
    for (index, [.., pages, place]) in tasks.iter_mut().enumerate() {
        let pages = *pages as usize;
        // A grid is at most that high.
        if rounds
            .last()
            .is_none_or(|round| round.pages + pages > room || round.tasks.len() == usize::from(u16::MAX))
        {
            rounds.push(Round { tasks: index..index, ..Round::default() });
        }
        let round = rounds.last_mut().expect("there is one by now");
        *place = round.pages as u32;
        (round.tasks.end, round.pages, round.most_pages) =
            (index + 1, round.pages + pages, round.most_pages.max(pages));
    }
    rounds
}

fn turns(rope: &Rope, position: u32) -> impl Iterator<Item = [f32; 2]> {
    rope.turns(position as usize).map(|(sine, cosine)| [sine, cosine])
}

/// One block's attention, with its weights.
#[derive(Debug)]
pub struct Attention {
    query_key_value: Linear,
    /// For queries, and for keys.
    norms: [Option<Buffer>; 2],
    sinks: Option<Buffer>,
    output: Linear,
    window: u32,
    scale: f32,
}

impl Attention {
    pub fn load(gpu: &Gpu, config: &AttentionConfig, source: &dyn Source) -> Result<Attention> {
        let is_normed =
            matches!(config.projection, Projection::Grouped(grouped) if grouped.norms == HeadNorms::Each);
        let vector = |is_there: bool, stem| is_there.then(|| gpu.upload(&source.vector(stem))).transpose();
        Ok(Attention {
            query_key_value: Linear::load(gpu, source, &["attn_q", "attn_k", "attn_v"])?,
            norms: [vector(is_normed, "attn_q_norm")?, vector(is_normed, "attn_k_norm")?],
            sinks: vector(config.sinks, "attn_sinks")?,
            output: Linear::load(gpu, source, &["attn_output"])?,
            window: config.window.unwrap_or(usize::MAX).min(i32::MAX as usize) as u32,
            scale: config.scale * std::f32::consts::LOG2_E,
        })
    }

    /// Adds its result for the prepared rows to the residual. It is the pass's block number `index`.
    pub fn apply(&self, pass: &Pass<'_>, tables: &Tables, index: usize) -> Result<()> {
        let argument = AttentionArgs {
            pages: tables.common.pages + (index * tables.table_bytes) as u64,
            query_norm: address(&self.norms[0]),
            key_norm: address(&self.norms[1]),
            sinks: address(&self.sinks),
            window: self.window,
            scale: self.scale,
            ..tables.common
        };
        let [heads, kv_heads, head_width] =
            [argument.heads, argument.kv_heads, argument.head_width].map(|it| it as usize);
        self.query_key_value.apply(pass, Inputs::Rows, argument.projected, Finish::Store)?;
        pass.kernels.launch(Module::Attention, "append", [pass.rows, heads + 2 * kv_heads, 1], &argument)?;
        for round in &tables.rounds {
            let argument = AttentionArgs {
                tasks: argument.tasks + (round.tasks.start * size_of::<Task>()) as u64,
                ..argument
            };
            let launch =
                |name, x, y| pass.kernels.launch(Module::Attention, name, [x, y, kv_heads], &argument);
            let (tasks, pages) = (round.tasks.len(), round.most_pages.min(self.window as usize / PAGE + 3));
            launch("scores", tasks, pages.div_ceil(4))?;
            launch("weigh", tasks, QUERIES)?;
            match pass.tiling.map_or(tasks >= MANY_TASKS, |tiling| tiling == Tiling::Bulk) {
                true => launch("values_4", head_width.div_ceil(64), tasks)?,
                false => launch("values_2", head_width.div_ceil(32), tasks)?,
            }
        }
        pass.take(argument.attended, heads * head_width)?;
        self.output.apply(pass, Inputs::Rows, pass.buffers.residual, Finish::Add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_prompt_takes_rounds_whose_scores_fit_and_never_overlap() {
        let geometry = Geometry { heads: 64, kv_heads: 8, head_width: 128 };
        let mut tasks = Vec::from_iter(tasks_of(geometry, 0, 30_000..30_512, 0));
        let rounds = rounds(geometry, &mut tasks);
        assert!(rounds.len() > 1 && rounds.iter().flat_map(|round| round.tasks.clone()).eq(0..tasks.len()));
        for round in rounds {
            let end = tasks[round.tasks]
                .iter()
                .try_fold(0, |end, &[.., pages, place]| (place == end).then_some(end + pages));
            assert_eq!(end, Some(round.pages as u32));
            assert!(round.pages * 5 * geometry.task_bytes() <= MOST_SCORE_BYTES);
        }
    }
}
