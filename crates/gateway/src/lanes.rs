//! How large a request may be, and how many of each kind are read at once.

use std::sync::Arc;

use tokio::sync::Semaphore;

pub const MOST_BODY_BYTES: usize = 2 << 20;
/// With its attachments, which are dropped as soon as it is parsed. This is Anthropic's limit, to which agents keep.
pub const MOST_BYTES_WITH_ATTACHMENTS: usize = 32 << 20;

pub struct Lanes {
    pub small: Arc<Semaphore>,
    pub with_schemas: Arc<Semaphore>,
    pub large: Arc<Semaphore>,
    /// For a request whose prompt was not made in the few seconds that the other lanes allow.
    pub slow: Arc<Semaphore>,
    /// For turning a long answer into JSON, which takes ten times its size for a moment.
    pub long_answers: Semaphore,
}

impl Default for Lanes {
    fn default() -> Lanes {
        let [small, with_schemas, large, slow] =
            [4, 2, 1, 1].map(|at_once| Arc::new(Semaphore::new(at_once)));
        Lanes { small, with_schemas, large, slow, long_answers: Semaphore::new(1) }
    }
}
