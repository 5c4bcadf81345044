//! Reading a stranger's `tokenizer.json`. The `tokenizers` crate trusts its files, and panics on some.

use serde::Deserialize;
use serde_json::{Value, json};
use tokenizers::Tokenizer;

/// Steps of other families than Llama, which panic on a bad table or a length of zero.
const UNSUPPORTED: [&str; 2] = ["Precompiled", "FixedLength"];

pub fn parse(json: &str) -> Result<Tokenizer, tokenizers::Error> {
    let mut json: Value = serde_json::from_str(json)?;
    // A leftover from training, which would cut one text in another way each time.
    json.pointer_mut("/model/dropout").map(Value::take);
    check_merges(&json["model"])?;
    let steps = [objects(&json["normalizer"]), objects(&json["pre_tokenizer"])].concat();
    if let Some(kind) = UNSUPPORTED.iter().find(|&kind| steps.iter().any(|step| step["type"] == *kind)) {
        return Err(format!("its step `{kind}` is not supported").into());
    }
    let mut templates = objects(&json["post_processor"]);
    templates.retain(|step| step.get("single").is_some());
    if templates.len() > 1 || !templates.into_iter().all(is_whole) {
        return Err("its template for one text names something that it lacks".into());
    }
    check_decoder(&json["decoder"])?;
    json.get_mut("pre_tokenizer").into_iter().for_each(allow_long_runs);
    Ok(Tokenizer::deserialize(&json)?)
}

/// Each token's bytes are worked out once, which we can do only for these steps.
fn check_decoder(decoder: &Value) -> Result<(), String> {
    let is_known = |step: &&Value| match step["type"].as_str() {
        Some("Replace") => step["pattern"]["String"] == "▁" && step["content"] == " ",
        Some("Metaspace") => step["replacement"] == "▁",
        None | Some("Sequence" | "ByteLevel" | "ByteFallback" | "Fuse" | "Strip") => true,
        Some(_) => false,
    };
    let unknown = objects(decoder).into_iter().find(|step| !is_known(step));
    unknown.map_or(Ok(()), |step| Err(format!("its decoder's step {} is not supported", step["type"])))
}

/// Every byte-level tokenizer cuts runs of white space by `RUN`. The regex engine remembers each of its letters, fails
/// at a million, and the library then leaves the rest of the text uncut. `LONG_RUN` matches the same, and remembers one
/// letter in 256.
fn allow_long_runs(step: &mut Value) {
    const RUN: &str = r"\s+(?!\S)";
    const LONG_RUN: &str = r"(?:\s{256}(?=\s\s))*\s+(?!\S)";
    /// What the step `ByteLevel` cuts by, unless it is told not to.
    const GPT_2: &str = r"'s|'t|'re|'ve|'m|'ll|'d| ?\p{L}+| ?\p{N}+| ?[^\s\p{L}\p{N}]+|\s+(?!\S)|\s+";
    if step["type"] == "ByteLevel" && step["use_regex"] != false {
        step["use_regex"] = false.into();
        let split =
            json!({"type": "Split", "pattern": {"Regex": GPT_2}, "behavior": "Isolated", "invert": false});
        // Its space must come before the cuts, or every word would get one.
        let space = (std::mem::replace(&mut step["add_prefix_space"], false.into()) == true).then(
            || json!({"type": "Metaspace", "replacement": " ", "prepend_scheme": "always", "split": false}),
        );
        let steps = Value::from_iter(space.into_iter().chain([split, step.take()]));
        *step = json!({"type": "Sequence", "pretokenizers": steps});
    }
    if let Some(Value::String(pattern)) = step.pointer_mut("/pattern/Regex")
        && let Some((before, after)) = pattern.split_once(RUN).filter(|(before, _)| !before.ends_with('\\'))
    {
        *pattern = [before, LONG_RUN, after].concat();
    }
    step.get_mut("pretokenizers")
        .and_then(Value::as_array_mut)
        .into_iter()
        .flatten()
        .for_each(allow_long_runs);
}

/// The post-processor that puts each text between these tokens, each given by its id and its spelling.
pub fn between(first: Option<(usize, &str)>, last: Option<(usize, &str)>) -> Value {
    let pieces = |texts: &[&str]| {
        let special = |(_, token)| json!({"SpecialToken": {"id": token, "type_id": 0}});
        let texts = texts.iter().map(|id| json!({"Sequence": {"id": id, "type_id": 0}}));
        Value::from_iter(first.map(special).into_iter().chain(texts).chain(last.map(special)))
    };
    let tokens = first.into_iter().chain(last);
    let tokens = tokens.map(|(id, token)| (token, json!({"id": token, "ids": [id], "tokens": [token]})));
    json!({
        "type": "TemplateProcessing",
        "single": pieces(&["A"]),
        "pair": pieces(&["A", "B"]),
        "special_tokens": Value::from_iter(tokens),
    })
}

/// The same `tokenizer.json`, made to begin each text with its added token `token`. `None` if it has no such token,
/// or already has a template of its own.
pub fn with_first_token(json: &str, token: &str) -> Option<String> {
    let mut json: Value = serde_json::from_str(json).ok()?;
    if objects(&json["post_processor"]).iter().any(|step| step.get("single").is_some()) {
        return None;
    }
    let added = json["added_tokens"].as_array()?.iter().find(|added| added["content"] == token)?;
    json["post_processor"] = between(Some((added["id"].as_u64()? as usize, token)), None);
    Some(json.to_string())
}

fn check_merges(model: &Value) -> Result<(), String> {
    let prefix = model["continuing_subword_prefix"].as_str().unwrap_or_default();
    let is_sound = |merge: &Value| {
        let (left, right) = match merge.as_str() {
            Some(line) if line.starts_with("#version") => return Some(()),
            Some(line) => line.split_once(' ')?,
            None => (merge[0].as_str()?, merge[1].as_str()?),
        };
        model["vocab"].get([left, right.strip_prefix(prefix)?].concat()).map(drop)
    };
    match model["merges"].as_array().into_iter().flatten().find(|merge| is_sound(merge).is_none()) {
        Some(merge) => Err(format!("its merge {merge} makes no token of its vocabulary")),
        None => Ok(()),
    }
}

fn is_whole(template: &Value) -> bool {
    let has = |name: &str| template["special_tokens"].get(name).is_some();
    let is_known = |piece: &Value| {
        piece["Sequence"]["id"] == "A" || piece["SpecialToken"]["id"].as_str().is_some_and(has)
    };
    template["single"].as_array().is_some_and(|pieces| pieces.iter().all(is_known))
}

/// All that lie in `json`, however deep: steps may be sequences of steps.
pub fn objects(json: &Value) -> Vec<&Value> {
    match json {
        Value::Object(fields) => fields.values().flat_map(objects).chain([json]).collect(),
        Value::Array(items) => items.iter().flat_map(objects).collect(),
        _ => Vec::new(),
    }
}
