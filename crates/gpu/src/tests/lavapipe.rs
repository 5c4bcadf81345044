//! Some of the tests again, on Vulkan. Together they reach every kernel. scripts/test installs the driver, from Debian's
//! `mesa-vulkan-drivers`.

use super::*;

fn on_lavapipe(tests: &[fn()]) {
    IS_ON_LAVAPIPE.set(true);
    tests.iter().for_each(|test| test());
}

#[test]
fn every_format_is_exact() {
    on_lavapipe(&[every_format_gives_the_known_answers_in_every_tiling]);
}

#[test]
fn experts_and_latents_are_exact() {
    on_lavapipe(&[
        mixtures_of_experts_are_exact,
        latent::latent_attention_is_exact_however_its_matrices_are_stored,
        sparse::rows_that_choose_are_exact_beside_rows_that_see_all,
    ]);
}

#[test]
fn split_blocks_are_exact() {
    on_lavapipe(&[
        split::experts_of_every_format_are_streamed_through_every_kernel,
        split::a_split_block_is_exact_wherever_the_cpu_and_the_gpu_meet,
    ]);
}

#[test]
fn gemma_and_qwen_3_5_are_exact() {
    on_lavapipe(&[families::gemma_is_exact, families::qwen_3_5_is_exact]);
}

#[test]
fn segments_are_exact() {
    on_lavapipe(&[integers::segments_are_exact_for_every_kind_of_head]);
}

#[test]
fn pages_are_copied_and_nothing_hides_what_is_not_finite() {
    on_lavapipe(&[
        forks_share_pages_until_they_write_and_freed_pages_serve_again,
        what_is_not_finite_or_overflows_spoils_the_same_rows,
    ]);
}
