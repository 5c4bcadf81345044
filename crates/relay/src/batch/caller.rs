//! Asks a gateway for one answer, for as long as asking again can help.

use std::io::Read;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;
use ureq::http::{Method, Response};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::{Agent, http};
use url::Url;

use super::answers;
use super::caveats::Caveats;
use super::lookout::Lookout;
use super::requests::{Failure, Needs, Request};
use crate::failure::{BadInput, NoHolder};

/// Between two tries, on average.
const PAUSE: Duration = Duration::from_secs(1);
/// For what the gateway answers by itself. An answer of the swarm's may take any time.
const GET_TIMEOUT: Duration = Duration::from_secs(15);
/// Of a request that the swarm has failed, which may be a peer's fault or the request's own.
const MOST_FAILURES: u32 = 3;
/// A try that has lasted so long was being served, so what breaks it is a new outage. The lookout ends one that was not.
const SERVED_AFTER: Duration = Duration::from_secs(3);
/// A request that is broken off more often may be the cause.
const MOST_OUTAGES: u32 = 10;

pub struct Caller {
    agent: Agent,
    /// Without `/v1`.
    url: String,
    key: Option<String>,
    stall_timeout: Duration,
    /// One for each of the gateway's swarms, in their order.
    models: Vec<String>,
    lookout: Lookout,
    /// Why the latest try got no answer, if it got none.
    hindrance: Mutex<String>,
}

pub struct Answer {
    pub line: String,
    /// The request's fields that the gateway does not know.
    pub ignored: Option<String>,
    pub caveats: Caveats,
}

#[derive(Deserialize)]
struct Envelope {
    error: Refusal,
}

#[derive(Deserialize)]
struct Refusal {
    code: String,
    message: String,
}

impl Caller {
    /// Fails at once if there is no gateway, or if it does not take the key.
    pub fn connect(
        url: &Url,
        key: Option<String>,
        stall_timeout: Duration,
        parallel: usize,
    ) -> anyhow::Result<Caller> {
        let proxy = relay_model::http::proxy_for(url);
        let through = proxy.as_ref().map(|it| format!(" through the proxy {}:{}", it.host(), it.port()));
        let origin = url.origin().ascii_serialization() + &through.unwrap_or_default();
        let agent = relay_model::http::agent(DefaultResolver::default(), |config| {
            config.proxy(proxy).max_idle_connections(parallel).max_idle_connections_per_host(parallel)
        });
        let url = url.as_str().trim_end_matches('/').trim_end_matches("/v1").into();
        let key = key.map(|key| key.trim().into());
        let (models, lookout, hindrance) = Default::default();
        let caller = Caller { agent, url, key, stall_timeout, models, lookout, hindrance };
        let advice =
            || format!("no gateway answers at {origin}; start `relay gateway`, or name one with --gateway");
        let response = caller.send(Method::GET, "/v1/models", "").with_context(advice)?;
        check_access(&response)?;
        if !response.status().is_success() {
            return Err(anyhow!(message(&response)).context(advice()));
        }
        let listed: Value = serde_json::from_slice(response.body()).with_context(advice)?;
        let models = listed["data"].as_array().into_iter().flatten().filter_map(|model| model["id"].as_str());
        Ok(Caller { models: models.map(String::from).collect(), ..caller })
    }

    pub fn hindrance(&self) -> String {
        self.lookout
            .missing()
            .unwrap_or_else(|| self.hindrance.lock().expect("nothing panics with the lock").clone())
    }

    /// Returns once the gateway, or a holder that a request needs, has been missing for too long.
    pub fn watch(&self) -> anyhow::Error {
        self.lookout.watch(self.stall_timeout, |needs| {
            let response =
                self.health(needs).map_err(|error| anyhow!("the gateway does not answer: {error}"))?;
            match refusal(&response) {
                Some(Refusal { code, message }) if code == "no_holder" => bail!(NoHolder(message)),
                _ => Ok(()),
            }
        })
    }

    /// That of the swarm which the gateway takes `model` to mean.
    fn health(&self, Needs { model, verify }: &Needs) -> Result<Response<Vec<u8>>, ureq::Error> {
        let mut swarm = String::new();
        if self.models.len() > 1 {
            let name = String::from_iter(model.bytes().map(|byte| format!("%{byte:02X}")));
            let named = self.send(Method::GET, &format!("/v1/models/{name}"), "")?;
            let named: Value = serde_json::from_slice(named.body()).unwrap_or_default();
            if let Some(index @ 1..) = self.models.iter().position(|id| named["id"] == **id) {
                swarm = format!("/swarms/{}", index + 1);
            }
        }
        let verify = verify.map_or("default".into(), |verify| verify.to_string());
        self.send(Method::GET, &format!("{swarm}/v1/health?verify={verify}"), "")
    }

    /// The outer error would befall every request.
    pub fn ask(&self, request: &Request) -> anyhow::Result<Result<Answer, Failure>> {
        self.lookout.during(&request.needs, || self.persevere(request))
    }

    fn persevere(&self, request: &Request) -> anyhow::Result<Result<Answer, Failure>> {
        let (mut failures, mut outages, mut stalled_since) = (0, 0, None);
        loop {
            let began = Instant::now();
            let response = self.send(Method::POST, &request.url, request.body.get());
            if began.elapsed() >= SERVED_AFTER && outages < MOST_OUTAGES && stalled_since.take().is_some() {
                outages += 1;
            }
            response.iter().try_for_each(check_access)?;
            let status = response.as_ref().map_or(0, |response| response.status().as_u16());
            // A failure that comes late has the status 200.
            let code = response.as_ref().ok().and_then(refusal).map(|refusal| refusal.code);
            let hindrance = match &response {
                Ok(_) if status == 200 && code.is_none() => String::new(),
                Ok(response) => message(response),
                Err(error) => format!("the gateway does not answer: {error}"),
            };
            self.hindrance.lock().expect("nothing panics with the lock").clone_from(&hindrance);
            match (status, code.as_deref()) {
                (200, None) => return Ok(answer(request, &response?)),
                (429, _) | (_, Some("busy")) => stalled_since = None,
                // Without a code, it is a proxy that speaks.
                (0 | 502..=504, None) | (_, Some("no_holder" | "unreachable" | "stopping")) => {
                    if stalled_since.get_or_insert_with(Instant::now).elapsed() >= self.stall_timeout {
                        let is_hole = code.as_deref() == Some("no_holder");
                        return Err(if is_hole { NoHolder(hindrance).into() } else { anyhow!(hindrance) });
                    }
                }
                (200, Some("bad_input" | "context_length_exceeded" | "schema_not_followed")) => {
                    return Ok(Err(request.failure(hindrance, true)));
                }
                (200 | 408 | 500.., _) if failures + 1 < MOST_FAILURES => failures += 1,
                _ => return Ok(Err(request.failure(hindrance, (400..500).contains(&status)))),
            }
            std::thread::sleep(PAUSE.mul_f32(0.5 + rand::random::<f32>()));
        }
    }

    fn send(&self, method: Method, path: &str, body: &str) -> Result<Response<Vec<u8>>, ureq::Error> {
        let timeout = (method == Method::GET).then_some(GET_TIMEOUT);
        let mut request = http::Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.url))
            .header("content-type", "application/json")
            .header("relay-priority", "spare");
        if let Some(key) = &self.key {
            request = request.header("authorization", format!("Bearer {key}"));
        }
        let request = self.agent.configure_request(request.body(body)?).timeout_global(timeout).build();
        let (head, mut body) = self.agent.run(request)?.into_parts();
        let mut response = Response::from_parts(head, Vec::new());
        match body.as_reader().read_to_end(response.body_mut()) {
            // The gateway breaks a body off after a late failure.
            Err(error) if refusal(&response).is_none() => Err(error.into()),
            _ => Ok(response),
        }
    }
}

fn answer(request: &Request, response: &Response<Vec<u8>>) -> Result<Answer, Failure> {
    let body: &RawValue = serde_json::from_slice(response.body())
        .map_err(|error| request.failure(format!("its answer is not JSON: {error}"), false))?;
    let ignored = response.headers().get("ignored-fields").and_then(|names| names.to_str().ok());
    Ok(Answer {
        line: answers::line(request, body),
        ignored: ignored.map(String::from),
        caveats: Caveats::of(body.get()),
    })
}

fn check_access(response: &Response<Vec<u8>>) -> anyhow::Result<()> {
    match response.status().as_u16() {
        401 => bail!(BadInput("the gateway wants one of its keys; put that in RELAY_API_KEY".into())),
        403 => bail!(BadInput(message(response))),
        _ => Ok(()),
    }
}

fn message(response: &Response<Vec<u8>>) -> String {
    refusal(response).map_or_else(|| response.status().to_string(), |refusal| refusal.message)
}

fn refusal(response: &Response<Vec<u8>>) -> Option<Refusal> {
    Some(serde_json::from_slice::<Envelope>(response.body()).ok()?.error)
}
