//! One peer, and strangers who say to it whatever they like.

mod aborts;
mod bench;
mod boasts;
mod census;
mod circuits;
mod cuts;
mod doors;
mod gossip;
mod loans;
mod quizzes;
mod shares;
mod strain;
