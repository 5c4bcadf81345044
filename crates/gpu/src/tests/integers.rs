//! What only attention in integers has: segments, slices, and a limit to its widths.

use super::latent::SMALL;
use super::*;

fn pair_of(attention: AttentionConfig) -> Pair {
    Pair::new(&shape(32, attention, FeedForwardConfig::Dense(32), &[Format::Q8_0]))
}

#[test]
pub fn segments_are_exact_for_every_kind_of_head() {
    let latent = LatentConfig { latent_width: 160, rotary_width: 72, ..SMALL };
    for (attention, window) in [
        (attention(5, 1, 32), None),
        (attention(6, 2, 80), Some(600)),
        (attention(2, 2, 192), Some(3)),
        (AttentionConfig::new(3, Projection::Latent(latent)), None),
    ] {
        let pair = pair_of(AttentionConfig { window, sinks: window.is_some(), ..attention });
        let [mut short, mut long] = [(); 2].map(|()| pair.session());
        pair.pass(&mut [&mut long], &[128]);
        repeat_pages(&mut long.0, &mut long.1, &Vec::from_iter((0..24).map(|page| page % 5 / 4)));
        // These rows end one segment and begin the next, and with the shortest window some see only one of the two.
        long.0.truncate(1530);
        long.1.truncate(1530);
        pair.pass(&mut [&mut short, &mut long], &[2, 15]);
        pair.pass(&mut [&mut long, &mut short], &[1, 1]);
    }
}

#[test]
fn the_widest_heads_attend_in_integers_and_wider_ones_in_floats() {
    for (width, has_integers) in [(512, true), (544, false)] {
        let pair = pair_of(attention(1, 1, width));
        assert_eq!(pair.block.geometry().unwrap().has_integers, has_integers);
        pair.pass(&mut [&mut pair.session()], &[5]);
    }
}
