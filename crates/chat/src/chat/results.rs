//! Ties each result of a tool to its call. Most templates write no ids, so the model pairs the two by their order alone.

use super::message::ID_STEM;
use super::{ChatMessage, ToolCall};
use std::collections::{BTreeSet, HashMap, VecDeque};

/// So many letters of a call's arguments are repeated in a label. Many results may name one long call.
const LONGEST_LABEL: usize = 200;

/// Gives the calls the ids `call00001`, `call00002` and so on, and each result the name of its tool. The prompt then
/// does not depend on the random ids that a server gave out, and Mistral's templates demand ids of nine letters.
///
/// A turn's results are put in the order of its calls. One that would still pass for another call's is labelled.
pub(super) fn number_calls(messages: &[ChatMessage]) -> Vec<ChatMessage> {
    let (mut messages, mut calls) = (messages.to_vec(), Calls::default());
    for round in messages.chunk_by_mut(|last, next| last.role == "assistant" || next.role != "assistant") {
        let first = calls.given.len();
        round.iter_mut().flat_map(|it| &mut it.tool_calls).for_each(|call| calls.add(call));
        let mut places = Vec::from_iter(round.iter_mut().filter(|it| it.role == "tool"));
        let results = Vec::from_iter(places.iter_mut().map(|place| std::mem::take(*place)));
        for (index, (place, (number, result))) in
            places.into_iter().zip(calls.sort(first, results)).enumerate()
        {
            *place = result;
            let Some(number) = number else { continue };
            let call = &calls.given[number];
            (place.tool_call_id, place.name) = (Some(id(number)), Some(call.name.clone()));
            if number != first + index {
                let label = format!("[result of {}({})]\n", call.name, abridged(&call.arguments));
                place.content.insert_str(0, &label);
            }
        }
    }
    messages
}

/// It never cuts within digits, which would change a number or leave half a [wedge](crate::controls).
fn abridged(arguments: &str) -> String {
    match arguments.char_indices().nth(LONGEST_LABEL) {
        Some((end, _)) => format!("{}...", arguments[..end].trim_end_matches(|it: char| it.is_ascii_digit())),
        None => arguments.into(),
    }
}

fn id(number: usize) -> String {
    format!("{ID_STEM}{:05}", number + 1)
}

/// The calls so far, with the ids that the caller gave them.
#[derive(Default)]
struct Calls {
    given: Vec<ToolCall>,
    latest_by_id: HashMap<String, usize>,
}

impl Calls {
    fn add(&mut self, call: &mut ToolCall) {
        let number = self.given.len();
        self.latest_by_id.insert(call.id.clone(), number);
        self.given.push(call.clone());
        call.id = id(number);
    }

    /// Sorts the `results` that follow the calls from `first` on. Each comes with the number of its call, if it names one
    /// by its id or else by its tool. The others fill the gaps.
    fn sort(&self, first: usize, results: Vec<ChatMessage>) -> Vec<(Option<usize>, ChatMessage)> {
        let mut numbers = vec![None; results.len()];
        let mut open = BTreeSet::from_iter(first..self.given.len());
        // Some servers give all calls of a turn the same id.
        let mut by_id = self.queues(&open, |call| &call.id);
        for (number, result) in numbers.iter_mut().zip(&results) {
            let Some(id) = result.tool_call_id.as_deref().filter(|id| !id.is_empty()) else { continue };
            *number = by_id.get_mut(id).and_then(VecDeque::pop_front).or(self.latest_by_id.get(id).copied());
            number.inspect(|number| _ = open.remove(number));
        }
        let mut by_name = self.queues(&open, |call| &call.name);
        for (number, result) in numbers.iter_mut().zip(&results).filter(|(number, _)| number.is_none()) {
            *number = result.name.as_deref().and_then(|name| open.take(&by_name.get_mut(name)?.pop_front()?));
        }
        let ranks = Vec::from_iter(numbers.iter().map(|it| it.or_else(|| open.pop_first())));
        // Late results and second ones come last, where they displace no other.
        let mut taken = BTreeSet::new();
        let ranks = ranks.into_iter().map(|rank| rank.filter(|&it| it >= first && taken.insert(it)));
        let mut sorted = Vec::from_iter(ranks.zip(numbers.into_iter().zip(results)));
        sorted.sort_by_key(|(rank, _)| rank.unwrap_or(usize::MAX));
        sorted.into_iter().map(|(_, result)| result).collect()
    }

    fn queues(
        &self,
        numbers: &BTreeSet<usize>,
        key: fn(&ToolCall) -> &str,
    ) -> HashMap<&str, VecDeque<usize>> {
        let mut queues = HashMap::<_, VecDeque<_>>::new();
        numbers
            .iter()
            .for_each(|&number| queues.entry(key(&self.given[number])).or_default().push_back(number));
        queues
    }
}
