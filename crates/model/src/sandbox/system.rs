//! What a child asks of its operating system: the CPU time that it has had, and whether its parent has gone.

#[cfg(unix)]
pub use unix::{Parent, cpu_time};
#[cfg(windows)]
pub use windows::{Parent, cpu_time};

#[cfg(unix)]
mod unix {
    use rustix::time::{ClockId, clock_gettime};
    use std::os::unix::process::parent_id;
    use std::time::Duration;

    pub struct Parent(u32);

    impl Parent {
        pub fn find() -> Parent {
            Parent(parent_id())
        }

        pub fn is_gone(&self) -> bool {
            parent_id() != self.0
        }
    }

    pub fn cpu_time() -> Duration {
        clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is never negative")
    }
}

#[cfg(windows)]
#[allow(unsafe_code, reason = "the standard library can tell neither")]
mod windows {
    use std::io::{self, ErrorKind};
    use std::os::windows::io::AsRawHandle;
    use std::ptr::null_mut;
    use std::time::Duration;
    use windows_sys::Win32::Foundation::FILETIME;
    use windows_sys::Win32::System::Pipes::PeekNamedPipe;
    use windows_sys::Win32::System::Threading::{GetCurrentProcess, GetProcessTimes};

    /// An orphan gets no new parent here, but the pipe from its old one breaks.
    pub struct Parent;

    impl Parent {
        pub fn find() -> Parent {
            Parent
        }

        /// Between calls this may wait until the next has come, as a pipe's uses take turns.
        pub fn is_gone(&self) -> bool {
            let pipe = io::stdin().as_raw_handle();
            // SAFETY: nothing closes the handle, and each pointer may be null.
            let has_failed =
                unsafe { PeekNamedPipe(pipe, null_mut(), 0, null_mut(), null_mut(), null_mut()) } == 0;
            has_failed && io::Error::last_os_error().kind() == ErrorKind::BrokenPipe
        }
    }

    pub fn cpu_time() -> Duration {
        let [mut start, mut end, mut kernel, mut user] = [FILETIME::default(); 4];
        // SAFETY: the current process's handle is always valid, and each pointer is to a time of our own.
        let is_known =
            unsafe { GetProcessTimes(GetCurrentProcess(), &mut start, &mut end, &mut kernel, &mut user) }
                != 0;
        assert!(is_known, "a process may ask for its own times");
        let ticks = |time: FILETIME| u64::from(time.dwHighDateTime) << 32 | u64::from(time.dwLowDateTime);
        Duration::from_nanos(100 * (ticks(kernel) + ticks(user)))
    }
}
