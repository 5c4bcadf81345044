//! Everything that reads a stranger's bytes, as targets for a coverage-guided fuzzer.
//!
//! Any bytes are an input to any target, so a corpus stays valid when a message or a format changes: it only
//! reaches less. `scripts/fuzz` grows the corpora, and `cargo test` replays them.
//!
//! ```
//! relay_fuzz::Target::named("frames").unwrap().run(b"anything");
//! ```

mod checkpoints;
mod swarm;

/// Each target, and the MiB that one input may make it hold at once. A swarm holds each of its nodes to a limit instead.
pub const TARGETS: [Target; 11] = [
    Target { name: "frames", feed: relay_net::fuzz::frames, most_mib: Some(2) },
    Target { name: "addresses", feed: relay_net::fuzz::addresses, most_mib: Some(1) },
    Target { name: "noise", feed: relay_net::fuzz::noise, most_mib: Some(2) },
    Target { name: "yamux", feed: relay_net::fuzz::yamux, most_mib: Some(16) },
    Target { name: "dht", feed: relay_net::fuzz::dht, most_mib: Some(4) },
    Target { name: "gguf", feed: checkpoints::gguf, most_mib: Some(32) },
    Target { name: "folder", feed: checkpoints::folder, most_mib: Some(32) },
    Target { name: "manifest", feed: checkpoints::manifest, most_mib: Some(80) },
    Target { name: "http", feed: http, most_mib: Some(8) },
    Target { name: "peer", feed: swarm::attack_peers, most_mib: None },
    Target { name: "client", feed: swarm::attack_clients, most_mib: None },
];

/// Something that takes hostile input.
#[derive(Clone, Copy)]
pub struct Target {
    /// Also the name of its corpus.
    pub name: &'static str,
    feed: fn(&[u8]),
    most_mib: Option<u64>,
}

impl Target {
    /// The target of that name.
    pub fn named(name: &str) -> Option<Target> {
        TARGETS.into_iter().find(|target| target.name == name)
    }

    /// Panics if `input` shows a bug, or takes too much memory.
    pub fn run(&self, input: &[u8]) {
        let held = allocation_counter::measure(|| (self.feed)(input)).bytes_max;
        assert!(
            self.most_mib.is_none_or(|most| held <= most << 20),
            "{} bytes of input took {held} of memory",
            input.len()
        );
    }
}

fn http(input: &[u8]) {
    relay_gateway::fuzz::request(input, &checkpoints::CHAT_MODEL);
}
