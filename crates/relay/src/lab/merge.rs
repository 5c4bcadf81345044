//! `relay lab merge`.

use std::path::PathBuf;

use relay_lab::history::{Cut, Ms};
use relay_lab::hosts::{Merged, Record, merge};

use super::check::{SHOWN_OF_EACH_PROMISE, judge};
use super::folder::Folder;
use crate::failure::BadInput;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `relay lab run --hosts` wrote on each host
    #[arg(required = true)]
    parts: Vec<PathBuf>,
    /// Where to write scenario.toml, history.jsonl and report.html
    #[arg(long, value_name = "DIR", env = "RELAY_OUT")]
    out: PathBuf,
    /// A region was cut off from the others, in seconds from time 0, as in asia=100..130; may repeat
    #[arg(long, value_name = "REGION=FROM..UNTIL", value_parser = parse_cut)]
    cut: Vec<Cut>,
}

pub fn run(Args { parts, out, cut: cuts }: Args, output: Output) -> anyhow::Result<bool> {
    let scenario = Folder(parts[0].clone()).read_scenario()?;
    for dir in &parts {
        if Folder(dir.clone()).read_scenario()? != scenario {
            Err(BadInput(format!("{} and {} ran different scenarios", parts[0].display(), dir.display())))?;
        }
    }
    let mut regions = cuts.iter().flat_map(|cut| &cut.regions);
    if let Some(region) = regions.find(|region| !scenario.network.regions.contains(region)) {
        Err(BadInput(format!("--cut: the scenario has no region `{region}`")))?;
    }
    let records = parts.iter().map(|dir| Record::read(dir)).collect::<Result<_, _>>();
    let Merged { mut history, usage } =
        records.and_then(merge).map_err(|error| BadInput(error.to_string()))?;
    usage.iter().for_each(|host| output.note(host));
    history.cuts = cuts;

    let folder = Folder::begin(&out, &scenario)?;
    folder.write_history(&history)?;
    judge(&scenario, &history, Some(&folder), SHOWN_OF_EACH_PROMISE, output)
}

fn parse_cut(text: &str) -> Result<Cut, &'static str> {
    let ms = |seconds: &str| Some((seconds.parse::<f64>().ok()? * 1e3) as Ms);
    let parse = || {
        let (region, period) = text.split_once('=')?;
        let (from, until) = period.split_once("..")?;
        let (ms, until_ms, regions) = (ms(from)?, ms(until)?, vec![region.into()]);
        let cut = Cut { ms, until_ms, regions, peers: Vec::new(), spared: Vec::new(), one_way: false };
        (ms < until_ms).then_some(cut)
    };
    parse().ok_or("expected REGION=FROM..UNTIL, as in asia=100..130")
}
