//! The little of UPnP that forwards a port: a search, a router's description of itself, and three requests.
//!
//! Any machine of the local network can answer as the router. So answers are limited in size, nobody is called but the
//! machine that answered, and its XML is only searched for tags: no entity is expanded, and no tree is built.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use anyhow::{Context, anyhow, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http_body_util::{BodyExt, Limited};
use hyper::Request;
use hyper::http::request::Builder;
use hyper_util::rt::TokioIo;
use tokio::net::{TcpStream, UdpSocket};
use url::{Host, Position, Url};

/// Where routers listen for searches.
pub const SSDP: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(239, 255, 255, 250), 1900);

const SEARCH: &str = "M-SEARCH * HTTP/1.1\r\nHOST: 239.255.255.250:1900\r\n\
    ST: urn:schemas-upnp-org:device:InternetGatewayDevice:1\r\nMAN: \"ssdp:discover\"\r\nMX: 1\r\n\r\n";

/// The services that forward ports.
const KINDS: [&str; 3] = [
    "urn:schemas-upnp-org:service:WANIPConnection:2",
    "urn:schemas-upnp-org:service:WANIPConnection:1",
    "urn:schemas-upnp-org:service:WANPPPConnection:1",
];

/// A router describes itself in a few thousand.
const MOST_ANSWER_BYTES: usize = 256 << 10;

/// How many answers to the search are followed at once. Printers and televisions answer too.
const MOST_FOLLOWED: usize = 16;

/// A router's service that forwards ports.
pub struct Service {
    kind: &'static str,
    control: Box<Url>,
}

/// The first service that tells its outside address, of those that answer a search at `ssdp`. It may never end.
pub async fn search(own_ip: Ipv4Addr, ssdp: SocketAddrV4) -> anyhow::Result<(Service, Ipv4Addr)> {
    let socket = UdpSocket::bind((own_ip, 0)).await?;
    socket.send_to(SEARCH.as_bytes(), ssdp).await?;
    let (mut followed, mut answer) = (FuturesUnordered::new(), [0; 2048]);
    loop {
        tokio::select! {
            received = socket.recv_from(&mut answer), if followed.len() < MOST_FOLLOWED => {
                let (length, sender) = received?;
                followed.extend(location(&answer[..length], sender).map(service_at));
            }
            Some(found) = followed.next() => match found {
                Ok(found) => return Ok(found),
                Err(error) => tracing::debug!("what answered as a router is none: {error}"),
            },
        }
    }
}

impl Service {
    /// Has the port `outside` forwarded to `inside`.
    pub async fn forward(&self, outside: u16, inside: SocketAddrV4, lease_s: u32) -> anyhow::Result<()> {
        let (ip, port) = (inside.ip(), inside.port());
        let arguments = format!(
            "{}<NewInternalPort>{port}</NewInternalPort><NewInternalClient>{ip}</NewInternalClient>\
             <NewEnabled>1</NewEnabled><NewPortMappingDescription>Relay Chain</NewPortMappingDescription>\
             <NewLeaseDuration>{lease_s}</NewLeaseDuration>",
            outside_port(outside)
        );
        self.call("AddPortMapping", &arguments).await.map(drop)
    }

    pub async fn close(&self, port: u16) -> anyhow::Result<()> {
        self.call("DeletePortMapping", &outside_port(port)).await.map(drop)
    }

    pub async fn outside_ip(&self) -> anyhow::Result<Ipv4Addr> {
        let answer = self.call("GetExternalIPAddress", "").await?;
        Ok(text_of(&answer, "NewExternalIPAddress").context("it has no outside address")?.parse()?)
    }

    async fn call(&self, action: &str, arguments: &str) -> anyhow::Result<String> {
        let kind = self.kind;
        let body = format!(
            "<?xml version=\"1.0\"?>\r\n<s:Envelope xmlns:s=\"http://schemas.xmlsoap.org/soap/envelope/\" \
             s:encodingStyle=\"http://schemas.xmlsoap.org/soap/encoding/\"><s:Body>\
             <u:{action} xmlns:u=\"{kind}\">{arguments}</u:{action}></s:Body></s:Envelope>\r\n"
        );
        let request = Request::builder()
            .method("POST")
            .header("Content-Type", "text/xml; charset=\"utf-8\"")
            .header("SOAPAction", format!("\"{kind}#{action}\""));
        exchange(&self.control, request, body).await
    }
}

fn outside_port(port: u16) -> String {
    format!(
        "<NewRemoteHost></NewRemoteHost><NewExternalPort>{port}</NewExternalPort><NewProtocol>TCP</NewProtocol>"
    )
}

/// Where the sender of an answer describes itself, if that is on its own machine.
fn location(answer: &[u8], sender: SocketAddr) -> Option<Url> {
    let answer = String::from_utf8_lossy(answer);
    let mut headers = answer.lines().filter_map(|line| line.split_once(':'));
    let url = Url::parse(headers.find(|(name, _)| name.eq_ignore_ascii_case("location"))?.1.trim()).ok()?;
    socket_of(&url).is_some_and(|socket| socket.ip() == sender.ip()).then_some(url)
}

fn socket_of(url: &Url) -> Option<SocketAddr> {
    let ("http", Host::Ipv4(ip)) = (url.scheme(), url.host()?) else { return None };
    Some((ip, url.port_or_known_default()?).into())
}

async fn service_at(location: Url) -> anyhow::Result<(Service, Ipv4Addr)> {
    let description = exchange(&location, Request::builder(), String::new()).await?;
    for kind in KINDS {
        let mut services = after_each(&description, "service");
        let control = services
            .find(|service| text_of(service, "serviceType") == Some(kind))
            .and_then(|service| location.join(&text_of(service, "controlURL")?.replace("&amp;", "&")).ok());
        // A router may list a service for each kind of line, and has an address only on the one that is in use.
        if let Some(control) = control.filter(|control| control.host() == location.host())
            && let service = (Service { kind, control: control.into() })
            && let Ok(ip) = service.outside_ip().await
        {
            return Ok((service, ip));
        }
    }
    Err(anyhow!("it has no service that forwards ports"))
}

async fn exchange(url: &Url, request: Builder, body: String) -> anyhow::Result<String> {
    let socket = socket_of(url).context("its address is not of plain HTTP")?;
    let request = request
        .uri(&url[Position::BeforePath..Position::AfterQuery])
        .header("Host", socket.to_string())
        .header("Connection", "close")
        .body(body)?;
    let (mut sender, connection) = hyper::client::conn::http1::Builder::new()
        .title_case_headers(true)
        .max_buf_size(MOST_ANSWER_BYTES)
        .handshake(TokioIo::new(TcpStream::connect(socket).await?))
        .await?;
    let answer = async move {
        let response = sender.send_request(request).await?;
        ensure!(response.status().is_success(), "it answered with status {}", response.status().as_u16());
        let body = Limited::new(response.into_body(), MOST_ANSWER_BYTES).collect().await;
        Ok(String::from_utf8_lossy(&body.map_err(|error| anyhow!(error))?.to_bytes()).into_owned())
    };
    // The connection moves the bytes, and ends when the answer has been read or given up.
    futures::join!(answer, connection).0
}

/// What follows each tag that opens an element of this name, in any namespace, up to the next such tag.
fn after_each<'a>(xml: &'a str, name: &str) -> impl Iterator<Item = &'a str> {
    let mut tags = xml.match_indices('<').filter_map(move |(start, _)| {
        let rest = &xml[start + 1..];
        let length = rest.find(['<', '>']).filter(|&length| rest[length..].starts_with('>'))?;
        let tag = rest[..length].split_whitespace().next().filter(|tag| !tag.starts_with('/'))?;
        (tag.rsplit(':').next() == Some(name)).then_some(start..start + length + 2)
    });
    let mut next = tags.next();
    std::iter::from_fn(move || {
        let tag = std::mem::replace(&mut next, tags.next())?;
        Some(&xml[tag.end..next.as_ref().map_or(xml.len(), |next| next.start)])
    })
}

/// The text in the first element of this name.
fn text_of<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    Some(after_each(xml, name).next()?.split('<').next()?.trim())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    const LOOPBACK: Ipv4Addr = Ipv4Addr::LOCALHOST;

    fn description(control: &str) -> String {
        let service = |kind, url| {
            format!("<service><serviceType>{kind}</serviceType><controlURL>{url}</controlURL></service>")
        };
        format!(
            "<root><serviceList>{}{}</serviceList></root>",
            service("urn:other", "/no"),
            service(KINDS[1], control)
        )
    }

    /// A machine that gives this description, and answers every other request with its outside address.
    async fn device(description: String) -> Url {
        let listener = TcpListener::bind((LOOPBACK, 0)).await.unwrap();
        let url = format!("http://{}/root.xml", listener.local_addr().unwrap()).parse().unwrap();
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                let is_get = stream.read_u8().await.is_ok_and(|first| first == b'G');
                let address = "<m:NewExternalIPAddress dt=\"string\"> 203.0.113.7 </m:NewExternalIPAddress>";
                let body = if is_get { &description } else { address };
                let answer = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len());
                let _ = stream.write_all(answer.as_bytes()).await;
                let _ = stream.read_to_end(&mut Vec::new()).await;
            }
        });
        url
    }

    fn hostile_descriptions() -> [String; 5] {
        let entity = format!("<!DOCTYPE root [<!ENTITY a \"{}\">]>", "x".repeat(100_000));
        [
            entity + &"<service><serviceType>&a;</serviceType></service>".repeat(3000),
            "<service>".repeat(25_000),
            "<".repeat(250_000),
            description("/control") + &" ".repeat(MOST_ANSWER_BYTES),
            description("http://127.0.0.2:9/somebody-else"),
        ]
    }

    #[tokio::test]
    async fn no_description_that_is_huge_or_would_expand_or_names_another_machine_is_taken() {
        for description in hostile_descriptions() {
            assert!(service_at(device(description).await).await.is_err());
        }
        assert_eq!(location(b"Location: http://127.0.0.2:9/", (LOOPBACK, 1900).into()), None);
    }

    #[tokio::test]
    async fn the_router_is_found_although_others_answer_first() {
        let ssdp = UdpSocket::bind((LOOPBACK, 0)).await.unwrap();
        let port = ssdp.local_addr().unwrap().port();
        tokio::spawn(async move {
            let (_, searcher) = ssdp.recv_from(&mut [0; 512]).await.unwrap();
            for description in hostile_descriptions().into_iter().chain([description("ctl?a=1&amp;b=2")]) {
                let answer = format!("HTTP/1.1 200 OK\r\nLOCATION: {}\r\n\r\n", device(description).await);
                ssdp.send_to(answer.as_bytes(), searcher).await.unwrap();
            }
        });
        let found = tokio::time::timeout(
            Duration::from_secs(60),
            search(LOOPBACK, SocketAddrV4::new(LOOPBACK, port)),
        );
        let (service, ip) = found.await.unwrap().unwrap();
        assert_eq!(
            (&service.control[Position::BeforePath..], ip),
            ("/ctl?a=1&b=2", Ipv4Addr::new(203, 0, 113, 7))
        );
    }
}
