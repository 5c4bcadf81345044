# Other makers' GPUs, through Vulkan

**Decided:** `--device vulkan` is a second `Driver` under the same engine. All kernels but the quantised products are written once, for both
back ends. It has run on one GPU, slowly, so `auto` does not take it. [docs/GPU.md](../docs/GPU.md) is the guide.

## The problem

Only recent NVIDIA cards could serve, which leaves out over a third of home machines. Vulkan reaches AMD's and Intel's, but promises less than
exactness needs: a driver may split an `fma`, contract `a * b + c`, flush subnormals, and be some units off in a quotient or a root.
A prototype showed that the CPU's bits can be had all the same. It saw lavapipe 22 split, and lavapipe 26 flush.

## The options

| question | taken | not taken |
| --- | --- | --- |
| one source | CUDA C without templates, lambdas and references. A header of 60 lines makes Slang read it, and turns each `float` into an exact `real` | Slang for both, as in the prototype: it would have replaced CUDA's kernels without a timing. Two copies: latent attention would have been written twice. Translating the PTX: its shuffles lie in branches, where Vulkan allows no barrier |
| sums across lanes | `exchange`: a shuffle in CUDA. In Vulkan a shuffle within a subgroup, and shared memory beyond it. Lavapipe has 8 lanes, so CI runs both | shared memory alone, as at first, which takes two barriers of the whole block for each exchange |
| quantised products | a kernel of its own, on dot products of four bytes, over CUDA's layout of weights | cooperative matrices, which lavapipe 22 lacks |
| what the driver gets wrong | a probe runs 65,536 cases of ten operations, first trusting nothing, and then keeps each of three trusts with which none is wrong | the properties that a driver reports: none says whether it fuses |
| quotients and roots | always in integers | correcting the driver's, which rests on a bound that no driver here could test |
| contraction | the three native operations are marked `NoContraction` in inline SPIR-V | marking them in the compiled code |
| stale SPIR-V | a digest of the sources and the output | compiling in CI: Slang takes 289 MB |
| software drivers | refused, unless a test sets `RELAY_TEST_SOFTWARE_VULKAN` | allowing them: they only add work to the CPU's, and the prototype saw lavapipe end loops silently after 65,535 turns |

## What was checked

On lavapipe 22.3, as CI has it, where the probe finds that `fma` is split. The first item also on 26.2, where it finds that subnormals are flushed.

- Every test of the crate passes with `RELAY_TEST_GPU=lavapipe`. CI repeats six, which together reach every kernel.
- With no trust at all, none of 1,048,576 cases of any operation is wrong.
- A Vulkan peer is killed in mid-answer for a CPU peer, and that for a Vulkan peer, and the answer is the reference's.
- `spirv-val` accepts every module, and Khronos' validation layer 1.3.239 had no complaint in the test of forked pages.

**Not checked:** any GPU, a driver that earns all three trusts, a device that is lost or full, Windows, and all speed. The choice among the three
products is a guess.

## Why it is slow on an H200

It was 10 to 30 times slower than CUDA, and the probe refused the driver's fused multiply-add. **Why it refuses is still not known.** One guess is that the driver reads `Fma` as a product and a sum, and shares that product with the
probe's own `x * y`. Another is that asking for rounding to nearest keeps it from fusing. A probe with the `fmaf` alone, and one without that execution mode, would tell.

Since attention is in integers, a quantised model has few `fmaf`s left, so the cause matters less. Two other costs are gone, and neither gain has been timed: an exchange within a subgroup is a shuffle,
and a block's barrier no longer orders memory for the whole device. `real_shapes` now times each of Vulkan's kernels.

## Wrong guesses

- SPIR-V 1.5 seemed safe under Vulkan 1.3. Mesa 22 refused every module but the probe, with no reason given, and takes them all as 1.3. The
  likely cause is `OpCopyLogical`, which only those had.
- The first kernels ran on lavapipe 22 and crashed 26, which makes a read that all threads share even in a branch that none takes, and so read through
  null. Choosing a spare address within that branch did not help, since the compiler knows the condition there. `ELEMENT_OR` reads outside it.
- The validation layer takes a pointer to bytes in push constants for a byte in push constants. Those fields are now other pointers.
- Attention's one struct of arguments had 136 bytes, and Vulkan promises 128. It is now two.
