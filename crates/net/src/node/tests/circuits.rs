//! Guests on loopback, where nothing keeps anyone from dialing them but the address that they give.

use super::*;
use crate::reach::{Guest, start_hosting};

impl Theatre {
    /// Its first node takes guests.
    async fn with_host() -> Theatre {
        let mut theatre = Theatre::of(1, Duration::ZERO).await;
        let socket = theatre.adverts[0].contact.address.0.parse().unwrap();
        start_hosting(&mut theatre.node(0).swarm, socket, 64);
        theatre
    }

    async fn add_guest(&mut self) -> usize {
        let guest = self.add_as(Standing::Guest(Guest::new())).await;
        self.adverts[guest].contact.address =
            self.until(|theatre, _| theatre.node(guest).reach.guest()?.news()).await.0;
        guest
    }
}

#[tokio::test]
async fn messages_keep_their_order_while_a_guest_leaves_its_circuit() {
    let mut theatre = Theatre::with_host().await;
    let (guest, caller) = (theatre.add_guest().await, theatre.add().await);
    let (id, mut sent, mut ways) = (theatre.id(guest), 0, Vec::new());
    let stream = |theatre: &mut Theatre, cx: &mut Context<'_>| {
        // More than a circuit's window, so that it is still full when the direct way opens.
        for _ in 0..2000 {
            theatre.send(caller, guest, sent);
            sent += 1;
        }
        cx.waker().wake_by_ref();
        ways.push(theatre.node(caller).wire.is_relayed(id));
        (ways.contains(&true) && ways.ends_with(&[false; 3])).then_some(sent)
    };
    for stamp in 0..theatre.until(stream).await {
        assert_eq!(theatre.receive(guest).await, stamp);
    }
}

#[tokio::test]
async fn a_crowd_reaches_one_guest_at_the_first_attempt() {
    let mut theatre = Theatre::with_host().await;
    let guest = theatre.add_guest().await;
    let mut crowd = Vec::new();
    for _ in 0..30 {
        crowd.push(theatre.add().await);
    }
    crowd.iter().for_each(|&caller| theatre.send(caller, guest, 7));
    for _ in crowd {
        assert_eq!(theatre.receive(guest).await, 7);
    }
}
