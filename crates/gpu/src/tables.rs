//! The tables that tell attention's kernels whose rows they have.

use crate::Result;
use crate::arguments::{AppendArgs, AttendArgs, Heads, SparseArgs};
use crate::geometry::Geometry;
use crate::integers::{self, Integers};
use crate::pass::{Pass, Scratch};
use relay_model::PAGE_POSITIONS;
use relay_model::device::{Pairing, Rope};
use std::ops::Range;

/// As in kernels/pages.h.
pub const QUERIES: usize = 4;
const LANES: usize = 16;

/// The scores that are in memory at once. Beyond this, a batch's tasks take several rounds. In integers, it bounds the results
/// of segments that are shared out.
pub const MOST_SCORE_BYTES: usize = 128 << 20;
/// Likewise for the scores of an indexer, and the latents that it gathers.
pub const MOST_GATHERED_BYTES: usize = 128 << 20;
/// With DeepSeek's heads, so many make 1,024 tasks.
const MOST_ROWS_GATHERED: usize = 32;
/// A grid is at most so long.
pub const MOST_TASKS: usize = u16::MAX as usize;

/// A `Task` of kernels/attention.cu.
type Task = [u32; 7];

impl Geometry {
    /// The bytes of one float for each lane of each of a task's queries.
    fn task_bytes(self) -> usize {
        self.kv_heads * QUERIES * LANES * size_of::<f32>()
    }
}

/// What attention must know of a pass, on the GPU. It serves all the pass's blocks that have the same heads and RoPE.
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
    /// If attention is in those. Of `attend`, only `attended` then counts.
    pub integers: Option<Integers>,
}

/// Consecutive rows that attend to the same pages, which begin at `table` among all.
pub struct Viewer {
    pub first_row: u32,
    pub positions: Range<u32>,
    pub table: u32,
}

/// Viewers whose pages are there at the same time.
pub struct Group {
    pub viewers: Vec<Viewer>,
    /// The rows whose latents must be gathered for that.
    pub gathers: Option<Range<usize>>,
}

/// How a pass's attention is divided into tasks.
pub struct Schedule {
    /// What its kernels read, which begins with the tasks.
    pub table: Vec<u32>,
    pub rounds: Vec<Round>,
    /// The bytes of what they write.
    pub room: [usize; 3],
    /// In integers, the one that takes the tasks. Floats choose theirs block by block.
    pub kernel: Option<&'static str>,
}

/// Tasks whose scores fit in memory together.
#[derive(Default)]
pub struct Round {
    pub tasks: Range<usize>,
    pub pages: usize,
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
        let page_bytes = geometry.attended_page_bytes();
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
    fn groups(self, rows: &[[u32; 2]]) -> Vec<Group> {
        let group = |(rows, first_row): (&[[u32; 2]], usize)| {
            let viewer = |(within, &[position, _]): (usize, &[u32; 2])| {
                let (last, table) = (position.min(self.chosen as u32 - 1), (within * self.pages) as u32);
                Viewer { first_row: (first_row + within) as u32, positions: last..last + 1, table }
            };
            let viewers = rows.iter().enumerate().map(viewer).collect();
            Group { viewers, gathers: Some(first_row..first_row + rows.len()) }
        };
        rows.chunks(self.rows).zip((0..).step_by(self.rows)).map(group).collect()
    }
}

impl Tables {
    /// `sessions` are the positions of each session's rows. `pages` has, block by block, all of each session's pages.
    pub fn new(
        pass: &Pass<'_>,
        scratch: &mut Scratch,
        (geometry, rope): (Geometry, &Rope),
        sessions: &[Range<u32>],
        pages: &[u64],
    ) -> Result<Tables> {
        let (mut rows, mut viewers, mut table) = (Vec::new(), Vec::new(), 0);
        for positions in sessions {
            viewers.push(Viewer { first_row: rows.len() as u32, positions: positions.clone(), table });
            rows.extend(positions.clone().map(|position| [position, table]));
            table += positions.end.div_ceil(PAGE_POSITIONS);
        }
        let gathering = Gathering::new(geometry, sessions, pass.rows);
        let groups = if gathering.rows == 0 {
            vec![Group { viewers, gathers: None }]
        } else {
            gathering.groups(&rows)
        };
        let schedule = match geometry.has_integers {
            true => integers::schedule(pass, geometry, &groups),
            false => schedule_floats(geometry, &groups),
        };
        let turns = Vec::from_iter(rows.iter().flat_map(|&[position, _]| turns(rope, position)));

        let uploads: [&[u8]; 4] = [
            bytemuck::cast_slice(&rows),
            bytemuck::cast_slice(&turns),
            bytemuck::cast_slice(&schedule.table),
            bytemuck::cast_slice(pages),
        ];
        let [a, b, c, d] = uploads.map(<[u8]>::len);
        let attended = pass.rows * geometry.attended_width() * size_of::<f32>();
        let ([e, f, g], [h, i, j, k]) = (schedule.room, gathering.sizes());
        let sizes = [a, b, c, d, attended, e, f, g, h, i, j, k];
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
        addresses
            .into_iter()
            .zip(uploads)
            .filter(|(_, bytes)| !bytes.is_empty())
            .try_for_each(|(to, bytes)| gpu.write(to, bytes))?;
        let gathered_pages = (gathering.rows > 0).then_some(gathered_pages);
        if let Some(to) = gathered_pages {
            let each = (gathered..).step_by(gathering.page_bytes).take(gathering.rows * gathering.pages);
            gpu.write(to, &Vec::from_iter(each))?;
        }
        let most_pages = gathering.scored_pages as u32;
        let sparse = SparseArgs { scores, positions, gathered, most_pages, ..SparseArgs::default() };
        let heads = Heads {
            projected: 0,
            pages,
            heads: geometry.heads as u32,
            kv_heads: geometry.kv_heads as u32,
            value_heads: geometry.value_heads as u32,
            key_width: geometry.key_width as u32,
            first_key: 0,
            value_width: geometry.value_width as u32,
        };
        let append = AppendArgs {
            heads,
            residual: pass.buffers.residual,
            rows,
            turns,
            width: pass.width as u32,
            first_turned: (geometry.key_width - rope.width()) as u32,
            pairs: rope.frequencies.len() as u32,
            pairs_are_halves: (rope.pairing == Pairing::Halves).into(),
            epsilon: pass.epsilon,
            ..AppendArgs::default()
        };
        let attend = AttendArgs { attended, tasks, weights, decays, shares, ..AttendArgs::default() };
        Ok(Tables {
            append,
            attend,
            table_bytes: table as usize * size_of::<u64>(),
            integers: Integers::new(&schedule, [tasks, weights, decays, attended]),
            rounds: schedule.rounds,
            gathered_pages,
            sparse,
        })
    }

    /// With the pages of its block number `index`.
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

/// Its room is for weights, decays and shares.
fn schedule_floats(geometry: Geometry, groups: &[Group]) -> Schedule {
    let (mut tasks, mut all) = (Vec::new(), Vec::new());
    for group in groups {
        let (first_task, mut gathers) = (tasks.len(), group.gathers.clone());
        tasks.extend(group.viewers.iter().flat_map(|viewer| tasks_of(geometry, viewer)));
        all.extend(rounds(geometry, &mut tasks[first_task..]).into_iter().map(|round| Round {
            tasks: first_task + round.tasks.start..first_task + round.tasks.end,
            gathers: gathers.take(),
            ..round
        }));
    }
    let decays = all.iter().map(|round| round.pages * geometry.task_bytes()).max().unwrap_or(0);
    let room = [4 * decays, decays, tasks.len() * geometry.task_bytes()];
    Schedule { table: tasks.into_flattened(), rounds: all, room, kernel: None }
}

fn tasks_of(geometry: Geometry, viewer: &Viewer) -> impl Iterator<Item = Task> {
    let (&Viewer { first_row, ref positions, table }, group) = (viewer, geometry.group() as u32);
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
        if rounds.last().is_none_or(|round| round.pages + pages > room || round.tasks.len() == MOST_TASKS) {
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
            ..Geometry::default()
        };
        let viewer = Viewer { first_row: 0, positions: 30_000..30_512, table: 0 };
        let mut tasks = Vec::from_iter(tasks_of(geometry, &viewer));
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
