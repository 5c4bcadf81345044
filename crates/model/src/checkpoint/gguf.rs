//! GGUF checkpoints, in one file or split into several, as llama.cpp writes them.

use super::files::Folder;
use super::gguf_header::Header;
use super::gguf_tokenizer::Vocabulary;
use super::import::{Contents, Stored, Tensors, add_tensors};
use super::quantisation::Quantisation;
use crate::family::{Dialect, Family, Reader, Settings};
use crate::recommended;
use serde_json::Value;
use std::collections::BTreeMap;

pub fn read(folder: &Folder, name: &str) -> Result<Contents, String> {
    let (metadata, mut stored) = read_files(folder, name)?;
    let architecture = metadata["general.architecture"].as_str().unwrap_or("unnamed");
    let family = Family::named(Dialect::Gguf, architecture)?;
    recommended::check_gguf(&metadata)?;
    let vocabulary = Vocabulary::read(&metadata)?;
    let rope_divisors = stored.remove("rope_freqs.weight").map(read_rope_divisors).transpose()?;
    let tied_head = !stored.contains_key("output.weight");
    let tensors =
        Tensors { dialect: Dialect::Gguf, stored, quantisation: Quantisation::default(), has_columns: false };
    let settings = Settings {
        dialect: Dialect::Gguf,
        reader: Reader::new(Dialect::Gguf, &metadata),
        vocabulary: vocabulary.len(),
        tied_head,
        rope_divisors: rope_divisors.as_deref(),
        tensor_exists: &|block, name| tensors.exists(block, name),
    };
    Ok(Contents {
        config: family.config(&settings)?,
        draft_blocks: settings.draft_blocks(),
        end_tokens: vocabulary.end_tokens(),
        text: vocabulary.settings()?.or_template(family.usual_template()),
        tensors,
    })
}

/// The stem and the number of files, if `name` is like `STEM-00002-of-00005.gguf`.
pub fn split_name(name: &str) -> Option<(&str, u16)> {
    let (rest, count) = name.strip_suffix(".gguf")?.rsplit_once("-of-")?;
    let (stem, number) = rest.rsplit_once('-')?;
    let parse = |digits: &str| digits.parse().ok().filter(|&number| digits.len() == 5 && number > 0);
    parse(number).and(parse(count)).map(|count| (stem, count))
}

/// The metadata of the first file, and the tensors of all. `name` may be any of them.
fn read_files(folder: &Folder, name: &str) -> Result<(Value, BTreeMap<String, Stored>), String> {
    let open = |file: &str| folder.open_beside(file, Some(name));
    let Header { mut metadata, tensors } = Header::read(&open(name)?)?;
    let count = metadata["split.count"].as_u64().unwrap_or(1);
    let mut all = BTreeMap::new();
    if count <= 1 {
        return add_tensors(&mut all, tensors).map(|()| (metadata, all));
    }
    let Some((stem, _)) = split_name(name).filter(|&(_, named)| u64::from(named) == count) else {
        return Err(format!(
            "it is one of {count} files, which must be named like NAME-00001-of-{count:05}.gguf"
        ));
    };
    for index in 0..count {
        let name = format!("{stem}-{:05}-of-{count:05}.gguf", index + 1);
        let header = Header::read(&open(&name)?).map_err(|problem| format!("{name}: {problem}"))?;
        if header.metadata["split.no"] != index || header.metadata["split.count"] != count {
            return Err(format!("{name} is not file {} of {count}", index + 1));
        }
        add_tensors(&mut all, header.tensors)?;
        if index == 0 {
            metadata = header.metadata;
        }
    }
    Ok((metadata, all))
}

fn read_rope_divisors(Stored { kind, shape, file, offset }: Stored) -> Result<Vec<f32>, String> {
    let ("F32", &[pairs @ ..=4096]) = (kind.as_str(), &shape[..]) else {
        return Err("its RoPE factors do not fit its heads".into());
    };
    let mut divisors = vec![0.0; pairs];
    let read = file.read_exact_at(bytemuck::cast_slice_mut(&mut divisors), offset);
    read.map(|()| divisors)
        .map_err(|error| format!("it is cut short, or its RoPE factors cannot be read: {error}"))
}
