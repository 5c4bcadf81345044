//! A mixture of experts: each row passes through the few feed-forward networks that a router picks for it.

use super::affine::Affine;
use super::feed_forward::FeedForward;
use super::{Activation, RouterConfig, Scoring, Source, Tensor, add, check_sizes, first, sigmoid};
use relay_kernels::{Kernels, LARGE_TASK, share_out};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExpertsConfig {
    pub router: RouterConfig,
    /// Of each expert.
    pub inner_width: usize,
    pub activation: Activation,
    pub shared: Shared,
    /// Whether the router and the experts have biases.
    pub biased: bool,
    pub gate_up: GateUp,
}

/// One more network, which every row passes through, with its inner width.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Shared {
    None,
    Plain(usize),
    /// Its weight is the sigmoid of a logit of its own.
    Gated(usize),
}

impl Shared {
    pub fn width(self) -> Option<usize> {
        match self {
            Shared::None => None,
            Shared::Plain(width) | Shared::Gated(width) => Some(width),
        }
    }
}

/// How each expert's gate and up matrices are stored.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum GateUp {
    Apart,
    /// As one matrix, in which their rows alternate.
    Interleaved,
    /// As one matrix, the gate's rows first.
    Halves,
}

/// Ends the stems of the shared network's tensors.
const SHARED: &str = "_shexp";
/// `[vocabulary][chosen]`: each token's experts, if they go by the token.
pub const TOKENS_EXPERTS: &str = "ffn_gate_tid2eid";
const SHARED_GATE: &str = "ffn_gate_inp_shexp";

impl ExpertsConfig {
    /// SwiGLU experts without biases, none of them shared.
    pub fn plain(router: RouterConfig, inner_width: usize) -> ExpertsConfig {
        let activation = Activation::SwiGlu;
        ExpertsConfig {
            router,
            inner_width,
            activation,
            shared: Shared::None,
            biased: false,
            gate_up: GateUp::Apart,
        }
    }

    pub fn check(&self) -> Result<(), String> {
        self.router.check()?;
        check_sizes(&[
            ("experts' width", self.inner_width, 32),
            ("shared experts' width", self.shared.width().unwrap_or(32), 32),
        ])
    }

    /// Each expert's network.
    pub(crate) fn load_each(&self, width: usize, source: &dyn Source) -> Vec<FeedForward> {
        let ExpertsConfig { router, inner_width, activation, .. } = *self;
        let stack = |stem, outputs| Stack { source, stem, outputs, bias: source.bias(stem) };
        let gate_up = match self.gate_up {
            GateUp::Apart => vec![stack("ffn_gate_exps", inner_width), stack("ffn_up_exps", inner_width)],
            GateUp::Interleaved | GateUp::Halves => vec![stack("ffn_gate_up_exps", 2 * inner_width)],
        };
        let down = [stack("ffn_down_exps", width)];
        let expert = |index| FeedForward {
            gate_up: Stack::join(&gate_up, index, if self.gate_up == GateUp::Interleaved { 2 } else { 1 }),
            activation,
            down: Stack::join(&down, index, 1),
        };
        (0..router.experts).map(expert).collect()
    }

    pub fn tensors(&self, width: usize) -> Vec<Tensor> {
        let (count, inner_width) = (self.router.experts, self.inner_width);
        let stack = |stem, outputs, inputs| Tensor::affine(stem, &[count, outputs, inputs], self.biased);
        let mut tensors = Tensor::affine("ffn_gate_inp", &[count, width], self.biased);
        tensors.extend(self.router.corrected.then(|| Tensor::bias("exp_probs_b", &[count])));
        if self.gate_up != GateUp::Apart {
            tensors.extend(stack("ffn_gate_up_exps", 2 * inner_width, width));
        } else {
            tensors.extend(stack("ffn_gate_exps", inner_width, width));
            tensors.extend(stack("ffn_up_exps", inner_width, width));
        }
        tensors.extend(stack("ffn_down_exps", width, inner_width));
        tensors.extend(
            self.shared.width().into_iter().flat_map(|inner| FeedForward::tensors(SHARED, width, inner)),
        );
        tensors.extend(
            matches!(self.shared, Shared::Gated(_)).then(|| Tensor::matrix(SHARED_GATE, &[1, width])),
        );
        tensors
    }
}

#[derive(Debug)]
pub struct Experts {
    config: RouterConfig,
    width: usize,
    router: Affine,
    corrections: Vec<f32>,
    tokens_experts: Option<Vec<f32>>,
    /// Empty if all are 1.
    gains: Vec<f32>,
    experts: Vec<FeedForward>,
    shared: Option<FeedForward>,
    shared_gate: Option<Affine>,
}

impl Experts {
    pub fn load(config: &ExpertsConfig, width: usize, source: &dyn Source) -> Experts {
        let ExpertsConfig { router, activation, shared, .. } = *config;
        Experts {
            config: router,
            width,
            router: Affine::load(source, &["ffn_gate_inp"], width),
            corrections: source.bias("exp_probs_b"),
            tokens_experts: (router.scoring == Scoring::RootOfSoftplusByToken)
                .then(|| source.vector(TOKENS_EXPERTS)),
            gains: Vec::new(),
            experts: config.load_each(width, source),
            shared_gate: matches!(shared, Shared::Gated(_))
                .then(|| Affine::load(source, &[SHARED_GATE], width)),
            shared: shared
                .width()
                .map(|inner_width| FeedForward::load(source, SHARED, width, inner_width, activation)),
        }
    }

    /// The same, with what each expert's weight is multiplied by.
    pub fn with_gains(self, gains: Vec<f32>) -> Experts {
        Experts { gains, ..self }
    }

    /// From `[rows][width]` to the same shape, at the start of `product`. The router sees `routed`, of that shape too,
    /// and the rows' `tokens` if it goes by those.
    ///
    /// A row's output is the sum of its experts' weighted outputs in the order of their indices, and then of the
    /// shared network's. Threads only compute the terms, so the order owes nothing to them or to the batch.
    pub fn apply<'a>(
        &self,
        kernels: Kernels,
        rows: &[f32],
        routed: &[f32],
        tokens: &[usize],
        product: &'a mut Vec<f32>,
    ) -> &'a mut [f32] {
        let row = |index: usize| index * self.width..(index + 1) * self.width;
        let mut terms = self.assign(kernels, routed, tokens, product);
        share_out(&mut terms, LARGE_TASK, |_, terms| {
            for Term { network, visitors, outputs } in terms {
                let inputs = Vec::from_iter(visitors.iter().map(|&(index, _)| &rows[row(index)])).concat();
                network.apply(kernels, &inputs, &mut Vec::new(), outputs);
            }
        });

        let sums = first(product, rows.len());
        sums.fill(0.0);
        for Term { visitors, mut outputs, .. } in terms {
            for ((index, weight), output) in visitors.into_iter().zip(outputs.chunks_exact_mut(self.width)) {
                output.iter_mut().for_each(|value| *value *= weight);
                add(&mut sums[row(index)], output);
            }
        }
        sums
    }

    /// Each network that has work.
    fn assign(
        &self,
        kernels: Kernels,
        rows: &[f32],
        tokens: &[usize],
        buffer: &mut Vec<f32>,
    ) -> Vec<Term<'_>> {
        let term = |network, visitors| Term { network, visitors, outputs: Vec::new() };
        let mut work: Vec<_> = self.experts.iter().map(|expert| term(expert, Vec::new())).collect();
        let logits = self.router.apply(kernels, rows, buffer).chunks_exact(self.experts.len());
        for (index, logits) in logits.enumerate() {
            let routes = match &self.tokens_experts {
                Some(table) => self
                    .config
                    .route_to(logits, &table[tokens[index] * self.config.chosen..][..self.config.chosen]),
                None => self.config.route(logits, &self.corrections),
            };
            for (expert, weight) in routes {
                work[expert]
                    .visitors
                    .push((index, self.gains.get(expert).map_or(weight, |gain| weight * gain)));
            }
        }
        work.retain(|term| !term.visitors.is_empty());
        let gates = self.shared_gate.as_ref().map(|gate| &*gate.apply(kernels, rows, buffer));
        let weight = |index: usize| gates.map_or(1.0, |gates| sigmoid(gates[index]));
        let all = || (0..rows.len() / self.width).map(|index| (index, weight(index))).collect();
        work.extend(self.shared.iter().map(|shared| term(shared, all())));
        work
    }
}

/// One network's part in a pass.
struct Term<'a> {
    network: &'a FeedForward,
    /// The index and the weight of each row that goes to it.
    visitors: Vec<(usize, f32)>,
    /// Starts with `[visitors][width]`.
    outputs: Vec<f32>,
}

/// One matrix of every expert, with their biases if they have any.
struct Stack<'a> {
    source: &'a dyn Source,
    stem: &'a str,
    /// Of each matrix.
    outputs: usize,
    bias: Vec<f32>,
}

impl Stack<'_> {
    /// One layer, from one expert's matrix in each stack. Such a matrix may be several `strands` whose rows alternate.
    fn join(stacks: &[Stack<'_>], expert: usize, strands: usize) -> Affine {
        let tables: Vec<_> = stacks.iter().map(|stack| stack.source.matrix_of(stack.stem, expert)).collect();
        let (mut rows, mut bias) = (Vec::new(), Vec::new());
        for (stack, table) in stacks.iter().zip(&tables) {
            for indices in (0..strands).map(|first| (first..stack.outputs).step_by(strands)) {
                bias.extend(indices.clone().filter_map(|row| stack.bias.get(expert * stack.outputs + row)));
                rows.push(table.rows(indices));
            }
        }
        Affine::new(stacks[0].source.pack(&rows, tables[0].inputs), tables[0].inputs, bias)
    }
}
