//! Blocks whose experts are in the machine's memory, and the kernels that read the CPU's layout.

use super::recorder::Recorder;
use super::*;

fn mixture(formats: &[Format]) -> Shape {
    let plain = ExpertsConfig::plain(RouterConfig::top(6, 2), 256);
    let experts = FeedForwardConfig::Experts(ExpertsConfig { shared: Shared::Plain(32), ..plain });
    let mut shape = shape(256, attention(2, 1, 16), experts, &[Format::Q8_0]);
    let stems = ["gate", "up", "down"].map(|stem| format!("ffn_{stem}_exps.weight"));
    shape.blocks[0].extend(stems.into_iter().zip(formats.iter().copied().cycle()));
    shape
}

#[test]
pub fn experts_of_every_format_are_streamed_through_every_kernel() {
    let recorder = Recorder::new(gpu());
    let plans = Format::ALL.chunks(3).map(|some| Plan::new(mixture(some)));
    let modules = plans.clone().flat_map(|plan| plan.modules()).collect();
    let kernels = Arc::new(Kernels::compile(Gpu(recorder.clone()), modules).unwrap());
    for plan in plans {
        crate::known_answer::check_split(&kernels, &plan).unwrap();
        let mut names = recorder.names.lock().unwrap().clone();
        recorder.launches.lock().unwrap().drain(..).for_each(|launch| drop(names.remove(&launch.0.handle)));
        let unused = names.values().filter(|name| name.starts_with("Slabs")).count();
        let are_floats = plan.shape.blocks[0]["ffn_up_exps.weight"].run().is_none();
        assert_eq!(unused > 0, are_floats, "{names:?}");
    }
}

#[test]
pub fn a_split_block_is_exact_wherever_the_cpu_and_the_gpu_meet() {
    use Format::*;
    let mut odd = gpt_oss();
    odd.blocks[0].insert("ffn_down_exps.weight".into(), Q5_1);
    for shape in [mixture(&[Q4_K, Q4_K, Q6_K]), mixture(&[BF16, Q8_0]), odd] {
        Pair::on(gpu(), &shape, true, &weights(&shape)).converse();
    }
}

#[test]
fn experts_on_the_gpu_may_have_the_cpu_s_layout() {
    use Format::*;
    let shape = mixture(&[Q2_K, IQ3_XXS, Q3_K]);
    Backend::start(gpu(), Plan::new(shape.clone())).unwrap();
    Pair::new(&shape).converse();
}

#[test]
fn a_scale_that_is_not_finite_spoils_a_split_block_too() {
    let infinite = |bytes: &mut [u8]| bytes[..2].copy_from_slice(&[0, 0x7c]);
    let shape = mixture(&[Format::Q4_1]);
    for (is_split, rows) in [(false, 1), (true, 1), (true, 40)] {
        let pair = Pair::on(gpu(), &shape, is_split, &Changed(weights(&shape), "ffn_up_exps", infinite));
        assert_eq!(
            pair.pass_rows(&mut [&mut pair.session()], vec![question(rows * 256).collect()]),
            [Some(0)]
        );
    }
}

#[test]
fn the_cpu_s_share_of_a_pass_takes_up_no_other_work() {
    let shape = mixture(&[Format::Q8_0]);
    let pair = Pair::on(gpu(), &shape, true, &weights(&shape));
    assert!(pair.block.needs_cpu());
    let (other_work, its_end) = std::sync::mpsc::channel();
    rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(|| {
        rayon::spawn(move || other_work.send(()).unwrap_or_default());
        let waiting = || {
            rayon::yield_now();
            Ok(())
        };
        pair.engine.on_own_threads(waiting).unwrap();
        assert!({ its_end }.try_recv().is_err());
    });
}
