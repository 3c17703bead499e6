//! The flags of `tidewater shell`. Each is also one of `tidewater run`, which gets them all.

use clap::Args;

use super::security::CredentialArgs;
use super::{ClusterIdArgs, ClusterSize, LeaderTimeout, PlanningArgs, ReplicaArgs, named_path};

#[derive(Debug, Args)]
pub struct ShellArgs {
    /// A file, a folder, a glob, or a Delta or Iceberg table, as for `run`
    #[arg(long = "table", value_name = "NAME=PATH", value_parser = named_path)]
    pub tables: Vec<(String, String)>,
    /// An Iceberg REST catalog's URL, as in 'lake=https://host/api#warehouse=night', or a folder of Delta tables. Its
    /// tables are NAME.namespace.table
    #[arg(long = "catalog", value_name = "NAME=URL", env = "TIDEWATER_CATALOG", value_parser = named_path)]
    pub catalogs: Vec<(String, String)>,
    /// A local cluster's folder, or workers' addresses. Without it, a cluster is started for this shell
    #[arg(long, value_name = "C", env = "TIDEWATER_CLUSTER")]
    pub cluster: Option<String>,
    #[command(flatten)]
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
    replicas: ReplicaArgs,
}
