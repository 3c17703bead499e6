//! The options of the two long-running commands: the gateway and the worker.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, value_parser};
use tidewater_types::{ByteCount, ClusterId, Priority};

use super::logging::LoggingArgs;
use super::security::ListenerArgs;
use super::{ClusterIdArgs, LeaderTimeout, PlanningArgs, memory_cap, named_path};

/// The gateway shares this option with the workers, but has another default.
const GATEWAY_PATHS_HELP: &str = "A folder or s3:// prefix under which remembered tables may lie. May be repeated \
    [default: anywhere if --cluster is a local cluster's folder, and otherwise nowhere]";

#[derive(Debug, Args)]
#[command(mut_arg("allow_paths", |arg| arg.help(GATEWAY_PATHS_HELP)))]
pub struct ServeArgs {
    /// A local cluster's folder, or the addresses of some of a cluster's workers, separated by commas
    #[arg(long, value_name = "C", env = "TIDEWATER_CLUSTER")]
    pub cluster: String,
    #[command(flatten)]
    pub pin: ClusterIdArgs,
    /// The address for Arrow Flight SQL
    #[arg(long, value_name = "ADDR", env = "TIDEWATER_FLIGHT", default_value = "127.0.0.1:7441")]
    pub flight: SocketAddr,
    /// The address for the web page and /metrics
    #[arg(long, value_name = "ADDR", env = "TIDEWATER_HTTP", default_value = "127.0.0.1:7442")]
    pub http: SocketAddr,
    /// A file with the secret that clients send as a bearer token or a password [default: `token` in the
    /// credentials folder]
    #[arg(long, value_name = "FILE", env = "TIDEWATER_TOKEN_FILE")]
    pub token_file: Option<PathBuf>,
    /// A TOML file with a table for each user, which has a `token`, and may have `may_write`, `max_priority`, and the
    /// schemas that it may `read` and `write`
    #[arg(long, value_name = "FILE", env = "TIDEWATER_USERS_FILE")]
    pub users_file: Option<PathBuf>,
    /// The priority of the statements that ask for none: low, normal or high
    #[arg(long, value_name = "PRIORITY", env = "TIDEWATER_PRIORITY", default_value_t)]
    pub priority: Priority,
    #[command(flatten)]
    pub listener: ListenerArgs,
    /// Also serve a file, a folder, a glob or a lake table, in s3:// or at a path that every worker
    /// can read
    #[arg(long = "table", value_name = "NAME=PATH", env = "TIDEWATER_TABLE", value_parser = named_path)]
    pub tables: Vec<(String, String)>,
    /// An Iceberg REST catalog's URL, as in 'lake=https://host/api#warehouse=night', or a folder of Delta tables. Its
    /// tables are NAME.namespace.table
    #[arg(long = "catalog", value_name = "NAME=URL", env = "TIDEWATER_CATALOG", value_parser = named_path)]
    pub catalogs: Vec<(String, String)>,
    /// The maximum number of concurrent Flight SQL queries. Others wait for their turn. See also --max-long-queries
    #[arg(long, value_name = "N", env = "TIDEWATER_MAX_QUERIES", default_value_t = 32)]
    #[arg(value_parser = value_parser!(u16).range(1..=256))]
    pub max_queries: u16,
    /// How many queries may wait for jobs of over 2 s without counting towards --max-queries
    #[arg(long, value_name = "N", env = "TIDEWATER_MAX_LONG_QUERIES", default_value_t = 128)]
    #[arg(value_parser = value_parser!(u16).range(0..=256))]
    pub max_long_queries: u16,
    /// Refuse every statement that writes, whoever sends it
    #[arg(long, env = "TIDEWATER_READ_ONLY")]
    pub read_only: bool,
    // This lets users query files that no operator has named. It is off by default, because --allow-path often covers more
    // than they may read. Turn it on if they may read all of that. See journal/names.md.
    /// Let statements name any path under --allow-path, as in FROM 'file.parquet'
    #[arg(long, env = "TIDEWATER_PATHS_IN_SQL", requires_if("true", "allow_paths"))]
    pub paths_in_sql: bool,
    /// An Iceberg REST catalog that may be called with the gateway's credentials, besides those of --table and --catalog.
    /// May be repeated
    #[arg(long = "allow-catalog", value_name = "URL", env = "TIDEWATER_ALLOW_CATALOG")]
    #[arg(value_delimiter = ',', requires = "allow_paths")]
    pub allow_catalogs: Vec<String>,
    #[command(flatten)]
    pub planning: PlanningArgs,
    #[command(flatten)]
    pub leader_timeout: LeaderTimeout,
    #[command(flatten)]
    pub logging: LoggingArgs,
}

#[derive(Debug, Args)]
pub struct NodeArgs {
    /// The worker's own folder, for its log, its replicas and its shuffle data
    #[arg(long, value_name = "DIR", env = "TIDEWATER_DATA")]
    pub data: PathBuf,
    /// A folder in tmpfs that outlives the process. With it, a restart needs only a majority of the workers
    #[arg(long, value_name = "DIR", env = "TIDEWATER_RUNTIME_DIR", default_value = tidewater_data_folder::DEFAULT_RUNTIME_DIR)]
    pub runtime_dir: PathBuf,
    /// The address to listen on
    #[arg(long, value_name = "ADDR", env = "TIDEWATER_LISTEN", default_value = "127.0.0.1:7440")]
    pub listen: SocketAddr,
    /// The host:port at which others reach this worker [default: that of --listen]
    #[arg(long, value_name = "ADDR", env = "TIDEWATER_ADVERTISE")]
    pub advertise: Option<String>,
    /// The addresses of some of the cluster's workers, through which this one joins it. `cluster init` founds a cluster
    #[arg(long, value_name = "ADDR,...", env = "TIDEWATER_PEERS", value_delimiter = ',')]
    pub peers: Vec<String>,
    // With this, a job outlasts the loss of most of the machines, and commits do not slow down as the cluster grows. It is
    // off by default because a cluster needs members to vote and to store its tables. Turn it on for spot or autoscaled
    // machines, beside a few members that stay. See journal/elastic-workers.md.
    /// Run tasks and hold shuffle data, but have no vote and store no tables. Any number of such workers may be lost
    #[arg(long, env = "TIDEWATER_ELASTIC")]
    pub elastic: bool,
    /// Belong only to the cluster with this id, and never take part in founding one
    #[arg(long, value_name = "ID", env = "TIDEWATER_CLUSTER_ID")]
    pub cluster_id: Option<ClusterId>,
    #[command(flatten)]
    pub listener: ListenerArgs,
    /// The memory cap of the worker and its executors together
    #[arg(long, value_name = "SIZE", env = "TIDEWATER_MEMORY", value_parser = memory_cap)]
    pub memory: ByteCount,
    /// The maximum number of tasks to run at once [default: one for each core]
    #[arg(long, value_name = "N", env = "TIDEWATER_CORES", value_parser = value_parser!(u32).range(1..))]
    pub cores: Option<u32>,
    /// The worker's machine or rack. Two replicas of a file never share one [default: one for each running
    /// kernel, so the containers of a machine share it]
    #[arg(long, value_name = "NAME", env = "TIDEWATER_FAILURE_DOMAIN")]
    pub failure_domain: Option<String>,
    /// Limit the bytes that the worker sends, and receives, each second
    #[arg(long, value_name = "SIZE", env = "TIDEWATER_NETWORK_RATE")]
    pub network_rate: Option<ByteCount>,
    #[command(flatten)]
    pub limits: super::HardwareArgs,
    // With this, a job needs no passes on small disks, and keeps its work through the loss of any number of workers. It is off
    // by default because it needs a store, whose requests cost more than recomputation does on an ordinary night. Turn it on
    // for machines with little disk, or for a fleet that turns over during a job. See journal/spill-store.md.
    /// An s3://bucket/prefix or a shared folder for the runs that do not fit the disk, or that must outlast their worker.
    /// Give every worker the same
    #[arg(long, value_name = "LOCATION", env = "TIDEWATER_SPILL_STORE")]
    pub spill_store: Option<String>,
    // With this, even the first loss costs only the running tasks. It is off by default because it uploads the whole shuffle.
    // Turn it on if the whole fleet may vanish at once. See journal/spill-store.md.
    /// Save every run that is still needed in the --spill-store, without waiting for the job to lose workers
    #[arg(long, env = "TIDEWATER_WRITE_THROUGH", requires_if("true", "spill_store"))]
    pub write_through: bool,
    /// How long to finish tasks and hand over shuffle data after SIGTERM. What is left then is recomputed
    #[arg(long, value_name = "TIME", env = "TIDEWATER_GRACE", default_value = "25s")]
    #[arg(value_parser = humantime::parse_duration)]
    pub grace: Duration,
    // With this, a bare majority can elect a leader after a reboot. It is off by default because an old disk could then
    // undo a confirmed save. Turn it on for one start, if the disk is known to be current. See journal/old-disks.md.
    /// Vote immediately after a restart, without checking that the disk is not an old copy. Use it only when
    /// too few workers are left for that check: with an old disk, it can lose saved tables
    #[arg(long)]
    pub trust_disk: bool,
    // With this, rebooted members stop waiting for a disk that is gone. It is off by default because an empty folder may
    // only be a volume that is not mounted. Turn it on for the first start of the replacement. See journal/old-disks.md.
    /// State that the member which had this address has lost its data folder for good, so that restarted members
    /// stop waiting for it. If one of them has an old or damaged disk, it can lose saved tables
    #[arg(long)]
    pub replace_lost_disk: bool,
    /// Serve GET /healthz and /readyz at this address, over plain HTTP. They reveal nothing about the data
    #[arg(long, value_name = "ADDR", env = "TIDEWATER_HEALTH")]
    pub health: Option<SocketAddr>,
    #[command(flatten)]
    pub logging: LoggingArgs,
    /// In a local cluster, the file to keep locked while running
    #[arg(long, hide = true)]
    pub lock_file: Option<PathBuf>,
    /// In a local cluster, exit when the process with this id exits
    #[arg(long, hide = true)]
    pub die_with: Option<i32>,
}
