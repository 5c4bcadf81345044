//! Finds out which of IEEE's rules a driver keeps. Vulkan allows it to split a fused multiply-add, and to flush subnormals.

use super::Vulkan;
use crate::Result;
use crate::driver::{Driver, wrong_arithmetic};
use half::f16;
use relay_model::device::random_bits;

const SPIRV: &[u8] = include_bytes!("../../spirv/probe.spv");
/// One for each half float.
const CASES: usize = 1 << 16;
/// The results of vulkan/probe.slang.
const OPERATIONS: [&str; 10] = [
    "sums",
    "products",
    "products added apart",
    "fused multiply-adds",
    "quotients",
    "roots",
    "widened half floats",
    "narrowed half floats",
    "converted integers",
    "rounded integers",
];

/// What a driver is left to do itself: the constants of vulkan/exact.h.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Trust {
    pub fuses: bool,
    pub keeps_subnormals: bool,
    pub widens: bool,
}

/// Grants each trust with which no result is wrong. Even without any, sums and products must be right.
pub fn earned_trust(vulkan: &Vulkan) -> Result<Trust> {
    let cases = Vec::from_iter((0..CASES as u64).map(operands));
    let mut trust = Trust::default();
    if let Some(evidence) = fault(vulkan, trust, &cases)? {
        return Err(wrong_arithmetic(vulkan.name(), &evidence));
    }
    let grants: [fn(&mut Trust); 3] =
        [|it| it.keeps_subnormals = true, |it| it.fuses = true, |it| it.widens = true];
    for grant in grants {
        let mut more = trust;
        grant(&mut more);
        if fault(vulkan, more, &cases)?.is_none() {
            trust = more;
        }
    }
    Ok(trust)
}

/// The first operation that gives a wrong result, if there is one.
pub(super) fn fault(vulkan: &Vulkan, trust: Trust, cases: &[[u32; 4]]) -> Result<Option<String>> {
    let (_, kernel) = vulkan.compile_with(SPIRV, trust)?[0];
    let mut results = vec![[0.0; OPERATIONS.len()]; cases.len()];
    let addresses @ [given, taken] =
        [vulkan.zeros(size_of_val(cases))?, vulkan.zeros(size_of_val(&results[..]))?];
    vulkan.write(given, bytemuck::cast_slice(cases))?;
    vulkan.launch(kernel, [cases.len() as u32 / kernel.threads, 1, 1], bytemuck::bytes_of(&addresses))?;
    vulkan.read(taken, bytemuck::cast_slice_mut(&mut results))?;
    addresses.into_iter().for_each(|address| vulkan.free(address));

    let mut wrong = [0; OPERATIONS.len()];
    for (index, (&case, results)) in cases.iter().zip(results).enumerate() {
        for ((wrong, known), result) in
            wrong.iter_mut().zip(known_results(index, case)).zip::<[f32; _]>(results)
        {
            *wrong +=
                usize::from(known.to_bits() != result.to_bits() && !(known.is_nan() && result.is_nan()));
        }
    }
    let first = wrong.into_iter().zip(OPERATIONS).find(|&(wrong, _)| wrong > 0);
    Ok(first.map(|(wrong, operation)| format!("{wrong} of {} {operation} differ", cases.len())))
}

fn known_results(index: usize, case: [u32; 4]) -> [f32; OPERATIONS.len()] {
    let ([x, y, z, _], integer) = (case.map(f32::from_bits), case[3] as i32);
    let most = f16::MAX.to_f32();
    let narrowed = f16::from_f32(if x.is_nan() { -most } else { x.clamp(-most, most) });
    [
        x + z,
        x * y,
        y * z + x,
        x.mul_add(y, z),
        x / y,
        x.sqrt(),
        f16::from_bits(index as u16).to_f32(),
        f32::from_bits(narrowed.to_bits().into()),
        integer as f32,
        ((integer >> 12) as f32 * 0.25).round_ties_even() + 0.0,
    ]
}

/// Three floats and an integer. Random bits would seldom give ties, sums that cancel or the ends of the range, so these lean to them.
pub(super) fn operands(index: u64) -> [u32; 4] {
    let float = |which: u64| {
        let [bits, choices] = [0, 1].map(|half| random_bits(index, 2 * which + half) as u32);
        let [kept, band, within, _] = choices.to_le_bytes().map(u32::from);
        let fraction = bits & [0x7f_ffff, 0x7f_f800, 0x70_0001, 0][kept as usize % 4];
        let bands = [(0, 256), (0, 2), (0, 28), (58, 10), (100, 16), (120, 14), (126, 3), (253, 3)];
        let (least, count) = bands[band as usize % bands.len()];
        bits & 1 << 31 | (least + within % count) << 23 | fraction
    };
    let [x, y, z] = [0, 1, 2].map(float);
    let opposite = (-f32::from_bits(x) * f32::from_bits(y)).to_bits();
    let integer = random_bits(index, 6) as i32 >> (index % 11);
    [x, y, if index.is_multiple_of(5) { opposite ^ z >> 21 & 3 } else { z }, integer as u32]
}
