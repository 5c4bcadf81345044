//! Congestion control for all the clients of a process, which share a link.
//!
//! TCP backs off on a full link, but each dial begins afresh, and clients that hear nobody dial and ask ever more. So while the link
//! is full their dials are paced, the most urgent first. While a question then waits for its dial, they also rest between their turns.
//! That makes them late, and a late client asks less, waits longer, slows its sessions, and proves no hole by its own delays.
//!
//! Only packets that are lost between two signs of life on one connection count, so a cut and its heal do not. And they must be lost
//! on the way to many addresses, or it is their links that are full.
//! See journal/full-links.md.

use std::net::IpAddr;
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tokio::sync::{Notify, watch};

use super::turns::Urgency;

/// The link is judged this often, if there are [`SAMPLES`], and else after [`MEMORY`].
const PERIOD: Duration = Duration::from_millis(250);
/// Any that are missing count as clean, so that one lossy peer does not speak for the link.
const SAMPLES: f32 = 16.0;
/// A loss shows in the samples for about this long, so the rate is halved no more often.
const MEMORY: Duration = Duration::from_secs(1);
/// The link is full if the mean sample has sent this share of its segments again. A bad radio link loses a few percent.
const FULL_LOSS: f32 = 0.08;
/// One in so many addresses is left out of that mean, the worst first.
const WORST_PART: usize = 4;
/// Pacing begins once the link has been full in so many periods in a row. A machine that stalls for a moment spoils one or two.
const FULL_PERIODS: u32 = 3;

/// So many dials may begin at once. That is all that one client's budget allows, so only a crowd or a busy gateway ever waits.
const BURST: f32 = 64.0;
/// Dials a second: the least, the most when the link first fills, and those from which they are no longer paced.
const LEAST_RATE: f32 = 40.0;
const FIRST_RATE: f32 = 100.0;
const FREE_RATE: f32 = 2000.0;
/// The rate grows by this factor in each period in which the link has room.
const GROWTH: f32 = 1.3;

/// A client whose turns are this far apart takes itself for too late to tell a hole, and not yet for frozen.
const LONGEST_REST: Duration = Duration::from_millis(750);
/// On a link with room, the rest is this part of the time for which questions wait.
const REST_BY_WAIT: u32 = 4;
/// What is left of the rest after a period in which none has waited...
const REST_KEPT: f32 = 0.85;
/// ...until it is too short for a client to count as late.
const SHORTEST_REST: Duration = Duration::from_millis(4);

pub static LINK: LazyLock<Link> = LazyLock::new(Link::new);

pub struct Link {
    control: Mutex<Control>,
    /// The dials that wait, by their urgency.
    lines: [tokio::sync::Mutex<()>; 3],
    filled: Notify,
}

impl Link {
    pub(super) fn new() -> Link {
        Link {
            control: Mutex::new(Control::new(Instant::now())),
            lines: Default::default(),
            filled: Notify::new(),
        }
    }

    /// How long a client is to leave between its turns.
    pub fn rest(&self, now: Instant) -> Duration {
        self.control(now).rest
    }

    /// Notes which share of its segments a connection has had to send again, between two times at which it has heard the other side.
    #[cfg_attr(not(target_os = "linux"), allow(dead_code))]
    pub(super) fn on_sample(&self, now: Instant, to: IpAddr, loss: f32) {
        self.control(now).period.add(to, loss);
    }

    pub(super) fn is_paced(&self) -> bool {
        self.control(Instant::now()).rate.is_some()
    }

    /// Ends when dials next begin to be paced.
    pub(super) async fn fills(&self) {
        self.filled.notified().await;
    }

    /// Whether there is room for a socket that a dial can do without.
    pub(super) fn admits_spare(&self) -> bool {
        let now = Instant::now();
        self.control(now).admit(now, Urgency::Search, now).is_ok()
    }

    /// Waits until a dial may begin, and says whether it was paced.
    pub(super) async fn admit(&self, urgency: &mut watch::Receiver<Urgency>) -> bool {
        let since = Instant::now();
        if self.control(since).admit_freely() {
            return false;
        }
        loop {
            let own = *urgency.borrow();
            let turn = async {
                let _first = self.lines[own as usize].lock().await;
                let ask = |now| self.control(now).admit(now, own, since);
                while let Err(wait) = ask(Instant::now()) {
                    tokio::time::sleep(wait).await;
                }
            };
            tokio::select! {
                () = turn => return true,
                true = async { urgency.wait_for(|&it| it > own).await.is_ok() } => {}
            }
        }
    }

    fn control(&self, now: Instant) -> MutexGuard<'_, Control> {
        let mut control = self.control.lock().expect("nothing panics under this lock");
        let was_paced = control.rate.is_some();
        control.review(now);
        if !was_paced && control.rate.is_some() {
            self.filled.notify_waiters();
        }
        control
    }
}

struct Control {
    period: Period,
    full_in_a_row: u32,
    /// Dials a second, while they are paced.
    rate: Option<f32>,
    halved_at: Instant,
    /// How many dials could begin at `counted_at`.
    allowance: f32,
    counted_at: Instant,
    rest: Duration,
}

struct Period {
    began: Instant,
    samples: f32,
    /// For each address, how many of those it has given, and their sum.
    losses: FxHashMap<IpAddr, (f32, f32)>,
    dials: f32,
    /// The longest that a question or a hop has waited, if any has.
    wait: Option<Duration>,
}

impl Period {
    fn new(began: Instant) -> Period {
        Period { began, samples: 0.0, losses: FxHashMap::default(), dials: 0.0, wait: None }
    }

    fn add(&mut self, to: IpAddr, loss: f32) {
        let (count, sum) = self.losses.entry(to).or_default();
        (*count, *sum, self.samples) = (*count + 1.0, *sum + loss, self.samples + 1.0);
    }

    /// The mean sample, without the worst addresses.
    fn loss(&self) -> f32 {
        let mut losses = Vec::from_iter(self.losses.values());
        losses.sort_by(|a, b| (a.1 / a.0).total_cmp(&(b.1 / b.0)));
        losses.truncate(losses.len() - losses.len() / WORST_PART);
        let (count, sum) = losses.into_iter().fold((0.0, 0.0), |all, it| (all.0 + it.0, all.1 + it.1));
        sum / SAMPLES.max(count)
    }
}

impl Control {
    fn new(now: Instant) -> Control {
        Control {
            period: Period::new(now),
            full_in_a_row: 0,
            rate: None,
            halved_at: now,
            allowance: BURST,
            counted_at: now,
            rest: Duration::ZERO,
        }
    }

    fn review(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.period.began);
        if elapsed < if self.period.samples < SAMPLES { MEMORY } else { PERIOD } {
            return;
        }
        let (loss, periods) = (self.period.loss(), elapsed.div_duration_f32(PERIOD));
        let Period { samples, dials, wait, .. } = std::mem::replace(&mut self.period, Period::new(now));
        self.full_in_a_row = if loss > FULL_LOSS { self.full_in_a_row.saturating_add(1) } else { 0 };
        let is_full = self.full_in_a_row >= if self.rate.is_some() { 1 } else { FULL_PERIODS };
        if !is_full {
            self.rate = self.rate.map(|rate| rate * GROWTH.powf(periods)).filter(|&rate| rate < FREE_RATE);
        } else if self.rate.is_none() || now - self.halved_at >= MEMORY {
            let used = (dials / elapsed.as_secs_f32()).min(self.rate.unwrap_or(2.0 * FIRST_RATE));
            (self.rate, self.halved_at) = (Some((used / 2.0).max(LEAST_RATE)), now);
        }
        let needed =
            wait.map_or(Duration::ZERO, |wait| if is_full { LONGEST_REST } else { wait / REST_BY_WAIT });
        let rest = self.rest.mul_f32(REST_KEPT.powf(periods)).max(needed).min(LONGEST_REST);
        self.rest = if rest < SHORTEST_REST { Duration::ZERO } else { rest };
        if let Some(rate) = self.rate {
            tracing::debug!(loss, samples, dials, rate, ?wait, rest = ?self.rest, "dials are paced");
        }
    }

    fn admit_freely(&mut self) -> bool {
        self.period.dials += f32::from(self.rate.is_none());
        self.rate.is_none()
    }

    /// Counts a dial that has been waiting `since`, or says when it should ask again.
    fn admit(&mut self, now: Instant, urgency: Urgency, since: Instant) -> Result<(), Duration> {
        if let Some(rate) = self.rate {
            let elapsed = now.saturating_duration_since(std::mem::replace(&mut self.counted_at, now));
            self.allowance = (self.allowance + rate * elapsed.as_secs_f32()).min(BURST);
            // Each kind leaves a part to those above it, so it begins only once none of those is waiting.
            let needed = match urgency {
                Urgency::Hop => 1.0,
                Urgency::Question => BURST / 4.0,
                Urgency::Search => BURST / 2.0,
            };
            if self.allowance < needed {
                let wait = (urgency > Urgency::Search).then(|| now - since);
                self.period.wait = self.period.wait.max(wait);
                return Err(Duration::from_secs_f32((needed - self.allowance) / rate).min(PERIOD / 4));
            }
            self.allowance -= 1.0;
        }
        self.period.dials += 1.0;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    impl Link {
        /// Has it lose so much that it paces its dials.
        pub fn fill(&self) {
            let now = Instant::now();
            for _ in 0..FULL_PERIODS {
                (0..SAMPLES as usize).for_each(|_| self.on_sample(now, [10, 0, 0, 1].into(), 1.0));
                self.control(now).period.began -= PERIOD;
            }
            assert!(self.is_paced());
        }
    }

    /// A process whose dials are all questions, and wait in one line.
    struct Crowd {
        control: Control,
        now: Instant,
        waiting: Option<Instant>,
        /// Of its peers' twenty addresses, which take turns with the samples.
        lossy_addresses: u32,
    }

    impl Crowd {
        fn new() -> Crowd {
            let now = Instant::now();
            Crowd { control: Control::new(now), now, waiting: None, lossy_addresses: 20 }
        }

        /// Wants up to one dial each ms for a second, with so many `samples` of this `loss`. Returns how many began.
        fn second(&mut self, wanted: u32, samples: u32, loss: f32) -> u32 {
            let mut begun = 0;
            for ms in 0..1000 {
                self.now += Duration::from_millis(1);
                let Crowd { control, now, waiting, lossy_addresses } = self;
                control.review(*now);
                if ms * samples % 1000 < samples {
                    let address = ms * samples / 1000 % 20;
                    let loss = if address < *lossy_addresses { loss } else { 0.0 };
                    control.period.add([10, 0, 0, address as u8].into(), loss);
                }
                *waiting = waiting.or((begun < wanted).then_some(*now));
                let has_begun =
                    waiting.take_if(|since| control.admit(*now, Urgency::Question, *since).is_ok());
                begun += u32::from(has_begun.is_some());
            }
            begun
        }
    }

    #[test]
    fn a_full_link_paces_dials_and_rests_clients_until_it_has_room_again() {
        let mut crowd = Crowd::new();
        let full = [(); 4].map(|()| crowd.second(1000, 200, 0.3));
        assert!(full.is_sorted_by(|a, b| a >= b) && full[3].abs_diff(LEAST_RATE as u32) <= 1, "{full:?}");
        assert_eq!(crowd.control.rest, LONGEST_REST);
        let with_room = [(); 12].map(|()| crowd.second(1000, 200, 0.0));
        assert_eq!(with_room[4..], [1000; 8]);
        assert_eq!((crowd.control.rate, crowd.control.rest), (None, Duration::ZERO));
    }

    #[test]
    fn a_cut_a_radio_link_and_one_lossy_peer_hold_up_no_dial() {
        for (samples, loss) in [(0, 1.0), (200, 0.05), (2, 0.5)] {
            let mut crowd = Crowd::new();
            assert_eq!([(); 4].map(|()| crowd.second(1000, samples, loss)), [1000; 4]);
        }
    }

    #[test]
    fn nor_do_the_full_links_of_a_quarter_of_the_peers_machines() {
        let mut crowd = Crowd { lossy_addresses: 5, ..Crowd::new() };
        assert_eq!([(); 4].map(|()| crowd.second(1000, 200, 1.0)), [1000; 4]);
    }

    #[test]
    fn a_client_that_dials_little_does_not_rest_however_much_it_loses() {
        let mut crowd = Crowd::new();
        for _ in 0..10 {
            assert_eq!((crowd.second(30, 200, 0.5), crowd.control.rest), (30, Duration::ZERO));
        }
    }

    #[tokio::test]
    async fn the_most_urgent_dials_go_first_and_one_that_is_hastened_joins_them() {
        let (link, order) = (Arc::new(Link::new()), Arc::new(Mutex::new(Vec::new())));
        link.fill();
        // At this rate only the test adds to the allowance.
        link.control(Instant::now()).rate = Some(1e-9);
        link.control(Instant::now()).allowance = 0.0;
        let urgencies =
            [Urgency::Search, Urgency::Question, Urgency::Hop, Urgency::Search].map(watch::Sender::new);
        let dials = Vec::from_iter(urgencies.iter().enumerate().map(|(nth, urgency)| {
            let (link, order, mut urgency) = (link.clone(), order.clone(), urgency.subscribe());
            tokio::spawn(async move {
                link.admit(&mut urgency).await;
                order.lock().unwrap().push(nth);
            })
        }));
        tokio::task::yield_now().await;
        urgencies[3].send_replace(Urgency::Hop);
        for (allowance, begun) in [(2.5, 2), (BURST / 2.0 - 1.0, 3), (BURST, 4)] {
            link.control(Instant::now()).allowance = allowance;
            while order.lock().unwrap().len() < begun {
                tokio::time::sleep(PERIOD / 4).await;
            }
        }
        futures::future::try_join_all(dials).await.unwrap();
        assert_eq!(*order.lock().unwrap(), [2, 3, 1, 0]);
    }
}
