//! `history.jsonl`.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use rayon::prelude::*;

use super::{History, Line};

/// Why a history could not be read.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    /// The file is at fault.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A line is.
    #[error("line {number}: {problem}")]
    Line {
        /// Counts from 1.
        number: usize,
        /// What is wrong with it.
        problem: serde_json::Error,
    },
    /// It does not say what was run.
    #[error("the first line must have the type `run`")]
    NoRun,
}

impl History {
    /// Reads a file of JSON lines.
    pub fn read(path: &Path) -> Result<History, HistoryError> {
        History::parse(&fs::read_to_string(path)?)
    }

    /// Reads JSON lines, passing over types and fields that it does not know.
    pub fn parse(text: &str) -> Result<History, HistoryError> {
        let texts: Vec<_> = (1..).zip(text.lines()).filter(|(_, text)| !text.trim().is_empty()).collect();
        let lines: Vec<Line> = texts
            .into_par_iter()
            .map(|(number, text)| {
                serde_json::from_str(text).map_err(|problem| HistoryError::Line { number, problem })
            })
            .collect::<Result<_, _>>()?;
        let mut lines = lines.into_iter();
        let Some(Line::Run(run)) = lines.next() else { return Err(HistoryError::NoRun) };
        let mut history = History::new(run);
        lines.for_each(|line| history.push(line));
        Ok(history)
    }

    /// Writes JSON lines. Equal histories give equal bytes.
    pub fn write_to(&self, mut out: impl Write) -> io::Result<()> {
        let lines = std::iter::once(Line::Run(self.run.clone()))
            .chain(self.peers.iter().cloned().map(Line::Peer))
            .chain(self.cuts.iter().cloned().map(Line::Cut))
            .chain(self.faults.iter().cloned().map(Line::Fault))
            .chain(self.sessions.iter().cloned().map(Line::Session))
            .chain(self.stocks.iter().copied().map(Line::Stock))
            .chain(self.shortages.iter().cloned().map(Line::Shortage))
            .chain(self.upkeep.iter().cloned().map(Line::Upkeep));
        for line in lines {
            serde_json::to_writer(&mut out, &line)?;
            out.write_all(b"\n")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The example in `docs/SCENARIOS.md`, and a fault.
    const EXAMPLE: &str = r#"{"type":"run","model":"seeded:96","mode":"processes","seed":1,"end_ms":360000,"late_p99_ms":1.2}
{"type":"peer","ms":-4200,"peer":"p17","class":"desktop","region":"europe","state":"serving","blocks":[40,48]}
{"type":"cut","ms":100000,"until_ms":130000,"peers":["p17"],"regions":[],"one_way":false}
{"type":"fault","ms":5,"until_ms":9,"peer":"p17","kind":"slow","factor":2.5}
{"type":"session","id":"s9","client":"c3","region":"asia","prompt":[5,80,3],"seed":77,"temperature":0.8,"max_tokens":2,"asked_ms":91000,"tokens":[[0,14,92400],[1,201,92700]],"notices":[{"ms":92500,"kind":"stalled","reason":"repairing"}],"routes":[{"ms":91500,"chain":[["p2",0,8],["p17",8,96]]}],"digest":"9f2c","end":"done","ended_ms":92700}
"#;

    #[test]
    fn the_documented_lines_are_written_as_they_were_read() {
        let mut written = Vec::new();
        History::parse(EXAMPLE).unwrap().write_to(&mut written).unwrap();
        assert_eq!(String::from_utf8(written).unwrap(), EXAMPLE);
    }

    #[test]
    fn more_fields_and_types_may_be_added() {
        let extended = EXAMPLE.replace(r#""seed""#, r#""mood":1,"seed""#) + r#"{"type":"weather","ms":3}"#;
        assert_eq!(History::parse(&extended).unwrap(), History::parse(EXAMPLE).unwrap());
    }

    #[test]
    fn a_bad_line_is_named() {
        let error = History::parse(&EXAMPLE.replace("until_ms\":13", "til\":13")).unwrap_err();
        assert!(error.to_string().starts_with("line 3: missing field `until_ms`"), "{error}");
    }
}
