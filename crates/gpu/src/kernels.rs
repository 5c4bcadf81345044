//! The PTX that scripts/build-ptx makes of cuda/*.cu, and its kernels by name.

use crate::Result;
use crate::driver::{Gpu, Handle};
use std::collections::{BTreeSet, HashMap};
use std::thread;

/// One file of cuda/.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Module {
    Rows,
    Attention,
    Experts,
    Floats,
    Q4K,
    Q5K,
    Q6K,
    Bytes,
    Nibbles,
}

impl Module {
    fn ptx(self) -> &'static str {
        match self {
            Module::Rows => include_str!("../ptx/rows.ptx"),
            Module::Attention => include_str!("../ptx/attention.ptx"),
            Module::Experts => include_str!("../ptx/experts.ptx"),
            Module::Floats => include_str!("../ptx/floats.ptx"),
            Module::Q4K => include_str!("../ptx/q4_k.ptx"),
            Module::Q5K => include_str!("../ptx/q5_k.ptx"),
            Module::Q6K => include_str!("../ptx/q6_k.ptx"),
            Module::Bytes => include_str!("../ptx/bytes.ptx"),
            Module::Nibbles => include_str!("../ptx/nibbles.ptx"),
        }
    }

    /// Each kernel's name, and the threads of its blocks.
    fn entries(self) -> impl Iterator<Item = (&'static str, u32)> {
        let entry = |text: &'static str| {
            let threads = text.split_once(".maxntid ")?.1.split_once(',')?.0;
            Some((text.split_once('(')?.0, threads.parse().ok()?))
        };
        self.ptx()
            .split(".entry ")
            .skip(1)
            .map(move |text| entry(text).expect("every kernel has launch bounds"))
    }
}

/// Some modules, compiled for one GPU.
#[derive(Debug)]
pub struct Kernels {
    pub gpu: Gpu,
    loaded: HashMap<(Module, &'static str), (Handle, u32)>,
}

impl Kernels {
    /// At the first start on a machine this takes seconds, so each module gets a thread.
    pub fn compile(gpu: Gpu, modules: BTreeSet<Module>) -> Result<Kernels> {
        let load = |module: Module| {
            let handle = gpu.load_module(module.ptx())?;
            let kernel = |(name, threads)| Ok(((module, name), (gpu.kernel(handle, name)?, threads)));
            module.entries().map(kernel).collect::<Result<Vec<_>>>()
        };
        let loaded = thread::scope(|scope| {
            let threads = Vec::from_iter(modules.into_iter().map(|module| scope.spawn(move || load(module))));
            threads
                .into_iter()
                .map(|thread| thread.join().expect("loading does not panic"))
                .collect::<Result<Vec<_>>>()
        })?;
        Ok(Kernels { gpu, loaded: loaded.into_iter().flatten().collect() })
    }

    pub fn launch<T>(
        &self,
        module: Module,
        name: &'static str,
        grid: [usize; 3],
        argument: &T,
    ) -> Result<()> {
        let (kernel, threads) = self.loaded[&(module, name)];
        self.gpu.launch(kernel, grid, threads, argument)
    }
}
