//! The model that all nodes of the swarm run.

use std::sync::{Arc, LazyLock};

use relay_model::{Model, ModelSpec};

pub static MODEL: LazyLock<Arc<Model>> =
    LazyLock::new(|| Arc::new(Model::open(&ModelSpec::Hashed(4)).unwrap()));
