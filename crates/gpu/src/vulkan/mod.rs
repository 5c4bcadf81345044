//! Vulkan 1.3 as a [`Driver`]. A kernel's struct goes as push constants, and holds the addresses of all that it uses.
#![allow(unsafe_code, reason = "the driver is a C library")]

mod adapter;
mod probe;
mod queue;
mod spirv;

use self::adapter::Adapter;
use self::probe::Trust;
use self::queue::Queue;
use self::spirv::Spirv;
use crate::Result;
use crate::driver::{Driver, Gpu, Kernel};
use crate::kernels::Module;
use crate::tiling::{PADDING, Product, Tile, Tiling};
use ash::prelude::VkResult;
use ash::vk::{self, Handle};
use relay_model::device::DeviceError;
use std::fmt;
use std::sync::{Arc, Mutex};

/// The most that every driver takes as push constants.
const ARGUMENT_BYTES: u32 = 128;
/// Tests set this, and then get the drivers that compute on the CPU, and no others. Those are slower than `--device cpu`, and
/// lavapipe gives wrong sums for long rows: see journal/vulkan.md.
const SOFTWARE: &str = "RELAY_TEST_SOFTWARE_VULKAN";

struct Vulkan {
    adapter: Adapter,
    device: ash::Device,
    layout: vk::PipelineLayout,
    trust: Trust,
    pipelines: Mutex<Vec<vk::Pipeline>>,
    queue: Mutex<Queue>,
}

impl Gpu {
    /// Opens Vulkan's GPU with this number, or says why it cannot. Cards come before a CPU's own graphics.
    pub fn vulkan(ordinal: u16) -> Result<Gpu> {
        Gpu::vulkan_among(std::env::var_os(SOFTWARE).is_some(), ordinal)
    }

    /// How many of Vulkan's GPUs are worth using together: its cards, or else its first.
    pub fn vulkan_count() -> u16 {
        let all = Adapter::all(std::env::var_os(SOFTWARE).is_some()).unwrap_or_default();
        all.iter().filter(|adapter| adapter.is_card()).count().max(1) as u16
    }

    pub(crate) fn vulkan_among(software: bool, ordinal: u16) -> Result<Gpu> {
        Ok(Gpu(Arc::new(Vulkan::open(software, ordinal)?)))
    }
}

impl Vulkan {
    fn open(software: bool, ordinal: u16) -> Result<Vulkan> {
        let mut all = Adapter::all(software)?;
        if usize::from(ordinal) >= all.len() {
            let names =
                Vec::from_iter(all.iter().enumerate().map(|(at, it)| format!("vulkan:{at} is {}", it.name)));
            return Err(DeviceError(format!("there is no such GPU; {}", names.join(", and "))));
        }
        let adapter = all.swap_remove(ordinal.into());
        let (device, family) = adapter.open()?;
        let queue = Queue::new(&adapter, device.clone(), family).map_err(|status| adapter.failure(status))?;
        let constants = [vk::PushConstantRange::default()
            .stage_flags(vk::ShaderStageFlags::COMPUTE)
            .size(ARGUMENT_BYTES)];
        let layout = vk::PipelineLayoutCreateInfo::default().push_constant_ranges(&constants);
        // SAFETY: every driver takes so many constants.
        let layout = unsafe { device.create_pipeline_layout(&layout, None) }
            .map_err(|status| adapter.failure(status))?;
        let (trust, pipelines) = Default::default();
        let mut vulkan = Vulkan { adapter, device, layout, trust, pipelines, queue: queue.into() };
        vulkan.trust = probe::earned_trust(&vulkan)?;
        tracing::debug!(gpu = vulkan.name(), trust = ?vulkan.trust, "probed");
        Ok(vulkan)
    }

    fn compile_with(&self, code: &[u8], trust: Trust) -> Result<Vec<(String, Kernel)>> {
        let Spirv { words, entries } =
            Spirv::new(code, &self.adapter.float_controls(), self.adapter.is_software());
        let values = [trust.fuses, trust.keeps_subnormals, trust.widens].map(vk::Bool32::from);
        let places =
            [0, 1, 2].map(|id| vk::SpecializationMapEntry { constant_id: id, offset: 4 * id, size: 4 });
        let constants =
            vk::SpecializationInfo::default().map_entries(&places).data(bytemuck::bytes_of(&values));
        // SAFETY: the code has been validated, and asks for nothing that the device was not opened with.
        let module = unsafe {
            self.device.create_shader_module(&vk::ShaderModuleCreateInfo::default().code(&words), None)
        };
        let module = module.map_err(|status| self.adapter.failure(status))?;
        let stage =
            vk::PipelineShaderStageCreateInfo::default().stage(vk::ShaderStageFlags::COMPUTE).module(module);
        let wishes = Vec::from_iter(entries.iter().map(|(name, _)| {
            let stage = stage.name(name).specialization_info(&constants);
            vk::ComputePipelineCreateInfo::default().stage(stage).layout(self.layout)
        }));
        // SAFETY: the names are the module's, and pipelines outlive their module.
        let made = unsafe {
            let made = self.device.create_compute_pipelines(vk::PipelineCache::null(), &wishes, None);
            self.device.destroy_shader_module(module, None);
            made
        };
        let (Ok(pipelines) | Err((pipelines, _))) = &made;
        self.pipelines.lock().expect("nothing panics under this lock").extend(pipelines);
        let pipelines = made.map_err(|(_, status)| self.adapter.failure(status))?;
        let kernels = entries.iter().zip(pipelines).map(|((name, threads), pipeline)| {
            (name.to_string_lossy().into(), Kernel { handle: pipeline.as_raw(), threads: *threads })
        });
        Ok(kernels.collect())
    }

    fn with_queue<T>(&self, work: impl FnOnce(&mut Queue) -> VkResult<T>) -> Result<T> {
        work(&mut self.queue.lock().expect("nothing panics under this lock"))
            .map_err(|status| self.adapter.failure(status))
    }
}

impl Driver for Vulkan {
    fn name(&self) -> &str {
        &self.adapter.name
    }

    fn free_bytes(&self) -> Result<u64> {
        Ok(self.adapter.free_bytes())
    }

    fn compile(&self, module: Module) -> Result<Vec<(String, Kernel)>> {
        self.compile_with(module.code().spirv, self.trust)
    }

    /// Those of vulkan/quantised.h. A known-answer test's tilings reach them all.
    fn tile(&self, product: Product) -> Tile {
        /// With fewer threads than this, `bulk` leaves a card idle.
        const BUSY: usize = 16_384;
        let fills_gpu = product.rows >= 8 && product.rows.div_ceil(8) * product.outputs / 2 >= BUSY;
        match (product.rows, product.tiling) {
            (1, None) | (_, Some(Tiling::Deep)) => Tile { name: "deep_1", rows: 1, outputs: 16 },
            (_, Some(Tiling::Wide)) => Tile { name: "deep_4", rows: 4, outputs: 16 },
            (_, None) if !fills_gpu => Tile { name: "deep_4", rows: 4, outputs: 16 },
            _ => Tile { name: "bulk", rows: 8, outputs: PADDING },
        }
    }

    fn launch(&self, kernel: Kernel, [x, y, z]: [u32; 3], argument: &[u8]) -> Result<()> {
        assert!(argument.len() <= ARGUMENT_BYTES as usize);
        // SAFETY: the kernel is this device's, and the batch is being recorded.
        let dispatch = |device: &ash::Device, batch| unsafe {
            device.cmd_bind_pipeline(batch, vk::PipelineBindPoint::COMPUTE, Handle::from_raw(kernel.handle));
            device.cmd_push_constants(batch, self.layout, vk::ShaderStageFlags::COMPUTE, 0, argument);
            device.cmd_dispatch(batch, x, y, z);
        };
        self.with_queue(|queue| queue.record(dispatch))
    }

    fn zeros(&self, bytes: usize) -> Result<u64> {
        self.with_queue(|queue| queue.zeros(&self.adapter, bytes))
    }

    fn free(&self, address: u64) {
        self.queue.lock().expect("nothing panics under this lock").free(address);
    }

    fn write(&self, to: u64, bytes: &[u8]) -> Result<()> {
        self.with_queue(|queue| queue.write(to, bytes))
    }

    fn read(&self, from: u64, bytes: &mut [u8]) -> Result<()> {
        self.with_queue(|queue| queue.read(from, bytes))
    }

    fn copy(&self, to: u64, from: u64, bytes: usize) -> Result<()> {
        self.with_queue(|queue| queue.copy(to, from, bytes))
    }
}

impl fmt::Debug for Vulkan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl Drop for Vulkan {
    fn drop(&mut self) {
        let _ = self.with_queue(Queue::wait);
        // SAFETY: the device is idle or lost. The queue closes it afterwards.
        unsafe {
            self.pipelines
                .get_mut()
                .into_iter()
                .flatten()
                .for_each(|it| self.device.destroy_pipeline(*it, None));
            self.device.destroy_pipeline_layout(self.layout, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a driver that gets everything wrong would be left with. Lavapipe itself may need less.
    #[test]
    fn floats_made_of_integers_are_exact() {
        let software = match std::env::var("RELAY_TEST_GPU").as_deref() {
            // Such a machine need have no Vulkan.
            Ok("cuda") => return,
            chosen => chosen != Ok("vulkan"),
        };
        let vulkan = Vulkan::open(software, 0).unwrap();
        let cases = Vec::from_iter((1 << 20..2 << 20).map(probe::operands));
        assert_eq!(probe::fault(&vulkan, Trust::default(), &cases).unwrap(), None);
    }
}
