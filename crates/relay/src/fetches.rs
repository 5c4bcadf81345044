//! Shows how fetching weights goes: a bar on a terminal, and plain lines or events elsewhere.

use std::io;
use std::pin::pin;

use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use relay_net::{FetchEvent, NodeOptions};
use tokio::sync::mpsc;

use crate::output::{Event, Output};

const LAYOUT: &str =
    "{wide_bar} {decimal_bytes} of {decimal_total_bytes}, {decimal_bytes_per_sec}, {eta} left";

pub struct Fetches {
    events: mpsc::Receiver<FetchEvent>,
    output: Output,
    bar: ProgressBar,
}

impl Fetches {
    /// Listens to the node that `options` will start.
    pub fn of(options: &mut NodeOptions, output: Output) -> Fetches {
        let (listener, events) = mpsc::channel(1024);
        options.fetches = Some(listener);
        Fetches { events, output, bar: ProgressBar::hidden() }
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> FetchEvent {
        match self.events.recv().await {
            Some(event) => event,
            None => std::future::pending().await,
        }
    }

    pub async fn show_during<T>(&mut self, work: impl Future<Output = T>) -> io::Result<T> {
        let mut work = pin!(work);
        let result = loop {
            tokio::select! {
                event = self.next() => self.show(event)?,
                result = &mut work => break result,
            }
        };
        while let Ok(event) = self.events.try_recv() {
            self.show(event)?;
        }
        Ok(result)
    }

    pub fn show(&mut self, event: FetchEvent) -> io::Result<()> {
        let output = self.output;
        match event {
            FetchEvent::Incomplete(part) => {
                output.note(format_args!("the copy of {part} on disk is unfinished or damaged"));
                output.event(&Event::Incomplete { part: part.to_string() })
            }
            FetchEvent::Waiting(part) => {
                self.bar.suspend(|| output.note(format_args!("waiting for a peer that has {part}")));
                output.event(&Event::Waiting { part: part.to_string() })
            }
            FetchEvent::Progress { bytes, total_bytes } => {
                if bytes == 0 {
                    output.note(format_args!("fetching {} of weights", ByteSize(total_bytes).display().si()));
                    self.bar = bar(total_bytes, output);
                }
                self.bar.set_position(bytes);
                if bytes == total_bytes {
                    self.bar.finish_and_clear();
                }
                output.event(&Event::Fetching { bytes, total_bytes })
            }
        }
    }
}

/// A progress bar for so many bytes.
pub fn bar(total_bytes: u64, output: Output) -> ProgressBar {
    let bar = if output.quiet { ProgressBar::hidden() } else { ProgressBar::new(total_bytes) };
    bar.with_style(ProgressStyle::with_template(LAYOUT).expect("it is well formed"))
}
