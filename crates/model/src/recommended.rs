//! The sampling settings that a checkpoint's own files recommend.

use crate::Sampling;
use crate::family::unsupported;
use serde_json::{Value, json};

/// What else changes the tokens that transformers picks, each with the number that turns it off.
#[rustfmt::skip]
const UNSUPPORTED_FIELDS: &[(&str, Option<f64>)] = &[
    ("suppress_tokens", None), ("begin_suppress_tokens", None), ("bad_words_ids", None), ("sequence_bias", None),
    ("forced_bos_token_id", None), ("forced_eos_token_id", None), ("force_words_ids", None), ("constraints", None),
    ("stop_strings", None), ("exponential_decay_length_penalty", None), ("watermarking_config", None),
    ("token_healing", None), ("dola_layers", None), ("top_h", None),
    ("min_length", Some(0.0)), ("min_new_tokens", Some(0.0)), ("penalty_alpha", Some(0.0)),
    ("no_repeat_ngram_size", Some(0.0)), ("encoder_no_repeat_ngram_size", Some(0.0)),
    ("epsilon_cutoff", Some(0.0)), ("eta_cutoff", Some(0.0)),
    ("typical_p", Some(1.0)), ("num_beams", Some(1.0)), ("guidance_scale", Some(1.0)),
    ("encoder_repetition_penalty", Some(1.0)),
];

/// The same for llama.cpp.
const UNSUPPORTED_KEYS: &[(&str, Option<f64>)] =
    &[("general.sampling.mirostat", Some(0.0)), ("general.sampling.xtc_probability", Some(0.0))];

const SEQUENCE: &str = "general.sampling.sequence";
/// llama.cpp's usual sequence, without the steps that are off unless a request turns them on.
const STEPS: [&str; 5] = ["penalties", "topk", "topp", "minp", "temperature"];
/// How many of the last tokens its penalty counts.
pub const LLAMA_CPP_RANGE: u32 = 64;

/// Refuses a `generation_config.json` that asks for a way of picking tokens that we lack.
pub fn check_generation_config(json: &Value) -> Result<(), String> {
    check(json, UNSUPPORTED_FIELDS)
}

/// The same for a GGUF file.
pub fn check_gguf(metadata: &Value) -> Result<(), String> {
    let (steps, cuts) = (steps(metadata), |step: &&str| ["topp", "minp"].contains(step));
    let steps = Vec::from_iter(steps.iter().map(String::as_str));
    let ranks = steps.iter().filter_map(|step| STEPS[..4].iter().position(|known| known == step));
    let sides = steps.split(|&step| step == "temperature").filter(|side| side.iter().any(cuts));
    if !ranks.is_sorted() || sides.count() > 1 || steps.contains(&"infill") {
        check(metadata, &[(SEQUENCE, None)])?;
    }
    check(metadata, UNSUPPORTED_KEYS)
}

/// The steps by which llama.cpp samples from a GGUF file, in their order.
fn steps(metadata: &Value) -> Vec<String> {
    let Some(sequence) = metadata[SEQUENCE].as_str().filter(|it| !it.is_empty()) else {
        return STEPS.map(Into::into).into();
    };
    let step = |name: &str| match name.trim().to_lowercase().replace(['_', '-'], "").as_str() {
        "temp" => "temperature".into(),
        "nucleus" => "topp".into(),
        name => name.into(),
    };
    sequence.split(';').map(step).collect()
}

fn check(json: &Value, settings: &[(&str, Option<f64>)]) -> Result<(), String> {
    let is_on = |value: &Value, off: Option<f64>| {
        ![Value::Null, json!(false), json!([])].contains(value) && (off.is_none() || value.as_f64() != off)
    };
    match settings.iter().find(|&&(name, off)| is_on(&json[name], off)) {
        Some((name, _)) => {
            Err(format!("{}; remove it to pick tokens without it", unsupported(name, &json[name])))
        }
        None => Ok(()),
    }
}

/// Those of a `generation_config.json`, if it has any.
pub fn in_generation_config(json: &Value) -> Option<Sampling> {
    let names = ["temperature", "top_k", "top_p", "min_p", "repetition_penalty"];
    let mut found = names.map(|name| json[name].as_f64());
    if json["do_sample"] == false {
        found[0] = Some(0.0);
    }
    found.iter().any(Option::is_some).then(|| overlay(found, Sampling::new(0, 1.0)))
}

/// Those of a GGUF file. Its publisher tried it with llama.cpp, so what it leaves out has llama.cpp's default.
pub fn in_gguf(metadata: &Value) -> Sampling {
    let (steps, number) =
        (steps(metadata), |name: &str| metadata[format!("general.sampling.{name}")].as_f64());
    // Each with its step, and the number that it has if the file's sequence lacks that step.
    let keys = [
        ("temp", "temperature", 1.0),
        ("top_k", "topk", 0.0),
        ("top_p", "topp", 1.0),
        ("min_p", "minp", 0.0),
        ("penalty_repeat", "penalties", 1.0),
    ];
    let place = |step: &str| steps.iter().position(|it| it == step);
    let found = keys.map(|(name, step, off)| place(step).map_or(Some(off), |_| number(name)));
    let mut sampling =
        overlay(found, Sampling { top_k: 40, top_p: 0.95, min_p: 0.05, ..Sampling::new(0, 0.8) });
    sampling.temperature_last = place("temperature") > place("topp").max(place("minp"));
    match number("penalty_last_n") {
        Some(0.0) => sampling.repetition_penalty = 1.0,
        _ if sampling.repetition_penalty == 1.0 => {}
        // A negative number counts all tokens.
        range => sampling.repetition_penalty_range = range.map_or(LLAMA_CPP_RANGE, |count| count as u32),
    }
    sampling
}

/// A value that no request could name is passed over.
fn overlay([temperature, top_k, top_p, min_p, penalty]: [Option<f64>; 5], usual: Sampling) -> Sampling {
    let pick = |value: Option<f64>, least, most, usual| {
        value.map(|value| value as f32).filter(|value| (least..=most).contains(value)).unwrap_or(usual)
    };
    Sampling {
        temperature: pick(temperature, 0.0, 2.0, usual.temperature),
        // A negative number turns it off, as 0 does.
        top_k: top_k.map_or(usual.top_k, |count| count as u32),
        top_p: pick(top_p, 0.0, 1.0, usual.top_p),
        min_p: pick(min_p, 0.0, 1.0, usual.min_p),
        repetition_penalty: pick(penalty, 0.01, 100.0, usual.repetition_penalty),
        ..usual
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gguf_file_s_window_and_sequence_mean_what_they_do_in_llama_cpp() {
        for (last, expected) in
            [(json!(null), (1.5, 64)), (json!(8), (1.5, 8)), (json!(-1), (1.5, 0)), (json!(0), (1.0, 0))]
        {
            let it = in_gguf(
                &json!({"general.sampling.penalty_repeat": 1.5, "general.sampling.penalty_last_n": last}),
            );
            assert_eq!(
                ((it.repetition_penalty, it.repetition_penalty_range), it.temperature_last),
                (expected, true)
            );
        }
        let early = json!({SEQUENCE: "temp;dry;top-p"});
        assert_eq!(
            (check_gguf(&early), in_gguf(&early)),
            (Ok(()), Sampling { top_p: 0.95, ..Sampling::new(0, 0.8) })
        );
        for sequence in ["top_p;top_k", "top_p;temperature;min_p"] {
            assert!(check_gguf(&json!({SEQUENCE: sequence})).unwrap_err().contains(SEQUENCE));
        }
    }

    #[test]
    fn a_file_s_settings_go_before_the_usual_ones_unless_they_make_no_sense() {
        let qwen = json!({"temperature": 0.6, "top_k": 20, "top_p": 7});
        assert_eq!(in_generation_config(&qwen), Some(Sampling { top_k: 20, ..Sampling::new(0, 0.6) }));
        assert_eq!(in_generation_config(&json!({"eos_token_id": 2})), None);
        let gemma = in_gguf(&json!({"general.sampling.top_k": 64}));
        assert_eq!((gemma.temperature, gemma.top_k, gemma.min_p), (0.8, 64, 0.05));
    }
}
