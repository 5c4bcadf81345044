//! The dashboard: a page built into the binary, the picture that it polls, and its buttons. Its conversation
//! is a caller of `/v1` like any other.

mod as_meant;
mod excerpt;
mod line_marks;
mod markdown;
mod numbers;
mod stress;

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use relay_net::{Gap, peer_name};
use relay_protocol::Advert;
use serde_json::{Value, json};
use tokio::sync::oneshot;

use crate::app::App;
use crate::error::ApiError;
use crate::options::Button;

/// The page shows what strangers' peers say, so it may run and load nothing but its own files.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'";

const FILES: [(&str, &str, &str); 17] = [
    ("/", "text/html", include_str!("page.html")),
    ("/icon.svg", "image/svg+xml", include_str!("icon.svg")),
    ("/style.css", "text/css", include_str!("style.css")),
    ("/main.js", "text/javascript", include_str!("main.js")),
    ("/api.js", "text/javascript", include_str!("api.js")),
    ("/backup.js", "text/javascript", include_str!("backup.js")),
    ("/charts.js", "text/javascript", include_str!("charts.js")),
    ("/chat.css", "text/css", include_str!("chat.css")),
    ("/chat.js", "text/javascript", include_str!("chat.js")),
    ("/elsewhere.js", "text/javascript", include_str!("elsewhere.js")),
    ("/history.js", "text/javascript", include_str!("history.js")),
    ("/turn.js", "text/javascript", include_str!("turn.js")),
    ("/typed.js", "text/javascript", include_str!("typed.js")),
    ("/users.js", "text/javascript", include_str!("users.js")),
    ("/draw.js", "text/javascript", include_str!("draw.js")),
    ("/map.js", "text/javascript", include_str!("map.js")),
    ("/session.js", "text/javascript", include_str!("session.js")),
];

pub fn page() -> Router<Arc<App>> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
        router.route(path, get((headers, text)))
    })
}

pub fn routes() -> Router<Arc<App>> {
    Router::new()
        .route("/swarm", get(picture))
        .route("/swarm/find={text}", get(picture))
        .route(
            "/swarm/users",
            get(async |State::<Arc<App>>(app)| Json(app.directory.credit(&app.client).await)),
        )
        .route("/markdown", post(markdown::render))
        .route("/swarm/peers", post(|State(app)| press(app, Button::Start)))
        .route("/swarm/peers/{name}", delete(|State(app), Path(name)| press(app, Button::Kill(name))))
}

async fn picture(State(app): State<Arc<App>>, sought: Option<Path<String>>) -> Json<Value> {
    let (model, activity) = (app.client.model().info(), app.activity.summary());
    let mut peers = app.surveyor.peers();
    let abouts = app.directory.look_up(&peers);
    let sought = sought.map(|Path(text)| text).unwrap_or_default();
    let missing = Gap::of(app.client.model(), &peers);
    let unlisted = excerpt::cut(&mut peers, model.blocks, |advert| {
        let name = abouts.get(&advert.contact.id).and_then(|about| about.name.as_deref());
        (!excerpt::is_sought(&sought, advert, name), !activity.passing.contains_key(&advert.contact.id))
    });
    let describe = |advert: &Arc<Advert>| {
        json!({
            "peer": peer_name(advert.contact.id),
            "about": abouts.get(&advert.contact.id),
            "block_ms": advert.load.cost.step_ms + advert.load.cost.position_ms,
            "state": advert.state.word(),
            "blocks": [advert.span.start, advert.span.end],
            "cache_positions": advert.cache_positions,
            "free_positions": advert.load.free_positions,
            "hops": advert.load.sessions,
            "our_sessions": activity.passing.get(&advert.contact.id).unwrap_or(&0),
        })
    };
    Json(json!({
        // A model that never ends a text has random weights, and writes no prose.
        "model": {"name": model.name, "blocks": model.blocks, "context": model.context, "chats": !model.end_tokens.is_empty()},
        "missing": missing.map(|gap| gap.to_string()),
        "must_verify": app.options.verify == Some(true),
        "has_buttons": app.options.buttons.is_some(),
        "has_members": app.directory.has_members(),
        "join": app.invitation,
        "peers": peers.iter().map(describe).collect::<Value>(),
        "unlisted": unlisted,
        "is_partial": app.surveyor.is_partial(),
        "activity": activity,
    }))
}

async fn press(app: Arc<App>, button: Button) -> Result<StatusCode, ApiError> {
    let Some(buttons) = &app.options.buttons else {
        return Err(ApiError::new(
            StatusCode::FORBIDDEN,
            "not_ours",
            "only `relay up` starts and kills peers",
        ));
    };
    let (answer, result) = oneshot::channel();
    buttons.send((button, answer)).await.map_err(|_| ApiError::stopping())?;
    let result = result.await.map_err(|_| ApiError::stopping())?;
    result.map(|()| StatusCode::NO_CONTENT).map_err(|why| ApiError::new(StatusCode::CONFLICT, "failed", why))
}
