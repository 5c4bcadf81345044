//! One peer, and strangers who say to it whatever they like.

mod bench;
mod cuts;
mod doors;
mod gossip;
mod shares;
