//! A Hugging Face folder's tokenizer and template. transformers puts them together from several files, which may each
//! say what the others do not.

use super::files::Folder;
use super::hugging_face::json_file;
use super::{spacing, tiktoken};
use crate::family::unsupported;
use crate::text::{TextSettings, either_template};
use crate::tokenizer::with_first_token;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::collections::BTreeMap;

type Fields = Map<String, Value>;

/// A token that is cut out of a text before the rest is.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Added {
    content: String,
    special: bool,
    single_word: bool,
    lstrip: bool,
    rstrip: bool,
    normalized: bool,
}

/// A folder that `has_processor`, for pictures, may have its template among that one's files.
pub fn read(
    folder: &Folder,
    model_type: &str,
    vocabulary: usize,
    has_processor: bool,
) -> Result<TextSettings, String> {
    let mut config = fields(folder, "tokenizer_config.json")?;
    let as_configured = |written| spacing::as_configured(written, &config, model_type);
    let mut tokenizer = folder.text("tokenizer.json")?.map(as_configured).transpose()?;
    // A vocabulary of 256 needs none: it is bytes, as `relay export` writes it.
    if tokenizer.is_none() && vocabulary != 256 {
        let ranks = folder.text(tiktoken::FILE)?.ok_or("it has no tokenizer.json")?;
        tokenizer = Some(tiktoken::tokenizer(&ranks, &config, vocabulary)?);
    }
    if config.get("split_special_tokens").is_some_and(|value| *value == true) {
        return Err(unsupported("split_special_tokens", &true.into()));
    }
    let (described, mut named) = match config.get("added_tokens_decoder") {
        Some(by_id) => (described_tokens(by_id)?, Vec::new()),
        None => {
            config.extend(fields(folder, "special_tokens_map.json")?);
            (Vec::new(), older_tokens(fields(folder, "added_tokens.json")?))
        }
    };
    let roles = roles(&config);
    named.extend(special_tokens(&config, &roles));
    tokenizer = tokenizer.map(|plain| with_added(&plain, described, named, vocabulary).unwrap_or(plain));

    let token = |role: &str| roles.get(role).map(|token| token.content.clone()).unwrap_or_default();
    // DeepSeek-V3's first token is named only here, and not in `tokenizer.json`.
    let wants_first =
        tokenizer.as_ref().filter(|_| config.get("add_bos_token").is_some_and(|it| *it == true));
    let of_processor = if has_processor { json_file(folder, "chat_template.json")? } else { Value::Null };
    let in_config = of_processor.get("chat_template").or(config.get("chat_template"));
    let template = template(folder, in_config.unwrap_or(&Value::Null))?;
    Ok(TextSettings {
        tokenizer: wants_first.and_then(|plain| with_first_token(plain, &token("bos_token"))).or(tokenizer),
        chat_template: template.map(|source| with_roles(&source, &roles)),
        bos_token: token("bos_token"),
        eos_token: token("eos_token"),
        ..TextSettings::default()
    })
}

fn fields(folder: &Folder, name: &str) -> Result<Fields, String> {
    Ok(if let Value::Object(fields) = json_file(folder, name)? { fields } else { Fields::new() })
}

/// Those of an `added_tokens_decoder`, in the order of their ids.
fn described_tokens(by_id: &Value) -> Result<Vec<Added>, String> {
    let tokens = Option::<BTreeMap<u32, Added>>::deserialize(by_id);
    let tokens = tokens.map_err(|_| unsupported("added_tokens_decoder", by_id))?;
    Ok(tokens.into_iter().flat_map(BTreeMap::into_values).collect())
}

/// Those of an `added_tokens.json`, in the order of their ids.
fn older_tokens(ids: Fields) -> Vec<Added> {
    let by_id = BTreeMap::from_iter(ids.into_iter().map(|(content, id)| (id.as_u64(), content)));
    by_id.into_values().map(|content| Added { content, normalized: true, ..Added::default() }).collect()
}

/// A special token is given by its spelling, or with its options.
fn special(token: &Value) -> Option<Added> {
    let spelt = token.as_str().map(|content| Added { content: content.into(), ..Added::default() });
    let token = spelt.or_else(|| Added::deserialize(token.as_object()?).ok())?;
    Some(Added { special: true, ..token })
}

/// The special tokens that have a name, such as `pad_token`.
fn roles(config: &Fields) -> BTreeMap<&str, Added> {
    let usual = config.iter().filter(|(role, _)| role.ends_with("_token"));
    let extra = config.get("extra_special_tokens").and_then(Value::as_object).into_iter().flatten();
    usual.chain(extra).filter_map(|(role, token)| Some((role.as_str(), special(token)?))).collect()
}

/// All special tokens, in the order in which transformers gives ids to new ones.
fn special_tokens(config: &Fields, roles: &BTreeMap<&str, Added>) -> Vec<Added> {
    let first = ["bos_token", "eos_token", "unk_token", "sep_token", "pad_token", "cls_token", "mask_token"];
    let first = first.iter().filter_map(|role| roles.get(role));
    let lists = ["extra_special_tokens", "additional_special_tokens"].map(|key| config.get(key)?.as_array());
    let listed = lists.into_iter().flatten().flatten().filter_map(special);
    first.chain(roles.values()).cloned().chain(listed).collect()
}

/// The `tokenizer.json` with more added tokens: `described` ones go before its own, and `named` ones count only if it
/// lacks them. `None` if that changes nothing, as in most folders.
fn with_added(json: &str, described: Vec<Added>, named: Vec<Added>, vocabulary: usize) -> Option<String> {
    #[derive(Deserialize)]
    struct OnlyAdded {
        #[serde(default)]
        added_tokens: Vec<Added>,
    }
    let own = serde_json::from_str::<OnlyAdded>(json).ok()?.added_tokens;
    let mut places = BTreeMap::from_iter(own.iter().enumerate().map(|(at, it)| (it.content.clone(), at)));
    let (mut tokens, described_count) = (own.clone(), described.len());
    for (index, token) in described.into_iter().chain(named).enumerate() {
        match places.get(&token.content) {
            _ if token.content.is_empty() => {}
            // A new token of `added_tokens.json` may be called special by another file.
            Some(&at)
                if index < described_count || at >= own.len() && token.special && !tokens[at].special =>
            {
                tokens[at] = token
            }
            Some(_) => {}
            None => {
                places.insert(token.content.clone(), tokens.len());
                tokens.push(token);
            }
        }
    }
    if tokens == own {
        return None;
    }

    let mut json = Value::Object(serde_json::from_str(json).ok()?);
    let pieces = &json["model"]["vocab"];
    let mut next_id = pieces.as_object().map(Map::len).or(pieces.as_array().map(Vec::len))? as u64;
    // A unigram model lists its pieces with their scores, in the order of their ids.
    let listed = pieces.as_array().into_iter().flatten().zip(0..);
    let listed = BTreeMap::from_iter(listed.filter_map(|(piece, id)| Some((piece[0].as_str()?, id))));
    let id_of_piece = |text: &str| pieces[text].as_u64().or(listed.get(text).copied());
    let mut entries = Vec::new();
    for (at, token) in tokens.iter().enumerate() {
        let id = json["added_tokens"][at]["id"].as_u64().or(id_of_piece(&token.content)).unwrap_or(next_id);
        next_id = next_id.max(id.saturating_add(1));
        // A token for padding is often added without weights. A text that spells it is then ordinary text.
        if at < own.len() || id < vocabulary as u64 {
            let mut entry = serde_json::to_value(token).ok()?;
            entry["id"] = id.into();
            entries.push(entry);
        }
    }
    json["added_tokens"] = entries.into();
    Some(json.to_string())
}

/// Templates in files of their own go before those `in_config`, which has one or a list of named ones.
fn template(folder: &Folder, in_config: &Value) -> Result<Option<String>, String> {
    let for_tools = folder.text("additional_chat_templates/tool_use.jinja")?;
    let in_files = either_template(folder.text("chat_template.jinja")?, for_tools);
    let named = |name: &str| {
        let entry = in_config.as_array()?.iter().find(|one| one["name"] == name)?;
        entry["template"].as_str().map(str::to_owned)
    };
    let usual = in_config.as_str().map(str::to_owned).or_else(|| named("default"));
    Ok(in_files.or_else(|| either_template(usual, named("tool_use"))))
}

/// A template may write any special token by its role. It is given the first and the end token as it runs, and here
/// the others that it mentions.
fn with_roles(template: &str, roles: &BTreeMap<&str, Added>) -> String {
    let words = template.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    let others = words.filter(|word| !["", "bos_token", "eos_token"].contains(word));
    let mentioned = BTreeMap::from_iter(others.filter_map(|word| roles.get_key_value(word)));
    let set = |(role, token): (&&str, &Added)| {
        format!("{{% set {role} = {role} | default({}) %}}\n", Value::from(token.content.as_str()))
    };
    mentioned.into_iter().map(set).chain([template.to_owned()]).collect()
}
