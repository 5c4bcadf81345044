//! Finds what an unfinished download lacks. Programs that fetch in parallel give a file its whole length at once, and what has not come
//! is zeros. A founder's hashes would bless them.
//!
//! Whole files have zeros too: rows that pad a vocabulary, dead neurons and experts, and matrices that were added untrained. But those
//! keep to a tensor's rows, and a hole does not. So a run of zeros is a hole if it is long and breaks into ordinary weights in the middle of a
//! row, or if it begins among them and runs on past their tensor, or if it has all of a block's large matrix and reaches beyond both its ends.

use super::files::{Extent, File};
use std::io;
use std::ops::Range;

/// Shorter runs are passed over.
const SHORTEST_RUN: usize = 1024;
/// A long run takes an eighth of its tensor, or this much, which is half of the usual downloaders' smallest piece.
const LONG_RUN: u64 = 512 << 10;
/// Quantising turns a nearly dead expert into zeros with ragged ends.
const LONG_RUN_IN_A_STACK: u64 = 4 << 20;
/// Models that are made by hand for tests have smaller matrices, which may all be zeros.
const LARGE_MATRIX: u64 = 64 << 10;
/// So many bytes at a row's end may be zeros by chance.
const SLACK: u64 = 16;
/// So many bytes beside a run show whether there are ordinary weights.
const BORDER: u64 = 256;

/// How a tensor lies in its file.
#[derive(Debug)]
pub struct Rows {
    name: String,
    row_bytes: u64,
    is_stack: bool,
    /// It is a block's, and no single expert's, whose three matrices may all be dead.
    is_vital: bool,
}

impl Rows {
    /// `None` for a vector, which may well be all zeros.
    pub fn of(name: &str, shape: &[usize], bytes: usize) -> Option<Rows> {
        // A fourth dimension parts a row of MXFP4 into its groups.
        let rows = shape.split_last()?.1.iter().take(2).product::<usize>();
        (rows > 1 && bytes >= rows).then(|| Rows {
            name: name.into(),
            row_bytes: (bytes / rows) as u64,
            is_stack: shape.len() > 2,
            is_vital: ["blk.", "layers."].iter().any(|it| name.contains(it)) && !name.contains(".experts."),
        })
    }
}

/// The runs of zeros in a chunk that lies `offset` bytes into these `extents`. Those at its ends and at theirs count however short they are.
pub fn zero_runs(extents: &[Extent], chunk: &[u8], offset: usize) -> Vec<Range<u64>> {
    const STEP: usize = SHORTEST_RUN / 2;
    let is_blank = |at: &usize| chunk[*at..].first_chunk() == Some(&[0; STEP]);
    let mut places = Vec::from_iter((0..chunk.len()).step_by(STEP).filter(is_blank).chain([0, chunk.len()]));
    let mut end = 0;
    for extent in extents {
        end += extent.length() as usize;
        places.extend(end.checked_sub(offset).filter(|&at| at < chunk.len()));
    }
    places.sort_unstable();
    let (mut runs, mut done) = (Vec::new(), 0);
    for at in places {
        if at >= done {
            let start = done + chunk[done..at].iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
            done = at + chunk[at..].iter().take_while(|&&byte| byte == 0).count();
            runs.extend((start < done).then_some((offset + start) as u64..(offset + done) as u64));
        }
    }
    runs
}

/// Fails if one of a part's [`zero_runs`], which come in their order, is a hole.
pub fn check(
    extents: &[Extent],
    first_block: &[Extent],
    runs: impl Iterator<Item = Range<u64>>,
) -> io::Result<()> {
    let mut joined: Vec<Range<u64>> = Vec::new();
    for run in runs {
        match joined.last_mut().filter(|last| last.end == run.start) {
            Some(last) => last.end = run.end,
            None => joined.push(run),
        }
    }
    let mut end = 0;
    for extent in extents {
        let start = end;
        end += extent.length();
        let Extent::File { file, offset, length, rows: Some(rows) } = extent else { continue };
        let later = &joined[joined.partition_point(|run| run.end <= start)..];
        for run in later.iter().take_while(|run| run.start < end) {
            let [first, last] = [run.start, run.end].map(|at| offset + at.clamp(start, end) - start);
            let (tensor, is_whole) = (*offset..offset + length, last - first == *length);
            if is_hole(file, tensor, rows, first..last)? && (!is_whole || has_weights(first_block)?) {
                return Err(io::Error::other(format!(
                    "`{}` has {} bytes of zeros among its weights, as an unfinished download has; download it again",
                    rows.name,
                    last - first
                )));
            }
        }
    }
    Ok(())
}

/// Whether a `run` of zeros within a `tensor` is one. Both are places in the `file`.
fn is_hole(file: &File, tensor: Range<u64>, rows: &Rows, run: Range<u64>) -> io::Result<bool> {
    let long = if rows.is_stack { LONG_RUN_IN_A_STACK } else { LONG_RUN };
    let is_long = run.end - run.start >= ((tensor.end - tensor.start) / 8).clamp(SHORTEST_RUN as u64, long);
    let is_blank = |place: Range<u64>| io::Result::Ok(zeros_in(file, place)? == SHORTEST_RUN as u64);
    let (before, after) = (run.start - tensor.start, tensor.end - run.end);
    let is_ragged = |rest: u64| (rows.row_bytes - rest % rows.row_bytes) % rows.row_bytes > SLACK;
    let is_cut = |rest: u64| rest > SLACK && run.end - run.start > SLACK;
    let earlier = tensor.start.saturating_sub(SHORTEST_RUN as u64)..tensor.start;
    let later = tensor.end..tensor.end + SHORTEST_RUN as u64;
    if run == tensor {
        return Ok(rows.is_vital
            && run.end - run.start >= LARGE_MATRIX
            && is_blank(earlier)?
            && is_blank(later)?);
    }
    let breaks_in = is_long && is_ragged(before) || after == 0 && is_cut(before) && is_blank(later)?;
    let breaks_out = is_long && is_ragged(after) || before == 0 && is_cut(after) && is_blank(earlier)?;
    Ok(breaks_in && is_ordinary(file, run.start - before.min(BORDER)..run.start)?
        || breaks_out && is_ordinary(file, run.end..run.end + after.min(BORDER))?)
}

/// Whether a block's first large matrix begins with ordinary weights. A stand-in that only has a model's size is zeros throughout.
fn has_weights(block: &[Extent]) -> io::Result<bool> {
    match block.iter().find(|extent| extent.length() >= LARGE_MATRIX) {
        Some(Extent::File { file, offset, .. }) => is_ordinary(file, *offset..offset + BORDER),
        _ => Ok(false),
    }
}

/// Half of the bytes are zeros where 16 bits have been widened to 32.
fn is_ordinary(file: &File, place: Range<u64>) -> io::Result<bool> {
    Ok(zeros_in(file, place.clone())? * 8 < (place.end - place.start) * 5)
}

fn zeros_in(file: &File, place: Range<u64>) -> io::Result<u64> {
    let mut bytes = vec![0; (place.end.min(file.length()) - place.start) as usize];
    file.read_exact_at(&mut bytes, place.start)?;
    Ok(bytes.iter().filter(|&&byte| byte == 0).count() as u64)
}
