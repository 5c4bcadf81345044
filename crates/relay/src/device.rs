//! `--device`: whether a command computes on GPUs, and on which.

use std::fmt::{self, Display};
use std::str::FromStr;
use std::thread;

use anyhow::bail;
use relay_gpu::{Backend, Gpu, Plan, Rig};
use relay_model::device::Device;
use relay_model::{Model, Part};

use crate::failure::BadInput;
use crate::output::Output;

#[derive(Clone, Copy, clap::Args)]
pub struct DeviceFlag {
    /// Compute on `cpu`, on NVIDIA's GPUs with `cuda`, or on any maker's with `vulkan`, which is experimental; `cuda:N` and
    /// `vulkan:N` name one GPU, and `auto` takes `cuda` if it can. No result depends on it
    #[arg(long, env = "RELAY_DEVICE", value_name = "DEVICE", default_value_t = Choice::Auto)]
    pub device: Choice,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Choice {
    Auto,
    Cpu,
    /// One GPU, if it has a number.
    Gpus(Api, Option<u16>),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Api {
    Cuda,
    /// It reaches the GPUs of AMD and Intel. `auto` leaves it out until it has run on some: see journal/vulkan.md.
    Vulkan,
}

/// What a command computes.
#[derive(Clone, Copy, PartialEq)]
pub enum Work {
    /// As any client does.
    Head,
    BlocksAndHead,
    /// The same for a swarm. Only this takes all of the machine's GPUs, and the others take the first.
    Span,
}

/// Why a GPU is not used.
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
        let started = self.device.start(model, work, output).and_then(|(rig, refusals)| {
            suits(&rig).map(|()| (rig, refusals)).map_err(|error| NoGpu::Unfit(error.0))
        });
        match (started, self.device) {
            (Ok((rig, refusals)), _) => {
                output.note(format_args!("{subject} on {}, which gave all known answers", rig.name()));
                if !refusals.is_empty() {
                    output.note(format_args!(
                        "the CPU computes what no GPU kernel does: {}",
                        refusals.join("; ")
                    ));
                }
                model.use_device(Box::new(rig));
            }
            (Err(NoGpu::Unfit(reason) | NoGpu::Faulty(reason)), Choice::Gpus(..)) => {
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
    /// The GPU that a command takes if it takes only one.
    pub fn first(self) -> Choice {
        match self {
            Choice::Auto => Choice::Gpus(Api::Cuda, Some(0)),
            Choice::Cpu => Choice::Cpu,
            Choice::Gpus(api, ordinal) => Choice::Gpus(api, ordinal.or(Some(0))),
        }
    }

    /// The GPUs that are ready, and what they leave to the CPU. One that fails costs only a warning if another does not.
    fn start(self, model: &Model, work: Work, output: Output) -> Result<(Rig, Vec<String>), NoGpu> {
        let plan = plan(model, work);
        let (api, ordinal) = match (self, &plan) {
            (Choice::Cpu, _) => return Err(NoGpu::Needless("--device is cpu".into())),
            (Choice::Auto, Err(reason)) => return Err(NoGpu::Needless(reason.clone())),
            (Choice::Auto, Ok(_)) => (Api::Cuda, None),
            (Choice::Gpus(api, ordinal), _) => (api, ordinal),
        };
        let ordinals = match ordinal {
            None if work == Work::Span => Vec::from_iter(0..api.count()),
            _ => vec![ordinal.unwrap_or(0)],
        };
        let start = |ordinal| {
            let gpu = api.open(ordinal)?;
            Backend::start(gpu, plan.clone().map_err(NoGpu::Needless)?)
                .map_err(|error| NoGpu::Faulty(error.0))
        };
        let results = thread::scope(|scope| {
            let threads = Vec::from_iter(ordinals.iter().map(|&ordinal| scope.spawn(move || start(ordinal))));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().expect("starting does not panic")))
        });
        let (mut ready, mut failed) = (Vec::new(), Vec::new());
        for (ordinal, result) in ordinals.into_iter().zip(results) {
            match result {
                Ok(gpu) => ready.push(gpu),
                Err(why) => failed.push((Choice::Gpus(api, Some(ordinal)), why)),
            }
        }
        if ready.is_empty() {
            return Err(failed.swap_remove(0).1);
        }
        for (gpu, NoGpu::Needless(reason) | NoGpu::Unfit(reason) | NoGpu::Faulty(reason)) in failed {
            output.warn(format_args!("leaving out {gpu}: {reason}"));
        }
        Ok((Rig::new(ready), plan.map_err(NoGpu::Needless)?.refusals()))
    }
}

impl Api {
    const ALL: [(&str, Api); 2] = [("cuda", Api::Cuda), ("vulkan", Api::Vulkan)];

    fn count(self) -> u16 {
        match self {
            Api::Cuda => Gpu::cuda_count(),
            Api::Vulkan => Gpu::vulkan_count(),
        }
    }

    fn open(self, ordinal: u16) -> Result<Gpu, NoGpu> {
        let opened = match self {
            Api::Cuda => Gpu::cuda(ordinal),
            Api::Vulkan => Gpu::vulkan(ordinal),
        };
        opened.map_err(|error| NoGpu::Unfit(error.0))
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
        let gpus = |(name, api): (&str, Api)| match text.strip_prefix(name)? {
            "" => Some(Choice::Gpus(api, None)),
            rest => Some(Choice::Gpus(api, Some(rest.strip_prefix(':')?.parse().ok()?))),
        };
        match text {
            "auto" => Ok(Choice::Auto),
            "cpu" => Ok(Choice::Cpu),
            _ => Api::ALL.into_iter().find_map(gpus).ok_or(
                "give auto, cpu, cuda or cuda:N, or vulkan or vulkan:N; Apple's GPUs are not supported",
            ),
        }
    }
}

impl Display for Choice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Choice::Auto => write!(f, "auto"),
            Choice::Cpu => write!(f, "cpu"),
            Choice::Gpus(api, ordinal) => {
                f.write_str(Api::ALL.iter().find(|it| it.1 == api).expect("each has a name").0)?;
                ordinal.map_or(Ok(()), |ordinal| write!(f, ":{ordinal}"))
            }
        }
    }
}
