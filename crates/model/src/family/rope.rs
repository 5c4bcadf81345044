//! The ways in which checkpoints stretch RoPE to a longer context than they were first trained on.

use super::{Dialect, Settings};
use crate::decoder::{Pairing, Rope};
use std::f32::consts::TAU;

/// How YaRN's ramp lies where the settings do not say.
#[derive(Clone, Copy)]
pub struct Ramp {
    /// Whether it begins and ends at whole pairs.
    pub whole_pairs: bool,
    /// Pairs that turned more often than this in training are left as they are.
    pub beta_fast: f32,
}

impl Ramp {
    pub const USUAL: Ramp = Ramp { whole_pairs: true, beta_fast: 32.0 };
}

impl Settings<'_> {
    /// RoPE for `width` dimensions of each head.
    pub fn rope(&self, width: usize, pairing: Pairing) -> Result<Rope, String> {
        self.rope_with(width, pairing, Ramp::USUAL)
    }

    /// The same, with other defaults for YaRN's ramp.
    pub fn rope_with(&self, width: usize, pairing: Pairing, ramp: Ramp) -> Result<Rope, String> {
        self.expect("rope.partial_rotary_factor", 1.0)?;
        self.rope_over(width, pairing, ramp)
    }

    /// RoPE for the first dimensions of a head of `head_width`, as many as the settings say.
    pub fn partial_rope(&self, head_width: usize, pairing: Pairing) -> Result<Rope, String> {
        let width = match self.dialect {
            Dialect::Gguf => self.count("qk_rope_head_dim")?,
            Dialect::HuggingFace => {
                let share = self.optional::<f32>("rope.partial_rotary_factor");
                let by_share = share.map(|share| (share * head_width as f32) as usize);
                let width = by_share.or(self.optional("rotary_dim")).unwrap_or(head_width);
                self.expect("rotary_dim", width).map(|()| width)?
            }
        };
        self.rope_on_first(width, head_width, pairing)
    }

    /// RoPE for the first `width` dimensions of a head of `head_width`.
    pub fn rope_on_first(&self, width: usize, head_width: usize, pairing: Pairing) -> Result<Rope, String> {
        Ok(Rope {
            unturned: head_width.saturating_sub(width),
            ..self.rope_over(width, pairing, Ramp::USUAL)?
        })
    }

    fn rope_over(&self, width: usize, pairing: Pairing, ramp: Ramp) -> Result<Rope, String> {
        self.expect("qk_rope_head_dim", width)?;
        self.rope_at(self.optional("rope.rope_theta").unwrap_or(10_000.0), width, pairing, ramp)
    }

    /// RoPE with the base `theta`, stretched as the settings say.
    pub fn rope_at(&self, theta: f32, width: usize, pairing: Pairing, ramp: Ramp) -> Result<Rope, String> {
        check_width(width)?;
        let mut rope = Rope::plain(theta, width, pairing);
        let kind: Option<String> = self.optional("rope.rope_type");
        let divisors = match kind.as_deref() {
            Some("default" | "none") => vec![1.0; width / 2],
            None if self.dialect == Dialect::HuggingFace => vec![1.0; width / 2],
            None | Some("linear") => vec![self.nonzero("rope.factor").unwrap_or(1.0); width / 2],
            Some("llama3") => self.llama_3_divisors(&rope)?,
            Some("yarn") => {
                rope.gain = self.yarn_rope_gain()?;
                self.yarn_divisors(theta, width, ramp)?
            }
            Some(_) => return Err(self.reader.unsupported("rope.rope_type")),
        };
        for divisors in [Some(&divisors[..]), self.rope_divisors].into_iter().flatten() {
            if divisors.len() != rope.frequencies.len() {
                return Err("its RoPE factors do not fit its heads".into());
            }
            rope.frequencies.iter_mut().zip(divisors).for_each(|(frequency, divisor)| *frequency /= divisor);
        }
        // CPUs differ in which NaN they make, and every machine must derive the same manifest.
        if !rope.frequencies.iter().chain([&rope.gain]).all(|number| number.is_finite()) {
            return Err("its RoPE settings give no finite frequencies".into());
        }
        Ok(rope)
    }

    /// The most positions of a session. Qwen's model cards add YaRN and leave `max_position_embeddings` as it was, so a stretch
    /// of a known length counts too. Llama 3's factor is no such stretch, and a linear one may be in that setting already.
    pub fn context(&self) -> Result<u32, String> {
        let stated = self.count("max_position_embeddings")?.try_into().unwrap_or(u32::MAX);
        let original = match self.optional::<String>("rope.rope_type").as_deref() {
            Some("yarn") => self.yarn_original_context()?,
            Some("linear") => self.optional("rope.original_max_position_embeddings").unwrap_or(0.0),
            _ => return Ok(stated),
        };
        Ok(stated.max((original * self.nonzero("rope.factor").unwrap_or(1.0)) as u32))
    }

    fn yarn_original_context(&self) -> Result<f32, String> {
        let stated = self.count("max_position_embeddings")? as f32;
        Ok(self.optional("rope.original_max_position_embeddings").unwrap_or(stated))
    }

    /// What YaRN multiplies the turned dimensions by.
    fn yarn_rope_gain(&self) -> Result<f32, String> {
        const AMBIGUOUS: &str = "rope.scaling.yarn_attn_factor";
        let factor = self.required("rope.factor")?;
        let gain = match self.nonzero("rope.mscale").zip(self.nonzero("rope.mscale_all_dim")) {
            Some((turned, all)) => yarn_gain(factor, turned) / yarn_gain(factor, all),
            None => yarn_gain(factor, 1.0),
        };
        // The converter writes this key both for transformers' `attention_factor`, which replaces the gain, and for
        // vLLM's `attn_factor`, which transformers ignores. The usual gain is right either way. Its inverse is how
        // `attn_factor` cancels it, as in DeepSeek-R1-0528-Qwen3-8B. Any other value could be either.
        let leaves_gain =
            |value: f32| [value / gain, value * gain].iter().any(|ratio| (ratio - 1.0).abs() < 1e-4);
        if self.dialect == Dialect::Gguf && !self.optional(AMBIGUOUS).is_none_or(leaves_gain) {
            return Err(self.reader.unsupported(AMBIGUOUS) + "; use the original folder");
        }
        Ok(self.optional("rope.attention_factor").unwrap_or(gain))
    }

    /// Slows the pairs that turned little in training, leaves those that turned often, and blends between.
    fn llama_3_divisors(&self, plain: &Rope) -> Result<Vec<f32>, String> {
        let factor = self.required("rope.factor")?;
        let context: f32 = self.required("rope.original_max_position_embeddings")?;
        let (low, high): (f32, f32) =
            (self.required("rope.low_freq_factor")?, self.required("rope.high_freq_factor")?);
        let kept = |frequency| (context * frequency / TAU - low) / (high - low);
        Ok(plain.frequencies.iter().map(|&frequency| blend(factor, kept(frequency))).collect())
    }

    /// Like Llama 3's, but the blend is linear in the pair's index.
    fn yarn_divisors(&self, theta: f32, width: usize, ramp: Ramp) -> Result<Vec<f32>, String> {
        let factor = self.required("rope.factor")?;
        let context = self.yarn_original_context()?;
        let pair_with =
            |turns: f32| width as f32 * libm::logf(context / (turns * TAU)) / (2.0 * libm::logf(theta));
        let low = pair_with(self.nonzero("rope.beta_fast").unwrap_or(ramp.beta_fast));
        let high = pair_with(self.nonzero("rope.beta_slow").unwrap_or(1.0));
        let whole_pairs = self.optional("rope.truncate").unwrap_or(ramp.whole_pairs);
        let (low, high) = if whole_pairs { (low.floor(), high.ceil()) } else { (low, high) };
        let (low, high) = (low.max(0.0), high.min(width as f32 - 1.0));
        let kept = |pair: usize| 1.0 - (pair as f32 - low) / (high - low).max(1e-3);
        Ok((0..width / 2).map(|pair| blend(factor, kept(pair))).collect())
    }
}

/// A stranger's setting must not size an allocation.
pub fn check_width(width: usize) -> Result<(), String> {
    /// Far more than any model turns.
    const MOST_WIDTH: usize = 4096;
    if width > MOST_WIDTH {
        return Err(format!("its head width is {width}, and must be at most {MOST_WIDTH}"));
    }
    Ok(())
}

/// How much YaRN amplifies queries and keys, to keep attention as sharp over a context `factor` times as long.
pub fn yarn_gain(factor: f32, strength: f32) -> f32 {
    1.0 + 0.1 * strength * libm::logf(factor.max(1.0))
}

/// The divisor of a frequency of which the share `kept` stays, while the rest is divided by `factor`.
fn blend(factor: f32, kept: f32) -> f32 {
    let kept = kept.clamp(0.0, 1.0);
    1.0 / ((1.0 - kept) / factor + kept)
}
