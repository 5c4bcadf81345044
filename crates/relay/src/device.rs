//! `--device`: whether a command computes on a GPU, and on which.

use std::fmt::{self, Display};
use std::str::FromStr;

use anyhow::bail;
use relay_gpu::{Backend, Gpu, Plan};
use relay_model::device::Device;
use relay_model::{Model, Part};

use crate::failure::BadInput;
use crate::output::Output;

#[derive(Clone, Copy, clap::Args)]
pub struct DeviceFlag {
    /// Compute on `cpu`, or on an NVIDIA GPU, `cuda` or `cuda:N`; `auto` takes the first GPU if it can. No result depends on it
    #[arg(long, env = "RELAY_DEVICE", value_name = "DEVICE", default_value_t = Choice::Auto)]
    pub device: Choice,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Choice {
    Auto,
    Cpu,
    Cuda(u16),
}

/// What a command computes.
#[derive(Clone, Copy, PartialEq)]
pub enum Work {
    /// As any client does.
    Head,
    BlocksAndHead,
}

/// Why no GPU is used.
enum NoGpu {
    /// The user wants none, or none could compute this model.
    Needless(String),
    /// There is none, or it is too old or too small.
    Unfit(String),
    /// It is there and does not work, which is something to fix.
    Faulty(String),
}

impl DeviceFlag {
    /// Gives `model` the chosen device, if there is one, and says so.
    pub fn attach(self, model: &Model, work: Work, output: Output) -> anyhow::Result<()> {
        self.attach_if(model, work, output, |_| Ok(()))
    }

    /// The same, if the device also `suits`. Under `auto`, whatever speaks against a GPU only leaves the work to the CPU.
    pub fn attach_if(
        self,
        model: &Model,
        work: Work,
        output: Output,
        suits: impl FnOnce(&dyn Device) -> Result<(), BadInput>,
    ) -> anyhow::Result<()> {
        let subject = if work == Work::Head { "computing the head" } else { "computing" };
        match (self.device.start(model, work, suits), self.device) {
            (Ok((backend, refusals)), _) => {
                output.note(format_args!("{subject} on {}, which gave all known answers", backend.name()));
                if !refusals.is_empty() {
                    output.note(format_args!(
                        "the CPU computes what no GPU kernel does: {}",
                        refusals.join("; ")
                    ));
                }
                model.use_device(Box::new(backend));
            }
            (Err(NoGpu::Unfit(reason) | NoGpu::Faulty(reason)), Choice::Cuda(_)) => {
                bail!("cannot use --device {}: {reason}", self.device)
            }
            (Err(NoGpu::Faulty(reason)), _) => output.warn(format_args!("{subject} on the CPU: {reason}")),
            // A built-in model's head takes microseconds, and is not worth a word.
            (Err(_), _) if work == Work::Head && model.checkpoint().is_none() => {}
            (Err(NoGpu::Needless(reason) | NoGpu::Unfit(reason)), _) => {
                output.note(format_args!("{subject} on the CPU: {reason}"))
            }
        }
        Ok(())
    }
}

impl Choice {
    /// A GPU that is ready, and what it leaves to the CPU.
    fn start(
        self,
        model: &Model,
        work: Work,
        suits: impl FnOnce(&dyn Device) -> Result<(), BadInput>,
    ) -> Result<(Backend, Vec<String>), NoGpu> {
        let plan = plan(model, work);
        let ordinal = match (self, &plan) {
            (Choice::Cpu, _) => return Err(NoGpu::Needless("--device is cpu".into())),
            (Choice::Auto, Err(reason)) => return Err(NoGpu::Needless(reason.clone())),
            (Choice::Auto, Ok(_)) => 0,
            (Choice::Cuda(ordinal), _) => ordinal,
        };
        let gpu = Gpu::open(ordinal).map_err(|error| NoGpu::Unfit(error.0))?;
        let plan = plan.map_err(NoGpu::Needless)?;
        let refusals = plan.refusals();
        let backend = Backend::start(gpu, plan).map_err(|error| NoGpu::Faulty(error.0))?;
        suits(&backend).map_err(|error| NoGpu::Unfit(error.0))?;
        Ok((backend, refusals))
    }
}

/// Or why no GPU would be of any use.
fn plan(model: &Model, work: Work) -> Result<Plan, String> {
    let plan =
        Plan::new(model.shape().ok_or_else(|| format!("{} is too small for a GPU", model.info().name))?);
    let plan = if work == Work::Head { plan.without_blocks() } else { plan };
    let is_useful = if work == Work::Head { plan.takes(Part::Ends) } else { plan.takes_blocks() };
    if is_useful { Ok(plan) } else { Err(format!("no GPU kernel computes {}", plan.refusals().join("; "))) }
}

impl FromStr for Choice {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Choice, Self::Err> {
        let numbered = || text.strip_prefix("cuda:")?.parse().ok().map(Choice::Cuda);
        match text {
            "auto" => Ok(Choice::Auto),
            "cpu" => Ok(Choice::Cpu),
            "cuda" => Ok(Choice::Cuda(0)),
            _ => numbered().ok_or("give auto, cpu, cuda or cuda:N; Apple's and AMD's GPUs are not supported"),
        }
    }
}

impl Display for Choice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Choice::Auto => write!(f, "auto"),
            Choice::Cpu => write!(f, "cpu"),
            Choice::Cuda(ordinal) => write!(f, "cuda:{ordinal}"),
        }
    }
}
