//! Running a state machine of one's own, such as a probe or a test's hostile client.

use std::future::poll_fn;
use std::task::Poll;

use libp2p::kad::Mode;
use relay_protocol::{Machine, NodeConfig};

use crate::behaviour;
use crate::node::{Node, NodeEvent};
use crate::reach::Reachability;
use crate::{NetError, NodeOptions};

/// Drives the machine that `make` gives, on a node that dials and does not listen, until that fails or is dropped.
pub async fn drive<M: Machine>(
    options: NodeOptions,
    make: impl FnOnce(NodeConfig) -> M,
    mut on_event: impl FnMut(M::Event),
) -> Result<(), NetError> {
    let (machine, swarm) = (make(options.config()), behaviour::swarm(&options, Mode::Client));
    let mut node = Node::new(
        machine,
        swarm,
        options,
        None,
        Reachability::Client { has_port: false },
        Default::default(),
    )?;
    poll_fn(|cx| {
        node.drive(cx)?;
        while let Some(NodeEvent::Event(event)) = node.news.pop_front() {
            on_event(event);
        }
        Poll::Pending
    })
    .await
}
