# The GGUF file of a Mistral or Qwen fine-tune lacks its sliding window

**Status:** open (answers)

**Found by** the test against transformers.

**How it showed.** The fixture `mistral` has a window of 24. Its GGUF file, which llama.cpp's converter wrote, gives the logits of the same weights with no window, from position 24 on.

**Cause.** The converter writes no key for the window of these families. So two models that differ only in their window become the same file, and no reader can tell them apart.

**Tried.** A file in the very shape of Mistral 7B v0.1 is given the published window. To refuse the others would refuse every GGUF file of Llama, Mistral and Qwen, since Llama's have the same architecture, and nearly all are right. A warning would be as indiscriminate.

**Test.** `a_converted_mistral_with_a_window_of_its_own_gives_the_logits_of_its_folder` in `crates/model/tests/checkpoints/families.rs`, which is expected to fail.

**Cost.** None.

**Known issue.** A GGUF file does not say if a fine-tune of Mistral or Qwen has changed the sliding window, so it is run without that change. Use such a model's folder.
