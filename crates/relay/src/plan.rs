//! `relay plan`: whether a model fits some machines, and about how fast it will be. It reads no weights.

use std::str::FromStr;
use std::time::Duration;
use std::{fmt, iter};

use bytesize::ByteSize;
use relay_model::device::Room;
use relay_model::{Footprint, Model, ModelError, ModelSpec, Outline};
use relay_protocol::Holding;
use serde::Serialize;

use crate::device::{DeviceFlag, Work};
use crate::output::{Output, count, json_line};
use crate::serve::Allowance;
use crate::serve::budget::{Budget, Division, LEAST_POSITIONS, free_bytes, length, memory};

/// A shard has about so many peers.
const MOST_ALIKE: usize = 1024;

#[derive(clap::Args)]
pub struct Args {
    /// A .gguf file or a Hugging Face folder, by path or URL, or a Hugging Face name; only its header is read
    model: ModelSpec,
    /// What each machine would give to `relay serve --memory`, such as 24GB, or 12GB+64GB with a card; 20x10GB is twenty alike
    #[arg(value_name = "MEMORY", required = true, value_delimiter = ',')]
    memory: Vec<Alike>,
    /// The round trip between two of them, in milliseconds: about 1 in a house, and 30 across a country
    #[arg(long, env = "RELAY_RTT_MS", value_name = "MS", default_value_t = 30)]
    rtt_ms: u16,
    /// What each would give to `relay serve --cache-positions`: fewer leave room for more blocks
    #[arg(long, env = "RELAY_CACHE_POSITIONS", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    cache_positions: Option<u32>,
    #[command(flatten)]
    device: DeviceFlag,
}

/// Some machines that would give the same.
#[derive(Clone, Copy)]
struct Alike(usize, Allowance);

impl FromStr for Alike {
    type Err = String;

    fn from_str(text: &str) -> Result<Alike, String> {
        let (count, each) = text.split_once(['x', '×']).unwrap_or(("1", text));
        let count = count.parse().ok().filter(|count| (1..=MOST_ALIKE).contains(count));
        Ok(Alike(
            count.ok_or(format!("give a count from 1 to {MOST_ALIKE} before the x, as in 20x10GB"))?,
            each.parse()?,
        ))
    }
}

#[derive(Serialize)]
#[serde(tag = "event", rename = "plan")]
struct Plan {
    model: String,
    blocks: u16,
    machines: Vec<Machine>,
    #[serde(flatten)]
    fit: Fit,
    /// The memory that one more machine would need to complete the swarm.
    missing_bytes: u64,
    /// If it does not fit: the most positions of KV cache with which it would.
    fits_with_positions: Option<u32>,
    /// `None` if it does not fit, or if this machine has no room to time a block.
    speed: Option<Speed>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
struct Machine {
    memory_bytes: u64,
    card_bytes: Option<u64>,
    span: u16,
    /// So many blocks of its span lie there whole, and so many without their experts.
    on_card: u16,
    split: u16,
    cache_positions: u32,
}

#[derive(Debug, PartialEq, Serialize)]
struct Fit {
    fits: bool,
    unheld: u16,
    /// Whole chains beyond the first, no two of which share a machine.
    standbys: u32,
    /// Whether the others can hold all blocks without the largest machine.
    survives_any_loss: bool,
    /// The fewest machines that hold all blocks.
    hops: usize,
}

#[derive(Serialize)]
struct Speed {
    token_ms: f32,
    /// Of that, on the network.
    network_ms: f32,
    /// For each token of a prompt, with no overlap between the hops.
    prefill_ms: f32,
}

pub fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let model = match args.model {
        ModelSpec::Seeded(_) | ModelSpec::Hashed(_) | ModelSpec::Ragged(_) => Model::open(&args.model)?,
        _ => Outline::read(&args.model)?.into_sketch(),
    };
    let (footprint, blocks) = (model.footprint(), model.info().blocks);
    let on_gpu = model.shape().map(relay_gpu::Plan::new).filter(relay_gpu::Plan::takes_blocks);
    let machine = |given: Allowance, positions| {
        let alone = || Budget::new(Some(given), footprint.clone(), blocks, model.info().context);
        let with_card = on_gpu.as_ref().zip(given.card);
        let with_card =
            with_card.map(|(plan, card)| alone().with_gpus(vec![plan.memory(card)], |part| plan.takes(part)));
        // As `relay serve` does, it goes without a card that is too small.
        let budget = with_card.filter(|budget| budget.size(None, positions).is_ok()).unwrap_or_else(alone);
        let (holding, cache_positions) = budget.size(None, positions).unwrap_or((Holding::Any(0), 0));
        let (span, Division { whole: on_card, split, .. }) =
            (length(holding), budget.divide(holding, cache_positions));
        Machine { memory_bytes: given.own, card_bytes: given.card, span, on_card, split, cache_positions }
    };
    let machines_with = |positions| {
        Vec::from_iter(
            args.memory
                .iter()
                .flat_map(|&Alike(count, each)| iter::repeat_n(machine(each, positions), count)),
        )
    };
    let machines = machines_with(args.cache_positions);
    let wanted = args.cache_positions.unwrap_or(Footprint::useful_positions(model.info().context));
    let fit = Fit::of(machines.iter().map(|machine| machine.span).collect(), blocks);
    let missing_bytes = match fit.unheld {
        0 => 0,
        unheld => memory(&footprint, blocks, Holding::Any(unheld), wanted),
    };
    let holds_all = |&positions: &u32| {
        let spans = machines_with(Some(positions)).into_iter().map(|machine| u32::from(machine.span));
        spans.sum::<u32>() >= blocks.into()
    };
    let smaller =
        (1..=wanted.min(model.info().context) / LEAST_POSITIONS).map(|steps| steps * LEAST_POSITIONS);
    let fits_with_positions = smaller.rev().filter(|_| !fit.fits).find(holds_all);
    let can_time = fit.fits && 2 * footprint.block < free_bytes();
    if can_time {
        args.device.attach(&model, Work::BlocksAndHead, output)?;
    }
    // This machine is timed as the one with the longest span would divide its blocks.
    let longest =
        machines.iter().max_by_key(|machine| machine.span).filter(|machine| machine.card_bytes.is_some());
    if let Some((device, &Machine { span, on_card, split, .. })) = model.device().zip(longest) {
        device.spread(&[Room { whole: on_card, split }], span - on_card - split);
    }
    let speed = can_time.then(|| Speed::of(&model, fit.hops, args.rtt_ms.into())).transpose()?;
    let plan = Plan {
        model: model.info().name.clone(),
        blocks,
        machines,
        fit,
        missing_bytes,
        fits_with_positions,
        speed,
    };
    if output.json {
        json_line(&plan)?
    } else {
        output.text(&plan)?
    }
    Ok(())
}

impl Fit {
    fn of(mut spans: Vec<u16>, blocks: u16) -> Fit {
        spans.sort_unstable_by(|a, b| b.cmp(a));
        let (sum, all) =
            (|spans: &[u16]| spans.iter().copied().map(u32::from).sum::<u32>(), u32::from(blocks));
        Fit {
            fits: sum(&spans) >= all,
            unheld: all.saturating_sub(sum(&spans)) as u16,
            standbys: chains(dependable(&spans), blocks).saturating_sub(1),
            survives_any_loss: sum(&spans[1..]) >= all,
            hops: (1..spans.len()).find(|&hops| sum(&spans[..hops]) >= all).unwrap_or(spans.len()),
        }
    }
}

/// What placement is sure to make use of, if `spans` are sorted. Beyond 24 peers it does not search for the one way in
/// which unequal spans may fit, and so needs a block of each to spare.
fn dependable(spans: &[u16]) -> Vec<u16> {
    let spans = Vec::from_iter(spans.iter().copied().filter(|&span| span > 0));
    let spare = u16::from(spans.len() > 24 && spans.first() != spans.last());
    spans.iter().map(|span| span - spare).collect()
}

/// How many groups of machines can each hold all blocks. A span is consecutive, so what one chain has to spare is of
/// no use to another. Each chain takes the machines that waste least. That finds two chains wherever there are two, and
/// never more than there are.
fn chains(mut spans: Vec<u16>, blocks: u16) -> u32 {
    let (blocks, mut chains) = (usize::from(blocks), 0);
    loop {
        // For each sum of spans, the machine that first completed it. No span is longer than the model.
        let mut last_machine = vec![None; 2 * blocks];
        for (machine, span) in spans.iter().map(|&span| usize::from(span).min(blocks)).enumerate() {
            for sum in (0..blocks).rev().filter(|_| span > 0) {
                if sum == 0 || last_machine[sum].is_some() {
                    last_machine[sum + span].get_or_insert((machine, span));
                }
            }
        }
        let Some(mut sum) = (blocks..2 * blocks).find(|&sum| last_machine[sum].is_some()) else {
            return chains;
        };
        while let Some((machine, span)) = last_machine[sum] {
            (spans[machine], sum) = (0, sum - span);
        }
        chains += 1;
    }
}

impl Speed {
    /// If every machine is like this one.
    fn of(model: &Model, hops: usize, rtt_ms: f32) -> Result<Speed, ModelError> {
        let (blocks, ms) = (model.info().blocks, |time: Duration| time.as_secs_f32() * 1e3);
        let block = model.measure(blocks)?;
        // The last hop sends each token straight to the first.
        let network_ms = if hops > 1 { hops as f32 * rtt_ms / 2.0 } else { 0.0 };
        let token_ms =
            (f32::from(blocks) + model.head_blocks()) * ms(block.step + block.position) + network_ms;
        Ok(Speed { token_ms, network_ms, prefill_ms: f32::from(blocks) * ms(model.measure_prefill()?) })
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Plan { model, blocks, fit, .. }, size) = (self, |bytes| ByteSize(bytes).display().si());
        writeln!(f, "{model} has {}", count(*blocks, "block"))?;
        for alike in self.machines.chunk_by(PartialEq::eq) {
            let machine = alike[0];
            let each = Allowance { card: machine.card_bytes, own: machine.memory_bytes };
            let memory =
                if alike.len() > 1 { format!("each of {} × {each}", alike.len()) } else { each.to_string() };
            let on_card = each.card.map_or(String::new(), |_| match machine {
                Machine { on_card, split: 0, .. } => format!(", {on_card} on the card"),
                Machine { on_card, split, .. } => {
                    format!(", {on_card} on the card and {split} there but for their experts")
                }
            });
            let held = format!("{}{on_card}", count(machine.span, "block"));
            writeln!(
                f,
                "  {memory:>9} holds {held}, with {} of KV cache",
                count(machine.cache_positions, "position")
            )?;
        }
        if !fit.fits {
            let more = size(self.missing_bytes);
            writeln!(
                f,
                "It does not fit: {} of {blocks} blocks have no holder. One more machine with {more} would do.",
                fit.unheld
            )?;
            let Some(positions) = self.fits_with_positions else { return Ok(()) };
            let room = count(positions, "token");
            return writeln!(
                f,
                "So would --cache-positions {positions} on each, which leaves {room} for all sessions together."
            );
        }
        let loss = match (fit.standbys, fit.survives_any_loss) {
            (1.., _) => "An answer goes on if a machine is lost.",
            (0, true) => {
                "If a machine is lost, answers wait while the others take over its blocks. \
                 They can take over the founder's only if one of them has the model too, and gives it to --model."
            }
            (0, false) => "If the largest machine is lost, answers wait until it is back.",
        };
        // Placement sees to two chains. Further ones come about only as the peers happen to fit.
        let more = if fit.standbys > 1 { format!(", and room for {}", fit.standbys) } else { String::new() };
        writeln!(f, "It fits, with {} for each block{more}. {loss}", count(fit.standbys.min(1), "standby"))?;
        let Some(Speed { token_ms, network_ms, prefill_ms }) = self.speed else {
            return writeln!(f, "This machine has too little free memory to time a block.");
        };
        writeln!(f, "On machines like this one, through {}:", count(fit.hops, "hop"))?;
        writeln!(
            f,
            "  about {:.1} tokens a second ({token_ms:.0} ms each, {network_ms:.0} of them on the network)",
            1e3 / token_ms
        )?;
        writeln!(f, "  up to {prefill_ms:.1} s for each 1,000 tokens of a prompt")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standby_needs_room_for_every_block_twice() {
        let fit = |spans: &[u16]| {
            let Fit { unheld, standbys, survives_any_loss, hops, .. } = Fit::of(spans.into(), 80);
            (unheld, standbys, survives_any_loss, hops)
        };
        assert_eq!(fit(&[20, 29]), (31, 0, false, 2));
        assert_eq!(fit(&[10, 60, 20]), (0, 0, false, 2));
        assert_eq!(fit(&[40, 40, 40]), (0, 0, true, 2));
        assert_eq!(fit(&[80, 50, 30]), (0, 1, true, 1));
    }

    #[test]
    fn no_standby_is_promised_that_placement_may_miss() {
        let verdict = |spans: Vec<u16>| {
            let (model, fit) = ("m".into(), Fit::of(spans, 96));
            Plan {
                model,
                blocks: 96,
                machines: Vec::new(),
                fit,
                missing_bytes: 0,
                fits_with_positions: None,
                speed: None,
            }
            .to_string()
        };
        assert!(verdict(vec![60, 36, 50, 46, 70, 26]).contains("1 standby for each block, and room for 2."));
        assert!(verdict([5, 7].repeat(16)).contains("0 standbys for each block."));
        for spans in [[6, 8].repeat(16), [6].repeat(32), [7, 9].repeat(12)] {
            assert!(verdict(spans).contains("1 standby for each block."));
        }
    }

    #[test]
    fn a_standby_needs_two_groups_of_machines_that_each_hold_the_model() {
        let standbys = |spans: &[u16], blocks| Fit::of(spans.into(), blocks).standbys;
        assert_eq!([standbys(&[54; 3], 80), standbys(&[12; 5], 30), standbys(&[40; 4], 80)], [0, 0, 1]);
        assert_eq!([standbys(&[27; 9], 80), standbys(&[0, 80, 0], 80)], [2, 0]);
        // Any five machines, for a model of 6 blocks, beside every way to part them.
        for number in 0..7_u16.pow(5) {
            let spans = [0, 1, 2, 3, 4].map(|digit| number / 7_u16.pow(digit) % 7);
            let sum = |group: u8| (0..5).filter(|at| group >> at & 1 == 1).map(|at| spans[at]).sum::<u16>();
            assert_eq!(standbys(&spans, 6) > 0, (0..32).any(|group| sum(group) >= 6 && sum(!group) >= 6));
        }
    }
}
