//! The definition of the command line. Scripts rely on it.

pub mod deadline;
pub mod examples;
mod logging;
pub mod security;
mod servers;
pub mod settings;
mod shell;

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use clap::{ArgGroup, Args, Parser, Subcommand, value_parser};
use tidewater_client::{OutputOptions, PlannerLimits};
use tidewater_memory::WorkerBudget;
use tidewater_types::{ByteCount, ClusterId, IoLimits, WorkerId};

use self::deadline::Deadline;
use self::security::{AccessArgs, CredentialArgs, CredentialsCommand};
pub use self::servers::{NodeArgs, ServeArgs};
pub use self::shell::ShellArgs;
use crate::terminal::rows::Format;

/// The most workers that a local cluster may have.
const MAX_WORKERS: u32 = 4096;

const LONG_VERSION: &str =
    concat!(env!("CARGO_PKG_VERSION"), " (sources ", env!("TIDEWATER_SOURCE_HASH"), ")");

/// Exact SQL over files and lake tables, on a cluster of machines that may fail
#[derive(Debug, Parser)]
#[command(name = "tidewater", version, long_version = LONG_VERSION, max_term_width = 110, after_help = examples::TIDEWATER)]
#[command(arg = settings::flag())]
pub enum Command {
    /// Generate sample scans, aggregate them on a local cluster, and show the totals
    #[command(after_help = examples::DEMO)]
    Demo(DemoArgs),
    /// Run a query
    #[command(after_help = examples::RUN)]
    Run(Box<RunArgs>),
    /// Run statements at a prompt, with history and completion
    #[command(after_help = examples::SHELL)]
    Shell(ShellArgs),
    /// Say what a folder of Spark SQL scripts would need, without running them
    #[command(after_help = examples::CHECK)]
    Check(CheckArgs),
    /// Start, stop and inspect a cluster
    #[command(subcommand, after_help = examples::CLUSTER)]
    Cluster(ClusterCommand),
    /// Store, fetch, show, list and drop a cluster's tables
    #[command(subcommand, after_help = examples::TABLE)]
    Table(TableCommand),
    /// List, follow and cancel a cluster's jobs
    #[command(subcommand, after_help = examples::JOB)]
    Job(JobCommand),
    /// Generate sample scans of any size, and check their rollup
    #[command(subcommand, after_help = examples::SCANS)]
    Scans(ScansCommand),
    /// Run the gateway, which serves Arrow Flight SQL, a web page and metrics
    #[command(after_help = examples::SERVE)]
    Serve(ServeArgs),
    /// Run one worker of a cluster
    #[command(after_help = examples::NODE)]
    Node(NodeArgs),
    /// Export the tables of a cluster that has permanently lost its majority, from the surviving data folders
    #[command(after_help = examples::RECOVER)]
    Recover(RecoverArgs),
    /// Create the keys and certificates that a cluster needs on a network
    #[command(subcommand, after_help = examples::CREDENTIALS)]
    Credentials(CredentialsCommand),
    /// Print a completion script for a shell
    #[command(after_help = examples::COMPLETIONS)]
    Completions {
        /// The shell that will read it
        shell: clap_complete::Shell,
    },
    /// When standard input closes, stop a temporary cluster and remove its folder
    #[command(hide = true)]
    CleanUp { folder: PathBuf },
    /// Start some of a local cluster's workers, and restart those that crash
    #[command(hide = true)]
    Supervise {
        folder: PathBuf,
        numbers: Vec<usize>,
        /// As for `cluster up`
        #[arg(long)]
        replace_lost_disk: bool,
        /// Exit when the process with this id exits
        #[arg(long)]
        die_with: Option<i32>,
    },
}

#[derive(Debug, Subcommand)]
pub enum ScansCommand {
    /// Write scans as Parquet files, in a new folder
    #[command(after_help = examples::SCANS_WRITE)]
    Write {
        /// A new folder
        dir: PathBuf,
        #[command(flatten)]
        dataset: DatasetArgs,
        /// Write wide scans with bursts, duplicates, late rows and NULLs, in DIR/scans, DIR/shipments and DIR/depots
        #[arg(long)]
        realistic: bool,
        /// Write only every Nth file, so that N machines can share the work
        #[arg(long, value_name = "N", default_value = "1", conflicts_with = "realistic")]
        shards: std::num::NonZeroU64,
        /// The first of those files, from 0
        #[arg(long, value_name = "K", default_value_t = 0, requires = "shards")]
        shard: u64,
    },
    /// Generate scans on a cluster's workers, and save them as a table
    #[command(after_help = examples::SCANS_SAVE)]
    Save {
        /// The table's name
        #[arg(value_parser = lasting_name)]
        name: String,
        #[command(flatten)]
        dataset: DatasetArgs,
        #[command(flatten)]
        replicas: ReplicaArgs,
        #[command(flatten)]
        target: ClusterArgs,
    },
    /// Print the rollup's SQL
    #[command(after_help = examples::SCANS_SQL)]
    Sql,
    /// Print the expected digest of the rollup, computed on this machine without the engine
    #[command(after_help = examples::SCANS_EXPECT)]
    Expect {
        #[command(flatten)]
        dataset: DatasetArgs,
    },
    /// Print the digest of a saved rollup
    #[command(after_help = examples::SCANS_DIGEST)]
    Digest {
        /// The table's name
        name: String,
        #[command(flatten)]
        target: ClusterArgs,
    },
}

#[derive(Clone, Copy, Debug, Args)]
pub struct DatasetArgs {
    /// The number of scans
    #[arg(long, value_parser = value_parser!(u64).range(1..))]
    pub rows: u64,
    /// The seed of the random generator
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The fraction of all scans that come from one hub
    #[arg(long, default_value_t = 0.3)]
    pub hub: f64,
    /// The number of scans in each file
    #[arg(long, default_value_t = 2_000_000, value_parser = value_parser!(u64).range(1..))]
    pub rows_per_file: u64,
}

#[derive(Debug, Args)]
pub struct RecoverArgs {
    /// Workers' data folders, which are not modified. Without this, use what OUT has already collected
    #[arg(long, value_name = "DIR", num_args = 1..)]
    pub data: Vec<PathBuf>,
    /// State that any data folder that is a copy was made after its cluster last ran. With an older backup, confirmed
    /// saves can be missing without an error
    #[arg(long)]
    pub trust_copies: bool,
    /// State that no data folder's volume was rolled back to a snapshot. Without this or --trust-copies, the exit code
    /// is 4 unless the logs are enough to outvote one such folder
    #[arg(long)]
    pub not_rolled_back: bool,
    /// State that the cluster has saved nothing since this time, such as 2027-01-09T06:00:00Z. The logs that earlier
    /// runs have collected since then count too. With too early a time, confirmed saves can be missing without an error
    #[arg(long, value_name = "TIME", value_parser = parse_instant)]
    pub stopped_since: Option<SystemTime>,
    /// A new or empty folder, or that of an earlier recovery to add to. Tables appear in OUT/tables
    #[arg(long, value_name = "OUT")]
    pub output: PathBuf,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

fn parse_instant(text: &str) -> Result<SystemTime, &'static str> {
    let time = chrono::DateTime::parse_from_rfc3339(text);
    time.map(SystemTime::from).map_err(|_| "write a time with its offset, such as 2027-01-09T06:00:00Z")
}

#[derive(Debug, Args)]
pub struct DemoArgs {
    /// The number of scans to generate
    #[arg(long, default_value_t = 16_000_000, value_parser = value_parser!(u64).range(1..))]
    pub rows: u64,
    #[command(flatten)]
    pub size: ClusterSize,
}

#[derive(Debug, Args)]
#[command(group(ArgGroup::new("query").required(true)))]
pub struct RunArgs {
    /// The query. EXPLAIN shows its plan, and EXPLAIN ANALYZE runs it and adds each stage's statistics
    #[arg(group = "query")]
    pub sql: Option<String>,
    /// Read the query from a file, or with - from standard input
    #[arg(short, long, group = "query")]
    pub file: Option<PathBuf>,
    /// A Parquet, CSV or JSON file, a folder, a glob, or a Delta or Iceberg table, in s3:// or at a path that every
    /// worker can read. Options follow a #, as in 't=a.csv#header=false&null=NA'
    #[arg(long = "table", value_name = "NAME=PATH", value_parser = named_path)]
    pub tables: Vec<(String, String)>,
    /// An Iceberg REST catalog's URL, as in 'lake=https://host/api#warehouse=night', or a folder of Delta tables. Its
    /// tables are NAME.namespace.table
    #[arg(long = "catalog", value_name = "NAME=URL", env = "TIDEWATER_CATALOG", value_parser = named_path)]
    pub catalogs: Vec<(String, String)>,
    /// Keep the result in the cluster as a table, replacing NAME atomically
    #[arg(long, value_name = "NAME", requires = "cluster", value_parser = lasting_name)]
    pub save: Option<String>,
    #[command(flatten)]
    pub delivery: DeliveryArgs,
    /// Print the job's id once it is accepted, and do not wait. See `job wait`
    #[arg(long, requires = "cluster", conflicts_with_all = ["output", "report"])]
    pub detach: bool,
    /// Cancel the query when standard input closes, so that it cannot outlive the program that started it
    #[arg(long, conflicts_with = "detach")]
    pub cancel_on_eof: bool,
    /// Share the temporary tables of the shell that has this id
    #[arg(long, hide = true)]
    pub session: Option<u64>,
    /// Start in the schema that the shell's USE has chosen
    #[arg(long, hide = true, value_parser = |json: &str| serde_json::from_str::<tidewater_client::SchemaName>(json))]
    pub current_schema: Option<tidewater_client::SchemaName>,
    /// The output is a folder for this run alone, so raise no alert if it is not written
    #[arg(long, requires = "output")]
    pub temporary_output: bool,
    /// Write progress, messages and errors to standard error as lines of JSON, for a program to read
    #[arg(long)]
    pub events: bool,
    /// Make retries idempotent: the same ID gives the same job. It is refused with other SQL, changed input or another
    /// --save, but --output, --format, --report, --deadline and --detach may differ
    #[arg(long, value_name = "ID")]
    pub request_id: Option<String>,
    /// The job's claim on a busy cluster: low, normal or high. Each gets eight times the share of the one before,
    /// and at least 5%
    #[arg(long, value_name = "PRIORITY", env = "TIDEWATER_PRIORITY", default_value_t)]
    pub priority: tidewater_types::Priority,

    /// A local cluster's folder, or workers' addresses. Without it, a cluster is started for this query
    #[arg(long, value_name = "C", env = "TIDEWATER_CLUSTER", help_heading = "Cluster")]
    pub cluster: Option<String>,
    #[command(flatten, next_help_heading = "Cluster")]
    pub pin: ClusterIdArgs,
    #[command(flatten)]
    pub size: ClusterSize,
    #[command(flatten)]
    pub keys: CredentialArgs,
    #[command(flatten)]
    pub leader_timeout: LeaderTimeout,
    #[command(flatten)]
    pub planning: PlanningArgs,
    #[command(flatten)]
    pub replicas: ReplicaArgs,

    #[command(flatten, next_help_heading = "Planning and sizing")]
    pub limits: HardwareArgs,
    /// With EXPLAIN, plan as if the input had this size, with the same kind of rows
    #[arg(long, value_name = "SIZE", help_heading = "Planning and sizing")]
    pub input_size: Option<ByteCount>,
    /// Have EXPLAIN estimate the job's cost from these prices: machine-hour, million-reads, million-writes, zones and
    /// gb-between-zones, as in machine-hour=0.23,million-reads=0.4
    #[arg(long, value_name = "NAME=NUMBER,...", help_heading = "Planning and sizing")]
    pub prices: Option<tidewater_client::Prices>,

    #[command(flatten, next_help_heading = "Overriding the planner")]
    pub tuning: PlanOverrideArgs,
}

/// The options for following a job and delivering its result.
#[derive(Clone, Debug, Default, Args)]
pub struct DeliveryArgs {
    /// Write the result as Parquet to a new or empty folder, local or in s3://. A local one appears complete or not
    /// at all. One in S3 is complete once it has _SUCCESS
    #[arg(long, value_name = "DIR")]
    pub output: Option<PathBuf>,
    /// What to create at DIR. If DIR is a Delta table already, the result is appended to it in one commit
    #[arg(long, value_enum, value_name = "FORMAT", requires = "output")]
    pub output_format: Option<OutputFormat>,
    /// Put the output in Hive-style folders such as day=2027-01-01, by this column. May be repeated
    #[arg(long, value_name = "COLUMN", requires = "output")]
    pub partition_by: Vec<String>,
    /// Allow DIR to exist, and replace each partition that the result has rows for. In a Delta table that is one commit.
    /// In a plain folder, other programs that read meanwhile can miss a partition. A new DIR needs --output-format
    #[arg(long, requires = "output")]
    pub replace_partitions: bool,
    /// Add to a Delta table the columns that only the result has. They are NULL in its older rows
    #[arg(long, requires = "output")]
    pub add_columns: bool,
    /// Print the result in this format. `run` prints a table unless given --output or --save
    #[arg(long, value_enum)]
    pub format: Option<Format>,
    /// Write the job's report as JSON, on failure too
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// When the job is due: 06:00, 90m or 2027-01-02T06:00:00Z. If it may be late, it goes first within its priority
    #[arg(long, value_name = "TIME")]
    pub deadline: Option<Deadline>,
    #[arg(skip)]
    pub statement_output: Option<tidewater_client::StatementOutput>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum OutputFormat {
    /// A folder of Parquet files (the default, except with --replace-partitions)
    Parquet,
    /// A Delta Lake table
    Delta,
}

impl DeliveryArgs {
    pub fn set_output_options(&mut self, options: OutputOptions) {
        self.output = Some(options.path);
        self.output_format = options.format.map(|format| match format {
            tidewater_client::OutputFormat::Parquet => OutputFormat::Parquet,
            tidewater_client::OutputFormat::Delta => OutputFormat::Delta,
        });
        self.partition_by = options.partition_by;
        self.replace_partitions = options.replace_partitions;
        self.add_columns = options.add_columns;
        self.statement_output = options.statement;
    }

    pub fn output_options(&self) -> Option<OutputOptions> {
        Some(OutputOptions {
            path: self.output.clone()?,
            format: self.output_format.map(|format| match format {
                OutputFormat::Parquet => tidewater_client::OutputFormat::Parquet,
                OutputFormat::Delta => tidewater_client::OutputFormat::Delta,
            }),
            partition_by: self.partition_by.clone(),
            replace_partitions: self.replace_partitions,
            add_columns: self.add_columns,
            statement: self.statement_output.clone(),
        })
    }
}

#[derive(Debug, Args)]
pub struct PlanOverrideArgs {
    /// The maximum number of workers that one merge reads from
    #[arg(long, value_name = "K", value_parser = value_parser!(u32).range(2..))]
    pub fan_in: Option<u32>,
    /// The number of times that a record may cross the network in an exchange
    #[arg(long, value_name = "L", value_parser = value_parser!(u32).range(1..))]
    pub levels: Option<u32>,
    /// Whether to use a reduce-side merge, in which workers fetch and merge their input during the previous
    /// stage
    #[arg(long, value_name = "true|false")]
    pub merge_on_reducers: Option<bool>,
    /// Limit each task to less memory than its worker could give it
    #[arg(long, value_name = "SIZE")]
    pub task_memory: Option<ByteCount>,
    /// The approximate amount of input that one map task reads
    #[arg(long, value_name = "SIZE")]
    pub split_size: Option<ByteCount>,
    /// Whether to compress shuffle data, which costs processor time and saves network and disk bandwidth. By default
    /// rows are compressed, and the planner decides whether a large DISTINCT count is compact and whether blocks are
    /// sorted. `true` does all three wherever the query allows it
    #[arg(long, value_name = "true|false")]
    pub compress: Option<bool>,
    /// Fail the job if it runs for longer than this under one leader, not counting its waits for other jobs. The default
    /// grows with the job's work, and EXPLAIN shows it
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub time_limit: Option<Duration>,
}

/// What the planner should assume about each worker's hardware. Nothing enforces these limits.
#[derive(Clone, Copy, Debug, Args)]
pub struct HardwareArgs {
    /// The bytes that a worker's disk can read or write each second [default: 500MB]
    #[arg(long, value_name = "SIZE", env = "TIDEWATER_DISK_BANDWIDTH")]
    pub disk_bandwidth: Option<ByteCount>,
    /// The operations that a worker's disk can perform each second [default: 50000]
    #[arg(long, value_name = "N", env = "TIDEWATER_DISK_IOPS", value_parser = value_parser!(u64).range(1..))]
    pub disk_iops: Option<u64>,
    /// The bytes that a worker's link can send or receive each second [default: 1250MB]
    #[arg(long, value_name = "SIZE", env = "TIDEWATER_LINK_BANDWIDTH")]
    pub link_bandwidth: Option<ByteCount>,
}

impl From<HardwareArgs> for IoLimits {
    fn from(limits: HardwareArgs) -> Self {
        Self {
            link_bytes_per_s: limits.link_bandwidth.map(|rate| rate.0),
            disk_bytes_per_s: limits.disk_bandwidth.map(|rate| rate.0),
            disk_operations_per_s: limits.disk_iops,
        }
    }
}

/// The size of a local cluster.
#[derive(Clone, Copy, Debug, Args)]
pub struct ClusterSize {
    /// The number of workers in a local cluster [default: one for each core, from 3 to 8]
    ///
    /// With neither this nor --memory, `run` starts one worker with all the cores and most of the free
    /// memory.
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=i64::from(MAX_WORKERS)))]
    pub workers: Option<u32>,
    // `NodeArgs::elastic` says what this gains, why it is off and when to use it. See journal/elastic-workers.md.
    /// How many of the --workers are elastic: they run tasks, but have no vote and store no tables [default: as many
    /// as before]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(..i64::from(MAX_WORKERS)))]
    pub elastic: Option<u32>,
    /// The memory cap of each local worker, including its executors [default: 64MiB]
    #[arg(long, value_name = "SIZE", value_parser = memory_cap)]
    pub memory: Option<ByteCount>,
    /// The maximum number of tasks that each local worker runs at once [default: its share of this machine's
    /// cores]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=1024))]
    pub cores: Option<u32>,
    /// Limit the bytes that each local worker sends, and receives, each second [default: no limit]
    #[arg(long, value_name = "SIZE")]
    pub network_rate: Option<ByteCount>,
}

#[derive(Clone, Copy, Debug, Args)]
pub struct LeaderTimeout {
    /// How long to look for a leader before giving up with exit code 4
    #[arg(long, value_name = "TIME", env = "TIDEWATER_LEADER_TIMEOUT")]
    #[arg(default_value = "30s", value_parser = humantime::parse_duration)]
    pub leader_timeout: Duration,
}

#[derive(Clone, Debug, Args)]
pub struct PlanningArgs {
    /// How long planning may take before the query is refused. CSV input adds 1 s for each 10 MiB
    #[arg(long, value_name = "TIME", env = "TIDEWATER_PLANNING_TIMEOUT", default_value = "5m")]
    #[arg(value_parser = humantime::parse_duration)]
    pub planning_timeout: Duration,
    /// The memory limit for planning one query [default: 512MiB in a gateway, and otherwise half of what is available, up to 8GiB]
    #[arg(long, value_name = "SIZE", env = "TIDEWATER_PLANNING_MEMORY", value_parser = planning_memory)]
    planning_memory: Option<ByteCount>,
    /// The zone in which SQL reads and writes timestamps, such as Europe/Oslo or +02:00 [default: UTC]
    #[arg(long, value_name = "ZONE", env = "TIDEWATER_TIME_ZONE", allow_hyphen_values = true)]
    pub time_zone: Option<String>,
    /// Whose syntax and meaning the SQL has
    #[arg(long, value_enum, env = "TIDEWATER_DIALECT", default_value = "tidewater")]
    pub dialect: Dialect,
    /// In the Spark dialect, the value of ${NAME}, or of a setting such as spark.sql.ansi.enabled. May be repeated
    #[arg(long = "var", value_name = "NAME=VALUE", value_parser = variable)]
    pub variables: Vec<(String, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Dialect {
    Tidewater,
    Spark,
}

#[derive(Debug, Args)]
pub struct CheckArgs {
    /// Scripts, or folders in which to find those that end in .sql or .hql
    #[arg(value_name = "PATH", required = true)]
    pub paths: Vec<PathBuf>,
    /// Whose syntax and meaning the scripts have
    #[arg(long, value_enum, default_value = "spark")]
    pub dialect: Dialect,
    /// The value of ${NAME}, if it is more than a name or a number. May be repeated
    #[arg(long = "var", value_name = "NAME=VALUE", value_parser = variable)]
    pub variables: Vec<(String, String)>,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

fn variable(text: &str) -> Result<(String, String), String> {
    let (name, value) = text.split_once('=').filter(|it| !it.0.is_empty()).ok_or("write NAME=VALUE")?;
    Ok((name.into(), value.into()))
}

impl PlanningArgs {
    /// The session in which a script starts, if it is in the Spark dialect.
    pub fn spark_session(&self) -> Result<Option<tidewater_client::SparkSession>, tidewater_types::Failure> {
        match self.dialect {
            Dialect::Spark => tidewater_client::SparkSession::new(&self.variables).map(Some),
            Dialect::Tidewater if self.variables.is_empty() => Ok(None),
            Dialect::Tidewater => Err(tidewater_types::Failure::invalid("--var needs --dialect spark")),
        }
    }

    /// A gateway plans many queries at once, so each gets less than in a client.
    pub const GATEWAY_MEMORY: ByteCount = ByteCount::mib(512);
    const CLIENT_MEMORY: ByteCount = ByteCount::mib(8 << 10);
    /// The limit also counts pages that are never touched, so a small container still needs this much.
    const MIN_CLIENT_MEMORY: ByteCount = ByteCount::mib(256);
    /// The stacks of the planner's threads take most of this.
    const MIN_MEMORY: ByteCount = ByteCount::mib(128);

    /// A client's default leaves half of what is available to its other processes, and to the page cache.
    pub fn client_memory() -> ByteCount {
        let Some(available) = tidewater_sys::available_memory() else { return Self::CLIENT_MEMORY };
        ByteCount::mib((available / 2) >> 20).clamp(Self::MIN_CLIENT_MEMORY, Self::CLIENT_MEMORY)
    }

    /// Returns a planner for one statement of a client.
    pub fn planner(&self) -> tidewater_client::Planner {
        tidewater_client::Planner::new(self.limits(Self::client_memory()))
    }

    pub fn limits(&self, default_memory: ByteCount) -> PlannerLimits {
        PlannerLimits {
            timeout: self.planning_timeout,
            memory: self.planning_memory.unwrap_or(default_memory),
        }
    }
}

fn planning_memory(text: &str) -> Result<ByteCount, String> {
    match text.parse::<ByteCount>().map_err(|error| error.to_string())? {
        memory if memory < PlanningArgs::MIN_MEMORY => {
            Err(format!("planning needs at least {}", PlanningArgs::MIN_MEMORY))
        }
        memory => Ok(memory),
    }
}

#[derive(Clone, Copy, Debug, Args)]
pub struct ClusterIdArgs {
    /// Use only the cluster with this id, which `cluster status` shows [default: a local cluster's own]
    #[arg(long, value_name = "ID", env = "TIDEWATER_CLUSTER_ID", requires = "cluster")]
    pub cluster_id: Option<ClusterId>,
}

#[derive(Clone, Copy, Debug, Args)]
pub struct ReplicaArgs {
    /// The number of failure domains that store each saved file, from 2 to 4
    #[arg(long, value_name = "N", env = "TIDEWATER_REPLICAS", default_value_t = 3)]
    #[arg(value_parser = value_parser!(u8).range(2..))]
    pub replicas: u8,
}

/// The options for connecting to a running cluster.
#[derive(Debug, Args)]
pub struct ClusterArgs {
    /// A local cluster's folder, or the addresses of some of a cluster's workers, separated by commas
    #[arg(long, value_name = "C", env = "TIDEWATER_CLUSTER")]
    pub cluster: String,
    #[command(flatten)]
    pub pin: ClusterIdArgs,
    #[command(flatten)]
    pub keys: CredentialArgs,
    #[command(flatten)]
    pub leader_timeout: LeaderTimeout,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(Debug, Args)]
pub struct LocalClusterArgs {
    /// The local cluster's folder
    #[arg(long, value_name = "DIR", env = "TIDEWATER_CLUSTER")]
    pub cluster: PathBuf,
}

#[derive(Debug, Subcommand)]
pub enum ClusterCommand {
    /// Start a local cluster, with one process for each worker. When run again, it restarts the workers that
    /// are not running, and adds workers if --workers has grown
    #[command(after_help = examples::CLUSTER_UP)]
    Up {
        #[command(flatten)]
        folder: LocalClusterArgs,
        #[command(flatten)]
        size: ClusterSize,
        #[command(flatten)]
        access: AccessArgs,
        /// State that the workers' folders that are missing are lost for good. This is needed only if another one may be a
        /// copy or is damaged, and can then lose saved tables
        #[arg(long)]
        replace_lost_disk: bool,
    },
    /// Found a cluster from the workers at these addresses, and their --peers. Run it once, by hand. It waits for them to
    /// start, for up to --leader-timeout, and changes nothing if any of them already belongs to a cluster
    #[command(after_help = examples::CLUSTER_INIT)]
    Init {
        #[command(flatten)]
        target: ClusterArgs,
        /// Found a cluster that saves no tables. Unlike others, it can grow from or shrink to fewer than three workers
        #[arg(long)]
        temporary: bool,
        /// Do not wait for these --peers of the workers. Name only ones that have never had a cluster: otherwise this
        /// founds a second one, which can lose saved tables
        #[arg(long, value_name = "ADDRS", value_delimiter = ',')]
        without: Vec<String>,
    },
    /// List the workers
    #[command(after_help = examples::CLUSTER_STATUS)]
    Status(ClusterArgs),
    /// Stop a local cluster's processes, and keep its data
    #[command(after_help = examples::CLUSTER_DOWN)]
    Down(LocalClusterArgs),
    /// Move a worker's replicas elsewhere, let its tasks finish, and remove it from the cluster
    #[command(after_help = examples::CLUSTER_DRAIN)]
    Drain {
        /// The worker's id, as `cluster status` shows it
        worker: WorkerId,
        #[command(flatten)]
        target: ClusterArgs,
    },
    /// End an upgrade, once every worker runs the new release. It turns on the new formats, and cannot be undone
    #[command(after_help = examples::CLUSTER_FINALIZE)]
    Finalize(ClusterArgs),
    /// Remove a dead worker from the cluster permanently
    #[command(after_help = examples::CLUSTER_REMOVE)]
    Remove {
        /// The worker's id, as `cluster status` shows it
        worker: WorkerId,
        #[command(flatten)]
        target: ClusterArgs,
    },
}

#[derive(Debug, Subcommand)]
pub enum TableCommand {
    /// Store files, or the rows of a lake table, as a table, replacing NAME atomically
    #[command(after_help = examples::TABLE_PUT)]
    Put {
        /// The table's name
        #[arg(value_parser = lasting_name)]
        name: String,
        /// A file, a folder, a glob or a lake table, local or in s3://
        path: String,
        #[command(flatten)]
        replicas: ReplicaArgs,
        #[command(flatten)]
        target: ClusterArgs,
    },
    /// Write a table as Parquet to a new or empty folder, local or in s3://. A local one appears complete or not
    /// at all. One in S3 is complete once it has _SUCCESS
    #[command(after_help = examples::TABLE_GET)]
    Get {
        /// The table's name
        name: String,
        /// A new or empty folder
        dir: PathBuf,
        #[command(flatten)]
        target: ClusterArgs,
    },
    /// Print a table's first rows
    #[command(after_help = examples::TABLE_SHOW)]
    Show {
        /// The table's name
        name: String,
        /// The number of rows to print
        #[arg(long, value_name = "N", default_value_t = 20)]
        rows: usize,
        #[command(flatten)]
        target: ClusterArgs,
    },
    /// List the tables
    #[command(after_help = examples::TABLE_LIST)]
    List(ClusterArgs),
    /// Remove a table
    #[command(after_help = examples::TABLE_DROP)]
    Drop {
        /// The table's name
        name: String,
        #[command(flatten)]
        target: ClusterArgs,
    },
}

#[derive(Debug, Subcommand)]
pub enum JobCommand {
    /// List the jobs, oldest first
    #[command(after_help = examples::JOB_LIST)]
    List {
        #[command(flatten)]
        target: ClusterArgs,
        /// Also list the recent statements that ran no job, such as those that were refused
        #[arg(long)]
        all: bool,
    },
    /// Show a job's report
    #[command(after_help = examples::JOB_SHOW)]
    Show(JobArgs),
    /// Follow a job to its end, and exit as `run` would. Ctrl-C leaves the job running
    #[command(after_help = examples::JOB_WAIT)]
    Wait {
        #[command(flatten)]
        job: JobArgs,
        #[command(flatten)]
        delivery: DeliveryArgs,
    },
    /// Cancel a job
    ///
    /// It exits with 0 even if it came too late. `job wait` gives the job's exit code.
    #[command(after_help = examples::JOB_CANCEL)]
    Cancel(JobArgs),
    /// End a job's alert, for a missed deadline or for a write that failed or was not confirmed
    #[command(after_help = examples::JOB_DISMISS)]
    Dismiss(JobArgs),
}

#[derive(Debug, Args)]
#[group(required = true, multiple = false)]
pub struct JobSelector {
    /// The job's id, as `run` and `job list` print it, or its first digits
    pub id: Option<String>,
    /// The request id that `run` was given, instead of the job's id
    #[arg(long, value_name = "REQUEST")]
    pub request_id: Option<String>,
}

#[derive(Debug, Args)]
pub struct JobArgs {
    #[command(flatten)]
    pub job: JobSelector,
    #[command(flatten)]
    pub target: ClusterArgs,
}

fn lasting_name(text: &str) -> Result<String, &'static str> {
    let is_reserved = text.starts_with(tidewater_types::TEMPORARY_PREFIX);
    if is_reserved { Err("such names are reserved for temporary tables") } else { Ok(text.into()) }
}

fn named_path(text: &str) -> Result<(String, String), &'static str> {
    let parts = text.split_once('=').filter(|(name, path)| !name.is_empty() && !path.is_empty());
    parts
        .map(|(name, path)| (name.into(), path.into()))
        .ok_or("give a name and a path, as in scans=data/scans")
}

fn memory_cap(text: &str) -> Result<ByteCount, String> {
    let cap = text.parse()?;
    WorkerBudget::check_cap(cap).map(|()| cap).map_err(|failure| failure.message)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn the_definitions_are_consistent() {
        super::Command::command().debug_assert();
    }
}
