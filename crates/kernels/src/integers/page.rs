//! How a page holds integers.
//!
//! A *strip* is four lines with a word for each position. A page has a strip for each two dimensions of the keys, two strips of
//! scales, and then the values as bytes, `[slice][position % 16][dimension % 64][position / 16]`.

use super::rounding::{MOST_WIDTH, Role, Rounder, SLICE, pair};
use crate::kv_cache::{PAGE_POSITIONS, PAGE_VECTORS};
use crate::line::{LANES, Line};
use crate::{Kernels, KvCache, KvShape};
use fearless_simd::{dispatch, i16x32, prelude::*, u32x16};
use std::ops::Range;

pub type Strip = [Line; PAGE_VECTORS];

/// The strips of one slice of keys, and of values.
pub const KEY_STRIPS: usize = SLICE / 2;
pub const VALUE_STRIPS: usize = SLICE / 4;

/// A page's strips, by what they hold.
#[derive(Clone, Copy)]
pub struct Page<'a> {
    pub keys: &'a [Strip],
    /// Of the key and of the value. If the value is in the key, of the key's two parts.
    pub scales: &'a [Strip; 2],
    /// Empty if the value is in the key.
    pub values: &'a [Strip],
}

impl KvShape {
    /// Whether its sums of integers stay within 32 bits.
    pub fn suits_integers(self) -> bool {
        self.key_parts().all(|part| part.len() <= MOST_WIDTH) && self.value_width <= MOST_WIDTH
    }

    /// The dimensions that share a scale. A value that is in the key has its own, since the rest may be far larger.
    pub(super) fn key_parts(self) -> impl Iterator<Item = Range<usize>> {
        let middle = if self.value_is_in_key { self.value_width } else { self.key_width };
        [0..middle, middle..self.key_width].into_iter().filter(|part| !part.is_empty())
    }

    pub(super) fn key_strips(self) -> usize {
        self.key_parts().map(|part| part.len().div_ceil(SLICE) * KEY_STRIPS).sum()
    }

    pub(super) fn value_slices(self) -> usize {
        self.value_width.div_ceil(SLICE)
    }

    /// Of a page of integers.
    pub(crate) fn strips(self) -> usize {
        self.key_strips() + 2 + if self.value_is_in_key { 0 } else { self.value_slices() * VALUE_STRIPS }
    }
}

impl<'a> Page<'a> {
    #[inline(always)]
    pub fn new(shape: KvShape, lines: &'a [Line]) -> Page<'a> {
        let (keys, rest) = lines.as_chunks().0.split_at(shape.key_strips());
        let (scales, values) = rest.split_first_chunk().expect("a page has scales");
        Page { keys, scales, values }
    }
}

/// Rounds one position into its `slot` of a page.
pub fn put(kernels: Kernels, shape: KvShape, page: &mut [Line], slot: usize, key: &[f32], value: &[f32]) {
    let (keys, rest) = page.as_chunks_mut().0.split_at_mut(shape.key_strips());
    let (scales, values) = rest.split_at_mut(2);
    let (mut rounder, mut keys) = (Rounder::new(), keys.iter_mut());
    dispatch!(kernels.0, simd => {
        for (part, scales) in shape.key_parts().zip(&mut *scales) {
            let role = if shape.value_is_in_key && part.start == 0 { Role::Both } else { Role::Key };
            let (integers, scale) = rounder.round(simd, &key[part], role);
            *word_mut(scales, slot) = scale.to_bits();
            for (&two, strip) in integers.as_chunks().0.iter().zip(&mut keys) {
                *word_mut(strip, slot) = pair(two);
            }
        }
        if !shape.value_is_in_key {
            let (integers, scale) = rounder.round(simd, value, Role::Value);
            *word_mut(&mut scales[1], slot) = scale.to_bits();
            set_value(values, slot, |dimension| integers[dimension] as u8);
        }
    })
}

/// Fills the first slots of `page` from these `positions` of `cache`.
pub fn copy(cache: &KvCache, positions: &[usize], page: &mut [Line]) {
    let source = |position: &usize| (cache.pages[position / PAGE_POSITIONS].get(), position % PAGE_POSITIONS);
    let (shape, sources) = (cache.shape, Vec::from_iter(positions.iter().map(source)));
    let (words, values) = page.as_chunks_mut().0.split_at_mut(shape.key_strips() + 2);
    for (index, strip) in words.iter_mut().enumerate() {
        for (slot, &(from, at)) in sources.iter().enumerate() {
            *word_mut(strip, slot) = from[index * PAGE_VECTORS + at / LANES].0[at % LANES].to_bits();
        }
    }
    for (slot, &(from, at)) in sources.iter().enumerate() {
        let from = Page::new(shape, from).values;
        set_value(values, slot, |dimension| {
            let strip = &from[dimension / SLICE * VALUE_STRIPS + at % LANES];
            (word(strip, dimension % SLICE) >> (at / LANES * 8)) as u8
        });
    }
}

#[inline(always)]
fn word(strip: &Strip, index: usize) -> u32 {
    strip[index / LANES].0[index % LANES].to_bits()
}

#[inline(always)]
fn word_mut(strip: &mut Strip, index: usize) -> &mut u32 {
    bytemuck::cast_mut(&mut strip[index / LANES].0[index % LANES])
}

#[inline(always)]
fn set_value(values: &mut [Strip], slot: usize, byte_of: impl Fn(usize) -> u8) {
    let shift = slot / LANES * 8;
    for (slice, strips) in values.chunks_exact_mut(VALUE_STRIPS).enumerate() {
        for within in 0..SLICE {
            let word = word_mut(&mut strips[slot % LANES], within);
            *word = *word & !(0xff << shift) | u32::from(byte_of(slice * SLICE + within)) << shift;
        }
    }
}

/// Fills `values` with the top eight bits of the first `keys`, to the nearest and ties upwards.
pub fn values_of_keys(kernels: Kernels, keys: &[Strip], values: &mut [Strip]) {
    const _: () = assert!(PAGE_POSITIONS == SLICE, "a strip serves for either");
    dispatch!(kernels.0, simd => {
        for (keys, values) in keys.chunks_exact(KEY_STRIPS).zip(values.chunks_exact_mut(VALUE_STRIPS)) {
            for (vector, keys) in keys.chunks_exact(LANES / 2).enumerate() {
                let mut dimensions = [u32x16::splat(simd, 0); LANES];
                for (two, strip) in dimensions.as_chunks_mut().0.iter_mut().zip(keys) {
                    let early = top_bits(simd, &strip[0]) | top_bits(simd, &strip[1]) << 8;
                    let late = top_bits(simd, &strip[2]) | top_bits(simd, &strip[3]) << 8;
                    *two = [early & 0xffff | late << 16, early >> 16 | late & 0xffff_0000];
                }
                for (words, strip) in transposed(dimensions).into_iter().zip(&mut *values) {
                    strip[vector].store(words.bitcast());
                }
            }
        }
    })
}

/// In the low byte of each key.
#[inline(always)]
fn top_bits<S: Simd>(simd: S, keys: &Line) -> u32x16<S> {
    ((keys.load(simd).bitcast::<i16x32<S>>() + 8) >> 4 & 0xff).bitcast()
}

#[inline(always)]
fn transposed<S: Simd>(mut rows: [u32x16<S>; LANES]) -> [u32x16<S>; LANES] {
    for _ in 0..LANES.ilog2() {
        let before = rows;
        for (index, two) in rows.as_chunks_mut::<2>().0.iter_mut().enumerate() {
            *two = before[index].interleave(before[index + LANES / 2]).into();
        }
    }
    rows
}
