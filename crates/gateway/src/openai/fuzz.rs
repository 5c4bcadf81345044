//! Requests from a fuzzer; see `relay-fuzz`.

use axum::extract::{FromRequest, Request};
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::{HeaderMap, HeaderValue};
use axum::response::IntoResponse;
use futures::FutureExt;
use relay_model::Model;

use super::fields::Fields;
use super::request::{self, Endpoint};
use crate::access::Access;

/// A body and then three headers, with a zero between each. What is accepted must be fit for a session, and
/// what is refused must be called the caller's fault.
pub fn request(input: &[u8], model: &Model) {
    let mut parts = input.split(|&byte| byte == 0);
    let body = parts.next().unwrap_or_default();
    let values = parts.filter_map(|value| HeaderValue::from_bytes(value).ok());
    let headers: HeaderMap = [HOST, ORIGIN, AUTHORIZATION].into_iter().zip(values).collect();
    let is_let_in =
        |key: Option<&str>| Access { api_key: key.map(Into::into), is_local: true }.check(&headers).is_ok();
    is_let_in(None);
    assert!(!is_let_in(Some("key")) || input.windows(4).any(|bytes| bytes == b" key"));

    for endpoint in [Endpoint::Completions, Endpoint::Chat] {
        let fields = Fields::from_request(Request::new(body.to_vec().into()), &()).now_or_never();
        match fields.expect("the body is all there").and_then(|fields| request::read(endpoint, fields, model))
        {
            Ok((order, _)) => {
                assert_eq!(model.info().check_prompt(&order.prompt, order.max_tokens.max(1)), Ok(()))
            }
            Err(error) => assert!(error.into_response().status().is_client_error()),
        }
    }
}
