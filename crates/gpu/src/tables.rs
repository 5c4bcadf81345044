//! The tables that tell attention's kernels whose rows they have.

use crate::Result;
use crate::arguments::{AppendArgs, AttendArgs, Heads, SparseArgs};
use crate::geometry::Geometry;
use crate::pass::{Pass, Scratch};
use relay_model::PAGE_POSITIONS;
use relay_model::device::{Config, Pairing, Rope};
use std::ops::Range;

/// As in kernels/pages.h.
pub const QUERIES: usize = 4;
const LANES: usize = 16;

/// The scores that are in memory at once. Beyond this, a batch's tasks take several rounds.
pub const MOST_SCORE_BYTES: usize = 128 << 20;
/// Likewise for the scores of an indexer, and the latents that it gathers.
pub const MOST_GATHERED_BYTES: usize = 128 << 20;
/// With DeepSeek's heads, so many make 1,024 tasks.
const MOST_ROWS_GATHERED: usize = 32;

/// A `Task` of kernels/attention.cu.
type Task = [u32; 7];

impl Geometry {
    /// The bytes of one float for each lane of each of a task's queries.
    fn task_bytes(self) -> usize {
        self.kv_heads * QUERIES * LANES * size_of::<f32>()
    }
}

/// What attention must know of a pass, on the GPU. It serves all the pass's blocks.
pub struct Tables {
    /// These two have the fields that no block changes.
    append: AppendArgs,
    pub attend: AttendArgs,
    /// One block's share of the pages' addresses, in bytes.
    table_bytes: usize,
    pub rounds: Vec<Round>,
    /// If any row must choose among its positions, the address of the table of the pages that all rows attend to instead.
    pub gathered_pages: Option<u64>,
    /// With only the room for that.
    pub sparse: SparseArgs,
}

/// Tasks whose scores fit in memory together.
#[derive(Default)]
pub struct Round {
    pub tasks: Range<usize>,
    pages: usize,
    pub most_pages: usize,
    /// The rows whose latents must be gathered first, for this round and the next few.
    pub gathers: Option<Range<usize>>,
}

/// Room for some rows at a time to gather what they have chosen. All is zero in a pass in which no row must choose.
#[derive(Clone, Copy, Default)]
struct Gathering {
    rows: usize,
    chosen: usize,
    /// For each row: the pages that it gathers, and the most that it scores.
    pages: usize,
    scored_pages: usize,
    page_bytes: usize,
}

impl Gathering {
    fn new(geometry: Geometry, sessions: &[Range<u32>], rows: usize) -> Gathering {
        let longest = sessions.iter().map(|positions| positions.end as usize).max().unwrap_or(0);
        let Some(indexer) = geometry.indexer.filter(|it| longest > it.chosen) else {
            return Gathering::default();
        };
        let [pages, scored_pages] = [indexer.chosen, longest].map(|it| it.div_ceil(PAGE_POSITIONS as usize));
        let page_bytes = Geometry { indexer: None, ..geometry }.page_bytes();
        let one = Gathering { rows: 1, chosen: indexer.chosen, pages, scored_pages, page_bytes };
        let most = MOST_ROWS_GATHERED.min(MOST_GATHERED_BYTES / one.sizes().iter().sum::<usize>());
        Gathering { rows: most.clamp(1, rows), ..one }
    }

    /// The bytes of the scores, the chosen positions, the gathered pages, and their addresses.
    fn sizes(self) -> [usize; 4] {
        let scores = self.scored_pages * PAGE_POSITIONS as usize * size_of::<f32>();
        [scores, self.chosen * size_of::<u32>(), self.pages * self.page_bytes, self.pages * size_of::<u64>()]
            .map(|bytes| self.rows * bytes)
    }

    /// Each row is a session of its own, whose last position is its last chosen.
    fn tasks_and_rounds(self, geometry: Geometry, rows: &[[u32; 2]]) -> (Vec<Task>, Vec<Round>) {
        let (mut tasks, mut all) = (Vec::new(), Vec::new());
        for (rows, first_row) in rows.chunks(self.rows).zip((0..).step_by(self.rows)) {
            let first_task = tasks.len();
            for (within, &[position, _]) in rows.iter().enumerate() {
                let last = position.min(self.chosen as u32 - 1);
                tasks.extend(tasks_of(
                    geometry,
                    (first_row + within) as u32,
                    last..last + 1,
                    (within * self.pages) as u32,
                ));
            }
            let mut gathers = Some(first_row..first_row + rows.len());
            all.extend(rounds(geometry, &mut tasks[first_task..]).into_iter().map(|round| Round {
                tasks: first_task + round.tasks.start..first_task + round.tasks.end,
                gathers: gathers.take(),
                ..round
            }));
        }
        (tasks, all)
    }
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
        let gathering = Gathering::new(geometry, sessions, pass.rows);
        let rounds = match gathering.rows {
            0 => rounds(geometry, &mut tasks),
            _ => {
                let (of_rows, rounds) = gathering.tasks_and_rounds(geometry, &rows);
                tasks = of_rows;
                rounds
            }
        };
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
        let [e, f, g, h] = gathering.sizes();
        let sizes =
            [a, b, c, d, attended, 4 * decays, decays, tasks.len() * geometry.task_bytes(), e, f, g, h];
        let gpu = &pass.kernels.gpu;
        let addresses @ [
            rows,
            turns,
            tasks,
            pages,
            attended,
            weights,
            decays,
            shares,
            scores,
            positions,
            gathered,
            gathered_pages,
        ] = scratch.divide(gpu, sizes)?;
        addresses.into_iter().zip(uploads).try_for_each(|(to, bytes)| gpu.write(to, bytes))?;
        let gathered_pages = (gathering.rows > 0).then_some(gathered_pages);
        if let Some(to) = gathered_pages {
            let each = (gathered..).step_by(gathering.page_bytes).take(gathering.rows * gathering.pages);
            gpu.write(to, &Vec::from_iter(each))?;
        }
        let most_pages = gathering.scored_pages as u32;
        let sparse = SparseArgs { scores, positions, gathered, most_pages, ..SparseArgs::default() };
        let heads = Heads {
            pages,
            heads: geometry.heads as u32,
            kv_heads: geometry.kv_heads as u32,
            value_heads: geometry.value_heads as u32,
            key_width: geometry.key_width as u32,
            ..Heads::default()
        };
        let append = AppendArgs {
            heads,
            residual: pass.buffers.residual,
            rows,
            turns,
            width: config.width as u32,
            first_turned: (geometry.key_width - config.rope.width()) as u32,
            pairs: config.rope.frequencies.len() as u32,
            pairs_are_halves: (config.rope.pairing == Pairing::Halves).into(),
            epsilon: config.norm_epsilon,
            ..AppendArgs::default()
        };
        let value_width = geometry.value_width as u32;
        let attend =
            AttendArgs { attended, tasks, weights, decays, shares, value_width, ..AttendArgs::default() };
        Ok(Tables {
            append,
            attend,
            table_bytes: table as usize * size_of::<u64>(),
            rounds,
            gathered_pages,
            sparse,
        })
    }

    /// With the pages of the pass's block number `index`.
    pub fn append_arguments(&self, index: usize) -> AppendArgs {
        let mut argument = self.append;
        argument.heads.pages += (index * self.table_bytes) as u64;
        argument
    }

    /// The address of its first.
    pub fn tasks_of(&self, round: &Round) -> u64 {
        self.attend.tasks + (round.tasks.start * size_of::<Task>()) as u64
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_prompt_takes_rounds_whose_scores_fit_and_never_overlap() {
        let geometry = Geometry {
            heads: 64,
            kv_heads: 8,
            value_heads: 8,
            key_width: 128,
            value_width: 128,
            indexer: None,
        };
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
