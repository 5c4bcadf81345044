//! The cores that messages and handshakes take their CPU time on: one a node, but clients may share theirs.
//!
//! Shards run at once, so clients of different shards cannot wait in one queue. Those of one region and shard form a
//! *pool*, which is one queue with the speed of their shares of a core together.

use crate::link::{Nanos, Resource};

/// Those of one shard.
#[derive(Default)]
pub(super) struct Cores {
    /// By seat.
    seats: Vec<Seat>,
    /// By region.
    pools: Vec<Pool>,
    /// The longest that any work has taken a pool, its wait included.
    pub longest_queue: Option<Nanos>,
}

enum Seat {
    Own(Resource),
    Pooled { region: usize },
}

#[derive(Clone, Default)]
struct Pool {
    queue: Resource,
    clients: Nanos,
    clients_per_core: Nanos,
}

impl Cores {
    /// Gives the next seat a core of its own.
    pub fn add(&mut self) {
        self.seats.push(Seat::Own(Resource::default()));
    }

    /// Takes a seat's core away, and adds one share of a core to its region's pool.
    pub fn share(&mut self, seat: usize, region: usize, clients_per_core: u32) {
        self.seats[seat] = Seat::Pooled { region };
        self.pools.resize(self.pools.len().max(region + 1), Pool::default());
        self.pools[region].clients += 1;
        self.pools[region].clients_per_core = clients_per_core.into();
    }

    pub fn is_shared(&self, seat: usize) -> bool {
        matches!(self.seats[seat], Seat::Pooled { .. })
    }

    /// Queues work that takes one whole core `time`, and says when it will be done.
    pub fn work(&mut self, seat: usize, now: Nanos, time: Nanos) -> Nanos {
        match &mut self.seats[seat] {
            Seat::Own(core) => core.work(now, time),
            Seat::Pooled { region } => {
                let pool = &mut self.pools[*region];
                let done = pool.queue.work(now, time * pool.clients_per_core / pool.clients);
                self.longest_queue = self.longest_queue.max(Some(done - now));
                done
            }
        }
    }

    /// For how long a seat's core has been in use by `now`.
    pub fn used(&self, seat: usize, now: Nanos) -> Nanos {
        match &self.seats[seat] {
            Seat::Own(core) => core.used(now),
            Seat::Pooled { region } => self.pools[*region].queue.used(now),
        }
    }

    /// Drops the work of a process that has ended.
    pub fn clear(&mut self, seat: usize) {
        if let Seat::Own(core) = &mut self.seats[seat] {
            *core = Resource::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_region_has_one_core_for_each_so_many_of_its_clients() {
        let mut cores = Cores::default();
        (0..10).for_each(|_| cores.add());
        (0..8).for_each(|seat| cores.share(seat, 1, 4));
        cores.share(8, 0, 4);
        // Eight clients have two cores, the ninth a quarter of one, and the last node its own.
        let done: Vec<_> = (0..10).map(|seat| cores.work(seat, 0, 100)).collect();
        assert_eq!(done, [50, 100, 150, 200, 250, 300, 350, 400, 400, 100]);
        assert_eq!([0, 9].map(|seat| cores.used(seat, 250)), [250, 100]);
        assert_eq!(cores.longest_queue, Some(400));
    }
}
