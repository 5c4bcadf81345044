//! Tells a volunteer what their machine has done for the swarm.

use std::io;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use indicatif::HumanDuration;
use relay_net::Report;

use crate::output::{Event, Output, count, ends};

pub struct Contribution {
    every: Duration,
    output: Output,
    started: Instant,
    told: Instant,
    latest: Option<Report>,
}

impl Contribution {
    pub fn new(every: Duration, output: Output) -> Contribution {
        Contribution { every, output, started: Instant::now(), told: Instant::now(), latest: None }
    }

    /// Keeps `report` for the next telling.
    pub fn note(&mut self, report: Report) {
        self.latest = Some(report);
    }

    /// Tells of `report` if it is time to. A peer that is still joining or loading has nothing to tell.
    pub fn update(&mut self, report: Report) -> io::Result<()> {
        let has_begun = !report.advert.state.is_loading();
        self.note(report);
        if has_begun && self.told.elapsed() >= self.every { self.tell() } else { Ok(()) }
    }

    pub fn tell(&mut self) -> io::Result<()> {
        let Some(Report { advert, about, tally, given_bytes, .. }) = &self.latest else { return Ok(()) };
        self.told = Instant::now();
        let now = match advert.span {
            span if span.is_empty() => String::new(),
            span => format!("blocks {span}, {} now; ", count(advert.load.sessions, "session")),
        };
        let size = |bytes| ByteSize(bytes).display().si();
        let in_all = match (about.block_positions, about.given_bytes) {
            (passes, bytes) if passes <= tally.block_positions && bytes <= *given_bytes => String::new(),
            (passes, bytes) => format!("; with earlier runs, {} and {}", count(passes, "time"), size(bytes)),
        };
        self.output.note(format_args!(
            "{now}in {}, passed a token through a block {} and shared {} of weights{in_all}",
            HumanDuration(self.started.elapsed()),
            count(tally.block_positions, "time"),
            size(*given_bytes),
        ));
        self.output.event(&Event::Contribution {
            blocks: ends(advert.span),
            hops: advert.load.sessions,
            block_positions: about.block_positions,
            given_bytes: about.given_bytes,
        })
    }
}
