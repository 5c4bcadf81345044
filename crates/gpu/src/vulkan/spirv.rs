//! The SPIR-V that scripts/build-spirv makes, fitted to one driver.

use ash::vk;
use std::ffi::{CStr, CString};

/// Words before the first instruction.
const HEADER: usize = 5;
const EXTENSION: u32 = 10;
const ENTRY_POINT: u32 = 15;
const EXECUTION_MODE: u32 = 16;
const CAPABILITY: u32 = 17;
const LOOP_MERGE: u32 = 246;
const LOCAL_SIZE: u32 = 17;
const DO_NOT_UNROLL: u32 = 2;

/// A module.
pub struct Spirv {
    pub words: Vec<u32>,
    /// Each kernel's name, and the threads of its blocks.
    pub entries: Vec<(CString, u32)>,
}

impl Spirv {
    /// Asks for each of IEEE's rules that the driver offers. A software driver would take minutes over unrolled loops.
    pub fn new(code: &[u8], offered: &vk::PhysicalDeviceFloatControlsProperties, is_software: bool) -> Spirv {
        // Each rule's capability, and its execution mode.
        let rules = [
            (offered.shader_denorm_preserve_float32, 4464, 4459),
            (offered.shader_signed_zero_inf_nan_preserve_float32, 4466, 4461),
            (offered.shader_rounding_mode_rte_float32, 4467, 4462),
        ];
        let rules = rules.iter().filter(|rule| rule.0 == vk::TRUE);
        let given = Vec::from_iter(words_of(code));
        let (header, mut rest) = given.split_at(HEADER);
        let (mut words, mut names, mut entries) = (header.to_vec(), Vec::new(), Vec::new());
        words.extend(rules.clone().flat_map(|&(_, capability, _)| [2 << 16 | CAPABILITY, capability]));
        let mut has_extension = false;
        while let Some(&first) = rest.first() {
            let instruction = rest.split_off(..(first >> 16) as usize).expect("it has been validated");
            if first & 0xffff == EXTENSION && !std::mem::replace(&mut has_extension, true) {
                words.push(7 << 16 | EXTENSION);
                words.extend(words_of(b"SPV_KHR_float_controls\0\0"));
            }
            words.extend(instruction);
            match (first & 0xffff, &instruction[1..]) {
                (ENTRY_POINT, &[_, entry, ref name @ ..]) => {
                    names.push((
                        entry,
                        CStr::from_bytes_until_nul(bytemuck::cast_slice(name)).expect("it ends"),
                    ));
                }
                (EXECUTION_MODE, &[entry, LOCAL_SIZE, threads, _, _]) => {
                    entries
                        .extend(names.iter().filter(|it| it.0 == entry).map(|it| (it.1.to_owned(), threads)));
                    words.extend(
                        rules.clone().flat_map(|&(_, _, mode)| [4 << 16 | EXECUTION_MODE, entry, mode, 32]),
                    );
                }
                (LOOP_MERGE, [_, _, _]) if is_software => {
                    *words.last_mut().expect("it has a hint") = DO_NOT_UNROLL
                }
                _ => {}
            }
        }
        Spirv { words, entries }
    }
}

fn words_of(bytes: &[u8]) -> impl Iterator<Item = u32> {
    bytes.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word))
}
