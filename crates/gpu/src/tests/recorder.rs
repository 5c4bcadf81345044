//! Which kernels are launched, and how long each takes.
#![allow(unsafe_code, reason = "the driver is a C library")]

use crate::Gpu;
use crate::driver::{Driver, Kernel};
use crate::kernels::Module;
use crate::tiling::{Product, Tile};
use std::collections::HashMap;
use std::sync::{Arc, Mutex};

/// A driver that remembers its launches.
#[derive(Debug)]
pub struct Recorder {
    gpu: Gpu,
    /// By the kernel's handle.
    pub names: Mutex<HashMap<u64, String>>,
    pub launches: Mutex<Vec<Launch>>,
}

type Launch = (Kernel, [u32; 3], Vec<u8>);

impl Recorder {
    pub fn new(gpu: Gpu) -> Arc<Recorder> {
        Arc::new(Recorder { gpu, names: Mutex::default(), launches: Mutex::default() })
    }
}

impl Driver for Recorder {
    fn name(&self) -> &str {
        self.gpu.name()
    }
    fn free_bytes(&self) -> crate::Result<u64> {
        self.gpu.0.free_bytes()
    }
    fn compile(&self, module: Module) -> crate::Result<Vec<(String, Kernel)>> {
        let kernels = self.gpu.0.compile(module)?;
        let prefix = if module > Module::Floats { format!("{module:?}.") } else { String::new() };
        self.names
            .lock()
            .unwrap()
            .extend(kernels.iter().map(|(name, it)| (it.handle, format!("{prefix}{name}"))));
        Ok(kernels)
    }
    fn tile(&self, product: Product) -> Tile {
        self.gpu.0.tile(product)
    }
    fn launch(&self, kernel: Kernel, grid: [u32; 3], argument: &[u8]) -> crate::Result<()> {
        self.launches.lock().unwrap().push((kernel, grid, argument.into()));
        self.gpu.0.launch(kernel, grid, argument)
    }
    fn zeros(&self, bytes: usize) -> crate::Result<u64> {
        self.gpu.0.zeros(bytes)
    }
    fn free(&self, address: u64) {
        self.gpu.0.free(address)
    }
    fn pin(&self, start: usize, bytes: usize) -> bool {
        std::env::var("PIN").as_deref() != Ok("0") && self.gpu.0.pin(start, bytes)
    }
    fn unpin(&self, start: usize) {
        self.gpu.0.unpin(start)
    }
    fn write(&self, to: u64, bytes: &[u8]) -> crate::Result<()> {
        self.gpu.0.write(to, bytes)
    }
    fn read(&self, from: u64, bytes: &mut [u8]) -> crate::Result<()> {
        self.gpu.0.read(from, bytes)
    }
    fn copy(&self, to: u64, from: u64, bytes: usize) -> crate::Result<()> {
        self.gpu.0.copy(to, from, bytes)
    }
}

/// Microseconds for each launch, as the host sees some turns of it. Any driver will do.
pub fn repeat(launches: &[Launch], gpu: &Gpu) -> Vec<f32> {
    const TURNS: usize = 8;
    let word = gpu.zeros(4).unwrap();
    let time = |launches: &[&Launch]| {
        let began = std::time::Instant::now();
        launches.iter().for_each(|(kernel, grid, argument)| gpu.0.launch(*kernel, *grid, argument).unwrap());
        gpu.read(word.address, &mut [0u32]).unwrap();
        began.elapsed().as_secs_f32() * 1e6
    };
    launches.iter().map(|it| (time(&[it; TURNS + 1]) - time(&[it])) / TURNS as f32).collect()
}

/// Microseconds on the GPU: for all launches if the host is never late, for all as one graph, and for each. An event costs about 2.
pub fn replay(launches: &[Launch], gpu: &Gpu) -> (f32, f32, Vec<f32>) {
    let library = unsafe { libloading::Library::new("libcuda.so.1") }.unwrap();
    macro_rules! cu {
        ($name:ident($($argument:expr),*)) => {{
            let call = unsafe { library.get::<unsafe extern "C" fn($(cu!(@word $argument)),*) -> i32>(stringify!($name).as_bytes()) };
            assert_eq!(unsafe { call.unwrap()($($argument as usize),*) }, 0, stringify!($name));
        }};
        (@word $argument:expr) => { usize };
    }
    let (mut stream, mut graph, mut runnable) = (0usize, 0usize, 0usize);
    cu!(cuStreamCreate(&raw mut stream, 0));
    let mut events = vec![0usize; launches.len() + 1];
    events.iter_mut().for_each(|event| cu!(cuEventCreate(event as *mut usize, 0)));
    let launch = |(kernel, [x, y, z], argument): &Launch| {
        let arguments = [argument.as_ptr()];
        cu!(cuLaunchKernel(
            kernel.handle,
            *x,
            *y,
            *z,
            kernel.threads,
            1,
            1,
            0,
            stream,
            arguments.as_ptr(),
            0
        ));
    };
    let between = |first: usize, last: usize| {
        let mut milliseconds = 0f32;
        cu!(cuEventSynchronize(events[last]));
        cu!(cuEventElapsedTime(&raw mut milliseconds, events[first], events[last]));
        milliseconds * 1e3
    };
    // This keeps the GPU busy until all is queued.
    let ballast = gpu.zeros(2 << 30).unwrap();
    let begin = || {
        (0..8).for_each(|_| cu!(cuMemsetD8Async(ballast.address, 1, ballast.bytes, stream)));
        cu!(cuEventRecord(events[0], stream));
    };
    let whole = |work: &dyn Fn()| {
        begin();
        work();
        cu!(cuEventRecord(events[1], stream));
        between(0, 1)
    };
    let queued = whole(&|| launches.iter().for_each(launch));
    cu!(cuStreamBeginCapture_v2(stream, 2));
    launches.iter().for_each(launch);
    cu!(cuStreamEndCapture(stream, &raw mut graph));
    cu!(cuGraphInstantiateWithFlags(&raw mut runnable, graph, 0));
    let as_graph = whole(&|| cu!(cuGraphLaunch(runnable, stream)));
    begin();
    for (one, event) in launches.iter().zip(&events[1..]) {
        launch(one);
        cu!(cuEventRecord(*event, stream));
    }
    (queued, as_graph, (0..launches.len()).map(|index| between(index, index + 1)).collect())
}
