//! The innermost loop of routing: which of many peers it is cheapest to come from.

use std::array::from_fn;

use crate::Coordinates;

const LANES: usize = 8;

/// Ways to leave a boundary, laid out so that the compiler weighs several at once.
#[derive(Default)]
pub(crate) struct Exits {
    groups: Vec<Group>,
    count: usize,
}

#[derive(Default)]
struct Group {
    prices: [f32; LANES],
    points: [[f32; LANES]; 3],
    /// Negative for a peer that has no place.
    heights: [f32; LANES],
}

impl Exits {
    /// Replaces them with these: the price of each so far, and where it is.
    pub fn set(&mut self, exits: impl Iterator<Item = (f32, Option<Coordinates>)>) {
        self.groups.clear();
        self.count = 0;
        for (price, place) in exits {
            let (group, lane) = (self.count / LANES, self.count % LANES);
            if lane == 0 {
                self.groups.push(Group { prices: [f32::INFINITY; LANES], ..Group::default() });
            }
            let Coordinates { point, height } =
                place.unwrap_or(Coordinates { height: -1.0, ..Coordinates::default() });
            let group = &mut self.groups[group];
            (group.prices[lane], group.heights[lane]) = (price, height);
            (0..3).for_each(|axis| group.points[axis][lane] = point[axis]);
            self.count += 1;
        }
    }

    /// The first of the cheapest from which to get to `to` and pay `toll` there, if it costs less than `bar`.
    pub fn cheapest(&self, to: Option<Coordinates>, toll: f32, mut bar: f32) -> Option<(usize, f32)> {
        let mut best = None;
        for (index, group) in self.groups.iter().enumerate() {
            let trips = group.round_trips(to);
            let prices: [f32; LANES] = from_fn(|lane| group.prices[lane] + trips[lane] / 2.0 + toll);
            if prices.iter().fold(false, |any, &price| any | (price < bar)) {
                for (lane, price) in prices.into_iter().enumerate() {
                    if price < bar {
                        (best, bar) = (Some(index * LANES + lane), price);
                    }
                }
            }
        }
        best.map(|index| (index, bar))
    }
}

impl Group {
    /// [`Coordinates::round_trip_ms`] for each.
    fn round_trips(&self, to: Option<Coordinates>) -> [f32; LANES] {
        let unknown = Coordinates::round_trip_ms(None, None);
        let Some(to) = to else { return [unknown; LANES] };
        let mut trips = [0.0; LANES];
        for (lane, trip) in trips.iter_mut().enumerate() {
            let [x, y, z] = &self.points;
            let from = Coordinates { point: [x[lane], y[lane], z[lane]], height: self.heights[lane] };
            let known = from.apart(&to) + from.height + to.height;
            *trip = if from.height < 0.0 { unknown } else { known };
        }
        trips
    }
}
