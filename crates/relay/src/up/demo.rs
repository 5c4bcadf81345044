//! `relay up --demo`: the promise, shown once. A session loses a peer, and not one bit changes.

use anyhow::ensure;
use relay_chat::AnswerFormat;
use relay_model::{Reference, Sampling};
use relay_net::{Client, peer_name};
use relay_protocol::Request;

use super::Peers;
use crate::output::Output;
use crate::transcript::{Show, Transcript};
use crate::watch::Watch;

const PROMPT: &str = "Lanternfish";
const TOKENS: u32 = 48;

pub async fn run(client: &Client, watch: &Watch, peers: &mut Peers, output: Output) -> anyhow::Result<()> {
    let (prompt, sampling) = (client.model().encode(PROMPT), Sampling::new(7, 0.8));
    let (show, how) = match client.model().checkpoint() {
        Some(_) => (Show::Text, ""),
        None => (Show::Ids, ", as ids (random weights write no prose)"),
    };
    output.note(format_args!("\n{TOKENS} tokens after \"{PROMPT}\"{how}:"));
    let request = Request::new(prompt.clone(), TOKENS, sampling.clone());
    let mut transcript = Transcript::start(client, watch, request, AnswerFormat::default(), show, output);

    let chain = transcript.until_token(TOKENS as usize / 2).await?;
    let (victim, span) = chain[chain.len() / 2];
    peers.kill(&peer_name(victim)).await?;
    transcript.note(format_args!("killed {}, which ran blocks {span}", watch.names().of(victim)))?;
    // The swarm is left as large as it was asked to be.
    let (started, ended) = tokio::join!(peers.start_one(), transcript.until_end());
    started.and(ended)?;

    let expected = Reference::new(client.model().clone())?.run(&prompt, &sampling, TOKENS);
    ensure!(
        *transcript.generated() == expected,
        "the swarm differs from the single-machine run; please report this"
    );
    output.note("tokens and digest equal the single-machine run");
    Ok(())
}
