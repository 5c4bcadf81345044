//! How many verified sessions a holder takes, so that each would still have two holders after a loss.
//!
//! A verified session's chains need different peers. Once a block's largest holder is lost, the next largest can hold one chain of
//! each session, and the *smaller* holders must hold the other. Where that is the tighter limit, the holders share it out by their
//! sizes, so that none needs to know what the others have taken.

/// The smaller holders count only if the second largest has at most this many times their KV cache, or a tiny one would close the swarm.
const MOST_UNEQUAL: u64 = 8;

/// The positions that sessions of this `length` may fill on a holder with the KV cache `own`, beside `others`. None if the holders'
/// room is as good as one pool.
pub(super) fn room(own: u64, others: impl Iterator<Item = u64>, length: u64) -> Option<u64> {
    let mut caches = Vec::from_iter(others.chain([own]));
    caches.sort_unstable();
    let [ref smaller @ .., second, _] = caches[..] else { return None };
    if smaller.is_empty() {
        // The holder that is left would cache both chains.
        return (own == second).then_some(own / 2);
    }
    let (smaller_cache, places) =
        (smaller.iter().sum::<u64>(), smaller.iter().map(|cache| cache / length).sum::<u64>());
    // A session that fits none of the smaller holders takes no place there from another.
    if places == 0 || second > MOST_UNEQUAL * smaller_cache {
        return None;
    }
    let usable = || smaller.iter().copied().filter(|&cache| cache >= length);
    // Twice what the smaller holders must take after the loss, if all were full.
    let need = 2 * (second + smaller_cache) - unpaired(usable()) - (smaller_cache - usable().sum::<u64>());
    if places >= second / length {
        // The reserve leaves enough, unless sessions can have both chains on the smaller holders.
        let share = 2.0 * smaller_cache as f64 / need as f64;
        return (own <= second && usable().count() > 1).then_some((share * own as f64) as u64);
    }
    let cache_per_replica = need.div_ceil(2 * places);
    // An empty holder takes any session that fits.
    let share = |cache: u64| (cache / cache_per_replica).max(u64::from(cache >= length));
    if own < second {
        return Some(share(own) * length);
    }
    // One replica too many is only half a session.
    let left = places - usable().map(share).sum::<u64>() + unpaired(usable().map(share)).div_ceil(2);
    Some(left * length)
}

/// How many of the replicas that some holders have, so many on each, must have their sessions' other chains elsewhere.
fn unpaired(replicas: impl Iterator<Item = u64> + Clone) -> u64 {
    let (all, most) = (replicas.clone().sum::<u64>(), replicas.max().unwrap_or(0));
    (2 * most).saturating_sub(all).max(all % 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many sessions have two different holders, where each has room for so many.
    fn pairs(places: &[u64]) -> u64 {
        let all = places.iter().sum::<u64>();
        (all / 2).min(all - places.iter().max().unwrap())
    }

    /// How many replicas each holder takes.
    fn taken(caches: &[u64], length: u64) -> Option<Vec<u64>> {
        let taken = |nth: usize| {
            let others = [&caches[..nth], &caches[nth + 1..]].concat();
            Some(room(caches[nth], others.into_iter(), length)? / length)
        };
        (0..caches.len()).map(taken).collect()
    }

    fn sessions(caches: &[u64], length: u64) -> Option<u64> {
        Some(pairs(&taken(caches, length)?))
    }

    /// The most places on the smaller holders that the loss of the first can call for, however many sessions have both chains there.
    fn places_needed(taken: &[u64]) -> u64 {
        let on_smaller = taken[2..].iter().sum::<u64>();
        let on_both_large = |paired: u64| (taken[0] + taken[1]).saturating_sub(on_smaller - 2 * paired) / 2;
        on_smaller + (0..=pairs(&taken[2..])).map(on_both_large).max().unwrap()
    }

    #[test]
    fn unequal_holders_take_just_as_many_sessions_as_fit_without_the_largest() {
        let swarms: [&[u64]; 4] = [
            &[8192, 8192, 2048],
            &[65536, 16384, 8192],
            &[8192, 8192, 1500, 1500],
            &[1 << 32, 9000, 3000, 100],
        ];
        for caches in swarms {
            for length in (100..=1500).step_by(50) {
                let left = Vec::from_iter(caches[1..].iter().map(|cache| cache / length));
                let needed = places_needed(&taken(caches, length).unwrap());
                assert_eq!(needed, left[1..].iter().sum::<u64>(), "{length} in {caches:?}");
                if pairs(&left[1..]) == 0 {
                    assert_eq!(sessions(caches, length), Some(pairs(&left)), "{length} in {caches:?}");
                }
            }
        }
    }

    #[test]
    fn equal_holders_keep_no_more_than_their_reserve_and_a_tiny_one_closes_nobody() {
        assert_eq!([[8192; 3], [8192, 8192, 200]].map(|caches| sessions(&caches, 100)), [None; 2]);
    }

    #[test]
    fn the_smaller_of_two_holders_keeps_room_for_both_chains() {
        assert_eq!(room(2048, [8192].into_iter(), 100), Some(1024));
    }
}
