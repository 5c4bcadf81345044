//! Bad names, blocks and prompts are refused.

use relay_model::{InputError, Model, ModelError, ModelSpec};

#[test]
fn a_name_parses_to_what_prints_it() {
    for name in ["seeded:96", "hashed:1"] {
        assert_eq!(name.parse::<ModelSpec>().unwrap().to_string(), name);
    }
    for name in ["", "seeded", "seeded:0", "seeded:65536", "hashed:-1", "llama:7"] {
        assert!(name.parse::<ModelSpec>().is_err(), "{name}");
    }
}

#[test]
fn a_model_is_known_by_its_family_and_depth() {
    let id = |spec| Model::open(&spec).unwrap().info().id;
    assert_ne!(id(ModelSpec::Seeded(8)), id(ModelSpec::Seeded(9)));
    assert_ne!(id(ModelSpec::Seeded(8)), id(ModelSpec::Hashed(8)));
}

#[test]
fn requests_must_fit_the_model() {
    let model = Model::open(&ModelSpec::Seeded(2)).unwrap();
    let info = model.info();
    assert!(matches!(model.load_block(2), Err(ModelError::NoSuchBlock { index: 2, blocks: 2 })));
    assert_eq!(info.check_prompt(&[255], info.context - 1), Ok(()));
    assert_eq!(info.check_prompt(&[], 1), Err(InputError::EmptyPrompt));
    assert_eq!(info.check_prompt(&[1], 0), Err(InputError::NoTokensAsked));
    assert_eq!(
        info.check_prompt(&[1, 256], 1),
        Err(InputError::UnknownToken { token: 256, vocabulary: 256 })
    );
    for max_tokens in [info.context, u32::MAX] {
        assert!(matches!(info.check_prompt(&[1], max_tokens), Err(InputError::TooLong { .. })));
    }
}
