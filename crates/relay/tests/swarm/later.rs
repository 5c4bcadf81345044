//! A node of a later build takes part in a swarm of today's.

#[path = "../../../protocol/tests/wire/later.rs"]
mod writing;

use std::net::TcpListener;
use std::time::Duration;

use futures::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use relay_net::Identity;
use relay_protocol::{Address, Advert, Contact, Message, Scope, Span, decode};

use self::writing::{LATER_FIELDS, later_advert};
use crate::harness::Swarm;
use crate::hostile::{connect, frame, hello};

const MESSAGE: u8 = 1;
const UNKNOWN: u8 = 100;
const SECRET: [u8; 32] = [7; 32];

fn grown(body: &[u8]) -> Vec<u8> {
    frame(&[body, LATER_FIELDS].concat())
}

fn said(message: Message) -> Vec<u8> {
    grown(&postcard::to_stdvec(&(MESSAGE, message)).unwrap())
}

/// The first message that `pick` makes something of.
async fn hear<T>(stream: &mut (impl AsyncRead + Unpin), pick: impl Fn(Message) -> Option<T>) -> T {
    loop {
        let mut length = [0; 4];
        stream.read_exact(&mut length).await.expect("the connection stays");
        let mut body = vec![0; u32::from_le_bytes(length) as usize];
        stream.read_exact(&mut body).await.unwrap();
        if let Some(picked) = body.strip_prefix(&[MESSAGE]).and_then(|it| pick(decode(it).unwrap()?)) {
            return picked;
        }
    }
}

#[test]
fn unknown_frames_messages_and_fields_are_skipped_and_a_later_advert_spreads_unchanged() {
    let mut swarm = Swarm::new();
    let peers = swarm.pinned(&["0..4", "4..8"]);
    let mut session = swarm.generate(20, 400);
    session.take_tokens(1);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();

    let story = async {
        let opening =
            [grown(&hello("seeded:8")[4..]), grown(&[UNKNOWN]), grown(&[MESSAGE, UNKNOWN])].concat();
        let mut first = connect(&peers[0], SECRET).await;
        first
            .write_all(&[opening.clone(), said(Message::Ping { stamp: 1, advert: None })].concat())
            .await
            .unwrap();
        let pong = |message| if let Message::Pong { advert, .. } = message { Some(advert) } else { None };
        let todays = hear(&mut first, pong).await;

        let identity = Identity::from_secret(SECRET);
        let address = Address(listener.local_addr().unwrap().to_string().into());
        let contact = Contact { id: identity.id(), address };
        let own = Advert { contact, span: Span::EMPTY, ..Advert::clone(&todays) };
        let later = later_advert(&own, LATER_FIELDS, &identity);
        first
            .write_all(&said(Message::Ping { stamp: 2, advert: postcard::from_bytes(&later).ok() }))
            .await
            .unwrap();

        // The other peer can have it only by gossip.
        let mut second = connect(&peers[1], [8; 32]).await;
        second.write_all(&opening).await.unwrap();
        loop {
            second
                .write_all(&said(Message::Sync { scope: Scope::Shard, known: Default::default() }))
                .await
                .unwrap();
            let reply =
                |message| if let Message::SyncReply { entries, .. } = message { Some(entries) } else { None };
            let entries = hear(&mut second, reply).await;
            if let Some(entry) = entries.iter().find(|it| it.advert.contact.id == identity.id()) {
                return assert_eq!(postcard::to_stdvec(&entry.advert).unwrap(), later);
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime
        .block_on(async { tokio::time::timeout(Duration::from_secs(60), story).await })
        .expect("it spreads");
    session.finish();
}
