//! The pool of KV pages. Forks share pages, and a page goes back to the pool when its last cache lets go of it.

use crate::Result;
use crate::driver::{Buffer, Gpu};
use relay_model::PAGE_POSITIONS;
use relay_model::device::{DeviceCache, Page};
use std::sync::{Arc, Mutex, MutexGuard};

/// An allocation waits for the GPU, so the pool doubles, by up to about this much at a time. It never shrinks.
pub const SLAB_BYTES: usize = 32 << 20;

#[derive(Debug)]
pub struct Pool {
    gpu: Gpu,
    page_bytes: usize,
    stock: Arc<Mutex<Stock>>,
}

#[derive(Debug, Default)]
struct Stock {
    slabs: Vec<Buffer>,
    /// They hold zeros, or what an earlier session left. Attention gives that a weight of exactly zero, and it is finite.
    free: Vec<u64>,
    in_use: usize,
}

#[derive(Debug)]
struct PooledPage {
    address: u64,
    stock: Arc<Mutex<Stock>>,
}

impl Pool {
    pub fn new(gpu: Gpu, page_bytes: usize) -> Pool {
        Pool { gpu, page_bytes, stock: Arc::default() }
    }

    pub fn pages_in_use(&self) -> usize {
        lock(&self.stock).in_use
    }

    /// Gives `cache` room for `more` positions, in pages that it shares with no other, and counts them.
    pub fn extend(&self, cache: &mut DeviceCache, more: u32) -> Result<()> {
        let is_partial = !cache.positions.is_multiple_of(PAGE_POSITIONS);
        if let Some(shared) = cache.pages.last_mut().filter(|last| is_partial && Arc::strong_count(last) > 1)
        {
            let own = self.take()?;
            self.gpu.copy(own.address(), shared.address(), self.page_bytes)?;
            *shared = own;
        }
        while cache.pages.len() < (cache.positions + more).div_ceil(PAGE_POSITIONS) as usize {
            cache.pages.push(self.take()?);
        }
        cache.positions += more;
        Ok(())
    }

    fn take(&self) -> Result<Arc<dyn Page>> {
        let mut stock = lock(&self.stock);
        if stock.free.is_empty() {
            let count = stock.in_use.clamp(1, SLAB_BYTES.div_ceil(self.page_bytes));
            let slab = self.gpu.zeros(count * self.page_bytes)?;
            stock.free.extend((0..count).map(|index| slab.address + (index * self.page_bytes) as u64));
            stock.slabs.push(slab);
        }
        stock.in_use += 1;
        Ok(Arc::new(PooledPage {
            address: stock.free.pop().expect("it has grown"),
            stock: self.stock.clone(),
        }))
    }
}

impl Page for PooledPage {
    fn address(&self) -> u64 {
        self.address
    }
}

impl Drop for PooledPage {
    fn drop(&mut self) {
        let mut stock = lock(&self.stock);
        stock.free.push(self.address);
        stock.in_use -= 1;
    }
}

fn lock(stock: &Mutex<Stock>) -> MutexGuard<'_, Stock> {
    stock.lock().expect("nothing panics under this lock")
}
