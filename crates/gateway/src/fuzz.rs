//! Requests from a fuzzer; see `relay-fuzz`.

use std::sync::Arc;

use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::{HeaderMap, HeaderValue};
use axum::response::IntoResponse;
use relay_model::Model;

use crate::Options;
use crate::access::{Access, Area};
use crate::api::{Answering, ChatCompletion, Completion, Fields, Message, Reply, ResponseObject};
use crate::error::ApiError;
use crate::served::Served;

/// A body and then three headers, with a zero between each. What is accepted must be fit for a session, and
/// what is refused must be called the caller's fault.
pub fn request(input: &[u8], model: &Arc<Model>) {
    let mut parts = input.split(|&byte| byte == 0);
    let body = parts.next().unwrap_or_default();
    let values = parts.filter_map(|value| HeaderValue::from_bytes(value).ok());
    let headers: HeaderMap = [HOST, ORIGIN, AUTHORIZATION].into_iter().zip(values).collect();
    let is_let_in = |api_keys| {
        Access::new(&Options { api_keys, ..Options::default() }, true).check(&headers, Area::Api).is_ok()
    };
    is_let_in(Vec::new());
    assert!(!is_let_in(vec!["key".into()]) || input.windows(4).any(|bytes| bytes == b" key"));

    let served = Served::new(model.clone(), &Options::default());
    for read in [
        read::<Completion>,
        read::<ChatCompletion>,
        read::<ResponseObject>,
        read::<Message>,
        read::<Answering<true>>,
        read::<Answering<false>>,
    ] {
        if let Err(error) = read(body, &served) {
            assert!(error.into_response().status().is_client_error());
        }
    }
}

fn read<R: Reply>(body: &[u8], served: &Served) -> Result<(), ApiError> {
    let mut fields = Fields::parse(body)?;
    let (order, _) = R::read(&mut fields, served, 0)?;
    let model = served.model.info();
    assert!(order.choices() > 0 && order.sampling.check(model.vocabulary).is_ok());
    for prompt in &order.prompts {
        assert_eq!(model.check_prompt(prompt, order.max_tokens.max(1)), Ok(()));
    }
    fields.finish().map(drop)
}
