//! From logits to log probabilities: the model's own, before temperature and top-p.

/// How likely one token was.
pub struct Odds {
    pub logprob: f32,
    /// The likeliest tokens at that position, likeliest first.
    pub top: Vec<(u32, f32)>,
}

impl Odds {
    pub fn of(token: u32, logits: &[f32], top: usize) -> Odds {
        let peak = logits.iter().copied().fold(f32::NEG_INFINITY, f32::max);
        let log_sum = logits.iter().map(|&logit| f64::from(logit - peak).exp()).sum::<f64>().ln() as f32;
        let logprob = |token: u32| logits[token as usize] - peak - log_sum;

        let likelier = |a: &u32, b: &u32| logits[*b as usize].total_cmp(&logits[*a as usize]).then(a.cmp(b));
        let mut ranking: Vec<u32> = (0..logits.len() as u32).collect();
        if top < ranking.len() {
            ranking.select_nth_unstable_by(top, likelier);
            ranking.truncate(top);
        }
        ranking.sort_by(likelier);
        Odds { logprob: logprob(token), top: ranking.into_iter().map(|id| (id, logprob(id))).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn odds_are_the_softmax_however_large_the_logits() {
        let logits = [1.0_f32, 4.0, 1.0, 2.0].map(|weight| weight.ln() + 500.0);
        let odds = Odds::of(2, &logits, 3);
        let eighths = |logprob: f32| (logprob.exp() * 8e3).round() / 1e3;
        assert_eq!(eighths(odds.logprob), 1.0);
        let top: Vec<_> = odds.top.iter().map(|&(id, logprob)| (id, eighths(logprob))).collect();
        assert_eq!(top, [(1, 4.0), (3, 2.0), (0, 1.0)]);
    }
}
