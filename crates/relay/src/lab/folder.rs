//! The files of a run.

use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, bail};
use relay_disk::{Draft, Readers};
use relay_lab::history::History;
use relay_lab::hosts::Hosts;
use relay_lab::scenario::Scenario;

use crate::failure::BadInput;

const SCENARIO: &str = "scenario.toml";
const HISTORY: &str = "history.jsonl";
const REPORT: &str = "report.html";

pub struct Folder(pub PathBuf);

impl Folder {
    /// Makes `dir` the folder of a run of `scenario`, with nothing left of an earlier run. Other files stay.
    pub fn begin(dir: &Path, scenario: &Scenario) -> anyhow::Result<Folder> {
        let (folder, exists) = (Folder(dir.into()), |name: &&str| dir.join(name).symlink_metadata().is_ok());
        if let Some(name) = [SCENARIO, HISTORY, REPORT].into_iter().find(exists)
            && !folder.is_of_a_run()
        {
            let path = dir.join(name);
            bail!(BadInput(format!(
                "{} is not as a run left it; move it, or choose another --out",
                path.display()
            )));
        }
        relay_disk::create_folder(dir, Readers::Usual)
            .with_context(|| format!("cannot create {}", dir.display()))?;
        // Before anything is deleted, in case the disk is full.
        let draft = Draft::of(&dir.join(SCENARIO), scenario.to_toml().as_bytes(), Readers::Usual);
        let draft = draft.with_context(|| format!("cannot write to {}", dir.display()))?;
        for name in [HISTORY, REPORT].into_iter().filter(exists) {
            folder.write(name, relay_disk::remove)?;
        }
        folder.write(SCENARIO, |_| draft.replace())?;
        Ok(folder)
    }

    /// A run spells out every setting, and writes no comments. A person does otherwise.
    fn is_of_a_run(&self) -> bool {
        self.read_scenario()
            .is_ok_and(|it| relay_disk::holds(&self.0.join(SCENARIO), it.to_toml().as_bytes()))
    }

    pub fn read_scenario(&self) -> Result<Scenario, BadInput> {
        read_scenario(&self.0.join(SCENARIO), &[])
    }

    pub fn read(&self) -> Result<(Scenario, History), BadInput> {
        let scenario = self.read_scenario()?;
        let path = self.0.join(HISTORY);
        Ok((scenario, History::read(&path).map_err(|error| bad_file(&path, error))?))
    }

    pub fn write_history(&self, history: &History) -> anyhow::Result<PathBuf> {
        self.write(HISTORY, |path| {
            let mut file = BufWriter::new(Draft::new(path, Readers::Usual)?);
            history.write_to(&mut file)?;
            file.into_inner()?.replace()
        })
    }

    pub fn write_report(&self, html: &str) -> anyhow::Result<PathBuf> {
        self.write(REPORT, |path| relay_disk::replace(path, html.as_bytes(), Readers::Usual))
    }

    fn write(&self, name: &str, how: impl FnOnce(&Path) -> io::Result<()>) -> anyhow::Result<PathBuf> {
        let path = self.0.join(name);
        how(&path).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }
}

pub fn read_scenario(path: &Path, settings: &[String]) -> Result<Scenario, BadInput> {
    Scenario::read(path, settings).map_err(|error| bad_file(path, error))
}

pub fn read_hosts(path: &Path, scenario: &Scenario) -> Result<Hosts, BadInput> {
    let text = fs::read_to_string(path).map_err(|error| bad_file(path, error))?;
    Hosts::parse(&text, scenario).map_err(|error| bad_file(path, error))
}

pub fn bad_file(path: &Path, error: impl Into<anyhow::Error>) -> BadInput {
    BadInput(format!("{}: {:#}", path.display(), error.into()))
}
