//! A request's body, read one field at a time so that an error can name it.

use std::fmt::Display;
use std::ops::RangeInclusive;

use axum::body::Bytes;
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use crate::error::ApiError;

pub struct Fields(Map<String, Value>);

/// Whatever the content type: `curl -d` calls JSON a form.
impl<S: Send + Sync> FromRequest<S> for Fields {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Fields, ApiError> {
        let body = Bytes::from_request(request, state).await;
        let body = body.map_err(|error| ApiError::new(error.status(), "bad_input", error.body_text()))?;
        serde_json::from_slice(&body).map(Fields).map_err(|error| {
            ApiError::new(
                StatusCode::BAD_REQUEST,
                "bad_input",
                format_args!("the body is no JSON object: {error}"),
            )
        })
    }
}

impl Fields {
    /// A field that is null counts as left out.
    pub fn take<T: DeserializeOwned>(&mut self, name: &'static str) -> Result<Option<T>, ApiError> {
        let value = self.0.remove(name).unwrap_or_default();
        serde_json::from_value(value).map_err(|error| ApiError::bad_field(name, error))
    }

    pub fn require<T: DeserializeOwned>(&mut self, name: &'static str) -> Result<T, ApiError> {
        self.take(name)?.ok_or_else(|| ApiError::bad_field(name, "this field is required"))
    }

    pub fn within<T>(&mut self, name: &'static str, range: RangeInclusive<T>) -> Result<Option<T>, ApiError>
    where
        T: DeserializeOwned + PartialOrd + Display,
    {
        match self.take(name)? {
            Some(value) if !range.contains(&value) => Err(ApiError::bad_field(
                name,
                format_args!("give {} to {}, not {value}", range.start(), range.end()),
            )),
            value => Ok(value),
        }
    }

    /// Refuses a feature that the gateway lacks, unless it is left at `harmless`. Ignoring it would give
    /// another answer than the caller asked for.
    pub fn refuse(&mut self, name: &'static str, harmless: Value) -> Result<(), ApiError> {
        let is_harmless = |value: &Value| {
            *value == harmless || value.as_f64().is_some_and(|n| Some(n) == harmless.as_f64())
        };
        match self.take::<Value>(name)? {
            Some(value) if !is_harmless(&value) => Err(ApiError::bad_field(
                name,
                format_args!("this is not supported; leave it out, or give {harmless}"),
            )),
            _ => Ok(()),
        }
    }
}
