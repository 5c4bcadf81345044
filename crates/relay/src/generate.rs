//! `relay generate`: streams one session.

use std::time::Duration;

use clap::ArgGroup;
use clap::builder::BoolishValueParser;
use relay_model::{ChatMessage, Sampling};
use relay_net::Client;
use relay_protocol::Request;

use crate::flags;
use crate::output::Output;
use crate::swarm::Swarm;
use crate::transcript::{Show, Transcript};

#[derive(clap::Args)]
#[command(mut_arg("join", |join| join.required(true)))]
#[command(group(ArgGroup::new("prompt").args(["text", "ids"]).required(true)))]
pub struct Args {
    #[command(flatten)]
    swarm: Swarm,
    /// The prompt
    text: Option<String>,
    /// Take the prompt as a user's message, and give the assistant's answer
    #[arg(long, env = "RELAY_CHAT", conflicts_with = "ids", value_parser = BoolishValueParser::new())]
    chat: bool,
    /// The prompt as token ids; the answer is then written as ids too
    #[arg(long, env = "RELAY_IDS", value_name = "1,2,3", value_delimiter = ',')]
    ids: Vec<u32>,
    /// How many tokens to generate
    #[arg(long, env = "RELAY_MAX_TOKENS", value_name = "N", default_value_t = 128)]
    max_tokens: u32,
    /// The same seed gives the same tokens
    #[arg(long, env = "RELAY_SEED", value_name = "N", default_value_t = 0)]
    seed: u64,
    /// 0 always picks the likeliest token
    #[arg(long, env = "RELAY_TEMPERATURE", value_name = "X", default_value_t = 0.0)]
    #[arg(value_parser = flags::temperature)]
    temperature: f32,
    /// Sample from only this many of the likeliest tokens; 0 keeps all
    #[arg(long, env = "RELAY_TOP_K", value_name = "N", default_value_t = 0)]
    top_k: u32,
    /// Sample from only the likeliest tokens that hold this share of the probability
    #[arg(long, env = "RELAY_TOP_P", value_name = "X", default_value_t = 1.0, value_parser = flags::share)]
    top_p: f32,
    /// Compute all twice, on different peers, and deliver a token only once both agree
    #[arg(long, env = "RELAY_VERIFY", value_parser = BoolishValueParser::new())]
    verify: bool,
    /// Give up after waiting this long for a holder or for room
    #[arg(long, env = "RELAY_STALL_TIMEOUT", value_name = "TIME", default_value = "10m")]
    #[arg(value_parser = flags::duration)]
    stall_timeout: Duration,
}

pub async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let Args { swarm, text, chat, ids, max_tokens, seed, temperature, top_k, top_p, verify, stall_timeout } =
        args;
    let client = Client::start(swarm.client_options(&swarm.cached_memory(), output).await?)?;
    let (prompt, show) = match text {
        Some(content) if chat => {
            (client.model().chat_prompt(&[ChatMessage::new("user", content)])?, Show::Text)
        }
        Some(text) => (client.model().encode(&text), Show::Text),
        None => (ids, Show::Ids),
    };
    let sampling = Sampling { top_k, top_p, ..Sampling::new(seed, temperature) };
    let request = Request { verified: verify, stall_timeout, ..Request::new(prompt, max_tokens, sampling) };

    let result = Transcript::start(&client, request, show, output).finish().await;
    client.close().await;
    result.map(drop)
}
