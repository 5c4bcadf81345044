//! Where a peer keeps what it comes back with, and whether it founds a private swarm.

use std::path::{Path, PathBuf};

use relay_model::Model;
use relay_net::SwarmKey;

use super::data::Data;
use super::seat;
use crate::comeback::comeback;
use crate::output::Output;
use crate::swarm::keys::{self, Source};
use crate::swarm::{Label, Memory, PIN_FILE, Swarm, default_model, founder};

pub struct Home {
    /// `--data`, or what takes its place: a founder's folder, or a member's [`seat`].
    pub data: Option<Data>,
    pub memory: Memory,
    /// What [`Swarm::open_named_model`] gave.
    pub model: Option<Model>,
    pub founds_by_invitation: bool,
    /// Where a founder keeps the key that it made.
    pub key_file: Option<PathBuf>,
}

impl Home {
    /// Gives `swarm` its key, if that is a founder's own. `dir` is `--data`, `invites` is `--invite`, and `has_members` is `--members`.
    pub fn open(
        dir: Option<&Path>,
        invites: bool,
        has_members: bool,
        swarm: &mut Swarm,
        output: Output,
    ) -> anyhow::Result<Home> {
        swarm.weights = swarm.weights.take().or(dir.map(|dir| dir.join("weights")));
        let founds = invites && !swarm.is_named();
        let last =
            comeback().folder.clone().map(PathBuf::from).filter(|it| founds && it.join(PIN_FILE).exists());
        let mut home = match dir.or(last.as_deref()) {
            Some(dir) => {
                let home = Home::in_folder(dir, swarm)?;
                Home { model: swarm.open_peer_s_model(&home.memory, output)?, ..home }
            }
            // Members call their founder by its identity. With a new one it would come back to a swarm of its own.
            None if founds => {
                let model = swarm.open_named_model(&founder::memory_by_source(swarm), output)?;
                let model = model.map_or_else(|| default_model(&Memory::default()), Ok)?;
                let home = Home::in_folder(&founder::folder(swarm, model.info())?, swarm)?;
                Home { model: Some(model), ..home }
            }
            None => {
                let (model, mut memory) =
                    (swarm.open_peer_s_model(&Memory::default(), output)?, swarm.cached_memory());
                Home { model, ..Home::new(seat::take(swarm, &mut memory), memory) }
            }
        };
        let label = home.model.as_ref().map(|model| Label::of(model.info())).or(home.memory.label());
        let kept_key = home
            .data
            .as_ref()
            .zip(label.as_ref())
            .and_then(|(data, label)| founder::kept_key(data.dir(), label));
        swarm.is_own_key =
            kept_key.zip(swarm.key).is_some_and(|(kept, given)| kept.to_bytes() == given.to_bytes());
        // A node that the user has named vouches for the model.
        if swarm.is_named() {
            if let (Some(dir), Some(label), Some(key), true) = (dir, &label, kept_key, invites) {
                home.rejoin_as_founder(dir, label, key, swarm)?;
            }
            return Ok(home);
        }
        if let Some(model) = &home.model {
            swarm.check_unchanged(&home.memory, model.info())?;
        }
        let (Some(data), Some(label)) = (&home.data, label) else { return Ok(home) };
        if invites {
            // She may have come back to her own swarm by a friend's invitation, and so has joined it too.
            let has_key = kept_key.is_some_and(|key| home.memory.had_key(key));
            if swarm.key.is_none() && !has_key && founder::had_own_key(data.dir(), &home.memory, &label) {
                home.memory.retire_key();
            }
            home.founds_by_invitation = !home.memory.has_joined(&label);
            if swarm.key.is_none() && (home.founds_by_invitation || has_key) {
                let (key, file) = founder::key(data.dir(), &label, has_members, output)?;
                keys::admit(key, Source::Founder(&file), dir)?;
                (swarm.key, swarm.key_file, swarm.is_own_key) = (Some(key), Some(file.clone()), true);
                home.key_file = Some(file);
            }
        }
        if let (Some(key), Some(file), Some(last)) = (swarm.key, &swarm.key_file, home.memory.key_hash())
            && !home.memory.had_key(key)
            && (home.memory.founded_privately() == Some(label.clone())
                || home.memory.had_own_key(&label) == Some(true))
        {
            keys::succeed(last, file, data.dir());
        }
        Ok(home)
    }

    /// A backup may know none of her swarm's peers. So the founder of one with members can name a peer by its bare address.
    fn rejoin_as_founder(
        &self,
        dir: &Path,
        model: &Label,
        key: SwarmKey,
        swarm: &mut Swarm,
    ) -> anyhow::Result<()> {
        let is_hers = swarm.key.is_none() && key.members().is_some() && self.memory.had_key(key);
        if let Some(file) = founder::kept_key_file(dir, model).filter(|_| is_hers) {
            keys::admit(key, Source::Founder(&file), Some(dir))?;
            (swarm.key, swarm.key_file, swarm.is_own_key) = (Some(key), Some(file), true);
        }
        Ok(())
    }

    fn in_folder(dir: &Path, swarm: &Swarm) -> anyhow::Result<Home> {
        let data = Data::lock(dir)?;
        let memory = Memory::binding(dir.into(), swarm.is_named())?;
        founder::note_owner(dir, &memory)?;
        Ok(Home::new(Some(data), memory))
    }

    fn new(data: Option<Data>, memory: Memory) -> Home {
        Home { data, memory, model: None, founds_by_invitation: false, key_file: None }
    }
}
