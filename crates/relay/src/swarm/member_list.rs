//! The files of a swarm with members: the founder's list, and the removals that every node keeps.
//!
//! Both are lines of text that end with a check. Of a damaged file, all lines that can be read still count.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;
use std::{fs, io};

use data_encoding::HEXLOWER;
use relay_disk::Readers;
use relay_net::{JoinAddress, JoinTarget, MemberName, Members, NetError, Removal, SwarmKey};
use tokio::task::spawn_blocking;

use super::pin::key_hash;
use crate::failure::BadInput;

/// How often a running command compares its files with what it knows.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Those of the swarms that this process has joined.
static IN_USE: Mutex<Vec<MemberFiles>> = Mutex::new(Vec::new());

#[derive(Default)]
pub struct MemberList {
    /// The last invitation of each. Only the founder's list has them.
    pub invited: BTreeMap<MemberName, Invited>,
    pub removals: Vec<Removal>,
    /// Another copy of the founder's folder has removed these, and may have invited them again.
    pub in_doubt: BTreeSet<MemberName>,
    /// It was written anew after a loss, and the swarm has yet to fill it in.
    pub may_lack_removals: bool,
}

#[derive(Clone, Copy)]
pub struct Invited {
    /// When it was made, in milliseconds since 1970. It is only shown.
    pub made_ms: u64,
    /// As in [`Pass::follows_ms`](relay_net::Pass::follows_ms).
    pub follows_ms: u64,
}

impl MemberList {
    /// Where the founder's is, whose `key` is in `key_file`.
    pub fn beside(key_file: &Path, key: SwarmKey) -> PathBuf {
        key_file.with_file_name(format!("members-{}", key_hash(key)))
    }

    /// It also says whether the file is there and whole. One that cannot be read is not lost, and may have removals.
    pub fn read(file: &Path) -> Result<(MemberList, bool), BadInput> {
        // A pipe would be waited for.
        let bytes = file.is_file().then(|| fs::read(file)).transpose().map_err(|error| {
            BadInput(format!(
                "cannot read {}, which says who has been removed: {error}; give it to the user who runs this command",
                file.display()
            ))
        })?;
        let bytes = bytes.unwrap_or_default();
        let mut list = MemberList::default();
        for line in String::from_utf8_lossy(&bytes).lines() {
            match Vec::from_iter(line.split(' '))[..] {
                ["invited", name, made, follows] => {
                    if let (Ok(name), Ok(made_ms), Ok(follows_ms)) =
                        (name.parse(), made.parse(), follows.parse())
                    {
                        list.invited.insert(name, Invited { made_ms, follows_ms });
                    }
                }
                ["removed", _, digits] => {
                    let bytes = HEXLOWER.decode(digits.as_bytes()).unwrap_or_default();
                    list.removals.extend(postcard::from_bytes::<Removal>(&bytes));
                }
                ["doubt", name] => list.in_doubt.extend(name.parse()),
                ["incomplete"] => list.may_lack_removals = true,
                _ => {}
            }
        }
        let is_whole = list.text().as_bytes() == bytes;
        Ok((list, is_whole))
    }

    pub fn write(&self, file: &Path) -> io::Result<()> {
        relay_disk::update(file, self.text().as_bytes(), Readers::Keeper)
    }

    /// Takes in all the `removals` that are known. One that a whole list lacks shows that the list is outdated for that name.
    pub fn catch_up(&mut self, removals: Vec<Removal>, is_whole: bool) {
        let news =
            removals.iter().filter(|removal| is_whole && self.removal_of(&removal.name) != Some(removal));
        self.in_doubt.extend(Vec::from_iter(news.map(|removal| removal.name.clone())));
        self.removals = removals;
    }

    pub fn removal_of(&self, name: &MemberName) -> Option<&Removal> {
        self.removals.iter().find(|removal| removal.name == *name)
    }

    pub fn is_member(&self, name: &MemberName) -> bool {
        self.invited
            .get(name)
            .is_some_and(|it| self.removal_of(name).is_none_or(|removal| !removal.voids(it.follows_ms)))
    }

    /// A line that is damaged fails its signature.
    fn teach(self, members: &Members) {
        self.removals.into_iter().for_each(|removal| drop(members.learn(removal)));
    }

    fn text(&self) -> String {
        let mut text = String::from(if self.may_lack_removals { "incomplete\n" } else { "" });
        for (name, Invited { made_ms, follows_ms }) in &self.invited {
            let _ = writeln!(text, "invited {name} {made_ms} {follows_ms}");
        }
        for name in &self.in_doubt {
            let _ = writeln!(text, "doubt {name}");
        }
        for removal in &self.removals {
            let bytes = postcard::to_stdvec(removal).expect("it is plain data");
            let _ = writeln!(text, "removed {} {}", removal.name, HEXLOWER.encode(&bytes));
        }
        format!("{text}check {}\n", &blake3::hash(text.as_bytes()).to_hex()[..16])
    }
}

/// Where a command keeps what it knows of its swarm's members.
#[derive(Clone)]
pub struct MemberFiles {
    members: &'static Members,
    /// Only `relay members` writes it.
    founder_s: Option<PathBuf>,
    /// In the user's state, and in `--data`. Several commands may write them, and each puts back what another has left out.
    copies: Vec<PathBuf>,
}

impl MemberFiles {
    /// `None` if the swarm has no members.
    pub fn of(key: SwarmKey, key_file: Option<&Path>, data: Option<&Path>) -> Option<MemberFiles> {
        let members = key.members()?;
        let folders = relay_disk::state_dir().map(|state| state.join("members")).into_iter();
        let copies =
            folders.chain(data.map(Into::into)).map(|it| it.join(format!("removed-{}", key_hash(key))));
        let founder_s = key_file.filter(|_| members.is_founder()).map(|file| MemberList::beside(file, key));
        Some(MemberFiles { members, founder_s, copies: copies.collect() })
    }

    /// Learns of removals from the files and from these nodes. Only the founder's list, if it is whole, needs nobody's word.
    pub async fn catch_up(&self, named: &[JoinTarget], remembered: &[JoinAddress]) -> anyhow::Result<()> {
        let founder_s = self.founder_s.as_deref().map(MemberList::read).transpose()?;
        for copy in &self.copies {
            MemberList::read(copy)?;
        }
        self.merge();
        IN_USE.lock().expect("no holder of the lock panics").push(self.clone());
        if founder_s.is_some_and(|(list, is_whole)| is_whole && !list.may_lack_removals) {
            self.members.assume_current();
        }
        self.members.catch_up(named, remembered).await;
        self.merge();
        Ok(self.members.check_own_pass()?)
    }

    /// A copy that cannot be written is no reason to stop, since no node relies on its copy alone.
    pub fn merge(&self) {
        let learn = |file: &Path| MemberList::read(file).map(|(list, _)| list.teach(self.members));
        let _ = self.founder_s.as_deref().map(learn);
        let readable = Vec::from_iter(self.copies.iter().filter(|file| learn(file).is_ok()));
        let list = MemberList { removals: self.members.removals(), ..MemberList::default() };
        for file in readable.into_iter().filter(|_| !list.removals.is_empty()) {
            let _ = file.parent().map(|folder| relay_disk::create_folder(folder, Readers::Owner));
            let _ = (!relay_disk::holds(file, list.text().as_bytes())).then(|| list.write(file));
        }
    }
}

/// Keeps this process's files up to date, and takes in what other commands write there. It ends if its member is removed.
pub async fn until_removed() -> NetError {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let in_use = IN_USE.lock().expect("no holder of the lock panics").clone();
        for files in in_use {
            let members = files.members;
            let _ = spawn_blocking(move || files.merge()).await;
            if let Err(removed) = members.check_own_pass() {
                return removed;
            }
        }
    }
}
