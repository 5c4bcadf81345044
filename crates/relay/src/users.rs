//! `relay status --users`: what each member has given and used, by day.

use std::sync::Arc;

use bytesize::ByteSize;
use indicatif::HumanCount;
use relay_net::{Credit, CreditLine, Given, Members};
use relay_protocol::Advert;
use serde::Serialize;

use crate::output::{Output, count, date, json_line, table};

#[derive(Serialize)]
#[serde(tag = "event", rename = "users")]
struct Users {
    users: Vec<User>,
    answered: usize,
    silent: usize,
}

#[derive(Serialize)]
struct User {
    day: String,
    member: String,
    given: Given,
    used: Given,
}

pub async fn show(
    members: &'static Members,
    peers: &[Arc<Advert>],
    days: u16,
    output: Output,
) -> anyhow::Result<()> {
    let Credit { lines, answered, silent } = members.credit(peers, days).await;
    let user = |CreditLine { day, member, given, used }| User {
        day: date(day.start()),
        member: member.to_string(),
        given,
        used,
    };
    let users = Vec::from_iter(lines.into_iter().map(user));
    let heading = ["day (UTC)", "member", "computed", "used", "shared", "fetched"].map(String::from);
    let cells = users.iter().map(|User { day, member, given, used }| {
        let [computed, got] = [given, used].map(|it| HumanCount(it.block_positions).to_string());
        let [shared, fetched] = [given, used].map(|it| ByteSize(it.given_bytes).display().si().to_string());
        [day.clone(), member.clone(), computed, got, shared, fetched]
    });
    output.text(table(&Vec::from_iter([heading].into_iter().chain(cells)), 2))?;
    output.text(format_args!(
        "tokens passed through a block, and weights, as counted by the {} now up\n",
        count(answered, "peer")
    ))?;
    if silent > 0 {
        output
            .warn(format_args!("{} did not answer, so that work is missing", count(silent, "further peer")));
    }
    if output.json {
        json_line(&Users { users, answered, silent })?;
    }
    Ok(())
}
