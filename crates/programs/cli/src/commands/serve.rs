//! `tidewater serve`, which runs the gateway in front of a cluster.

use std::io::Write;
use std::net::SocketAddr;

use tidewater_client::{AttachedCatalog, PathAccess, PlannerPool, QueryEnvironment, check_table_names};
use tidewater_datasource::{AllowedPaths, TableSpec};
use tidewater_gateway::{Gateway, GatewayListener};
use tidewater_rpc::credentials::{self, GATEWAY_FILE};
use tidewater_types::Failure;
use tidewater_worker::QueuedStderr;
use tokio::signal::unix::{SignalKind, signal};

use super::ClusterLocation;
use crate::args::ServeArgs;
use crate::error::Result;
use crate::terminal::print;
use crate::terminal::report::describe_within;

pub async fn serve(args: ServeArgs) -> Result<()> {
    args.logging.start();
    check_table_names(&args.tables)?;
    let mut spark = tidewater_client::SparkSession::new(&args.planning.variables)?;
    spark.names = tidewater_client::SessionNames::new(&args.catalogs, &args.tables);
    let users = super::users::read(&args)?;
    tidewater_sys::process::raise_open_file_limit();
    let client = ClusterLocation::of(&args.cluster)?.connect(
        args.pin,
        &args.listener.access.keys,
        args.leader_timeout,
    )?;
    let flight = listen(&args, args.flight).await?;
    let http = listen(&args, args.http).await?;
    // By default the gateway reads only the tables that its operator has named, wherever they are. A local cluster has no
    // other client that could make it remember one.
    let path_access = match ClusterLocation::of(&args.cluster)? {
        _ if !args.listener.access.allow_paths.is_empty() => {
            if args.paths_in_sql {
                PathAccess::Any
            } else {
                PathAccess::Remembered
            }
        }
        ClusterLocation::Local(_) => PathAccess::Remembered,
        ClusterLocation::Addresses(_) => PathAccess::None,
    };
    let allowed = allowed_paths(&args)?;
    allowed.resolve_in_background();
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let (grpc, web) = if flight.is_encrypted() { ("grpc+tls", "https") } else { ("grpc", "http") };
    print(format!("flight {grpc}://{}\nhttp {web}://{}", flight.address(), http.address()))?;
    let stop = async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!("stopping");
    };
    let describe = |report: &_| describe_within(report, usize::MAX);
    let gateway = Gateway {
        client: client.clone(),
        cluster_argument: match ClusterLocation::of(&args.cluster)? {
            ClusterLocation::Local(_) => std::path::absolute(&args.cluster)?.display().to_string(),
            ClusterLocation::Addresses(addresses) => addresses.join(","),
        },
        users,
        environment: QueryEnvironment {
            allowed,
            time_zone: args.planning.time_zone.clone(),
            path_access,
            planning_timeout: args.planning.planning_timeout,
            catalogs: AttachedCatalog::parse_all(&args.catalogs)?,
            ..QueryEnvironment::unrestricted(args.tables)
        },
        priority: args.priority,
        spark: spark.into(),
        is_spark_by_default: args.planning.dialect == crate::args::Dialect::Spark,
        max_long_queries: args.max_long_queries,
        max_queries: args.max_queries,
        planners: PlannerPool::new(args.planning.limits(crate::args::PlanningArgs::GATEWAY_MEMORY)),
        describe,
    };
    // The gateway starts even while its cluster is down, so wrong addresses may be detected only later.
    tokio::select! {
        () = gateway.serve(flight, http, stop) => {}
        Err(error) = client.check_addresses() => return Err(error.into()),
    }
    Ok(QueuedStderr.flush()?)
}

/// Returns the workers' rules, without the gateway's own secrets and whatever its operator has not named.
fn allowed_paths(args: &ServeArgs) -> Result<AllowedPaths> {
    let access = &args.listener.access;
    let secrets = args.token_file.iter().chain(&args.users_file);
    let mut allowed = secrets.fold(access.allowed(true)?, |allowed, path| allowed.deny_secret(path));
    if let ClusterLocation::Local(cluster) = ClusterLocation::of(&args.cluster)? {
        allowed = allowed.deny_secrets_in(&cluster.credentials_folder());
    }
    // Every path, and so every catalog, then comes from the operator.
    if access.allow_paths.is_empty() {
        return Ok(allowed.confine_tables());
    }
    let mut catalogs = args.allow_catalogs.clone();
    for (_, path) in &args.tables {
        catalogs.extend(TableSpec::parse(path)?.take("catalog"));
    }
    catalogs.extend(
        AttachedCatalog::parse_all(&args.catalogs)?.iter().filter_map(|it| Some(it.catalog.uri()?.into())),
    );
    Ok(allowed.only_catalogs(catalogs))
}

/// Binds an address, with TLS if the credentials include the gateway's certificate.
async fn listen(args: &ServeArgs, address: SocketAddr) -> Result<GatewayListener, Failure> {
    let folder = args.listener.access.keys.credentials.as_deref();
    let tls = folder
        .filter(|folder| folder.join(GATEWAY_FILE).exists())
        .map(credentials::gateway_config)
        .transpose()?;
    if tls.is_none() {
        args.listener.check_plaintext(address)?;
    }
    GatewayListener::bind(address, tls).await
}
