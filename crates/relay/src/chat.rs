//! `relay chat`: a conversation on a terminal.

use clap::builder::BoolishValueParser;
use relay_chat::{AnswerFormat, ChatMessage, ChatModel};
use relay_model::{InputError, Model, Sampling};
use relay_net::Client;
use relay_protocol::GenerateError;

use crate::device::DeviceFlag;
use crate::flags::Generation;
use crate::keyboard::Keyboard;
use crate::output::{Event, Output, count};
use crate::swarm::{Invited, WAYS_IN};
use crate::transcript::{Show, Transcript};
use crate::watch::{self, Watch};
use crate::{failure, runtime, system};

const HELP: &str = "/clear starts a new conversation, /seed shows the last answer's seed, and /exit or Ctrl-D leaves. Ctrl-C stops an answer.";
/// For a model whose files recommend nothing.
const TEMPERATURE: f32 = 0.7;

#[derive(clap::Args)]
#[command(mut_arg("join", |join| join.required_unless_present_any(WAYS_IN)))]
#[command(mut_arg("max_tokens", |it| it.default_value("1024")))]
pub struct Args {
    #[command(flatten)]
    swarm: Invited,
    #[command(flatten)]
    device: DeviceFlag,
    /// Instructions that come before the conversation
    #[arg(long, env = "RELAY_SYSTEM", value_name = "TEXT")]
    system: Option<String>,
    /// Do not keep what you type for the next run's up-arrow key
    #[arg(long, env = "RELAY_NO_HISTORY", value_parser = BoolishValueParser::new())]
    no_history: bool,
    #[command(flatten)]
    generation: Generation,
}

pub async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let swarm = args.swarm.resolve(output).await?;
    let mut memory = swarm.cached_memory();
    let mut node = swarm.client_options(&memory, args.device, output).await?;
    node.drafter = args.generation.draft.load(&node.model, output)?;
    let (watch, client) =
        (Watch::start(&node)?, Client::start(node.clone())?.verifying(args.generation.verify.0));
    let remember = async || memory.pin_client(&swarm, &node, &client).await;
    let result = converse(&client, &watch, &args, remember, output).await;
    client.close().await;
    result
}

/// It calls `remember` after each answer, since a chat often ends with its terminal.
async fn converse(
    client: &Client,
    watch: &Watch,
    args: &Args,
    mut remember: impl AsyncFnMut() -> anyhow::Result<()>,
    output: Output,
) -> anyhow::Result<()> {
    #[cfg(unix)]
    crate::type_ahead::restore_at_signals()?;
    end_if_shut_out(output);
    let mut keyboard = Keyboard::open(!args.no_history)?;
    let mut conversation = Conversation::new(args.system.as_deref());
    if keyboard.is_terminal {
        let name = &client.model().info().name;
        output.note(format_args!("Chatting with {name}. Its peers can read what you write.\n{HELP}"));
        watch.gap().await.map(|gap| watch::tell(gap, output)).transpose()?;
    }
    while let Some(line) = keyboard.read_line()? {
        match line.trim() {
            "" => {}
            "/exit" => break,
            "/seed" => output.note(match conversation.last_seed {
                Some(seed) => format!("the last answer's seed was {seed}; --seed {seed} gives it again"),
                None => "there is no answer yet".into(),
            }),
            "/help" => output.note(HELP),
            "/clear" => conversation = Conversation::new(args.system.as_deref()),
            question => {
                #[cfg(unix)]
                let _typed = crate::type_ahead::TypeAhead::keep();
                let mut next = conversation.clone();
                match answer(
                    client,
                    watch,
                    &mut next,
                    question,
                    &args.generation,
                    keyboard.is_terminal,
                    output,
                )
                .await
                {
                    Ok(()) => conversation = next,
                    // A person can ask again, but a script's later lines would rest on an answer that is missing.
                    Err(error) if keyboard.is_terminal => output.warn(format_args!("{error:#}")),
                    Err(error) => return Err(error),
                }
                remember().await?;
            }
        }
    }
    Ok(())
}

/// The keyboard blocks the command's thread, so a task must end the chat, before its next question goes to whoever was shut out.
fn end_if_shut_out(output: Output) {
    #[cfg(unix)]
    let restore_terminal = crate::type_ahead::way_back();
    let shut_out = runtime::until_shut_out();
    tokio::spawn(async move {
        let error = shut_out.await;
        #[cfg(unix)]
        restore_terminal();
        output.note("");
        system::exit(failure::report(&error, output))
    });
}

/// Adds `question` and its answer to `conversation`. Of an answer that is interrupted, it adds what was shown.
async fn answer(
    client: &Client,
    watch: &Watch,
    conversation: &mut Conversation,
    question: &str,
    generation: &Generation,
    may_interrupt: bool,
    output: Output,
) -> anyhow::Result<()> {
    let model = client.model();
    conversation.messages.push(ChatMessage::new("user", question));
    let usual = model.recommended_sampling().unwrap_or(Sampling::new(0, TEMPERATURE));
    let usual = Sampling { seed: rand::random::<u32>().into(), ..usual };
    let seed = generation.request(Vec::new(), usual.clone()).sampling.seed;
    conversation.last_seed = Some(seed);
    output.event(&Event::Seed { seed })?;

    let (mut context, mut limit) = (model.info().context, "the model's context");
    // The swarm's room may be back by the next turn, so only this prompt is cut to it.
    let mut cut_to_swarm = None;
    loop {
        let shown = cut_to_swarm.as_mut().unwrap_or(&mut *conversation);
        let (prompt, format, exchanges) = shown.fit(model, context, generation.max_tokens)?;
        if exchanges > 0 {
            output.event(&Event::LeftOut { exchanges })?;
            output.note(format_args!("forgot the oldest {} to fit {limit}", count(exchanges, "exchange")));
        }
        let mut request = generation.request(prompt, usual.clone());
        let room = context.saturating_sub(request.prompt.len() as u32);
        request.max_tokens = request.max_tokens.min(room.max(1));

        let mut transcript = Transcript::start(client, watch, request, format, Show::Answer, output);
        transcript.always_tells_trips = generation.draft.is_named();
        let result = tokio::select! {
            result = transcript.until_end() => result,
            _ = tokio::signal::ctrl_c(), if may_interrupt => Ok(transcript.interrupt()?),
        };
        match result.as_ref().map_err(anyhow::Error::downcast_ref) {
            // The swarm may have less room than the model, and tells how much only by this refusal.
            Err(Some(&GenerateError::TooLarge { most_positions, .. }))
                if most_positions < context && transcript.generated().tokens.is_empty() =>
            {
                (context, limit) = (most_positions, "the swarm's KV cache, for this answer");
                cut_to_swarm.get_or_insert_with(|| conversation.clone());
            }
            _ => {
                result?;
                transcript.tell_if_cut_short();
                conversation.messages.push(transcript.into_message());
                return Ok(());
            }
        }
    }
}

#[derive(Clone)]
struct Conversation {
    messages: Vec<ChatMessage>,
    /// Where the first question is. The system message before it is never forgotten.
    first_question: usize,
    last_seed: Option<u64>,
}

impl Conversation {
    fn new(system: Option<&str>) -> Conversation {
        let messages = Vec::from_iter(system.map(|text| ChatMessage::new("system", text)));
        Conversation { first_question: messages.len(), messages, last_seed: None }
    }

    /// The prompt, its answer's format, and how many of the oldest exchanges were forgotten to leave room for an answer.
    fn fit(
        &mut self,
        model: &Model,
        context: u32,
        max_tokens: u32,
    ) -> Result<(Vec<u32>, AnswerFormat, usize), InputError> {
        // An answer is seldom as long as it may be, so it is not worth more than half of the context.
        let most = (context - max_tokens.min(context / 2)) as usize;
        let mut forgotten = 0;
        loop {
            let (prompt, format) = model.chat_prompt(&self.messages)?;
            if prompt.len() <= most || self.messages.len() == self.first_question + 1 {
                return Ok((prompt, format, forgotten));
            }
            self.messages.drain(self.first_question..self.first_question + 2);
            forgotten += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use relay_model::ModelSpec;

    use super::*;

    #[test]
    fn the_oldest_exchanges_are_forgotten_first_and_the_system_message_never() {
        let model = Model::open(&ModelSpec::Seeded(1)).unwrap();
        let (mut conversation, quarter) =
            (Conversation::new(Some("Be brief.")), model.info().context as usize / 4);
        for (role, letter) in
            [("user", "a"), ("assistant", "b"), ("user", "c"), ("assistant", "d"), ("user", "e")]
        {
            conversation.messages.push(ChatMessage::new(role, letter.repeat(quarter)));
        }
        let (prompt, _, forgotten) = conversation.fit(&model, model.info().context, 10).unwrap();
        let text = String::from_iter(prompt.iter().map(|&byte| char::from(byte as u8)));
        assert!(text.starts_with("system: Be brief.\nuser: ccc") && text.ends_with("eee\nassistant:"));
        assert_eq!(forgotten, 1);
    }
}
