//! `relay generate`: streams one session.

use std::io::{self, IsTerminal};

use anyhow::ensure;
use clap::builder::BoolishValueParser;
use relay_chat::{AnswerFormat, ChatMessage, ChatModel};
use relay_model::Sampling;
use relay_net::Client;

use crate::device::DeviceFlag;
use crate::failure::BadInput;
use crate::flags::Generation;
use crate::output::Output;
use crate::swarm::SwarmFlags;
use crate::text_files::BYTE_ORDER_MARK;
use crate::transcript::{Show, Transcript};
use crate::watch::Watch;

#[derive(clap::Args)]
#[command(mut_arg("join", |join| join.required_unless_present("nearby")))]
pub struct Args {
    #[command(flatten)]
    swarm: SwarmFlags,
    #[command(flatten)]
    device: DeviceFlag,
    /// The prompt [default, or `-`: all of stdin, less a final line break]
    text: Option<String>,
    /// Take the prompt as a user's message, and give the assistant's answer
    #[arg(long, env = "RELAY_CHAT", conflicts_with = "ids", value_parser = BoolishValueParser::new())]
    chat: bool,
    /// The prompt as token ids; the answer is then written as ids too
    #[arg(long, env = "RELAY_IDS", value_name = "1,2,3", value_delimiter = ',', conflicts_with = "text")]
    ids: Vec<u32>,
    #[command(flatten)]
    generation: Generation,
}

pub async fn run(
    Args { swarm, device, text, chat, ids, generation }: Args,
    output: Output,
) -> anyhow::Result<()> {
    let text = match text {
        Some(text) if text == "-" => Some(read_stdin()?),
        None if ids.is_empty() => {
            let advice = "there is no prompt; give TEXT or --ids, pipe one in, or try `relay chat`";
            ensure!(!io::stdin().is_terminal(), BadInput(advice.into()));
            Some(read_stdin()?)
        }
        text => text,
    };
    let swarm = swarm.resolve(output).await?;
    let mut memory = swarm.cached_memory();
    let mut node = swarm.client_options(&memory, device, output).await?;
    node.drafter = generation.draft.load(&node.model, output)?;
    let watch = Watch::start(&node)?;
    let client = Client::start(node.clone())?.found_after(swarm.search_time()).verifying(generation.verify.0);
    let mut format = AnswerFormat::default();
    let (prompt, show) = match text {
        Some(content) if chat => {
            let prompt;
            (prompt, format) = client.model().chat_prompt(&[ChatMessage::new("user", content)])?;
            (prompt, Show::Text)
        }
        Some(text) => (client.model().try_encode(&text, true)?, Show::Text),
        None => (ids, Show::Ids),
    };

    let mut transcript = Transcript::start(
        &client,
        &watch,
        generation.request(prompt, Sampling::default()),
        format,
        show,
        output,
    );
    transcript.always_tells_trips = generation.draft.is_named();
    let result = transcript.until_end().await;
    transcript.tell_if_cut_short();
    drop(transcript);
    memory.pin_client(&swarm, &node, &client).await?;
    client.close().await;
    result
}

/// The line break that `echo` and editors add would change how the model goes on.
fn read_stdin() -> Result<String, BadInput> {
    let text = io::read_to_string(io::stdin());
    let text = text.map_err(|error| BadInput(format!("cannot read a prompt from stdin: {error}")))?;
    let text = text.trim_start_matches(BYTE_ORDER_MARK);
    Ok(text.strip_suffix("\r\n").or(text.strip_suffix('\n')).unwrap_or(text).to_owned())
}
