//! The few calls of NVIDIA's driver that are needed. All work goes to the default stream, and so is done in order.
#![allow(unsafe_code, reason = "the driver is a C library")]

use crate::Result;
use bytemuck::Pod;
use libloading::Library;
use relay_model::device::DeviceError;
use std::ffi::{CStr, CString, OsStr, c_char};
use std::sync::Arc;

const LIBRARY: &str = if cfg!(windows) { "nvcuda.dll" } else { "libcuda.so.1" };
const MAJOR_CAPABILITY: i32 = 75;
/// That of the PTX. Earlier GPUs lack its matrix instructions.
const LEAST_CAPABILITY: i32 = 8;
const OUT_OF_MEMORY: i32 = 2;
const PTX_TOO_NEW: i32 = 222;

/// A context, a module or a kernel.
pub(crate) type Handle = usize;

macro_rules! api {
    ($($name:ident($($argument:ty),*);)*) => {
        #[derive(Debug)]
        #[allow(non_snake_case)]
        struct Api {
            $($name: unsafe extern "C" fn($($argument),*) -> i32,)*
        }

        impl Api {
            fn load(library: &Library) -> std::result::Result<Api, libloading::Error> {
                // SAFETY: these are the signatures of NVIDIA's manual.
                unsafe { Ok(Api { $($name: *library.get(stringify!($name).as_bytes())?,)* }) }
            }
        }
    };
}

api! {
    cuInit(u32);
    cuGetErrorString(i32, *mut *const c_char);
    cuDeviceGet(*mut i32, i32);
    cuDeviceGetName(*mut u8, i32, i32);
    cuDeviceGetAttribute(*mut i32, i32, i32);
    cuDevicePrimaryCtxRetain(*mut Handle, i32);
    cuDevicePrimaryCtxRelease_v2(i32);
    cuCtxSetCurrent(Handle);
    cuModuleLoadData(*mut Handle, *const c_char);
    cuModuleGetFunction(*mut Handle, Handle, *const c_char);
    cuMemGetInfo_v2(*mut usize, *mut usize);
    cuMemAlloc_v2(*mut u64, usize);
    cuMemFree_v2(u64);
    cuMemsetD8_v2(u64, u8, usize);
    cuMemcpyHtoD_v2(u64, *const u8, usize);
    cuMemcpyDtoH_v2(*mut u8, u64, usize);
    cuMemcpyDtoD_v2(u64, u64, usize);
    cuLaunchKernel(Handle, u32, u32, u32, u32, u32, u32, u32, Handle, *const *const u8, usize);
}

/// Calls the driver, and turns its status into a result.
macro_rules! call {
    ($driver:expr, $name:ident $arguments:tt) => {
        // SAFETY: each pointer to the host's memory is to a live value of the size that goes with it. The driver checks the rest.
        $driver.check(stringify!($name), unsafe { ($driver.api.$name) $arguments })
    };
}

/// An open GPU.
#[derive(Clone, Debug)]
pub struct Gpu(Arc<Driver>);

#[derive(Debug)]
struct Driver {
    api: Api,
    name: String,
    device: i32,
    context: Handle,
}

/// Memory on the GPU, which is freed with this.
#[derive(Debug)]
pub(crate) struct Buffer {
    gpu: Gpu,
    pub address: u64,
    pub bytes: usize,
}

impl Gpu {
    /// Opens the GPU with this number, or says why it cannot.
    pub fn open(ordinal: u16) -> Result<Gpu> {
        Gpu::open_with(LIBRARY.as_ref(), ordinal)
    }

    pub(crate) fn open_with(library: &OsStr, ordinal: u16) -> Result<Gpu> {
        // SAFETY: NVIDIA's library may be loaded at any time.
        let library =
            unsafe { Library::new(library) }.map_err(|_| DeviceError("there is no NVIDIA driver".into()))?;
        // The driver has threads of its own, so it is never unloaded.
        let api = Api::load(Box::leak(library.into()));
        let api = api.map_err(|error| DeviceError(format!("NVIDIA's driver is too old: {error}")))?;
        let mut driver = Driver { api, name: format!("cuda:{ordinal}"), device: 0, context: 0 };
        let (mut device, mut context, mut capability, mut name) = (0, 0, 0, [0; 256]);
        call!(driver, cuInit(0))?;
        call!(driver, cuDeviceGet(&mut device, ordinal.into()))?;
        call!(driver, cuDeviceGetName(name.as_mut_ptr(), 255, device))?;
        driver.name =
            CStr::from_bytes_until_nul(&name).expect("the last byte is zero").to_string_lossy().into();
        call!(driver, cuDeviceGetAttribute(&mut capability, MAJOR_CAPABILITY, device))?;
        if capability < LEAST_CAPABILITY {
            return Err(DeviceError(format!(
                "{} is too old; it takes an RTX 30, an A100 or later",
                driver.name
            )));
        }
        call!(driver, cuDevicePrimaryCtxRetain(&mut context, device))?;
        (driver.device, driver.context) = (device, context);
        Ok(Gpu(Arc::new(driver)))
    }

    /// Such as `NVIDIA H200`.
    pub fn name(&self) -> &str {
        &self.0.name
    }

    pub(crate) fn free_bytes(&self) -> Result<u64> {
        let (mut free, mut total) = (0, 0);
        call!(self.current()?, cuMemGetInfo_v2(&mut free, &mut total)).map(|()| free as u64)
    }

    /// Compiles PTX for this GPU, unless the driver has it in its cache.
    pub(crate) fn load_module(&self, ptx: &str) -> Result<Handle> {
        let (mut module, ptx) = (0, CString::new(ptx).expect("PTX is text"));
        call!(self.current()?, cuModuleLoadData(&mut module, ptx.as_ptr())).map(|()| module)
    }

    pub(crate) fn kernel(&self, module: Handle, name: &str) -> Result<Handle> {
        let (mut kernel, name) = (0, CString::new(name).expect("a name is text"));
        call!(self.current()?, cuModuleGetFunction(&mut kernel, module, name.as_ptr())).map(|()| kernel)
    }

    /// Only starts it: a failure may show in any later call. `argument` must be the struct that the kernel takes.
    pub(crate) fn launch<T>(
        &self,
        kernel: Handle,
        grid: [usize; 3],
        threads: u32,
        argument: &T,
    ) -> Result<()> {
        let ([x, y, z], arguments) =
            (grid.map(|blocks| blocks as u32), [std::ptr::from_ref(argument).cast()]);
        call!(self.current()?, cuLaunchKernel(kernel, x, y, z, threads, 1, 1, 0, 0, arguments.as_ptr(), 0))
    }

    pub(crate) fn zeros(&self, bytes: usize) -> Result<Buffer> {
        let (mut address, driver) = (0, self.current()?);
        call!(driver, cuMemAlloc_v2(&mut address, bytes))?;
        let buffer = Buffer { gpu: self.clone(), address, bytes };
        call!(driver, cuMemsetD8_v2(address, 0, bytes)).map(|()| buffer)
    }

    pub(crate) fn upload<T: Pod>(&self, values: &[T]) -> Result<Buffer> {
        let buffer = self.zeros(size_of_val(values))?;
        self.write(buffer.address, values).map(|()| buffer)
    }

    /// `None` for no values, which a kernel gets as a null [`address`].
    pub(crate) fn upload_any(&self, values: &[f32]) -> Result<Option<Buffer>> {
        (!values.is_empty()).then(|| self.upload(values)).transpose()
    }

    pub(crate) fn write<T: Pod>(&self, to: u64, values: &[T]) -> Result<()> {
        call!(self.current()?, cuMemcpyHtoD_v2(to, values.as_ptr().cast(), size_of_val(values)))
    }

    /// Waits for all work before it.
    pub(crate) fn read(&self, from: u64, values: &mut [f32]) -> Result<()> {
        call!(self.current()?, cuMemcpyDtoH_v2(values.as_mut_ptr().cast(), from, size_of_val(values)))
    }

    pub(crate) fn copy(&self, to: u64, from: u64, bytes: usize) -> Result<()> {
        call!(self.current()?, cuMemcpyDtoD_v2(to, from, bytes))
    }

    /// The driver keeps a current context for each thread, and work comes on any.
    fn current(&self) -> Result<&Driver> {
        call!(self.0, cuCtxSetCurrent(self.0.context)).map(|()| &*self.0)
    }
}

pub(crate) fn address(buffer: &Option<Buffer>) -> u64 {
    buffer.as_ref().map_or(0, |buffer| buffer.address)
}

impl Driver {
    fn check(&self, call: &str, status: i32) -> Result<()> {
        let problem = match status {
            0 => return Ok(()),
            OUT_OF_MEMORY => "is out of memory; stop other programs that use it, or lower --memory".into(),
            PTX_TOO_NEW => "needs a newer driver, 530 or later".into(),
            _ => {
                let mut text = std::ptr::null();
                // SAFETY: on success the driver points to a static string.
                let text = unsafe {
                    ((self.api.cuGetErrorString)(status, &mut text) == 0).then(|| CStr::from_ptr(text))
                };
                format!("failed: {} (error {status} in {call})", text.unwrap_or(c"unknown").to_string_lossy())
            }
        };
        Err(DeviceError(format!("{} {problem}", self.name)))
    }
}

// If these fail the GPU is lost, and the next call that matters says so.
impl Drop for Buffer {
    fn drop(&mut self) {
        let _ = self.gpu.current().and_then(|driver| call!(driver, cuMemFree_v2(self.address)));
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        if self.context != 0 {
            let _ = call!(self, cuDevicePrimaryCtxRelease_v2(self.device));
        }
    }
}
