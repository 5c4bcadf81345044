//! What a founder with `--invite` must never lose: a folder for each swarm, and the swarm's key.
//!
//! A key is of one model. Otherwise a member of one swarm could enter any other that the machine founds.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use relay_disk::Readers;
use relay_model::ModelInfo;
use relay_net::{Identity, SwarmKey};

use super::keys::{Record, hash_in};
use super::member_list::MemberList;
use super::{Label, MANIFEST_FILE, Memory, PEERS_FOLDER, PIN_FILE, Swarm, default_model};
use crate::failure::BadInput;
use crate::flags::cache_dir;
use crate::output::Output;

/// In the user's state, it has a folder for each swarm that was founded without `--data`.
const FOUNDED_FOLDER: &str = "founded";
/// The key of a folder's first swarm. Later ones have the model's label in their names.
const KEY_FILE: &str = "swarm.key";
/// Holds the label of the model that [`KEY_FILE`] is of, on two lines. Damage would otherwise make it another model's.
const OWNER_FILE: &str = "swarm.key.model";
/// In the cache, it says that the keys there have been copied. So one that is deleted on purpose stays deleted.
const COPIED_FILE: &str = "keys-copied";

/// What takes the place of `--data` for the founder of a swarm that runs `model`.
pub fn folder(swarm: &Swarm, model: &ModelInfo) -> anyhow::Result<PathBuf> {
    let all =
        relay_disk::state_dir().context("cannot keep the swarm's key; give --data")?.join(FOUNDED_FOLDER);
    let label = Label::of(model);
    copy_from_cache(&all, &label)
        .with_context(|| format!("cannot copy the keys in {} to {}", cache_dir().display(), all.display()))?;
    for other in fs::read_dir(&all).into_iter().flatten().flatten() {
        swarm.check_unchanged(&Memory::cached(other.path()), model)?;
    }
    let folder = all.join(label.0);
    relay_disk::create_folder(&folder, Readers::Owner)
        .with_context(|| format!("cannot keep the swarm's key in {}; give --data", folder.display()))?;
    Ok(folder)
}

/// The memory of the swarm that was founded from the place on the web that `--model` names, if any.
pub fn memory_by_source(swarm: &Swarm) -> Memory {
    folders().map(Memory::cached).find(|memory| swarm.names_source_of(memory)).unwrap_or_default()
}

/// Those of the swarms that were founded without `--data`.
pub fn folders() -> impl Iterator<Item = PathBuf> {
    let all = relay_disk::state_dir().and_then(|state| fs::read_dir(state.join(FOUNDED_FOLDER)));
    all.into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Earlier releases kept a founder's files in the cache. Those of the test model's founder were only a key. Others that
/// name no model are taken to be of `present`.
fn copy_from_cache(all: &Path, present: &Label) -> anyhow::Result<()> {
    let (cache, keys) = (cache_dir(), [KEY_FILE, "identity.key"]);
    let is_due = || !cache.join(COPIED_FILE).exists() && keys.iter().any(|name| cache.join(name).exists());
    if !is_due() {
        return Ok(());
    }
    // Founders who start at once must not each take the key. Some file systems have no locks.
    relay_disk::create_folder(all, Readers::Owner)?;
    let lock = File::create(all.with_extension("lock"))?;
    let _ = lock.lock();
    if !is_due() {
        return Ok(());
    }
    let founded = Memory::cached(cache.clone()).founded_privately();
    let label = match &founded {
        Some(label) => label.clone(),
        None if Identity::is_kept_in(&cache) => present.clone(),
        None => Label::of(default_model(&Memory::default())?.info()),
    };
    let folder = all.join(label.0);
    relay_disk::create_folder(&folder.join(PEERS_FOLDER), Readers::Owner)?;
    let mut names = Vec::from(keys.map(PathBuf::from));
    if founded.is_some() {
        let peers = fs::read_dir(cache.join(PEERS_FOLDER)).into_iter().flatten().flatten();
        names.extend([MANIFEST_FILE, PIN_FILE].map(PathBuf::from));
        names.extend(peers.map(|peer| Path::new(PEERS_FOLDER).join(peer.file_name())));
    }
    for name in names.iter().filter(|name| cache.join(name).is_file() && !folder.join(name).exists()) {
        relay_disk::create(&folder.join(name), &fs::read(cache.join(name))?, Readers::Owner)?;
    }
    let note = format!("The founder's keys are now in {}.\n", folder.display());
    Ok(relay_disk::replace(&cache.join(COPIED_FILE), note.as_bytes(), Readers::Usual)?)
}

/// Nothing says which model a key is of if an earlier release made it, or if a member has put it there. The folder's
/// `memory` still tells, until it is of another.
pub fn note_owner(folder: &Path, memory: &Memory) -> anyhow::Result<()> {
    let is_unowned = folder.join(KEY_FILE).exists() && !exists(&folder.join(OWNER_FILE));
    memory.label().filter(|_| is_unowned).map_or(Ok(()), |model| set_owner(folder, &model))
}

/// The key that [`key`] would find, if it would make none.
pub fn kept_key(folder: &Path, model: &Label) -> Option<SwarmKey> {
    SwarmKey::load(&kept_key_file(folder, model)?).ok()
}

pub fn kept_key_file(folder: &Path, model: &Label) -> Option<PathBuf> {
    let is_first = || folder.join(OWNER_FILE).is_file() && owner(folder).is_ok_and(|owner| owner == *model);
    let later = Some(later_file(folder, model)).filter(|file| exists(file));
    later.or_else(|| is_first().then(|| folder.join(KEY_FILE))).filter(|file| file.is_file())
}

/// What `folder` tells of the keys that it has kept as a founder's, with their hashes.
pub fn records_in(folder: &Path) -> Vec<(String, Record)> {
    let memory = Memory::cached(folder.into());
    let Some(model) = memory.label() else { return Vec::new() };
    let (first, later) = (folder.join(KEY_FILE), later_file(folder, &model));
    let is_first = !exists(&later) && owner(folder).ok().is_none_or(|owner| owner == model);
    let usual = if is_first { first } else { later };
    let record = |hash: &String, has_successor| {
        let files = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
        let is_key = |file: &PathBuf| file.file_name().is_some_and(|name| name == KEY_FILE) || is_later(file);
        let file = files.filter(is_key).find(|file| hash_in(file).as_ref() == Some(hash));
        (hash.clone(), Record { file: file.unwrap_or_else(|| usual.clone()), has_successor })
    };
    let last = memory.key_hash().filter(|_| had_own_key(folder, &memory, &model));
    let retired = memory.retired_keys().iter().map(|hash| record(hash, true));
    last.map(|hash| record(hash, false)).into_iter().chain(retired).collect()
}

/// Whether `folder`, whose memory that is, last ran `model` with a key that it kept itself. After an earlier release
/// only the note of a key's model shows that, since it outlasts the key. But it stays too when the folder joins another swarm.
pub fn had_own_key(folder: &Path, memory: &Memory, model: &Label) -> bool {
    memory.had_own_key(model).unwrap_or_else(|| {
        folder.join(OWNER_FILE).is_file()
            && owner(folder).is_ok()
            && (memory.has_founded() || memory.has_joined_itself())
    })
}

fn later_file(folder: &Path, model: &Label) -> PathBuf {
    folder.join(format!("swarm-{}.key", model.0))
}

fn is_later(file: &Path) -> bool {
    let label = || file.file_name()?.to_str()?.strip_prefix("swarm-")?.strip_suffix(".key");
    label().is_some_and(Label::is_well_formed)
}

/// The key of `model`'s swarm, and its file. The key outlasts a restart, and so the invitation does.
/// A new one is for a swarm that `has_members`, or else for all to share.
pub fn key(
    folder: &Path,
    model: &Label,
    has_members: bool,
    output: Output,
) -> anyhow::Result<(SwarmKey, PathBuf)> {
    let (first, later) = (folder.join(KEY_FILE), later_file(folder, model));
    // A note without its key stays too, since it may be another program's file.
    if !exists(&later) && !exists(&folder.join(OWNER_FILE)) {
        set_owner(folder, model)?;
    }
    let is_first = !exists(&later) && owns_first_key(folder, model)?;
    let file = if is_first { first } else { later };
    if !exists(&file) {
        let key = if has_members { found_with_members(&file)? } else { SwarmKey::create(&file)? };
        output.note(format_args!("this is a new swarm, whose key is kept in {}", file.display()));
        return Ok((key, file));
    }
    let advice = format!(
        "cannot read the swarm's key in {}; restore it, or delete it to make a new key and a new invitation",
        file.display()
    );
    let key = SwarmKey::load(&file).map_err(|_| BadInput(advice))?;
    if has_members && key.members().is_none() {
        bail!(BadInput(format!(
            "all in this swarm share one key; to give each an invitation of their own in its place, delete {} and \
             start again with --members",
            file.display()
        )));
    }
    key.add_check(&file);
    Ok((key, file))
}

/// The list comes first, since a key without one has lost it.
fn found_with_members(key_file: &Path) -> anyhow::Result<SwarmKey> {
    let key = SwarmKey::for_founder();
    let list = MemberList::beside(key_file, key);
    MemberList::default().write(&list).with_context(|| format!("cannot write {}", list.display()))?;
    Ok(key.save(key_file)?)
}

/// A broken link counts.
pub fn exists(file: &Path) -> bool {
    file.symlink_metadata().is_ok()
}

fn owner(folder: &Path) -> anyhow::Result<Label> {
    let file = folder.join(OWNER_FILE);
    let bytes = fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    match Vec::from_iter(String::from_utf8_lossy(&bytes).lines())[..] {
        [label, again] if label == again && Label::is_well_formed(label) => Ok(Label(label.into())),
        // As earlier releases wrote it.
        [label] if Label::is_well_formed(label) => Ok(Label(label.into())),
        _ => bail!(damaged(&file)),
    }
}

/// A note of one line cannot be checked. It is made whole if it names `model`, and refused if it may once have.
/// Any note is refused if the folder's last run shows that the key is another model's.
fn owns_first_key(folder: &Path, model: &Label) -> anyhow::Result<bool> {
    let (owner, file) = (owner(folder)?, folder.join(OWNER_FILE));
    let memory = Memory::cached(folder.into());
    let has_first_key = hash_in(&folder.join(KEY_FILE)).is_some_and(|hash| memory.key_hash() == Some(&hash));
    let proven = memory.label().filter(|last| has_first_key && memory.had_own_key(last) == Some(true));
    let is_doubtful = || {
        let is_unchecked = fs::read_to_string(&file).is_ok_and(|text| text.lines().count() == 1);
        let is_cut = model.0.starts_with(&owner.0) && relay_disk::holds(&file, owner.0.as_bytes());
        // Two hashes are never alike by chance, but two test models' labels are.
        let is_suspect = !model.0.contains('-') || memory.founded_privately().as_ref() == Some(model);
        owner != *model && (is_cut || is_unchecked && is_suspect && are_alike(&owner, model))
    };
    if proven.map_or_else(is_doubtful, |proven| proven != owner) {
        bail!(damaged(&file));
    }
    if owner == *model && folder.join(KEY_FILE).exists() && !relay_disk::holds(&file, &note(model)) {
        let _ = set_owner(folder, model);
    }
    Ok(owner == *model)
}

/// Whether they are as long, and differ in at most a quarter of their letters.
fn are_alike(one: &Label, other: &Label) -> bool {
    let differences = one.0.bytes().zip(other.0.bytes()).filter(|(one, other)| one != other).count();
    one.0.len() == other.0.len() && 4 * differences <= one.0.len()
}

fn damaged(note: &Path) -> BadInput {
    BadInput(format!(
        "{} is damaged, or another program's; restore it, choose another --data, or move it away if there is no \
         {KEY_FILE} or that is the key of the swarm that was last run there",
        note.display()
    ))
}

fn note(model: &Label) -> Vec<u8> {
    format!("{0}\n{0}\n", model.0).into()
}

fn set_owner(folder: &Path, model: &Label) -> anyhow::Result<()> {
    relay_disk::replace(&folder.join(OWNER_FILE), &note(model), Readers::Usual)
        .with_context(|| format!("cannot write to {}; choose another --data", folder.display()))
}
