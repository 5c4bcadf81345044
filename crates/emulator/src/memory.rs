//! One device's memory. An address is an allocation's number in its high half, and an offset in its low half.
//! The number's top byte is the device's, so that no device can use another's.

/// Reads as a NaN in every kind of float.
pub const FRESH: u8 = 0xff;

#[derive(Default)]
pub struct Memory {
    /// Numbers are never used again, so a use after free shows.
    allocations: Vec<Vec<u8>>,
    pub used: usize,
    device: u64,
}

impl Memory {
    pub fn of(device: usize) -> Memory {
        Memory { device: device as u64, ..Memory::default() }
    }

    pub fn allocate(&mut self, bytes: usize) -> u64 {
        self.used += bytes;
        self.allocations.push(vec![FRESH; bytes]);
        self.device << 56 | (self.allocations.len() as u64) << 32
    }

    pub fn free(&mut self, address: u64) {
        let index = self.index(address);
        self.used -= std::mem::take(&mut self.allocations[index]).len();
    }

    pub fn bytes(&mut self, address: u64, count: usize) -> Result<&mut [u8], String> {
        let index = self.index(address);
        let allocation = self.allocations.get_mut(index);
        within(allocation.map_or(&mut [], Vec::as_mut_slice), address as u32, count)
    }

    fn index(&self, address: u64) -> usize {
        (((address ^ self.device << 56) >> 32) as usize).wrapping_sub(1)
    }
}

pub fn within(bytes: &mut [u8], offset: u32, count: usize) -> Result<&mut [u8], String> {
    let (offset, length) = (offset as usize, bytes.len());
    bytes.get_mut(offset..offset + count).ok_or_else(|| format!("{count} bytes at {offset} of {length}"))
}
