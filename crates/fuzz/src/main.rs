//! libFuzzer, on the target that `TARGET` names. `scripts/fuzz` builds and runs it.

#![no_main]

use std::sync::LazyLock;

use relay_fuzz::Target;

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    // Memory is counted for one thread, and coverage must not depend on a race.
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global().expect("it is first");
    Target::named(&std::env::var("TARGET").unwrap_or_default()).expect("TARGET names a target")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| TARGET.run(input));
