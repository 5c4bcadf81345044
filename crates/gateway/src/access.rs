//! Who may call. Loopback alone protects little: any web page can make its visitor's browser call there.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use subtle::ConstantTimeEq;

use crate::error::ApiError;

pub struct Access {
    pub api_key: Option<String>,
    /// Whether the gateway listens on loopback only.
    pub is_local: bool,
}

pub async fn guard(
    State(access): State<Arc<Access>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    access.check(request.headers())?;
    Ok(next.run(request).await)
}

impl Access {
    pub fn check(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        let header = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
        if let Some(key) = &self.api_key {
            let given = header(AUTHORIZATION).and_then(|value| value.split_once(' '));
            let is_right = given.is_some_and(|(scheme, token)| {
                scheme.eq_ignore_ascii_case("bearer") && token.as_bytes().ct_eq(key.as_bytes()).into()
            });
            let advice = "send this gateway's --api-key as `Authorization: Bearer KEY`";
            return if is_right {
                Ok(())
            } else {
                Err(ApiError::new(StatusCode::UNAUTHORIZED, "invalid_api_key", advice))
            };
        }

        let host = header(HOST);
        let from_other_site =
            header(ORIGIN).is_some_and(|origin| origin.split_once("://").map(|(_, site)| site) != host);
        // A site can point its own name at 127.0.0.1, and would then pass for ours.
        let under_other_name = self.is_local && host.is_some_and(|host| !is_local_name(host));
        if from_other_site || under_other_name {
            let advice =
                "without --api-key, this gateway answers only under its own address, and to its own pages";
            return Err(ApiError::new(StatusCode::FORBIDDEN, "other_site", advice));
        }
        Ok(())
    }
}

fn is_local_name(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost") || name.parse::<IpAddr>().is_ok()
    })
}
