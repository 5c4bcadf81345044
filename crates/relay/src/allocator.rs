//! tmp
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize, Ordering::Relaxed};
use libmimalloc_sys as mi;
use mimalloc::MiMalloc;
pub struct Allocator;
static CACHE: AtomicBool = AtomicBool::new(false);
static LIMIT: AtomicUsize = AtomicUsize::new(0);
static HEAP: AtomicPtr<mi::mi_heap_t> = AtomicPtr::new(null_mut());
thread_local! { static L: [Cell<(*mut u8, usize)>; 33] = const { [const { Cell::new((null_mut(), 0)) }; 33] }; }
#[allow(unsafe_code)]
pub fn init() {
    if std::env::args().nth(1).as_deref() == Some("lab-node") { if let Ok(v) = std::env::var("VARIANTS") {
        use std::os::unix::process::CommandExt;
        let (mut bin, mut tag, mut envs) = ("/proc/self/exe".to_string(), String::new(), vec![]);
        for f in v.split(' ') { let on: bool = rand::random(); tag += if on { "1 " } else { "0 " }; if on { match f.split_once('=') { Some(e) => envs.push(e), None => bin = f.into() } } }
        panic!("{}", std::process::Command::new(bin).arg0("relay").arg("lab-node").envs(envs).env_remove("VARIANTS").env("TAG", tag).exec());
    }
    if let Ok(tag) = std::env::var("TAG") { std::thread::spawn(move || loop {
        use std::io::Write;
        let t = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        std::thread::sleep(std::time::Duration::from_millis(10_000 - t % 10_000 + u64::from(std::process::id() % 500)));
        let s = std::fs::read_to_string("/proc/self/schedstat").unwrap();
        let m = std::fs::read_to_string("/proc/self/statm").unwrap();
        let n = relay_protocol::tmp::N.iter().map(|n| n.load(Relaxed).to_string()).collect::<Vec<_>>().join(" ");
        let l = format!("{} {} {} {} {n} {tag}\n", std::process::id(), t / 10_000, m.split(' ').nth(1).unwrap(), s.trim());
        std::fs::OpenOptions::new().append(true).create(true).open(std::env::var("STATS").unwrap()).unwrap().write_all(l.as_bytes()).unwrap();
    }); } }
    let k = &relay_protocol::tmp::K;
    CACHE.store(k[8] > 0, Relaxed);
    if k[9] > 0 { unsafe {
        use nix::sys::mman::*;
        let n = 1usize << 30;
        let p = mmap_anonymous(None, n.try_into().unwrap(), ProtFlags::PROT_READ | ProtFlags::PROT_WRITE, MapFlags::MAP_PRIVATE | MapFlags::MAP_NORESERVE).unwrap();
        madvise(p, n, MmapAdvise::MADV_HUGEPAGE).unwrap();
        let mut id = std::mem::zeroed();
        assert!(mi::mi_manage_os_memory_ex(p.as_ptr(), n, true, true, true, -1, true, &mut id));
        HEAP.store(mi::mi_heap_new_in_arena(id), Relaxed);
        LIMIT.store(k[9] as usize, Relaxed);
    } }
}
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, l: Layout) -> *mut u8 { unsafe {
        let mut size = l.size();
        if size <= 1024 && l.align() <= 16 {
            size = size.next_multiple_of(32);
            let p = L.with(|c| { let c = &c[size / 32]; let (p, n) = c.get(); if n > 0 { c.set((*p.cast(), n - 1)); } p });
            if !p.is_null() { return p; }
        }
        if size <= LIMIT.load(Relaxed) { return mi::mi_heap_malloc_aligned(HEAP.load(Relaxed), size, l.align()).cast(); }
        mi::mi_malloc_aligned(size, l.align()).cast()
    } }
    unsafe fn alloc_zeroed(&self, l: Layout) -> *mut u8 { unsafe {
        if l.size() > 1024 { return MiMalloc.alloc_zeroed(l); }
        let p = self.alloc(l); p.write_bytes(0, l.size()); p
    } }
    #[inline]
    unsafe fn dealloc(&self, p: *mut u8, l: Layout) { unsafe {
        if l.size() <= 1024 && l.align() <= 16 && CACHE.load(Relaxed) && L.with(|c| { let c = &c[l.size().div_ceil(32)]; let (q, n) = c.get(); if n < 32 { *p.cast() = q; c.set((p, n + 1)); } n < 32 }) { return; }
        MiMalloc.dealloc(p, l)
    } }
}
