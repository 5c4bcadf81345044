//! The calls of NVIDIA's driver that `relay-gpu` makes. Each is done when it returns.
#![allow(unsafe_code, reason = "they are C functions, and callers must pass what NVIDIA's manual says")]

use crate::memory::Memory;
use crate::ptx::{self, Kernel, Operation};
use crate::warp;
use std::cell::Cell;
use std::ffi::{CStr, c_char};
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::{env, fs, ptr, slice};

const IS_INTEGRATED: i32 = 18;

const INVALID_VALUE: i32 = 1;
const OUT_OF_MEMORY: i32 = 2;
const NO_DEVICE: i32 = 100;
const INVALID_DEVICE: i32 = 101;
const INVALID_PTX: i32 = 218;
const NOT_FOUND: i32 = 500;
const ILLEGAL_ADDRESS: i32 = 700;
const LAUNCH_FAILED: i32 = 719;

thread_local! {
    /// The device of the thread's context.
    static CURRENT: Cell<usize> = const { Cell::new(0) };
}

/// Of each device.
static CAPACITIES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let each = |bytes: &str| bytes.parse().expect("EMULATOR_MEMORY has numbers");
    env::var("EMULATOR_MEMORY").map_or(vec![4 << 30], |list| list.split(',').map(each).collect())
});

fn memory() -> MutexGuard<'static, Memory> {
    static MEMORIES: LazyLock<Vec<Mutex<Memory>>> =
        LazyLock::new(|| (0..CAPACITIES.len()).map(|device| Memory::of(device).into()).collect());
    MEMORIES[CURRENT.get()].lock().expect("a panic aborts")
}

fn capacity() -> usize {
    CAPACITIES[CURRENT.get()]
}

fn has_fault(fault: &str) -> bool {
    env::var_os("EMULATOR_FAULT")
        .and_then(|file| fs::read_to_string(file).ok())
        .is_some_and(|it| it.trim() == fault || it.trim() == format!("{fault} on {}", CURRENT.get()))
}

fn miscompile(ptx: &str) -> String {
    let flushed: &[&str] = match () {
        () if has_fault("flushes floats") => &["add.rn.f32", "mul.rn.f32", "fma.rn.f32"],
        () if has_fault("flushes halves") => &["cvt.rn.f16.f32"],
        () => &[],
    };
    flushed.iter().fold(ptx.into(), |ptx, name| ptx.replace(name, &name.replace(".rn.", ".flushed.")))
}

/// Some software drivers end a loop after so many turns. This one does so where only long rows or long contexts come that far.
fn most_turns(kernel: &Kernel) -> usize {
    let is_product = || kernel.code.iter().any(|it| matches!(it.operation, Operation::Multiply(_)));
    let attends = ["values", "attend"].iter().any(|it| kernel.name.starts_with(it));
    match () {
        () if has_fault("cuts loops") && is_product() && !attends => 24,
        () if has_fault("cuts attention") && attends => 8,
        () => usize::MAX,
    }
}

fn fail(code: i32, problem: impl std::fmt::Display) -> i32 {
    eprintln!("emulator: {problem}");
    code
}

macro_rules! calls {
    ($(fn $name:ident $arguments:tt -> $result:ty $body:block)*) => {$(
        #[unsafe(no_mangle)]
        #[allow(unused_unsafe, clippy::too_many_arguments)]
        unsafe extern "C" fn $name $arguments -> i32 {
            #[allow(clippy::redundant_closure_call, reason = "it gives `?` somewhere to go")]
            let result = (|| -> $result { unsafe { $body } })();
            result.err().unwrap_or(0)
        }
    )*};
}

type Status = Result<(), i32>;

fn illegal(problem: String) -> i32 {
    fail(ILLEGAL_ADDRESS, problem)
}

calls! {
    fn cuInit(_flags: u32) -> Status {
        if has_fault("absent") { Err(NO_DEVICE) } else { Ok(()) }
    }

    fn cuGetErrorString(code: i32, text: *mut *const c_char) -> Status {
        *text = match code {
            OUT_OF_MEMORY => c"out of memory",
            NO_DEVICE => c"no CUDA-capable device is detected",
            INVALID_DEVICE => c"invalid device ordinal",
            LAUNCH_FAILED => c"unspecified launch failure",
            _ => c"the emulator has said why",
        }
        .as_ptr();
        Ok(())
    }

    fn cuDeviceGetCount(count: *mut i32) -> Status {
        *count = CAPACITIES.len() as i32;
        Ok(())
    }

    fn cuDeviceGet(device: *mut i32, ordinal: i32) -> Status {
        *device = ordinal;
        if (ordinal as usize) < CAPACITIES.len() { Ok(()) } else { Err(INVALID_DEVICE) }
    }

    fn cuDeviceGetName(name: *mut c_char, _length: i32, _device: i32) -> Status {
        name.copy_from(c"Emulated GPU".as_ptr(), 13);
        Ok(())
    }

    // Only the major compute capability is asked for.
    fn cuDeviceGetAttribute(value: *mut i32, attribute: i32, _device: i32) -> Status {
        // The only other that is asked for is the major capability.
        *value = if attribute == IS_INTEGRATED { has_fault("integrated").into() } else { 8 };
        Ok(())
    }

    fn cuDevicePrimaryCtxRetain(context: *mut usize, device: i32) -> Status {
        *context = device as usize + 1;
        Ok(())
    }

    fn cuDevicePrimaryCtxRelease_v2(_device: i32) -> Status {
        Ok(())
    }

    fn cuCtxSetCurrent(context: usize) -> Status {
        CURRENT.set(context - 1);
        Ok(())
    }

    fn cuModuleLoadData(module: *mut *const Vec<Kernel>, text: *const c_char) -> Status {
        let kernels = ptx::parse(&miscompile(&CStr::from_ptr(text).to_string_lossy())).map_err(|it| fail(INVALID_PTX, it))?;
        *module = Box::into_raw(Box::new(kernels));
        Ok(())
    }

    fn cuModuleGetFunction(kernel: *mut *const Kernel, module: &Vec<Kernel>, name: *const c_char) -> Status {
        *kernel = module.iter().find(|it| it.name.as_bytes() == CStr::from_ptr(name).to_bytes()).ok_or(NOT_FOUND)?;
        Ok(())
    }

    fn cuMemGetInfo_v2(free: *mut usize, total: *mut usize) -> Status {
        (*free, *total) = (capacity() - memory().used, capacity());
        if has_fault("integrated") {
            *free = 0;
        }
        Ok(())
    }

    fn cuMemAlloc_v2(address: *mut u64, bytes: usize) -> Status {
        let mut memory = memory();
        match bytes {
            0 => return Err(INVALID_VALUE),
            _ if has_fault("full") || memory.used + bytes > capacity() => return Err(OUT_OF_MEMORY),
            _ => *address = memory.allocate(bytes),
        }
        Ok(())
    }

    fn cuMemFree_v2(address: u64) -> Status {
        memory().free(address);
        Ok(())
    }

    fn cuMemHostRegister_v2(_start: usize, _bytes: usize, _flags: u32) -> Status {
        Ok(())
    }

    fn cuMemHostUnregister(_start: usize) -> Status {
        Ok(())
    }

    fn cuMemsetD8_v2(to: u64, byte: u8, bytes: usize) -> Status {
        memory().bytes(to, bytes).map_err(illegal)?.fill(byte);
        Ok(())
    }

    fn cuMemcpyHtoD_v2(to: u64, from: *const u8, bytes: usize) -> Status {
        memory().bytes(to, bytes).map_err(illegal)?.copy_from_slice(slice::from_raw_parts(from, bytes));
        Ok(())
    }

    fn cuMemcpyDtoD_v2(to: u64, from: u64, bytes: usize) -> Status {
        let copy = memory().bytes(from, bytes).map_err(illegal)?.to_vec();
        memory().bytes(to, bytes).map_err(illegal)?.copy_from_slice(&copy);
        Ok(())
    }

    // As on a GPU, a failure shows when results are fetched.
    fn cuMemcpyDtoH_v2(to: *mut u8, from: u64, bytes: usize) -> Status {
        if has_fault("lost") {
            return Err(LAUNCH_FAILED);
        }
        ptr::copy(memory().bytes(from, bytes).map_err(illegal)?.as_ptr(), to, bytes);
        *to ^= u8::from(has_fault("inexact"));
        Ok(())
    }

    fn cuLaunchKernel(
        kernel: &Kernel, x: u32, y: u32, z: u32, threads: u32, _y_threads: u32, _z_threads: u32,
        _shared_bytes: u32, _stream: usize, arguments: *const *const u8, _extra: usize,
    ) -> Status {
        if threads as usize != kernel.threads || x * y * z == 0 || y.max(z) > 65_535 {
            return Err(fail(INVALID_VALUE, format_args!("{} got {x}×{y}×{z} blocks of {threads}", kernel.name)));
        }
        let mut argument = slice::from_raw_parts(*arguments, kernel.argument_bytes).to_vec();
        let result = warp::launch(kernel, [x, y, z], &mut argument, &mut memory(), most_turns(kernel));
        result.map_err(|problem| illegal(format!("{}: {problem}", kernel.name)))
    }
}
