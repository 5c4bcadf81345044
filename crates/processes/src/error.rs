//! Why a run as processes fails.

use std::io;
use std::ops::Range;
use std::process::ExitStatus;
use std::time::Duration;

use relay_model::ModelError;
use relay_net::NetError;

use relay_lab::prices::Foul;

/// How long the clients' last reports may take, on a machine that is badly overloaded.
pub const LAST_WORDS: Duration = Duration::from_secs(30);

/// Why a run, or one of its processes, could not go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The system refused something.
    #[error("cannot {doing}")]
    System {
        /// What.
        doing: &'static str,
        /// Why.
        source: io::Error,
    },
    /// The scenario replays a drafter.
    #[error("only a simulation can replay `[drafts]`; use --simulate, or leave the table out")]
    Drafts,
    /// The hard limit on open files is too low.
    #[error(
        "this scenario needs {needed} open files a process, but the hard limit is {allowed}; \
         raise it with `ulimit -Hn {needed}` as root, or use --simulate"
    )]
    OpenFiles {
        /// By the busiest process.
        needed: u64,
        /// The limit.
        allowed: u64,
    },
    /// There is nowhere to listen.
    #[error("no port in {0:?} is free on 127.0.0.1")]
    NoPort(Range<u16>),
    /// The hosts file's `port` leaves too few.
    #[error("a peer would listen on port {0}; lower `port` in the hosts file")]
    PortTooHigh(u32),
    /// Its sessions would be missing.
    #[error("the run started {0:.1?} ago, and a host with clients cannot join late; pick a later --start-at")]
    TooLate(Duration),
    /// Part of the record is lost, so the run proves nothing.
    #[error("a process that ran clients died ({0}), and its sessions with it")]
    ClientsDied(ExitStatus),
    /// The same.
    #[error("a process that runs clients did not report within {LAST_WORDS:?} of the end")]
    ClientsStuck,
    /// The software held more than its machine has room for, so the run proves nothing.
    #[error("{peer} broke the rules of {foul}")]
    Foul {
        /// Its name in the history.
        peer: String,
        /// How.
        foul: Foul,
    },
    /// The user asked.
    #[error("interrupted; every process of the run has been stopped")]
    Interrupted,
    /// The model could not be opened.
    #[error(transparent)]
    Model(#[from] ModelError),
    /// A node could not start, or go on.
    #[error(transparent)]
    Net(#[from] NetError),
}

impl Error {
    pub(super) fn doing<E: Into<io::Error>>(doing: &'static str) -> impl FnOnce(E) -> Error {
        move |source| Error::System { doing, source: source.into() }
    }
}
