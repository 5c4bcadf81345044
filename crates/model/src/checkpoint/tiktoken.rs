//! From Kimi's `tiktoken.model` to a `tokenizer.json`. Each of its lines is a token in Base64, and that token's rank.

use super::merges;
use super::pre_tokenizers::PreTokenizer;
use crate::text::byte_of;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Map, Value, json};

pub const FILE: &str = "tiktoken.model";

/// Kimi's code has so many control tokens after the ranked ones.
const RESERVED: usize = 256;

/// `config` is the folder's `tokenizer_config.json`. The model has weights for `vocabulary` tokens.
pub fn tokenizer(file: &str, config: &Map<String, Value>, vocabulary: usize) -> Result<String, String> {
    // The rules for cutting words are in the folder's Python, which we know only by its name.
    if !config.get("auto_map").is_some_and(|code| code.to_string().contains("tokenization_kimi.")) {
        return Err(format!("it has no tokenizer.json, and its {FILE} is not Kimi's; use a GGUF file"));
    }
    let ranked = ranked_tokens(file)?;
    let mut ids = Map::from_iter(ranked.iter().cloned().zip((0..).map(|id: usize| id.into())));
    let merges =
        merges::of_ranked(&Vec::from_iter(ranked.iter().map(String::as_str)), |it| ids.contains_key(it))?;
    let mut added = Vec::new();
    for id in (ranked.len()..vocabulary).take(RESERVED) {
        let named =
            config.get("added_tokens_decoder").and_then(|by_id| by_id[id.to_string()]["content"].as_str());
        let content = named.map_or_else(|| format!("<|reserved_token_{id}|>"), str::to_owned);
        added.push(json!({
            "id": id, "content": content, "special": true,
            "single_word": false, "lstrip": false, "rstrip": false, "normalized": false,
        }));
        ids.insert(content, id.into());
    }
    if ids.len() != ranked.len() + added.len() {
        return Err(format!("its {FILE} has a token twice"));
    }
    let mut tokenizer = PreTokenizer::named("kimi-k2")?.tokenizer(ids.into(), json!(merges));
    tokenizer["added_tokens"] = added.into();
    Ok(tokenizer.to_string())
}

/// In the order of their ranks, with a letter for each byte.
fn ranked_tokens(file: &str) -> Result<Vec<String>, String> {
    let mut letters = ['\0'; 256];
    for letter in
        ('!'..='\u{143}').filter(|letter| !('\u{7f}'..='\u{a0}').contains(letter) && *letter != '\u{ad}')
    {
        letters[usize::from(byte_of(letter).expect("these letters stand for bytes"))] = letter;
    }
    let token = |(index, line): (usize, &str)| {
        let (token, _) = line.split_once(' ').filter(|(_, rank)| rank.trim().parse() == Ok(index))?;
        Some(BASE64_STANDARD.decode(token).ok()?.into_iter().map(|byte| letters[usize::from(byte)]).collect())
    };
    let lines = file.lines().filter(|line| !line.is_empty()).enumerate();
    lines
        .map(|line| token(line).ok_or_else(|| format!("its {FILE} lacks the token of rank {}", line.0)))
        .collect()
}
