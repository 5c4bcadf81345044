//! A founder's swarm is private, has a key of its own, and is the same swarm after a restart.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use data_encoding::BASE32_NOPAD;
use relay_net::{Identity, SwarmKey, peer_name};

use crate::harness::{Machine, Node, Swarm};
use crate::tiny::Gguf;

const HERE: &str = "--span 0 --listen 127.0.0.1:0";

/// `None` if it is to a public swarm.
fn key_of(invitation: &str) -> Option<[u8; 32]> {
    let bytes = BASE32_NOPAD.decode(invitation["relay1".len()..].to_uppercase().as_bytes()).unwrap();
    (bytes[0] == 0).then(|| bytes[1..33].try_into().unwrap())
}

/// The identity and the key that these flags lead to.
fn found(machine: &Machine, args: &str) -> (String, [u8; 32]) {
    let (node, invitation) = machine.invite(&format!("{HERE} {args}"));
    (node.peer, key_of(&invitation).expect("the swarm is private"))
}

fn only_folder_in(folder: &Path) -> PathBuf {
    let [only] = Vec::from_iter(fs::read_dir(folder).unwrap()).try_into().unwrap();
    only.unwrap().path()
}

#[test]
fn a_former_volunteer_founds_a_private_swarm() {
    let (ada, public) = (Machine::new(), Swarm::new());
    drop(ada.serve(&format!("--join {} --span 0 --data own", public.join)));
    let first = found(&ada, "--model seeded:2 --data own");
    assert_eq!(found(&ada, "--model seeded:2 --data own"), first);
    assert_eq!(found(&ada, "--data own"), first);
}

#[test]
fn each_model_has_a_key_of_its_own_and_keeps_it() {
    for data in ["", "--data own"] {
        let ada = Machine::new();
        let key = |blocks| found(&ada, &format!("--model seeded:{blocks} {data}")).1;
        let keys = [2, 3].map(key);
        assert_ne!(keys[0], keys[1]);
        assert_eq!([2, 3].map(key), keys);
    }
}

#[test]
fn two_swarms_run_side_by_side_but_not_one_twice() {
    let ada = Machine::new();
    let [(_first, one), (_second, other)] =
        ["--model seeded:2", ""].map(|it| ada.invite(&format!("{HERE} {it}")));
    assert_ne!(key_of(&one), key_of(&other));
    ada.run(&format!("serve --invite {HERE} --model seeded:2")).expect_error(2, &["another peer", "--data"]);
}

#[test]
fn the_cache_may_be_deleted_and_keys_that_an_earlier_release_left_there_are_kept() {
    let ada = Machine::new();
    let (peer, key) = found(&ada, "--model seeded:2 --data cache/relay");
    // Earlier releases had no such file.
    fs::remove_file(ada.path("cache/relay/swarm.key.model")).unwrap();

    assert_ne!(found(&ada, "--model seeded:3").1, key);
    assert_eq!(found(&ada, "--model seeded:2"), (peer.clone(), key));
    fs::remove_dir_all(ada.path("cache")).unwrap();
    assert_eq!(found(&ada, "--model seeded:2"), (peer, key));
}

#[test]
fn an_old_key_that_was_deleted_to_shut_somebody_out_does_not_come_back() {
    let ada = Machine::new();
    let identity = Identity::load_or_create(&ada.path("cache/relay")).unwrap();
    let old = SwarmKey::create(&ada.path("cache/relay/swarm.key")).unwrap().to_bytes();
    assert_eq!(found(&ada, "--model seeded:2"), (peer_name(identity.id()), old));

    fs::remove_file(only_folder_in(&ada.path("state/relay/founded")).join("swarm.key")).unwrap();
    assert_ne!(found(&ada, "--model seeded:2").1, old);
}

#[test]
fn a_founder_whose_file_is_damaged_refuses_until_it_is_restored_or_the_change_is_meant() {
    for flags in ["--data own", "--invite"] {
        let ada = Machine::new();
        let file = Gguf::tiny(2).write(&ada.path(""), "tiny.gguf");
        let (command, whole) = (format!("serve {HERE} {flags} --model tiny.gguf"), fs::read(&file).unwrap());
        let first = Node::of(ada.run(&command)).peer;
        let mut damaged = whole.clone();
        damaged[whole.len() / 2] ^= 1;

        fs::write(&file, &damaged).unwrap();
        ada.run(&command).expect_error(2, &["tiny.gguf", "damaged", "swarm.json"]);
        if flags != "--invite" {
            let without_model = ada.serve(&format!("{HERE} {flags}"));
            assert!(without_model.process.stderr().contains("tiny.gguf is no longer the model"));
        }
        fs::write(&file, whole).unwrap();
        assert_eq!(Node::of(ada.run(&command)).peer, first);

        fs::write(&file, damaged).unwrap();
        let is_own = ada.path("own").exists();
        let folder = if is_own { ada.path("own") } else { only_folder_in(&ada.path("state/relay/founded")) };
        fs::remove_file(folder.join("swarm.json")).unwrap();
        Node::of(ada.run(&command));
    }
}

#[test]
fn an_old_key_of_the_test_model_opens_no_other_swarm() {
    let ada = Machine::new();
    fs::create_dir_all(ada.path("cache/relay")).unwrap();
    let old = SwarmKey::create(&ada.path("cache/relay/swarm.key")).unwrap().to_bytes();
    assert_ne!(found(&ada, "--model seeded:2").1, old);
    assert_eq!(found(&ada, "").1, old);
}

#[test]
fn an_old_key_goes_to_one_of_the_founders_who_start_at_once() {
    let ada = Machine::new();
    Identity::load_or_create(&ada.path("cache/relay")).unwrap();
    let old = SwarmKey::create(&ada.path("cache/relay/swarm.key")).unwrap().to_bytes();
    let mut founders = [2, 3, 4].map(|it| ada.run(&format!("serve --invite {HERE} --model seeded:{it}")));
    let keys = founders.each_mut().map(|it| key_of(it.until_event("invitation").text("invitation")));
    assert_eq!(keys.iter().filter(|&&key| key == Some(old)).count(), 1);
}

#[test]
fn a_former_member_does_not_found_her_swarm_with_the_key_that_she_was_given() {
    let (ada, ben) = (Machine::new(), Machine::new());
    fs::create_dir(ada.path("own")).unwrap();
    let theirs = SwarmKey::create(&ada.path("own/swarm.key")).unwrap().to_bytes();
    let (_founder, invitation) =
        ben.invite(&format!("{HERE} --model seeded:3 --swarm-key {}", ada.path("own/swarm.key").display()));
    drop(ada.serve(&format!("{invitation} {HERE} --data own")));
    assert_ne!(found(&ada, "--model seeded:2 --data own").1, theirs);
}

#[test]
fn a_founder_who_has_once_come_back_by_a_friend_s_invitation_still_has_her_key() {
    let (ada, ben, flags) = (Machine::new(), Machine::new(), "--model seeded:2 --data own");
    let (founder, hers) = ada.invite(&format!("{HERE} {flags}"));
    let (_member, his) = ben.invite(&format!("{hers} {HERE}"));
    let first = (founder.peer.clone(), key_of(&hers).unwrap());
    drop(founder);
    drop(ada.serve(&format!("{his} {HERE} --data own")));
    assert_eq!(found(&ada, flags), first);
}

#[test]
fn a_former_founder_who_has_joined_another_s_swarm_is_not_given_her_old_key_for_it() {
    let (ada, ben, flags) = (Machine::new(), Machine::new(), "--model seeded:2 --data own");
    let first = found(&ada, flags);
    let (_founder, his) = ben.invite(&format!("{HERE} {flags}"));
    drop(ada.serve(&format!("{his} {HERE} --data own")));
    for flags in [flags, "--data own"] {
        let outcome = ada.run(&format!("serve --invite {HERE} {flags}")).next_line().unwrap();
        assert!(outcome.is("error") && outcome.text("message").contains("belongs to a private swarm"));
    }
    fs::remove_file(ada.path("own/swarm.json")).unwrap();
    assert_eq!(found(&ada, flags), first);
}

#[test]
fn a_key_with_a_wrong_digit_is_refused_even_if_an_earlier_release_made_it() {
    let (ada, flags) = (Machine::new(), "--model seeded:2 --data own");
    let (first, file) = (found(&ada, flags), ada.path("own/swarm.key"));
    let whole = fs::read_to_string(&file).unwrap();
    let as_libp2p_writes_it: String = whole.split_inclusive('\n').take(3).collect();
    fs::write(&file, &as_libp2p_writes_it).unwrap();
    assert_eq!(found(&ada, flags), first);

    let mut damaged = fs::read(&file).unwrap();
    let digit = &mut damaged[as_libp2p_writes_it.len() - 2];
    *digit = if *digit == b'0' { b'1' } else { b'0' };
    fs::write(&file, damaged).unwrap();
    ada.run(&format!("serve --invite {HERE} {flags}")).expect_error(2, &["swarm.key", "restore"]);
    ada.run("status --join 127.0.0.1:1 --swarm-key own/swarm.key").expect_error(2, &["swarm.key", "damaged"]);
    fs::write(&file, whole).unwrap();
    assert_eq!(found(&ada, flags), first);
}

#[test]
fn damage_to_the_note_of_a_key_s_model_founds_no_other_swarm() {
    let (ada, flags) = (Machine::new(), "--model seeded:2 --data own");
    let (first, file) = (found(&ada, flags), ada.path("own/swarm.key.model"));
    // As earlier releases wrote it.
    fs::write(&file, "seeded-2").unwrap();
    assert_eq!(found(&ada, flags), first);

    let whole = fs::read(&file).unwrap();
    let flipped = |at: usize| [&whole[..at], &[whole[at] ^ 1], &whole[at + 1..]].concat();
    for damaged in (0..whole.len()).map(flipped).chain([Vec::new(), vec![0; whole.len()]]) {
        fs::write(&file, damaged).unwrap();
        let outcome = ada.run(&format!("serve --invite {HERE} {flags}")).next_line().unwrap();
        assert!(outcome.is("error") && outcome.text("message").contains("swarm.key.model is damaged"));
    }
    fs::remove_file(&file).unwrap();
    assert_eq!(found(&ada, flags), first);
}

#[test]
fn a_note_of_a_key_s_model_whose_lines_are_joined_by_a_letter_or_cut_short_is_refused() {
    let (ada, flags) = (Machine::new(), "--model seeded:2 --data own");
    let (first, file) = (found(&ada, flags), ada.path("own/swarm.key.model"));
    // One wrong bit makes a J of a line break.
    for damaged in ["seeded-2Jseeded-2\n", "seeded-", "see", "0123456789abcdef"] {
        fs::write(&file, damaged).unwrap();
        let outcome = ada.run(&format!("serve --invite {HERE} {flags}")).next_line().unwrap();
        assert!(
            outcome.is("error") && outcome.text("message").contains("swarm.key.model is damaged"),
            "{damaged}"
        );
    }
    fs::write(&file, "seeded-2\n").unwrap();
    assert_eq!(found(&ada, flags), first);
}

#[test]
fn a_note_that_is_cut_to_another_model_s_label_founds_no_other_swarm() {
    let (ada, flags) = (Machine::new(), "--model seeded:24 --data own");
    let (first, file) = (found(&ada, flags), ada.path("own/swarm.key.model"));
    fs::write(&file, "seeded-2").unwrap();
    let outcome = ada.run(&format!("serve --invite {HERE} {flags}")).next_line().unwrap();
    assert!(outcome.is("error") && outcome.text("message").contains("swarm.key.model is damaged"));
    fs::remove_file(&file).unwrap();
    assert_eq!(found(&ada, flags), first);
}

#[test]
fn a_note_with_a_wrong_digit_founds_no_other_swarm_and_gives_the_key_to_none() {
    let is_refused = |ada: &Machine, model: &str| {
        let mut command = ada.run(&format!("serve --invite {HERE} --model {model} --data own"));
        let outcome = command.next_line().unwrap();
        outcome.is("error") && outcome.text("message").contains("swarm.key.model is damaged")
    };
    for (model, has_run_another) in [("seeded:2", false), ("tiny.gguf", false), ("tiny.gguf", true)] {
        let (ada, flags) = (Machine::new(), format!("--model {model} --data own"));
        Gguf::tiny(2).write(&ada.path(""), "tiny.gguf");
        let (first, file) = (found(&ada, &flags), ada.path("own/swarm.key.model"));
        if has_run_another {
            found(&ada, "--model seeded:4 --data own");
        }
        let label = fs::read_to_string(&file).unwrap().lines().next().unwrap().to_owned();
        let wrong = format!("{}{}", &label[..label.len() - 1], if label.ends_with('3') { 2 } else { 3 });
        fs::write(&file, wrong).unwrap();
        assert!(is_refused(&ada, model));
        assert!(model != "seeded:2" || is_refused(&ada, "seeded:3"));
        fs::write(&file, label).unwrap();
        assert_eq!(found(&ada, &flags), first);
    }
}

#[test]
fn two_equal_lines_that_are_no_label_found_no_other_swarm() {
    let (ada, flags) = (Machine::new(), "--model seeded:2 --data own");
    found(&ada, flags);
    for damaged in ["\n\n", "seeded\nseeded\n"] {
        fs::write(ada.path("own/swarm.key.model"), damaged).unwrap();
        let outcome = ada.run(&format!("serve --invite {HERE} {flags}")).next_line().unwrap();
        assert!(outcome.is("error") && outcome.text("message").contains("swarm.key.model is damaged"));
    }
}

#[test]
fn another_program_s_file_is_not_replaced_by_the_note_of_a_key_s_model() {
    for foreign in ["my notes\n", "twice\ntwice\n", "0123456789abcdef0123456789abcdef\n"] {
        let ada = Machine::new();
        fs::write(ada.path("swarm.key.model"), foreign).unwrap();
        let outcome =
            ada.run(&format!("serve --invite {HERE} --model seeded:2 --data .")).next_line().unwrap();
        assert_eq!(fs::read_to_string(ada.path("swarm.key.model")).unwrap(), foreign);
        assert!(!outcome.is("error") || outcome.text("message").contains("another program's"));
    }
}

#[test]
fn an_identity_of_the_secret_alone_is_used_and_left_as_it_is() {
    let (ada, secret) = (Machine::new(), [7; 32]);
    fs::write(ada.path("identity.key"), secret).unwrap();
    for _ in 0..2 {
        assert_eq!(found(&ada, "--model seeded:2 --data .").0, peer_name(Identity::from_secret(secret).id()));
        assert_eq!(fs::read(ada.path("identity.key")).unwrap(), secret);
    }
}

#[test]
fn a_founder_who_comes_back_without_gossip_takes_the_blocks_that_nobody_holds() {
    let come_back = |(held, missing)| {
        let (ada, flags) = (Machine::new(), "--no-gossip --model seeded:8");
        let founder = ada.serve(&format!("{flags} --data own --span 0"));
        let mut member = ada.serve(&format!("{flags} --join {} --blocks {held}", founder.address));
        member.process.until_event("serving");
        let deadline = Instant::now() + Duration::from_secs(60);
        while !fs::metadata(ada.path("own/peers").join(&member.peer)).is_ok_and(|file| file.len() > 0) {
            assert!(Instant::now() < deadline, "the member was never remembered");
            thread::sleep(Duration::from_millis(20));
        }
        drop(founder);

        let mut founder = ada.serve(&format!("{flags} --data own --span 4"));
        founder.process.until_event("serving");
        let said = founder.process.stderr();
        assert!(said.contains(&format!("loading blocks {missing}")), "{said}");
    };
    // A blind choice is right half of the time.
    thread::scope(|scope| {
        for spans in [("0..4", "4..8"), ("4..8", "0..4")].repeat(3) {
            scope.spawn(move || come_back(spans));
        }
    });
}

#[test]
fn a_private_swarm_does_not_turn_public_when_its_pin_is_damaged() {
    let ada = Machine::new();
    found(&ada, "--model seeded:2 --data own");
    fs::write(ada.path("own/swarm.json"), "{").unwrap();
    ada.run("serve --model seeded:2 --data own").expect_error(2, &["swarm.json", "damaged"]);
}

#[test]
fn no_error_repeats_an_invitation() {
    let ada = Machine::new();
    let (_, invitation) = ada.invite(&format!("{HERE} --model seeded:2"));
    let (head, tail) = invitation.split_at(30);
    for args in [
        format!("status --join `{invitation}`"),
        format!("status --join {invitation}:"),
        format!("status --join {}", invitation.to_uppercase()),
        format!("status --join 127.0.0.1:1 --swarm-key {invitation}"),
        format!("chat {invitation} {invitation}"),
        format!("chat {head} {tail}"),
        format!("serve --model {invitation}"),
        format!("up {invitation}"),
        invitation.clone(),
    ] {
        let mut command = ada.run(&args);
        let said = format!("{:?}", command.expect_exit(2)) + &command.stderr();
        assert!(said.contains("error") && !said.to_lowercase().contains(&invitation[32..48]), "{said}");
    }
}

#[test]
fn a_founder_whose_file_is_now_refused_says_why() {
    let ada = Machine::new();
    let file = Gguf::tiny(2).write(&ada.path(""), "tiny.gguf");
    Node::of(ada.run(&format!("serve {HERE} --data own --model tiny.gguf")));
    fs::write(file, "something else").unwrap();
    let stderr = ada.serve(&format!("{HERE} --data own")).process.stderr();
    assert!(stderr.contains("tiny.gguf") && stderr.contains("no GGUF file"), "{stderr}");
}
