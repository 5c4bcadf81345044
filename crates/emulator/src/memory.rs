//! The device's memory. An address is an allocation's number in its high half, and an offset in its low half.

/// Reads as a NaN in every kind of float.
pub const FRESH: u8 = 0xff;

#[derive(Default)]
pub struct Memory {
    /// Numbers are never used again, so a use after free shows.
    allocations: Vec<Vec<u8>>,
    pub used: usize,
}

impl Memory {
    pub fn allocate(&mut self, bytes: usize) -> u64 {
        self.used += bytes;
        self.allocations.push(vec![FRESH; bytes]);
        (self.allocations.len() as u64) << 32
    }

    pub fn free(&mut self, address: u64) {
        self.used -= std::mem::take(&mut self.allocations[(address >> 32) as usize - 1]).len();
    }

    pub fn bytes(&mut self, address: u64, count: usize) -> Result<&mut [u8], String> {
        let allocation = self.allocations.get_mut(((address >> 32) as usize).wrapping_sub(1));
        within(allocation.map_or(&mut [], Vec::as_mut_slice), address as u32, count)
    }
}

pub fn within(bytes: &mut [u8], offset: u32, count: usize) -> Result<&mut [u8], String> {
    let (offset, length) = (offset as usize, bytes.len());
    bytes.get_mut(offset..offset + count).ok_or_else(|| format!("{count} bytes at {offset} of {length}"))
}
