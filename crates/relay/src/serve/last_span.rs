//! The note of the blocks that a peer served last. A disk with more weights than one span's does not tell which those were.
//!
//! It is only a hint, so a note that is damaged or cannot be written stops nothing.

use std::fs;
use std::path::{Path, PathBuf};

use relay_disk::Readers;
use relay_protocol::Span;
use tokio::task::spawn_blocking;

pub struct LastSpan(PathBuf);

impl LastSpan {
    pub fn in_folder(dir: &Path) -> LastSpan {
        LastSpan(dir.join("relay-span"))
    }

    pub fn load(&self) -> Option<Span> {
        fs::read_to_string(&self.0).ok()?.trim().parse().ok()
    }

    pub async fn save(&self, span: Span) {
        let path = self.0.clone();
        let save = move || relay_disk::update(&path, format!("{span}\n").as_bytes(), Readers::Usual);
        if let Ok(Err(error)) = spawn_blocking(save).await {
            tracing::info!("cannot note this peer's blocks in {}: {error}", self.0.display());
        }
    }
}
