//! What all requests share, and the check that each passes first.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use relay_model::Model;
use relay_net::Client;
use tokio_util::sync::CancellationToken;

use crate::access::{Access, Area};
use crate::activity::Activity;
use crate::api::other_swarms::OtherSwarm;
use crate::budget::Budget;
use crate::directory::{Directory, Invitation};
use crate::error::ApiError;
use crate::generation::ScoreCache;
use crate::growth::Growth;
use crate::lanes::Lanes;
use crate::options::Options;
use crate::response_store::ResponseStore;
use crate::served::Served;
use crate::server::Standing;
use crate::session::reliance::Liars;
use crate::session::retries::Retries;
use crate::surveyor::Surveyor;
use crate::turns::Turns;

pub struct App {
    pub client: Client,
    pub served: Served,
    pub access: Access,
    pub turns: Turns,
    pub budget: Budget,
    pub growth: Growth,
    /// Apart, since a stream goes on only as fast as it is read.
    pub growth_of_streams: Growth,
    pub lanes: Arc<Lanes>,
    pub responses: ResponseStore,
    pub retries: Retries,
    pub scores: ScoreCache,
    pub liars: Liars,
    pub surveyor: Surveyor,
    pub directory: Directory,
    pub invitation: Invitation,
    pub activity: Arc<Activity>,
    pub options: Options,
    pub stopping: CancellationToken,
    /// Empty but for a gateway's first swarm.
    pub others: Vec<OtherSwarm>,
}

impl App {
    pub fn other(&self, model: &str) -> Option<&OtherSwarm> {
        self.others.iter().find(|other| other.app.served.is_called(model))
    }

    /// Its own comes first.
    pub fn swarms(&self) -> impl Iterator<Item = &App> {
        std::iter::once(self).chain(self.others.iter().map(|other| &*other.app))
    }

    pub fn models(&self) -> impl Iterator<Item = &Model> {
        self.swarms().map(|app| &*app.served.model)
    }

    /// How much of the model's context the swarm's KV caches hold. Agents need that, to shorten a conversation in time.
    pub fn usable_context(&self) -> u32 {
        let (model, is_verified) =
            (self.served.model.info(), self.client.clone().verifying(self.options.verify).verifies());
        self.surveyor
            .most_positions(model.blocks, is_verified)
            .map_or(model.context, |it| it.min(model.context))
    }
}

pub async fn guard(
    State((app, area)): State<(Arc<App>, Area)>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    app.access.check(request.headers(), area)?;
    if let Some(standing) = request.extensions().get::<Standing>() {
        standing.trust();
    }
    Ok(next.run(request).await)
}
