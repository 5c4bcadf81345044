# docker build -t relay . && RELAY_JOIN=INVITATION docker run -e RELAY_JOIN -p 4001:4001 -v relay:/data relay serve
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo install --locked --path crates/relay --root /out

FROM debian:bookworm-slim
RUN useradd --system relay && install -d -o relay /data
COPY --from=build /out/bin/relay /usr/local/bin/
USER relay
VOLUME /data
# A container's network is not the home's, so there is nobody to find and no router to ask.
ENV RELAY_DATA=/data XDG_CACHE_HOME=/data/cache XDG_STATE_HOME=/data/state RELAY_LISTEN=0.0.0.0:4001 RELAY_NO_MDNS=1 RELAY_NO_PORT_MAPPING=1
EXPOSE 4001 8080
ENTRYPOINT ["relay"]
CMD ["--help"]
