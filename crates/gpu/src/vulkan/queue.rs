//! A device's memory and commands, as CUDA has them: buffers are known by their addresses, and commands are done in order.

use super::adapter::Adapter;
use ash::prelude::VkResult;
use ash::vk;
use std::collections::BTreeMap;

/// Copies to and from the GPU pass through so much of the machine's memory.
const STAGING_BYTES: usize = 16 << 20;
/// Commands are submitted so many at a time. The GPU then works while the next are recorded, and no submission takes the seconds
/// after which a desktop resets its GPU.
const BATCH: usize = 16;

pub struct Queue {
    device: ash::Device,
    queue: vk::Queue,
    pool: vk::CommandPool,
    allocations: BTreeMap<u64, Allocation>,
    staging: Allocation,
    /// Where the staging buffer is mapped, and how much of it the commands under way use.
    mapped: usize,
    staged: usize,
    batches: Vec<vk::CommandBuffer>,
    /// Since the last wait: whole batches, and the commands of the next.
    submitted: usize,
    recorded: usize,
}

#[derive(Clone, Copy, Default)]
struct Allocation {
    buffer: vk::Buffer,
    memory: vk::DeviceMemory,
}

/// A buffer, and an offset within it.
type Place = (vk::Buffer, u64);

impl Queue {
    /// It owns `device` from now on.
    pub fn new(adapter: &Adapter, device: ash::Device, family: u32) -> VkResult<Queue> {
        use vk::MemoryPropertyFlags as Memory;
        let mut queue = Queue {
            // SAFETY: the device was made with one queue of this family.
            queue: unsafe { device.get_device_queue(family, 0) },
            device,
            pool: vk::CommandPool::null(),
            allocations: BTreeMap::new(),
            staging: Allocation::default(),
            mapped: 0,
            staged: 0,
            batches: Vec::new(),
            submitted: 0,
            recorded: 0,
        };
        queue.staging = queue.allocate(
            adapter,
            STAGING_BYTES,
            Memory::HOST_VISIBLE | Memory::HOST_COHERENT | Memory::HOST_CACHED,
        )?;
        let pool = vk::CommandPoolCreateInfo::default().queue_family_index(family);
        // SAFETY: the memory is the host's to see, and is mapped once.
        unsafe {
            queue.pool = queue.device.create_command_pool(&pool, None)?;
            queue.mapped =
                queue.device.map_memory(queue.staging.memory, 0, vk::WHOLE_SIZE, Default::default())?
                    as usize;
        }
        Ok(queue)
    }

    pub fn zeros(&mut self, adapter: &Adapter, bytes: usize) -> VkResult<u64> {
        let allocation =
            self.allocate(adapter, bytes.next_multiple_of(4), vk::MemoryPropertyFlags::DEVICE_LOCAL)?;
        let buffer = vk::BufferDeviceAddressInfo::default().buffer(allocation.buffer);
        // SAFETY: the buffer is bound, and was made to have an address.
        let address = unsafe { self.device.get_buffer_device_address(&buffer) };
        self.allocations.insert(address, allocation);
        // SAFETY: a buffer is released only after a wait.
        self.record(|device, batch| unsafe {
            device.cmd_fill_buffer(batch, allocation.buffer, 0, vk::WHOLE_SIZE, 0)
        })?;
        Ok(address)
    }

    /// After a failure it is left until the device is closed, since commands may still use it.
    pub fn free(&mut self, address: u64) {
        if self.wait().is_ok() {
            let allocation = self.allocations.remove(&address).expect("it was allocated here");
            self.release(allocation);
        }
    }

    pub fn write(&mut self, to: u64, bytes: &[u8]) -> VkResult<()> {
        for (piece, to) in bytes.chunks(STAGING_BYTES).zip((to..).step_by(STAGING_BYTES)) {
            let at = self.stage(piece.len())?;
            self.staged_bytes(at, piece.len()).copy_from_slice(piece);
            self.transfer(self.place(to), (self.staging.buffer, at as u64), piece.len())?;
        }
        Ok(())
    }

    pub fn read(&mut self, from: u64, bytes: &mut [u8]) -> VkResult<()> {
        for (piece, from) in bytes.chunks_mut(STAGING_BYTES).zip((from..).step_by(STAGING_BYTES)) {
            let at = self.stage(piece.len())?;
            self.transfer((self.staging.buffer, at as u64), self.place(from), piece.len())?;
            self.record(|device, batch| barrier(device, batch, vk::PipelineStageFlags::HOST))?;
            self.wait()?;
            piece.copy_from_slice(self.staged_bytes(at, piece.len()));
        }
        Ok(())
    }

    pub fn copy(&mut self, to: u64, from: u64, bytes: usize) -> VkResult<()> {
        self.transfer(self.place(to), self.place(from), bytes)
    }

    /// Adds a command, which begins once all before it have ended.
    pub fn record(&mut self, command: impl FnOnce(&ash::Device, vk::CommandBuffer)) -> VkResult<()> {
        if self.submitted == self.batches.len() {
            let one =
                vk::CommandBufferAllocateInfo::default().command_pool(self.pool).command_buffer_count(1);
            // SAFETY: only this uses the pool.
            self.batches.extend(unsafe { self.device.allocate_command_buffers(&one) }?);
        }
        let batch = self.batches[self.submitted];
        if self.recorded == 0 {
            let once =
                vk::CommandBufferBeginInfo::default().flags(vk::CommandBufferUsageFlags::ONE_TIME_SUBMIT);
            // SAFETY: it is new, or the last wait has reset it.
            unsafe { self.device.begin_command_buffer(batch, &once) }?;
        }
        barrier(&self.device, batch, WORK);
        command(&self.device, batch);
        self.recorded += 1;
        if self.recorded == BATCH { self.submit() } else { Ok(()) }
    }

    pub fn wait(&mut self) -> VkResult<()> {
        self.submit()?;
        // SAFETY: only this uses the queue and the pool, and no batch is under way once the queue is idle.
        unsafe {
            self.device.queue_wait_idle(self.queue)?;
            self.device.reset_command_pool(self.pool, Default::default())?;
        }
        (self.submitted, self.staged) = (0, 0);
        Ok(())
    }

    fn submit(&mut self) -> VkResult<()> {
        if std::mem::take(&mut self.recorded) == 0 {
            return Ok(());
        }
        let batch = [self.batches[self.submitted]];
        self.submitted += 1;
        // SAFETY: the batch has been begun, and only this uses the queue.
        unsafe {
            self.device.end_command_buffer(batch[0])?;
            self.device.queue_submit(
                self.queue,
                &[vk::SubmitInfo::default().command_buffers(&batch)],
                vk::Fence::null(),
            )
        }
    }

    /// The offset of so many bytes in the staging buffer that no command uses.
    fn stage(&mut self, bytes: usize) -> VkResult<usize> {
        if self.staged + bytes > STAGING_BYTES {
            self.wait()?;
        }
        let at = self.staged;
        self.staged += bytes.next_multiple_of(256);
        Ok(at)
    }

    fn staged_bytes(&mut self, at: usize, count: usize) -> &mut [u8] {
        assert!(at + count <= STAGING_BYTES);
        // SAFETY: it is within the mapping, and callers take only what no command under way uses.
        unsafe { std::slice::from_raw_parts_mut((self.mapped + at) as *mut u8, count) }
    }

    fn place(&self, address: u64) -> Place {
        let (start, allocation) = self.allocations.range(..=address).next_back().expect("it is in a buffer");
        (allocation.buffer, address - start)
    }

    fn transfer(&mut self, to: Place, from: Place, bytes: usize) -> VkResult<()> {
        let region = vk::BufferCopy { src_offset: from.1, dst_offset: to.1, size: bytes as u64 };
        // SAFETY: a buffer is released only after a wait.
        self.record(|device, batch| unsafe { device.cmd_copy_buffer(batch, from.0, to.0, &[region]) })
    }

    fn allocate(
        &self,
        adapter: &Adapter,
        bytes: usize,
        flags: vk::MemoryPropertyFlags,
    ) -> VkResult<Allocation> {
        use vk::BufferUsageFlags as Usage;
        let usage =
            Usage::STORAGE_BUFFER | Usage::SHADER_DEVICE_ADDRESS | Usage::TRANSFER_SRC | Usage::TRANSFER_DST;
        let mut allocation = Allocation::default();
        // SAFETY: the memory is of a kind and a size that the buffer asks for, and is bound once.
        let mut attempt = || unsafe {
            let buffer = vk::BufferCreateInfo::default().size(bytes as u64).usage(usage);
            allocation.buffer = self.device.create_buffer(&buffer, None)?;
            let needs = self.device.get_buffer_memory_requirements(allocation.buffer);
            let (kind, _) = adapter
                .memory_kind(needs.memory_type_bits, flags)
                .ok_or(vk::Result::ERROR_FEATURE_NOT_PRESENT)?;
            let mut addressed =
                vk::MemoryAllocateFlagsInfo::default().flags(vk::MemoryAllocateFlags::DEVICE_ADDRESS);
            let memory =
                vk::MemoryAllocateInfo::default().allocation_size(needs.size).memory_type_index(kind);
            allocation.memory = self.device.allocate_memory(&memory.push_next(&mut addressed), None)?;
            self.device.bind_buffer_memory(allocation.buffer, allocation.memory, 0)
        };
        attempt().map(|()| allocation).inspect_err(|_| self.release(allocation))
    }

    fn release(&self, allocation: Allocation) {
        // SAFETY: callers have waited for all commands that use it. Either handle may be null.
        unsafe {
            self.device.destroy_buffer(allocation.buffer, None);
            self.device.free_memory(allocation.memory, None);
        }
    }
}

const WORK: vk::PipelineStageFlags = vk::PipelineStageFlags::from_raw(
    vk::PipelineStageFlags::COMPUTE_SHADER.as_raw() | vk::PipelineStageFlags::TRANSFER.as_raw(),
);

/// Lets the `later` stages see all that earlier commands have written.
fn barrier(device: &ash::Device, batch: vk::CommandBuffer, later: vk::PipelineStageFlags) {
    let (read, write) = (vk::AccessFlags::MEMORY_READ, vk::AccessFlags::MEMORY_WRITE);
    let all = vk::MemoryBarrier::default().src_access_mask(write).dst_access_mask(read | write);
    // SAFETY: the batch is being recorded.
    unsafe { device.cmd_pipeline_barrier(batch, WORK, later, Default::default(), &[all], &[], &[]) };
}

impl Drop for Queue {
    fn drop(&mut self) {
        // SAFETY: the device is idle or lost, and its owner has destroyed all else.
        unsafe {
            let _ = self.device.device_wait_idle();
            self.device.destroy_command_pool(self.pool, None);
            self.allocations.values().chain([&self.staging]).for_each(|&allocation| self.release(allocation));
            self.device.destroy_device(None);
        }
    }
}
