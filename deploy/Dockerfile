# One image for workers, the gateway and clients. From the repository's root:
#   docker build --file deploy/Dockerfile --tag tidewater:0.4.1 .
FROM rust:1.95.0-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY .cargo .cargo
COPY xtask xtask
COPY crates crates
COPY tools tools
# Position independence costs 5 MiB for each process, which matters only to tiny workers. See docs/operations/security.md.
RUN cargo build --release --locked --bin tidewater --features pie

FROM debian:bookworm-slim
# S3 is reached over TLS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/tidewater /usr/local/bin/
RUN install --directory --owner 7440 --group 7440 /var/lib/tidewater
USER 7440:7440
ENV TIDEWATER_DATA=/var/lib/tidewater
# The ports of a worker, Flight SQL, the web page, and a worker's probes.
EXPOSE 7440 7441 7442 7443
# With no shell in between, SIGTERM reaches the worker. Give it time: docker stop --timeout 35
# A worker that crashes must be restarted: docker run --restart on-failure
# A container's own /dev/shm does not outlive a restart, so mount a folder of the host's /run there.
ENTRYPOINT ["tidewater"]
CMD ["--help"]
