//! What the network carries.

use crate::link::Nanos;

/// What is sent.
pub(in crate::sim) struct Parcel<P> {
    pub payload: P,
    /// What the links are charged.
    pub bytes: u32,
    /// Whether to dial if there is no connection. Otherwise it is then dropped.
    pub dial: bool,
    /// Whether it is the protocol's, and not the DHT's.
    pub is_message: bool,
    /// Whether it is a message of a client's.
    pub is_from_client: bool,
    /// A copy, if it is of a kind that is repeated on a connection which replaces a silent one.
    pub repeat: Option<Box<Parcel<P>>>,
    /// How long its connection stays open after it, if nothing else passes.
    pub linger: Nanos,
}

pub(super) enum Cargo<P> {
    /// A parcel, or the end of one.
    Parcel(Parcel<P>),
    /// So many bytes of a parcel that did not fit the congestion window.
    Fragment(u32),
    Reset,
}
