//! The files of a run.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Context;
use relay_lab::history::History;
use relay_lab::hosts::Hosts;
use relay_lab::scenario::Scenario;

use crate::failure::BadInput;

const SCENARIO: &str = "scenario.toml";
const HISTORY: &str = "history.jsonl";
const REPORT: &str = "report.html";

pub struct Folder(pub PathBuf);

impl Folder {
    /// Makes `dir` the folder of a run of `scenario`, with nothing left of an earlier run.
    pub fn begin(dir: &Path, scenario: &Scenario) -> anyhow::Result<Folder> {
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let folder = Folder(dir.into());
        for name in [HISTORY, REPORT].into_iter().filter(|name| dir.join(name).exists()) {
            folder.write(name, |path| fs::remove_file(path))?;
        }
        folder.write(SCENARIO, |path| fs::write(path, scenario.to_toml()))?;
        Ok(folder)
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
        self.write(HISTORY, |path| history.write(path))
    }

    pub fn write_report(&self, html: &str) -> anyhow::Result<PathBuf> {
        self.write(REPORT, |path| fs::write(path, html))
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
