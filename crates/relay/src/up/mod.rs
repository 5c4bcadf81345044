//! `relay up`: a whole swarm on this machine. This process is its bootstrap node and its gateway.

mod args;
mod demo;
mod peers;

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use relay_gateway::{Button, Gateway, Options, Press};
use relay_model::Model;
use relay_model::device::Device;
use relay_net::{Client, JoinAddress, NodeOptions, Peer, PeerOptions};
use relay_protocol::Holding;
use tokio::sync::mpsc;

pub use self::args::Args;
use self::peers::Peers;
use crate::device::{Choice, Work};
use crate::failure::BadInput;
use crate::flags::{self};
use crate::gateway;
use crate::output::{Event, Output, count};
use crate::serve::{LEAST_POSITIONS, MOST_POSITIONS, device_memory, gpu_memory};
use crate::status::Status;
use crate::swarm;
use crate::system::StopSignals;
use crate::watch::Watch;

/// How often the swarm is surveyed while its peers settle.
const SURVEY_EVERY: Duration = Duration::from_millis(100);

/// What NVIDIA's driver takes of a GPU for each process that uses it.
const PROCESS_BYTES: u64 = 600_000_000;

pub async fn run(mut args: Args, output: Output) -> anyhow::Result<()> {
    let model = Arc::new(swarm::open_model(&args.model, &swarm::default_weights_dir(), output)?);
    let span = args.span_for(model.info().blocks)?;
    args.share_device(&model, span, output)?;
    model.load_ends()?;
    let drafter = args.http.draft.load(&model, output)?;
    let (listener, url) = args.http.listen(output)?;
    let mut signals = StopSignals::catch()?;

    let founder = NodeOptions { key: args.private.key(None)?, ..NodeOptions::new(model.clone(), Vec::new()) };
    let options = PeerOptions::new(founder.clone(), Holding::Any(0));
    let bootstrap = Peer::start(PeerOptions { listen: args.listen, ..options }).await?;
    let address = bootstrap.address();
    output.event(&Event::listening(&bootstrap))?;
    output.note(format_args!(
        "starting {} of {} each; they take some seconds to agree on who holds which",
        count(args.peers, "peer"),
        count(span, "block")
    ));

    let node = || NodeOptions {
        key: founder.key,
        drafter: drafter.clone(),
        ..NodeOptions::new(model.clone(), vec![address.clone()])
    };
    let client = Client::start(node())?.verifying(args.http.verify.0);
    let (buttons, presses) = mpsc::channel(1);
    let mut gateway = None;
    let mut peers = Peers::new(address, &args, span, output);
    let run_swarm = async {
        settle(args.peers, &client, &mut peers, output).await?;
        // Only now, so that the dashboard's first picture is of the whole swarm. Early callers wait in the listener.
        let options = Options { buttons: Some(buttons), ..args.http.options() };
        gateway = Some(Gateway::start(listener, node(), options).await?);
        output.event(&Event::Ready { http: url.clone() })?;
        if args.demo {
            demo::run(&client, &Watch::start(&node())?, &mut peers, output).await?;
        }
        output.text(format_args!(
            "\n{}{}",
            gateway::usage(&url, &model.info().name),
            usage(address, &args.private)
        ))?;
        obey(presses, &mut peers).await;
        Ok(())
    };
    let result = tokio::select! {
        result = run_swarm => result,
        () = signals.next() => Ok(()),
    };
    if let Some(gateway) = gateway {
        gateway.stop().await;
    }
    peers.kill_all().await;
    result
}

/// Starts the `wanted` number of peers, and waits until they hold every block.
async fn settle(wanted: u16, client: &Client, peers: &mut Peers, output: Output) -> anyhow::Result<()> {
    for _ in 0..wanted {
        peers.start_one().await?;
    }
    loop {
        let status = Status::of(client.model(), client.survey().await);
        if status.is_ready(wanted.into()) {
            return Ok(output.text(status.block_table())?);
        }
        peers.check_alive()?;
        tokio::time::sleep(SURVEY_EVERY).await;
    }
}

fn usage(address: &JoinAddress, private: &flags::Private) -> String {
    let key = private.swarm_key.as_ref().map(|file| format!(" RELAY_SWARM_KEY={}", file.display()));
    let key = key.unwrap_or_default();
    format!(
        "The swarm runs until Ctrl-C. In another terminal:\n  export RELAY_JOIN={address}{key}\n\
         \x20 relay chat                          # talk to it\n\
         \x20 relay generate \"Once upon a time\"   # or stream one answer\n\
         \x20 relay serve                         # add a peer\n\
         \x20 relay status                        # see who holds what\n"
    )
}

/// Does what the dashboard's buttons ask, for as long as the gateway runs.
async fn obey(mut presses: mpsc::Receiver<Press>, peers: &mut Peers) {
    while let Some((button, answer)) = presses.recv().await {
        let result = match button {
            Button::Start => peers.start_one().await,
            Button::Kill(name) => peers.kill(&name).await,
        };
        let _ = answer.send(result.map_err(|error| format!("{error:#}")));
    }
}

impl Args {
    /// All peers use a GPU or none does. They start together, so none can see what the others will take of it.
    fn share_device(&mut self, model: &Model, span: u16, output: Output) -> anyhow::Result<()> {
        let (peers, given) = (self.peers, self.capacity.cache_positions);
        let largest_cache = |device: &dyn Device| {
            let needs = gpu_memory(device)[0];
            let each = |positions| PROCESS_BYTES + device_memory(&[needs], span, positions);
            let mut choices = given.map_or(LEAST_POSITIONS..=MOST_POSITIONS, |given| given..=given);
            choices.rfind(|&positions| u64::from(peers) * each(positions) <= needs.free).ok_or_else(|| {
                let (peers, free) = (count(peers, "peer"), ByteSize(needs.free).display().si());
                BadInput(format!("{peers} of {} do not fit in the GPU's {free}", count(span, "block")))
            })
        };
        self.device
            .attach_if(model, Work::BlocksAndHead, output, |device| largest_cache(device).map(drop))?;
        match model.device() {
            Some(device) => {
                self.capacity.cache_positions = Some(largest_cache(device)?);
                self.device.device = self.device.device.first();
            }
            None => self.device.device = Choice::Cpu,
        }
        Ok(())
    }

    fn span_for(&self, blocks: u16) -> anyhow::Result<u16> {
        let peers = self.peers;
        let span = self.span.unwrap_or(blocks.div_ceil((peers / 2).max(1)));
        let advice = format!(
            "{} of {span} cannot hold {blocks} blocks; raise --peers or --span",
            count(peers, "peer")
        );
        ensure!(span >= blocks.div_ceil(peers), BadInput(advice));
        Ok(span.min(blocks))
    }
}
