//! What a row attends to, in a block where that is not simply the positions before it.

use super::compressed::SUMMARISER;
use super::indexer::{Choice, Index, Indexer};
use super::pooled_indexer::PooledIndexer;
use super::rope::Turns;
use super::summaries::Summariser;
use super::summary_indexer::{Queries, SummaryIndexer};
use super::{AttentionConfig, Config, Projection, Source, Variation};
use crate::row::integer_below;
use crate::{Cache, Lane};
use relay_kernels::{Kernels, KvCache};

#[derive(Debug)]
pub enum Chooser {
    Positions(Indexer),
    /// The positions that an earlier block picked, which come with the row.
    Picked,
    Pools(PooledIndexer),
    /// The positions of the best whole pools, and those since the last.
    SummarisedPools(SummaryIndexer),
    /// The summaries themselves, or the best of them, and then the positions in a window of this length.
    Summaries(Summariser, Option<Box<SummaryIndexer>>, usize),
}

/// What a row sees.
pub enum Seen {
    /// Its own cache, as far as the block's window reaches.
    Usual,
    /// All of these, one for each key-value head. They are gathered, so that the work does not grow with the context.
    Only(Vec<KvCache>),
    /// A number was not finite, or was clamped, so there is no right choice.
    Spoilt,
}

/// The rows of a pass.
#[derive(Clone, Copy)]
pub struct Asking<'a> {
    pub rows: &'a [f32],
    /// The same in the bottleneck on the way to the attention's queries, if there is one.
    pub narrowed: &'a [f32],
    pub turns: &'a Turns,
    pub row_lanes: &'a [usize],
}

impl Chooser {
    pub fn load(config: &AttentionConfig, model: &Config, source: &dyn Source) -> Option<Chooser> {
        let (rope, width, epsilon) = (model.rope_of(config), model.width, model.norm_epsilon);
        let of_summaries =
            |indexer, queries| SummaryIndexer::load(indexer, queries, rope, width, epsilon, source);
        Some(match &config.projection {
            Projection::Sparse(latent, indexer) => {
                Chooser::Positions(Indexer::load(indexer, latent, rope, width, source))
            }
            Projection::Following(..) => Chooser::Picked,
            Projection::Varied(_, Variation::Indexer(indexer)) => {
                Chooser::Pools(PooledIndexer::load(indexer, rope, width, epsilon, source))
            }
            Projection::Varied(_, Variation::GatedWithIndexer(indexer)) => {
                Chooser::SummarisedPools(of_summaries(indexer, Queries::Normed))
            }
            Projection::Compressed(it) => Chooser::Summaries(
                Summariser::load(it.summaries.as_ref()?, SUMMARISER, rope.clone(), width, epsilon, source),
                it.indexer
                    .as_ref()
                    .map(|indexer| of_summaries(indexer, Queries::Narrowed(it.query_rank)).into()),
                config.window.expect("the config was checked"),
            ),
            _ => return None,
        })
    }

    /// Adds each row to what its lane's cache has for choosing, and gives what it will choose by. `None` if a number is not sound.
    pub fn append(&self, kernels: Kernels, asking: Asking<'_>, lanes: &mut [Lane<'_>]) -> Vec<Option<Index>> {
        let Asking { rows, narrowed, turns, row_lanes } = asking;
        let (indices, summarisers) = match self {
            Chooser::Positions(indexer) => (indexer.project(kernels, rows, narrowed, turns), vec![]),
            Chooser::Picked => (vec![Index::default(); row_lanes.len()], vec![]),
            Chooser::Pools(indexer) => (indexer.project(kernels, rows, turns), vec![]),
            Chooser::SummarisedPools(indexer) => {
                (indexer.project(kernels, rows, rows, turns), vec![&indexer.summariser])
            }
            Chooser::Summaries(own, Some(indexer), _) => {
                (indexer.project(kernels, rows, narrowed, turns), vec![own, &indexer.summariser])
            }
            Chooser::Summaries(own, None, _) => (vec![Index::default(); row_lanes.len()], vec![own]),
        };
        let mut projected =
            Vec::from_iter(summarisers.iter().map(|it| it.project(kernels, rows).into_iter()));
        let append = |(index, &lane): (Index, &usize)| {
            let cache = &mut *lanes[lane].cache;
            let keys = cache.kv_heads_mut().last_mut().expect("it has heads");
            let mut is_sound = index.is_sound(keys.precision());
            if !index.key.is_empty() {
                keys.push(&index.key, &[]);
            }
            for ((summariser, projected), cache) in
                summarisers.iter().zip(&mut projected).zip(cache.summaries_mut())
            {
                is_sound &=
                    summariser.push(kernels, cache, projected.next().expect("each row was projected"));
            }
            is_sound.then_some(index)
        };
        indices.into_iter().zip(row_lanes).map(append).collect()
    }

    /// What the row at `position` sees of a `cache` that has it already.
    ///
    /// `picks` are those that came with the row, or else room for those that later blocks need. While a row sees all, they stay zeros.
    pub fn choose(
        &self,
        kernels: Kernels,
        index: &Index,
        cache: &Cache,
        position: usize,
        picks: &mut [f32],
    ) -> Seen {
        let (heads, summaries) = (cache.kv_heads(), cache.summaries());
        let keys = heads.last().expect("it has heads");
        let choice = match self {
            Chooser::Positions(indexer) => indexer.choose(kernels, index, keys, position),
            Chooser::Picked => picked(picks, position),
            Chooser::Pools(indexer) => indexer.choose(kernels, index, keys, position),
            Chooser::SummarisedPools(indexer) => {
                match indexer.choose(kernels, index, &summaries[0], position) {
                    None => Choice::Spoilt,
                    Some(pools) if pools.len() == summaries[0].count_at(position) => Choice::All,
                    Some(pools) => {
                        let length = indexer.pool_positions();
                        let chosen = pools.into_iter().flat_map(|pool| pool * length..(pool + 1) * length);
                        Choice::Only(vec![
                            chosen
                                .chain(summaries[0].count_at(position) * length..=position)
                                .collect();
                            heads.len()
                        ])
                    }
                }
            }
            Chooser::Summaries(_, indexer, window) => {
                let chosen = match indexer {
                    Some(indexer) => indexer.choose(kernels, index, &summaries[1], position),
                    None => Some((0..summaries[0].count_at(position)).collect()),
                };
                return chosen.map_or(Seen::Spoilt, |chosen| {
                    let window = Vec::from_iter((position + 1).saturating_sub(*window)..=position);
                    Seen::Only(vec![summaries[0].summaries.gather_with(&chosen, keys, &window)])
                });
            }
        };
        match choice {
            Choice::All => Seen::Usual,
            Choice::Only(chosen) => {
                picks.iter_mut().zip(&chosen[0]).for_each(|(pick, &position)| *pick = position as f32);
                Seen::Only(heads.iter().zip(chosen).map(|(head, chosen)| head.gather(&chosen)).collect())
            }
            Choice::Spoilt => Seen::Spoilt,
        }
    }
}

/// The choice that a stranger's `picks` stand for, which must be one that an indexer can have made.
fn picked(picks: &[f32], position: usize) -> Choice {
    match picks.iter().map(|&pick| integer_below(pick, position + 1)).collect::<Option<Vec<_>>>() {
        Some(picks) if position < picks.len() && picks.iter().all(|&pick| pick == 0) => Choice::All,
        Some(picks) if position >= picks.len() && picks.is_sorted_by(|a, b| a < b) => {
            Choice::Only(vec![picks])
        }
        _ => Choice::Spoilt,
    }
}
