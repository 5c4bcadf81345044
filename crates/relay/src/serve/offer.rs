//! What a volunteer offers, and how fast its machine is.

use std::io;

use bytesize::ByteSize;
use relay_model::{Model, ModelError, Speed};
use relay_net::PeerOptions;
use relay_protocol::{Cost, Holding};

use super::budget::{Budget, Division, length};
use crate::output::{Event, Output, count};

pub struct Offer {
    span: u16,
    division: Division,
    cache_positions: u32,
    /// Of the GPUs, if they hold all.
    memory_bytes: u64,
    device: String,
    measured: Cost,
}

impl Offer {
    pub fn of(options: &PeerOptions, budget: &Budget) -> Offer {
        let PeerOptions { holding, cache_positions, measured, .. } = *options;
        Offer {
            span: length(holding),
            division: budget.divide(holding, cache_positions),
            cache_positions,
            memory_bytes: budget.taken(holding, cache_positions),
            device: options.node.model.device_name().into(),
            measured,
        }
    }

    pub fn tell(self, output: Output) -> io::Result<()> {
        let Offer {
            span,
            division: Division { split, on_cpu, .. },
            cache_positions,
            memory_bytes,
            device,
            measured,
        } = self;
        if span == 0 {
            return Ok(());
        }
        output.note(format_args!(
            "offering {} with {} of KV cache, in up to {}; a decode step takes {:.3} ms a block",
            count(span, "block"),
            count(cache_positions, "position"),
            ByteSize(memory_bytes).display().si(),
            measured.step_ms + measured.position_ms,
        ));
        if split > 0 {
            output.note(format_args!("the experts of {split} of them stay in this machine's memory"));
        }
        if on_cpu > 0 {
            output.note(format_args!("the CPU computes {on_cpu} of them, for which {device} has no room"));
        }
        output.event(&Event::Offer { span, cache_positions, memory_bytes, device, measured })
    }
}

pub fn measure(model: &Model, holding: Holding) -> Result<Cost, ModelError> {
    let blocks @ 1.. = length(holding) else { return Ok(Cost::default()) };
    let Speed { step, position } = model.measure(blocks)?;
    Ok(Cost { step_ms: step.as_secs_f32() * 1e3, position_ms: position.as_secs_f32() * 1e3, context_ms: 0.0 })
}
