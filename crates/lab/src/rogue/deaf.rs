//! A client that starts a session as any other does, then stops reading and only repeats what it has said.

use std::collections::{BTreeMap, VecDeque};

use relay_model::Sampling;
use relay_protocol::*;

use super::{Rogue, StopsReading, survey};

const PROMPT_TOKENS: usize = 256;

pub(super) struct Deaf {
    /// An honest client, until its first token.
    client: Option<Client>,
    model: u64,
    /// The latest order to each hop, and the prompt.
    orders: BTreeMap<(SessionId, u32), (Contact, Order)>,
    prompt: Vec<(Contact, Message)>,
}

impl Deaf {
    pub fn new(config: NodeConfig) -> Deaf {
        let (model, mut client) = (config.model.id, Client::new(config));
        client.ask(Time::ZERO, request());
        Deaf { client: Some(client), model, orders: BTreeMap::new(), prompt: Vec::new() }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.client.as_ref()?.poll_timeout()
    }

    pub fn handle(&mut self, now: Time, input: Input, outputs: &mut VecDeque<Output<StopsReading>>) {
        let Some(client) = &mut self.client else { return };
        client.handle(now, input);
        while let Some(output) = client.poll_output() {
            match output {
                Output::Send { to, address: Some(address), message } => {
                    let contact = Contact { id: to, address: address.clone() };
                    match &message {
                        Message::Order(order) => {
                            self.orders
                                .insert((order.key.session, order.key.epoch), (contact, *order.clone()));
                        }
                        Message::Close(key) => drop(self.orders.remove(&(key.session, key.epoch))),
                        Message::Inputs { .. } => self.prompt.push((contact, message.clone())),
                        _ => {}
                    }
                    outputs.push_back(Output::Send { to, address: Some(address), message });
                }
                Output::Event((_, SessionEvent::Failed(_))) => drop(client.ask(now, request())),
                Output::Work(_) => {
                    self.client = None;
                    return outputs.push_back(Output::Event(StopsReading));
                }
                _ => {}
            }
        }
    }
}

fn request() -> Request {
    Request::new(vec![1; PROMPT_TOKENS], 1000, Sampling::new(1, 0.8))
}

impl Rogue {
    /// Has every hop send it all its rows anew, as urgently as can be, and reopens those that were closed.
    pub(super) fn ask_again(&mut self) {
        let (is_due, is_prompt_due) = (self.every(1), self.every(5));
        let Some(deaf) = self.deaf.as_mut().filter(|deaf| deaf.client.is_none() && is_due) else { return };
        let mut messages = Vec::new();
        for (contact, order) in deaf.orders.values_mut() {
            (order.serial, order.open, order.need.claim) =
                (order.serial + 1, Some(deaf.model), Claim::Repair);
            (order.duty.urgency, order.outputs_from) = (Urgency::Stalled, 0);
            order.duty.outlets.retain(|outlet| outlet.to.is_some());
            let serial = u32::MAX - order.serial;
            order.duty.outlets.push(Outlet {
                serial,
                to: None,
                from: 0,
                urgency: Urgency::Stalled,
                mbit: 1e6,
            });
            messages
                .extend([Message::Order(Box::new(order.clone())), survey()].map(|it| (contact.clone(), it)));
        }
        if is_prompt_due {
            messages.extend(deaf.prompt.iter().cloned());
        }
        messages.into_iter().for_each(|(to, message)| self.send(&to, message));
    }
}
