//! The merges of a vocabulary that has none, but only an order of its tokens.

/// Each cut of each token is tried as a merge. Gemma 3's vocabulary, which is the largest of its kind, has about half
/// a million merges, and its cuts have some tens of megabytes.
const MOST_CUT_BYTES: u64 = 150_000_000;
const MOST_MERGES: usize = 1_500_000;

/// Of all neighbours, those merge first whose result comes first among the `ranked` tokens.
pub fn of_ranked<'a>(
    ranked: &[&'a str],
    is_token: impl Fn(&str) -> bool,
) -> Result<Vec<(&'a str, &'a str)>, String> {
    let too_many = || Err("its tokens can be cut in too many ways".into());
    let cut_bytes = ranked.iter().map(|text| (text.len() as u64).saturating_pow(2));
    if cut_bytes.fold(0, u64::saturating_add) > MOST_CUT_BYTES {
        return too_many();
    }
    let cuts = ranked.iter().flat_map(|text| text.char_indices().skip(1).map(|(at, _)| text.split_at(at)));
    let merges =
        Vec::from_iter(cuts.filter(|(left, right)| is_token(left) && is_token(right)).take(MOST_MERGES + 1));
    if merges.len() > MOST_MERGES { too_many() } else { Ok(merges) }
}
