# M5, K3. A NaN in gpt-oss's experts, in an attention sink or in a router gave an answer and no error

**Status:** fixed

**How it showed.** One damaged weight gave exit code 0 and other tokens.

**Cause.** `f32::min` and `fminf` drop a NaN, so gpt-oss's activation made its limit of one. The attention kernel took a NaN sink for zero,
and a router ranked a NaN last. Infinities went the same ways. Likewise a norm made zeros of a row whose squares overflowed, and a GGUF
setting that was NaN passed for absent.

**Fix.** On the CPU and the GPU alike, a row becomes NaN if a gate, an up, a sink, a router's logit or correction, or a norm's mean square
is not finite. A setting that is not finite as an `f32` is refused, and so is an absurd scale of attention.

**Test.** `no_tensor_of_any_family_swallows_a_nan_or_an_infinity`, `a_norm_does_not_make_zeros_of_a_row_whose_squares_overflow` and
`a_setting_that_is_not_finite_is_refused` in `crates/model/tests/checkpoints/not_finite.rs`.
`no_sink_router_cap_or_norm_hides_what_is_not_finite` in `crates/gpu/src/tests/mod.rs`, where an older test had asserted the fault and now
asserts its absence.

**Attacked.** 204 damaged scales and codes in the folders of MXFP4 and FP8 each gave an error or left the answer as it was. But MXFP4's own NaN, the
exponent 255, showed only by overflowing, and so not on small products. It now spoils its output on both devices, which the GPU's test above checks.
The older test's new expectation is the stricter one: both devices must still agree, and now on an error.

**Cost.** The arithmetic's revision is 3, so every checkpoint has a new id, and its invitations are new. No sound model's bits change by
this fix, and fetched weights stay good.
