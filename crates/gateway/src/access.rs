//! Who may call. Loopback alone protects little: any web page can make its visitor's browser call there.

use std::net::IpAddr;
use std::sync::Arc;

use axum::http::header::{AUTHORIZATION, HOST, ORIGIN, RETRY_AFTER};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode};
use tower_http::cors::{AllowHeaders, AllowOrigin, CorsLayer};

use crate::error::ApiError;
use crate::keys::Keys;
use crate::options::Options;

#[derive(Clone)]
pub struct Access {
    pub keys: Arc<Keys>,
    cors_origins: Vec<String>,
    allowed_hosts: Vec<String>,
    /// Whether the gateway listens on loopback only.
    is_local: bool,
    /// Keys the hash from API keys to cache scopes, so that nobody can look for a key with another's scope.
    scope_secret: [u8; 32],
}

/// A part of the gateway.
#[derive(Clone, Copy, PartialEq)]
pub enum Area {
    Api,
    /// The dashboard's data and buttons, and the metrics. `--cors-origin` does not open these.
    Operator,
}

/// OpenAI's clients send a bearer token, and Anthropic's a header of their own.
pub fn keys_given(headers: &HeaderMap) -> impl Iterator<Item = &str> {
    let header = |name: &str| headers.get(name)?.to_str().ok();
    let credentials = header(AUTHORIZATION.as_str()).and_then(|value| value.split_once(' '));
    let bearer = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    bearer.map(|(_, token)| token).into_iter().chain(header("x-api-key"))
}

pub fn no_key() -> ApiError {
    let advice = "send one of this gateway's keys as `Authorization: Bearer KEY` or as `x-api-key: KEY`";
    ApiError::new(StatusCode::UNAUTHORIZED, "invalid_api_key", advice)
}

impl Access {
    pub fn new(options: &Options, is_local: bool) -> Access {
        Access {
            keys: Arc::new(Keys::new(options)),
            cors_origins: options
                .cors_origins
                .iter()
                .map(|origin| origin.trim_end_matches('/').into())
                .collect(),
            allowed_hosts: options.allowed_hosts.clone(),
            is_local,
            scope_secret: rand::random(),
        }
    }

    pub fn check(&self, headers: &HeaderMap, area: Area) -> Result<(), ApiError> {
        let header = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
        let (host, is_open) = (header(HOST), self.keys.is_open());
        let forbid = |advice| Err(ApiError::new(StatusCode::FORBIDDEN, "other_site", advice));

        // A site can point its own name at 127.0.0.1, and would then pass for ours.
        let checks_name = !self.allowed_hosts.is_empty() || self.is_local && is_open;
        if checks_name && host.is_some_and(|host| !self.is_own_name(host)) {
            return forbid(
                "this gateway does not answer under that host name; add the name with --allow-host",
            );
        }
        if !is_open {
            if !keys_given(headers).any(|key| self.accepts(key)) {
                return Err(no_key());
            }
            // Behind a proxy the host may not be the page's, but the browser knows, and no page can set this header.
            if area == Area::Api || headers.get("sec-fetch-site").is_some_and(|site| site == "same-origin") {
                return Ok(());
            }
        }
        let is_welcome = |origin: &str| {
            origin.split_once("://").map(|(_, site)| site) == host
                || area == Area::Api && lists(&self.cors_origins, origin)
        };
        if header(ORIGIN).is_some_and(|origin| !is_welcome(origin)) {
            return forbid(
                "this gateway answers only its own pages; open its API to another site with --cors-origin",
            );
        }
        Ok(())
    }

    /// Callers share KV cache, and so could time each other's prompts, only if they were let in by the same key. On a
    /// gateway with no keys, any key is taken at its word.
    pub fn cache_scope<'a>(&self, keys_given: impl Iterator<Item = &'a str>) -> u64 {
        let hash = blake3::keyed_hash(&self.scope_secret, self.key_of(keys_given).as_bytes());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// The key that let a caller in, which may be empty on a gateway with no keys.
    pub fn key_of<'a>(&self, mut keys_given: impl Iterator<Item = &'a str>) -> &'a str {
        keys_given.find(|key| self.accepts(key)).unwrap_or_default()
    }

    /// Answers browsers' preflight requests, and tells them which sites may read a response.
    pub fn cors(&self) -> CorsLayer {
        let origins = self.cors_origins.clone();
        let is_listed =
            move |origin: &HeaderValue, _: &_| origin.to_str().is_ok_and(|origin| lists(&origins, origin));
        CorsLayer::new()
            .allow_origin(AllowOrigin::predicate(is_listed))
            .allow_methods([Method::GET, Method::POST, Method::DELETE])
            .allow_headers(AllowHeaders::mirror_request())
            .allow_private_network(true)
            .expose_headers([RETRY_AFTER, crate::unverified::HEADER])
    }

    fn accepts(&self, given: &str) -> bool {
        self.keys.account(given).is_some()
    }

    fn is_own_name(&self, host: &str) -> bool {
        host.parse::<Authority>().is_ok_and(|authority| {
            let name = authority.host().trim_matches(['[', ']']);
            name.eq_ignore_ascii_case("localhost")
                || name.parse::<IpAddr>().is_ok()
                || lists(&self.allowed_hosts, name)
        })
    }
}

/// Whether `name` is among `names`, in which `*` stands for any.
pub fn lists(names: &[String], name: &str) -> bool {
    names.iter().any(|listed| listed == "*" || listed.eq_ignore_ascii_case(name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_scope_is_that_of_the_key_that_let_the_caller_in() {
        let access =
            Access::new(&Options { api_keys: vec!["a".into(), "b".into()], ..Options::default() }, true);
        let scope = |keys: &[&str]| access.cache_scope(keys.iter().copied());
        assert_ne!(scope(&["a"]), scope(&["b"]));
        assert_eq!(scope(&["wrong", "a"]), scope(&["a"]));
        assert_ne!(scope(&["wrong", "a"]), scope(&["wrong", "b"]));
    }
}
