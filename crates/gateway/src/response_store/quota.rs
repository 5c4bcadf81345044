//! How much each API key may store.

use std::collections::HashMap;

use super::Owner;

pub struct Quota {
    most_bytes: u64,
    /// Whether the gateway's owner has named the keys. If not, anybody can make up more.
    has_keys: bool,
    used: HashMap<Owner, u64>,
    used_by_all: u64,
}

impl Quota {
    pub fn new(most_bytes: u64, has_keys: bool) -> Quota {
        Quota { most_bytes, has_keys, used: HashMap::new(), used_by_all: 0 }
    }

    /// Each key may have `most_bytes`. Made-up keys draw on twice that, and none may have more than it leaves free, as with the
    /// dynamic thresholds of a switch's buffer. So the sum is bounded, and those who take all that they can leave room for the next.
    pub fn take(&mut self, owner: Owner, bytes: u64) -> Result<(), String> {
        let own = self.used_by(owner);
        let others = if self.has_keys { 0 } else { self.used_by_all - own };
        let share = self.most_bytes.saturating_sub(others / 2);
        if own + bytes > share {
            return Err(format!("this API key's stored responses take its {} MiB; delete some", share >> 20));
        }
        self.add(owner, bytes);
        Ok(())
    }

    /// Counts what is there already, whether or not it fits.
    pub fn add(&mut self, owner: Owner, bytes: u64) {
        *self.used.entry(owner).or_default() += bytes;
        self.used_by_all += bytes;
    }

    pub fn give_back(&mut self, owner: Owner, bytes: u64) {
        if let Some(own) = self.used.get_mut(&owner) {
            let bytes = bytes.min(*own);
            *own -= bytes;
            self.used_by_all -= bytes;
        }
    }

    pub fn used_by(&self, owner: Owner) -> u64 {
        self.used.get(&owner).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What each of five keys gets, if one after another takes all that it can.
    fn greedy(quota: &mut Quota) -> [usize; 5] {
        [0, 1, 2, 3, 4].map(|key| (0..9999).take_while(|_| quota.take(Owner(key), 1).is_ok()).count())
    }

    #[test]
    fn named_keys_each_have_their_room_and_a_made_up_one_leaves_as_much_as_it_takes() {
        assert_eq!(greedy(&mut Quota::new(1024, true)), [1024; 5]);

        let mut open = Quota::new(1024, false);
        assert_eq!(greedy(&mut open), [1024, 512, 256, 128, 64]);
        open.give_back(Owner(0), 5000);
        assert_eq!(greedy(&mut open)[0], 544);
    }
}
