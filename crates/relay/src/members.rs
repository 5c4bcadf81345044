//! `relay members`: a founder invites people by name, and removes them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use relay_disk::Readers;
use relay_net::{JoinTarget, MemberName, Members, NodeOptions, SwarmKey, is_private_ip};

use crate::failure::BadInput;
use crate::output::{Event, Output, count, date, table};
use crate::swarm::member_list::{Invited, MemberFiles, MemberList};
use crate::swarm::{Invitation, Memory, founder};

/// An invitation names so many peers beside the founder's, so that it works while that is off.
const MOST_OTHER_PEERS: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The --data of the founder's `relay serve --members`, if it has one
    #[arg(long, global = true, env = "RELAY_DATA", value_name = "DIR")]
    data: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print an invitation for each of these people, one a line
    Add {
        /// What to call them
        #[arg(required = true, value_name = "NAME")]
        names: Vec<MemberName>,
    },
    /// List who has been invited, and who removed
    List,
    /// Shut these people out, with all their machines
    Remove {
        /// As they were added
        #[arg(required = true, value_name = "NAME")]
        names: Vec<MemberName>,
        /// Also a name that the list lacks, as after a lost disk
        #[arg(long)]
        unlisted: bool,
    },
}

/// A swarm that this user has founded with `--members`.
struct Founded {
    folder: PathBuf,
    members: &'static Members,
    files: MemberFiles,
    list_file: PathBuf,
}

pub async fn run(Args { action, data }: Args, output: Output) -> anyhow::Result<()> {
    let Founded { folder, members, files, list_file } = Founded::find(data)?;
    // Two commands at once must not write over each other's names. Some file systems have no locks.
    let lock = relay_disk::open_lock(&list_file.with_extension("lock"));
    let _ = lock.as_ref().map(File::lock);

    let way_in =
        fs::read_to_string(address_file(&list_file)).ok().and_then(|text| text.parse::<Invitation>().ok());
    let (own, memory) = (Vec::from_iter(way_in.iter().flat_map(Invitation::targets)), Memory::cached(folder));
    let others = memory.peers();
    files.catch_up(&own, &others).await?;
    members.until_asked().await;
    let (mut list, is_whole) = MemberList::read(&list_file)?;
    if !is_whole {
        output.warn(format_args!(
            "{} was lost or damaged, so names may be missing here; those people stay members, and `remove --unlisted` \
             takes their names. Whoever was removed stays out, unless they were added again",
            list_file.display()
        ));
    }
    let save = |list: &mut MemberList| {
        (list.removals, list.may_lack_removals) = (members.removals(), !members.is_current());
        let is_damaged = !is_whole && list_file.exists();
        let kept = if is_damaged {
            relay_disk::keep_copy(&list_file, &list_file.with_extension("old"))
        } else {
            Ok(())
        };
        kept.and_then(|()| list.write(&list_file))
            .with_context(|| format!("cannot write {}", list_file.display()))
    };
    list.catch_up(members.removals(), is_whole);
    let others = Vec::from_iter(others.iter().map(JoinTarget::from));

    match action {
        Action::List => {
            // What it has learned is worth keeping, but a disk that cannot be written can still be listed.
            let _ = save(&mut list);
            show(&list, output)
        }
        Action::Add { names } => {
            let advice = "the swarm's address is not known; start `relay serve --members` again";
            let way_in = way_in.ok_or(BadInput(advice.into()))?;
            let mut passes = Vec::new();
            for name in names {
                ensure!(
                    !list.is_member(&name),
                    BadInput(format!(
                        "`{name}` is a member already; choose another name, or remove this one and add it again"
                    ))
                );
                let pass = members.invite(name.clone())?;
                list.invited
                    .insert(name.clone(), Invited { made_ms: unix_ms(), follows_ms: pass.follows_ms() });
                list.in_doubt.remove(&name);
                passes.push((name, pass));
            }
            let mut peers = members.greet_all(&others).await;
            // A friend elsewhere would look for such a peer on their own machine.
            let is_local = way_in.is_on_loopback();
            peers.retain(|peer| is_local || !peer.ip().is_loopback());
            let peers = best_ways_in(peers);
            save(&mut list)?;
            for (name, pass) in passes {
                let invitation = way_in.for_member(pass, &peers).to_string();
                output.text(format_args!("{invitation}\n"))?;
                output.event(&Event::Invitation { invitation, member: Some(name.to_string()) })?;
            }
            output.note("An invitation is one person's secret, for all their machines: RELAY_JOIN=INVITATION relay serve");
            if is_local && peers.iter().all(|peer| peer.ip().is_loopback()) {
                output.warn(
                    "the founder's peer has only a loopback address, so these invitations work on this machine alone; \
                     once it has another, join by RELAY_JOIN=INVITATION,ADDRESS",
                );
            }
            Ok(())
        }
        Action::Remove { names, unlisted } => {
            for name in &names {
                ensure!(
                    unlisted || list.invited.contains_key(name) || list.removal_of(name).is_some(),
                    BadInput(format!(
                        "`{name}` is not in `relay members list`; if that has lost the name, give --unlisted"
                    ))
                );
                members.remove(name.clone(), list.invited.get(name).map_or(0, |it| it.follows_ms))?;
                list.in_doubt.remove(name);
            }
            // A full disk must not keep the swarm from hearing of it.
            let saved = save(&mut list);
            files.merge();
            let (own, others) = tokio::join!(members.greet_all(&own), members.greet_all(&others));
            saved?;
            let told = own.len().min(1) + others.len();
            if told == 0 {
                output.warn("no peer answered, so the swarm hears of this when the founder's next meets one");
            } else if others.is_empty() && list.invited.keys().any(|name| list.is_member(name)) {
                output.warn(
                    "only the founder's own peer answered; if it lacks the other members' peers, as after a restore on \
                     another machine, they hear of this once you start it with --join and one of their addresses",
                );
            }
            for name in names {
                output.text(format_args!(
                    "removed {name}; told {}, and they tell the rest\n",
                    count(told, "peer")
                ))?;
                output.event(&Event::Removed { member: name.to_string(), told })?;
            }
            Ok(())
        }
    }
}

/// A peer in the founder's home is of no use to a friend elsewhere, and those at one address go off together.
fn best_ways_in(mut peers: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut seen = BTreeSet::new();
    peers.sort_by_cached_key(|peer| {
        (peer.ip().is_loopback(), is_private_ip(peer.ip()), !seen.insert(peer.ip()))
    });
    peers.truncate(MOST_OTHER_PEERS);
    peers
}

fn unix_ms() -> u64 {
    relay_clock::unix_time().as_millis() as u64
}

fn show(list: &MemberList, output: Output) -> anyhow::Result<()> {
    let mut names = Vec::from_iter(list.invited.keys().chain(list.removals.iter().map(|it| &it.name)));
    names.sort();
    names.dedup();
    let day = |ms: Option<u64>| {
        // A damaged file may have any number, and the calendar ends in the year 9999.
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(ms.filter(|&ms| ms < 1 << 47)?);
        Some(date(time))
    };
    let mut lines = vec![["member", "invited", "removed"].map(String::from)];
    for name in names {
        let invited_ms = list.invited.get(name).map(|it| it.made_ms);
        let removed_ms = list.removal_of(name).filter(|_| !list.is_member(name)).map(|it| it.removed_ms);
        let is_in_doubt = removed_ms.is_some() && list.in_doubt.contains(name);
        if is_in_doubt {
            output.warn(format_args!(
                "`{name}` was removed after this list was backed up, and may have been added again; to be sure that they are \
                 out, remove them again"
            ));
        }
        let removed_ms = removed_ms.filter(|_| !is_in_doubt);
        output.event(&Event::Member { member: name.to_string(), invited_ms, removed_ms })?;
        lines.push([
            name.to_string(),
            day(invited_ms).unwrap_or("?".into()),
            day(removed_ms).unwrap_or(if is_in_doubt { "?" } else { "-" }.into()),
        ]);
    }
    Ok(output.text(table(&lines, 3))?)
}

impl Founded {
    fn find(data: Option<PathBuf>) -> anyhow::Result<Founded> {
        let folders = data.map_or_else(|| founder::folders().collect(), |data| vec![data]);
        let mut found = Vec::from_iter(folders.into_iter().filter_map(Founded::in_folder));
        if found.len() > 1 {
            let folders = Vec::from_iter(found.iter().map(|it| it.folder.display().to_string())).join(" or ");
            bail!(BadInput(format!("you have founded several swarms; give --data {folders}")));
        }
        let advice = "no swarm with members was founded here, or its key is damaged; found one with \
                      `relay serve --members`, or give that command's --data";
        Ok(found.pop().ok_or(BadInput(advice.into()))?)
    }

    fn in_folder(folder: PathBuf) -> Option<Founded> {
        let key_file = founder::kept_key_file(&folder, &Memory::cached(folder.clone()).label()?)?;
        let key = SwarmKey::load(&key_file).ok()?;
        let files = MemberFiles::of(key, Some(&key_file), Some(&folder))?;
        Some(Founded {
            members: key.members()?,
            files,
            list_file: MemberList::beside(&key_file, key),
            folder,
        })
    }
}

/// Keeps a founder's `way_in`, which lets nobody in, for the invitations that are to be made of it.
pub fn keep_way_in(way_in: &Invitation, node: &NodeOptions, key_file: Option<&Path>, output: Output) {
    let Some((key, key_file)) = node.key.zip(key_file) else { return };
    let file = address_file(&MemberList::beside(key_file, key));
    if let Err(error) = relay_disk::update(&file, way_in.to_string().as_bytes(), Readers::Keeper) {
        output.warn(format_args!(
            "cannot write {}, so invitations may name an old address: {error}",
            file.display()
        ));
    }
}

fn address_file(list_file: &Path) -> PathBuf {
    list_file.with_extension("address")
}

/// Says whenever a peer begins or ceases to wait for word of removals. It ends only if the output is closed.
pub async fn tell_waits(members: Option<&Members>, output: Output) -> std::io::Result<()> {
    let Some(members) = members else { return std::future::pending().await };
    let mut was_current = true;
    loop {
        members.until_asked().await;
        match (std::mem::replace(&mut was_current, members.is_current()), was_current) {
            (true, false) => {
                output.event(&Event::CatchingUp)?;
                output.warn(
                    "this peer serves nobody until the founder, or two other members, have told it who was removed \
                     while it was away; if you know that nobody was, give --assume-current",
                );
            }
            (false, true) => output.note("this peer now knows who has been removed, and serves"),
            _ => {}
        }
        tokio::time::sleep(crate::serve::REVIEW_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_invitation_names_peers_that_a_friend_can_dial_before_those_at_home() {
        let sockets = |text: &str| Vec::from_iter(text.split(' ').map(|it| it.parse().unwrap()));
        let latest =
            "192.168.0.3:1 192.168.0.4:1 192.168.0.5:1 192.0.2.1:1 192.0.2.1:2 192.0.2.1:3 192.0.2.2:1";
        assert_eq!(best_ways_in(sockets(latest)), sockets("192.0.2.1:1 192.0.2.2:1 192.0.2.1:2"));
    }
}
