//! How hundreds of processes take turns on a few cores. A system that refuses any of this just runs later.

use std::time::Duration;

use nix::libc;
use nix::sys::personality::{self, Persona};

/// A few messages' worth of work. Linux's own turn is some 3 ms, for all of which a due timer may have to wait.
const TURN: Duration = Duration::from_micros(400);

/// Has this thread's children load their code at one address. A core takes turns among dozens of them, and
/// predicts branches by address, so each then profits from the others' turns. They only listen on loopback.
pub(super) fn lay_out_alike() {
    personality::get().and_then(|persona| personality::set(persona | Persona::ADDR_NO_RANDOMIZE)).ok();
}

/// Asks for this thread's turns to be short, which since Linux 6.12 takes no privilege and gives no larger share.
/// The threads that it starts for long batches keep the usual turn, and so give way to it.
#[allow(unsafe_code, reason = "neither libc nor nix wraps these system calls")]
pub(super) fn keep_short() {
    // SAFETY: all zeros is a valid `sched_attr`, and the kernel touches no more of it than the size that it is told.
    unsafe {
        let mut own: libc::sched_attr = std::mem::zeroed();
        let read = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut own, size_of_val(&own), 0);
        if read == 0 && own.sched_policy == libc::SCHED_OTHER as u32 {
            own.sched_runtime = TURN.as_nanos() as u64;
            own.sched_flags = libc::SCHED_FLAG_RESET_ON_FORK as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const own, 0);
        }
    }
}
