//! The GPUs that Vulkan lists, and what must be asked of one before it is opened.

use ash::{Entry, Instance, vk};
use libloading::Library;
use relay_model::device::DeviceError;
use std::cmp::Reverse;
use std::sync::LazyLock;

use crate::Result;

const LIBRARY: &str = if cfg!(windows) { "vulkan-1.dll" } else { "libvulkan.so.1" };
/// Of the largest block of any kernel, and of the most that one shares.
const THREADS: u32 = 1024;
const SHARED_BYTES: u32 = 32 << 10;

/// A GPU that is not open yet.
pub struct Adapter {
    pub instance: &'static Instance,
    pub physical: vk::PhysicalDevice,
    pub name: String,
    properties: vk::PhysicalDeviceProperties,
}

/// Drivers have threads of their own, so they are never unloaded.
fn instance() -> Result<&'static Instance> {
    static INSTANCE: LazyLock<Option<Instance>> = LazyLock::new(|| {
        let application = vk::ApplicationInfo::default().api_version(vk::API_VERSION_1_3);
        // SAFETY: the loader may be loaded at any time, and this is its entry point.
        unsafe {
            let library: &Library = Box::leak(Library::new(LIBRARY).ok()?.into());
            let get_instance_proc_addr = *library.get(b"vkGetInstanceProcAddr").ok()?;
            let entry = Entry::from_static_fn(ash::StaticFn { get_instance_proc_addr });
            entry
                .create_instance(&vk::InstanceCreateInfo::default().application_info(&application), None)
                .ok()
        }
    });
    INSTANCE.as_ref().ok_or_else(|| DeviceError("there is no Vulkan driver".into()))
}

impl Adapter {
    /// The cards, and then the GPUs that are part of a CPU. Or else only the drivers that compute on the CPU.
    pub fn all(wants_software: bool) -> Result<Vec<Adapter>> {
        let instance = instance()?;
        // SAFETY: the instance is never destroyed. A loader whose drivers have no device reports that as a failure.
        let all = unsafe { instance.enumerate_physical_devices() }.unwrap_or_default();
        let mut all = Vec::from_iter(all.into_iter().map(|physical| {
            // SAFETY: it is this instance's.
            let properties = unsafe { instance.get_physical_device_properties(physical) };
            let name = properties.device_name_as_c_str().unwrap_or(c"a GPU").to_string_lossy();
            Adapter { instance, physical, name: format!("{name} (Vulkan)"), properties }
        }));
        let other = all.extract_if(.., |adapter| adapter.is_software() != wants_software).last();
        all.sort_by_key(|adapter| Reverse(adapter.is_card()));
        match other {
            _ if !all.is_empty() => Ok(all),
            Some(software) if !wants_software => Err(DeviceError(format!(
                "Vulkan has only {}, which imitates a GPU on the CPU; install the GPU's own driver, or use --device cpu",
                software.name
            ))),
            _ => Err(DeviceError("Vulkan has no such GPU".into())),
        }
    }

    pub fn is_software(&self) -> bool {
        self.properties.device_type == vk::PhysicalDeviceType::CPU
    }

    pub fn is_card(&self) -> bool {
        self.properties.device_type == vk::PhysicalDeviceType::DISCRETE_GPU
    }

    /// A device with all that the kernels need, and the family of its one queue.
    pub fn open(&self) -> Result<(ash::Device, u32)> {
        let too_old =
            |lack: &str| DeviceError(format!("{} or its driver is too old: it lacks {lack}", self.name));
        let limits = &self.properties.limits;
        if self.properties.api_version < vk::API_VERSION_1_3 {
            return Err(too_old("Vulkan 1.3"));
        }
        if limits.max_compute_work_group_invocations.min(limits.max_compute_work_group_size[0]) < THREADS
            || limits.max_compute_shared_memory_size < SHARED_BYTES
        {
            return Err(too_old("groups of 1,024 threads that share 32 KB"));
        }
        let mut subgroups = vk::PhysicalDeviceSubgroupProperties::default();
        let mut properties = vk::PhysicalDeviceProperties2::default().push_next(&mut subgroups);
        // SAFETY: its version has this struct.
        unsafe { self.instance.get_physical_device_properties2(self.physical, &mut properties) };
        if !subgroups.supported_operations.contains(vk::SubgroupFeatureFlags::SHUFFLE) {
            return Err(too_old("shuffles within a subgroup"));
        }
        // SAFETY: it is this instance's.
        let families = unsafe { self.instance.get_physical_device_queue_family_properties(self.physical) };
        let computes =
            |family: &vk::QueueFamilyProperties| family.queue_flags.contains(vk::QueueFlags::COMPUTE);
        let family =
            families.iter().position(computes).ok_or_else(|| too_old("a queue that computes"))? as u32;
        let queues =
            [vk::DeviceQueueCreateInfo::default().queue_family_index(family).queue_priorities(&[0.5])];
        let integers = vk::PhysicalDeviceFeatures::default().shader_int16(true).shader_int64(true);
        let mut of_1_1 = vk::PhysicalDeviceVulkan11Features::default().storage_buffer16_bit_access(true);
        let mut of_1_2 = vk::PhysicalDeviceVulkan12Features::default()
            .buffer_device_address(true)
            .scalar_block_layout(true)
            .shader_int8(true)
            .storage_buffer8_bit_access(true);
        let mut of_1_3 = vk::PhysicalDeviceVulkan13Features::default().shader_integer_dot_product(true);
        let wishes = vk::DeviceCreateInfo::default().queue_create_infos(&queues).enabled_features(&integers);
        let wishes = wishes.push_next(&mut of_1_1).push_next(&mut of_1_2).push_next(&mut of_1_3);
        // SAFETY: its version has all these structs.
        match unsafe { self.instance.create_device(self.physical, &wishes, None) } {
            Ok(device) => Ok((device, family)),
            Err(vk::Result::ERROR_FEATURE_NOT_PRESENT) => Err(too_old("integers of 8, 16 or 64 bits")),
            Err(status) => Err(self.failure(status)),
        }
    }

    pub fn float_controls(&self) -> vk::PhysicalDeviceFloatControlsProperties<'static> {
        let mut controls = vk::PhysicalDeviceFloatControlsProperties::default();
        let mut properties = vk::PhysicalDeviceProperties2::default().push_next(&mut controls);
        // SAFETY: its version has this struct.
        unsafe { self.instance.get_physical_device_properties2(self.physical, &mut properties) };
        controls
    }

    /// The first kind of memory that has these `flags`, among the bits of `allowed`. Drivers list the fastest first.
    pub fn memory_kind(&self, allowed: u32, flags: vk::MemoryPropertyFlags) -> Option<(u32, vk::MemoryType)> {
        // SAFETY: it is this instance's.
        let memory = unsafe { self.instance.get_physical_device_memory_properties(self.physical) };
        let mut kinds = (0..).zip(memory.memory_types_as_slice().iter().copied());
        kinds.find(|(index, kind)| allowed >> index & 1 == 1 && kind.property_flags.contains(flags))
    }

    /// What other programs leave of its own memory. A driver that does not tell gives the whole.
    pub fn free_bytes(&self) -> u64 {
        let own = self.memory_kind(u32::MAX, vk::MemoryPropertyFlags::DEVICE_LOCAL);
        let heap = own.map_or(0, |(_, kind)| kind.heap_index as usize);
        let mut budget = vk::PhysicalDeviceMemoryBudgetPropertiesEXT::default();
        let mut memory = vk::PhysicalDeviceMemoryProperties2::default().push_next(&mut budget);
        // SAFETY: a driver skips a struct that it does not know.
        unsafe { self.instance.get_physical_device_memory_properties2(self.physical, &mut memory) };
        let whole = memory.memory_properties.memory_heaps[heap].size;
        if budget.heap_budget[heap] == 0 {
            whole
        } else {
            budget.heap_budget[heap].saturating_sub(budget.heap_usage[heap])
        }
    }

    pub fn failure(&self, status: vk::Result) -> DeviceError {
        match status {
            vk::Result::ERROR_OUT_OF_DEVICE_MEMORY => crate::driver::out_of_memory(&self.name),
            _ => DeviceError(format!("{} failed: {status}", self.name)),
        }
    }
}
