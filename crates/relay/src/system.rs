//! What differs between operating systems: stop signals, priority, open files and process groups.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use std::{env, io, thread};

#[cfg(unix)]
pub use self::unix::*;
#[cfg(windows)]
pub use self::windows::*;

/// After a second signal, a command has this long to close its router's port and say why it ends.
const LAST_WORDS: Duration = Duration::from_secs(2);

/// Whether the process has nothing to hand over, so that a stop signal may end it at once.
static IS_IDLE: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
static WAS_ASKED_TO_STOP: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Ends the process at once, without its libraries' exit handlers. A GPU's driver takes itself apart in those, and crashes any
/// thread that is still computing or freeing memory. Nothing is flushed.
pub fn exit(code: u8) -> ! {
    #[cfg(unix)]
    signal_hook::low_level::exit(code.into());
    // Windows ends the other threads first.
    #[cfg(windows)]
    std::process::exit(code.into());
}

impl StopSignals {
    /// From here on the first does not end the process. The second does, even if the command is stuck in writing to its terminal.
    pub fn catch() -> io::Result<StopSignals> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let entered = runtime.enter();
        let mut watched = StopSignals::listen()?;
        drop(entered);
        thread::spawn(move || {
            (0..2).for_each(|_| runtime.block_on(watched.next()));
            thread::sleep(LAST_WORDS);
            exit(1)
        });
        let signals = StopSignals::listen()?;
        IS_IDLE.store(false, SeqCst);
        Ok(signals)
    }
}

/// This program. Linux's name for it holds even after an upgrade has replaced its file.
pub fn own_program() -> io::Result<PathBuf> {
    let lasting = PathBuf::from("/proc/self/exe");
    if cfg!(target_os = "linux") && lasting.exists() { Ok(lasting) } else { env::current_exe() }
}

/// Replaces this process by the same command, with one more variable. Windows can only start another, and this one then exits.
/// A stop signal ends the process in its place, whether it has come already or comes meanwhile.
pub fn start_again((name, value): (&str, OsString)) -> io::Error {
    IS_IDLE.store(true, SeqCst);
    if WAS_ASKED_TO_STOP.load(SeqCst) {
        exit(0);
    }
    // Under its own name it is still found in the process list.
    let program = env::current_exe().ok().filter(|path| path.exists()).map_or_else(own_program, Ok);
    let program = match program {
        Ok(program) => program,
        Err(error) => return error,
    };
    let (mut command, mut arguments) = (std::process::Command::new(program), env::args_os());
    let _called = arguments.next().unwrap_or_default();
    command.args(arguments).env(name, value);
    #[cfg(unix)]
    {
        use std::os::unix::process::CommandExt;
        // They wait until the next program has handlers.
        mask_stop_signals(libc::SIG_BLOCK);
        command.arg0(_called).exec()
    }
    #[cfg(windows)]
    match command.spawn() {
        Ok(_) => exit(0),
        Err(error) => error,
    }
}

#[cfg(unix)]
mod unix {
    use std::io;

    use rustix::process::{Resource, Rlimit, getpriority_process, getrlimit, setpriority_process, setrlimit};
    use tokio::process::Command;
    use tokio::signal::unix::{Signal, SignalKind, signal};

    use super::{IS_IDLE, SeqCst, WAS_ASKED_TO_STOP};

    const STOP_SIGNALS: [libc::c_int; 3] = [libc::SIGINT, libc::SIGTERM, libc::SIGHUP];
    /// What `nice` gives by default: about a tenth of a core that another program wants too.
    const NICENESS: i32 = 10;

    /// Ctrl-C, SIGTERM, and the closing of the terminal.
    pub struct StopSignals {
        interrupt: Signal,
        terminate: Signal,
        /// It counts only as a first signal: one closing sends several, and none of them says to hurry.
        hangup: Option<Signal>,
    }

    impl StopSignals {
        pub(super) fn listen() -> io::Result<StopSignals> {
            Ok(StopSignals {
                interrupt: signal(SignalKind::interrupt())?,
                terminate: signal(SignalKind::terminate())?,
                hangup: (!ignores_hangups()).then(|| signal(SignalKind::hangup())).transpose()?,
            })
        }

        pub async fn next(&mut self) {
            tokio::select! {
                // A logout sends SIGTERM and SIGHUP together.
                biased;
                _ = self.interrupt.recv() => {}
                _ = self.terminate.recv() => {}
                Some(()) = async { self.hangup.as_mut()?.recv().await } => {}
            }
            self.hangup = None;
        }
    }

    /// Until [`StopSignals::catch`], a stop signal ends the process with 0. Without a handler, process 1 of a container would get none.
    pub fn exit_when_asked() -> io::Result<()> {
        IS_IDLE.store(true, SeqCst);
        let caught = STOP_SIGNALS
            .into_iter()
            .filter(|&it| it != libc::SIGHUP || !ignores_hangups())
            .try_for_each(|signal| {
                signal_hook::flag::register(signal, WAS_ASKED_TO_STOP.clone())?;
                signal_hook::flag::register_conditional_shutdown(signal, 0, IS_IDLE.clone()).map(drop)
            });
        mask_stop_signals(libc::SIG_UNBLOCK);
        caught
    }

    /// For this thread, and for the threads and the program that it starts.
    #[allow(unsafe_code, reason = "the standard library cannot block a signal")]
    pub(super) fn mask_stop_signals(how: libc::c_int) {
        // SAFETY: the set is initialised before it is used, and no old mask is asked for.
        unsafe {
            let mut set: libc::sigset_t = std::mem::zeroed();
            libc::sigemptyset(&raw mut set);
            for signal in STOP_SIGNALS {
                libc::sigaddset(&raw mut set, signal);
            }
            libc::pthread_sigmask(how, &raw const set, std::ptr::null_mut());
        }
    }

    /// As under `nohup`.
    #[allow(unsafe_code, reason = "no safe call reads a signal's action without setting it")]
    fn ignores_hangups() -> bool {
        // SAFETY: zeros are a valid `sigaction`, and without a new action the call only writes the present one there.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(libc::SIGHUP, std::ptr::null(), &raw mut action);
            action.sa_sigaction == libc::SIG_IGN
        }
    }

    /// Linux sets it only for this thread and those that it starts, so call it before there are others.
    pub fn lower_priority() -> io::Result<()> {
        Ok(setpriority_process(None, getpriority_process(None)?.max(NICENESS))?)
    }

    /// The usual limit is 1,024. Where it cannot rise, a node makes do with fewer connections.
    pub fn raise_open_file_limit() {
        let maximum = getrlimit(Resource::Nofile).maximum;
        let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    }

    /// The child will not hear the terminal's Ctrl-C.
    pub fn in_own_process_group(command: &mut Command) {
        command.process_group(0);
    }
}

#[cfg(windows)]
mod windows {
    use std::io;

    use tokio::process::Command;
    use tokio::signal::windows::{CtrlC, CtrlClose, ctrl_c, ctrl_close};
    use windows_sys::Win32::System::Threading::{
        BELOW_NORMAL_PRIORITY_CLASS, CREATE_NEW_PROCESS_GROUP, GetCurrentProcess, SetPriorityClass,
    };

    /// Ctrl-C, and the closing of the console's window.
    pub struct StopSignals(CtrlC, CtrlClose);

    impl StopSignals {
        pub(super) fn listen() -> io::Result<StopSignals> {
            Ok(StopSignals(ctrl_c()?, ctrl_close()?))
        }

        pub async fn next(&mut self) {
            tokio::select! {
                _ = self.0.recv() => {}
                _ = self.1.recv() => {}
            }
        }
    }

    #[allow(unsafe_code, reason = "the standard library cannot set a priority")]
    pub fn lower_priority() -> io::Result<()> {
        // SAFETY: the current process's handle is always valid, and no memory is passed.
        let is_set = unsafe { SetPriorityClass(GetCurrentProcess(), BELOW_NORMAL_PRIORITY_CLASS) } != 0;
        if is_set { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    /// Windows ends a process that has no handler.
    pub fn exit_when_asked() -> io::Result<()> {
        Ok(())
    }

    /// Windows has no such limit on sockets.
    pub fn raise_open_file_limit() {}

    /// The child will not hear the console's Ctrl-C.
    pub fn in_own_process_group(command: &mut Command) {
        command.creation_flags(CREATE_NEW_PROCESS_GROUP);
    }
}
