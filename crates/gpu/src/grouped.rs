//! Grouped-query attention's way from the prepared rows to queries, keys and values, and its gates.

use crate::Result;
use crate::arguments::{AppendArgs, Finish};
use crate::driver::{Buffer, Gpu, address};
use crate::geometry::Geometry;
use crate::linear::{Inputs, Linear};
use crate::pass::{Pass, Sizes, Strided};
use relay_model::device::{GroupedConfig, HeadNorms, Projection, Source, Table, Variation};

#[derive(Debug)]
pub struct Grouped {
    geometry: Geometry,
    query_key_value: Linear,
    gate: Option<Linear>,
    norms: HeadNorms,
    /// The weights of those, for queries, keys and values.
    weights: [Option<Buffer>; 3],
}

impl Grouped {
    pub fn load(
        gpu: &Gpu,
        config: GroupedConfig,
        projection: Projection,
        geometry: Geometry,
        source: &dyn Source,
    ) -> Result<Grouped> {
        let load = |stems| Linear::load(gpu, source, stems);
        let (query_key_value, gate) = match projection {
            Projection::Gated(_) => {
                let [both, keys, values] = ["attn_q", "attn_k", "attn_v"].map(|stem| source.table(stem));
                let heads = both.bytes.chunks(both.bytes.len() / (2 * geometry.heads));
                let [queries, gates] = [0, 1].map(|side| Table {
                    bytes: Vec::from_iter(heads.clone().skip(side).step_by(2)).concat(),
                    ..both
                });
                (
                    Linear::of_tables(gpu, vec![queries, keys, values])?,
                    Some(Linear::of_tables(gpu, vec![gates])?),
                )
            }
            Projection::Varied(_, Variation::KeysAsValues) => (load(&["attn_q", "attn_k", "attn_k"])?, None),
            Projection::Varied(..) => (load(&["attn_q", "attn_k", "attn_v"])?, Some(load(&["attn_gate"])?)),
            _ => (load(&["attn_q", "attn_k", "attn_v"])?, None),
        };
        let (learnt, ones) = (|stem| source.vector(stem), || vec![1.0; config.head_width]);
        let weights = match config.norms {
            HeadNorms::None => [vec![], vec![], vec![]],
            HeadNorms::Weightless => [ones(), ones(), vec![]],
            HeadNorms::Each | HeadNorms::Joint => [learnt("attn_q_norm"), learnt("attn_k_norm"), vec![]],
            HeadNorms::WithValues => [learnt("attn_q_norm"), learnt("attn_k_norm"), ones()],
        };
        let [queries, keys, values] = weights.map(|it| gpu.upload_any(&it));
        Ok(Grouped {
            geometry,
            query_key_value,
            gate,
            norms: config.norms,
            weights: [queries?, keys?, values?],
        })
    }

    /// With room for its layers.
    pub fn sizes(
        projection: Projection,
        geometry: Geometry,
        sizes: Sizes,
        rows: usize,
        width: usize,
    ) -> Sizes {
        let has_gate = matches!(projection, Projection::Gated(_) | Projection::Varied(_, Variation::Gate));
        sizes
            .with_layer(rows, width, geometry.projected_width())
            .with_layer(rows, geometry.attended_width(), 0)
            .with_aside(usize::from(has_gate) * rows * geometry.attended_width())
    }

    /// Makes the queries, keys and values, and adds to `argument` where they are and what they still lack.
    pub fn project(&self, pass: &Pass<'_>, argument: &mut AppendArgs) -> Result<()> {
        let Geometry { heads, kv_heads, key_width, .. } = self.geometry;
        self.gate
            .iter()
            .try_for_each(|gate| gate.apply(pass, Inputs::Rows, pass.buffers.aside, Finish::Store))?;
        self.query_key_value.apply(pass, Inputs::Rows, pass.buffers.product, Finish::Store)?;
        argument.heads.projected = pass.buffers.product;
        let rows = Strided::of_heads(pass.buffers.product, self.geometry.all_heads(), key_width);
        let [of_queries, of_keys, of_values] = &self.weights;
        if let (HeadNorms::Joint, Some(of_queries), Some(of_keys)) = (self.norms, of_queries, of_keys) {
            pass.normalise_in_place(of_queries, pass.epsilon, rows, heads * key_width)?;
            pass.normalise_in_place(
                of_keys,
                pass.epsilon,
                rows.skip(heads * key_width),
                kv_heads * key_width,
            )?;
        } else {
            (argument.query_norm, argument.key_norm) = (address(of_queries), address(of_keys));
        }
        let values = rows.skip((heads + kv_heads) * key_width);
        of_values
            .iter()
            .try_for_each(|it| pass.normalise_heads(it, pass.epsilon, values, kv_heads, key_width))
    }

    /// Prepares what the rows have `attended`.
    pub fn take_values(&self, pass: &Pass<'_>, attended: u64) -> Result<()> {
        match self.gate {
            Some(_) => pass.take_gated(attended, pass.buffers.aside, self.geometry.attended_width()),
            None => pass.take(attended, self.geometry.attended_width()),
        }
    }
}
