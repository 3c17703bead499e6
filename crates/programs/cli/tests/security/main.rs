//! Tests security with real processes: who may connect, what they may read, and what they cannot break.

#[path = "../common/mod.rs"]
mod common;

mod credentials;
mod exports;
mod flood;
mod gateway;
mod paths;
mod plans;
mod privacy;

use std::fs;
use std::path::Path;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tidewater_control::protocol::{ClientReply, ClientRequest};
use tidewater_datasource::{PathOpener, resolve_table};
use tidewater_planner::PlanOverrides;
use tidewater_rpc::{Connection, NetError, Service};
use tidewater_types::{Failure, JobId, JobPlan, OutputDestination};

use crate::common::{Cluster, HANG_TIMEOUT, scratch, tidewater};

const TOTALS: &str = "SELECT city, sum(fare) AS fares FROM t GROUP BY city ORDER BY city";
const TOTALS_CSV: &str = "city,fares\nBergen,7\nOslo,15\n";

/// Writes the table that [`TOTALS`] reads, and returns the value for `--table`.
fn trips(path: &str) -> String {
    fs::create_dir_all(Path::new(path).parent().unwrap()).unwrap();
    fs::write(path, "city,fare\nOslo,10\nBergen,7\nOslo,5\n").unwrap();
    format!("t={path}")
}

/// A new set of credentials.
struct TestCredentials(TempDir);

impl TestCredentials {
    fn new() -> Self {
        let keys = Self(scratch());
        tidewater(&["credentials", "new", &keys.folder()]).succeeded();
        keys
    }

    fn folder(&self) -> String {
        self.0.path().join("all").to_str().unwrap().into()
    }

    fn file(&self, name: &str) -> String {
        format!("{}/{name}", self.folder())
    }

    /// Returns a folder with only the files that one machine is given.
    fn only(&self, name: &str) -> String {
        let folder = self.0.path().join(name);
        fs::create_dir_all(&folder).unwrap();
        for name in ["ca.pem", name] {
            fs::copy(self.file(name), folder.join(name)).unwrap();
        }
        folder.to_str().unwrap().into()
    }

    /// Returns every line of every key, and the token.
    fn secrets(&self) -> Vec<String> {
        let files = ["node.pem", "client.pem", "gateway.pem", "token"];
        let texts = files.map(|name| fs::read_to_string(self.file(name)).unwrap());
        let lines = texts.iter().flat_map(|text| text.rsplit("BEGIN PRIVATE KEY").next().unwrap().lines());
        lines.filter(|line| !line.starts_with("---") && line.len() > 20).map(String::from).collect()
    }

    #[track_caller]
    fn assert_no_secret(&self, what: &str, text: &str) {
        assert!(!self.secrets().iter().any(|secret| text.contains(secret)), "{what} has a secret:\n{text}");
    }
}

/// A client that validates nothing before it sends.
struct RawClient {
    runtime: tokio::runtime::Runtime,
    connection: Connection,
}

impl RawClient {
    fn new(cluster: &Cluster) -> Self {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (dialer, leader) = (cluster.dialer(), cluster.leader().address);
        let mut connection = runtime.block_on(dialer.connect_to(&leader, Service::Client)).unwrap();
        connection.set_timeout(HANG_TIMEOUT);
        Self { runtime, connection }
    }

    fn ask(&mut self, request: &ClientRequest) -> Result<ClientReply, NetError> {
        self.runtime.block_on(async {
            self.connection.send_message(request).await?;
            self.connection.receive_message(usize::MAX).await
        })
    }

    fn cluster(&mut self) -> tidewater_control::protocol::ClusterStatus {
        let Ok(ClientReply::Cluster(cluster)) = self.ask(&ClientRequest::Cluster) else {
            panic!("no leader")
        };
        cluster
    }

    fn plan(&mut self, sql: &str, path: &str, overrides: PlanOverrides) -> JobPlan {
        let workers: Vec<_> = self.cluster().workers.into_iter().map(|worker| worker.member).collect();
        let mut source = resolve_table(path).unwrap();
        source.settle_doubts(&Default::default());
        let query = tidewater_sql::plan(sql, &source.schema).unwrap().plan;
        let (destination, open) = (OutputDestination::new(None, 2), std::sync::Arc::new(PathOpener));
        let request = tidewater_planner::PlanRequest {
            free_disk: None,
            spill_store: Default::default(),
            sql,
            query: &query,
            tables: &[source],
            open,
            workers: &workers,
            io_limits: Default::default(),
            is_encrypted: false,
            destination,
            overrides,
            partition_columns: &[],
            may_sample_ahead: false,
        };
        tidewater_planner::plan(request).unwrap().plan
    }

    /// Runs a plan, and returns its failure if it fails. A job that outlasts `watches` polls is cancelled.
    fn run(&mut self, plan: JobPlan, watches: usize) -> Result<Option<Failure>, NetError> {
        let (id, as_of, metadata) = (JobId(rand::random()), self.cluster().as_of, Default::default());
        let submission = tidewater_control::protocol::JobSubmission {
            id,
            fingerprint: None,
            as_of,
            reads: Vec::new(),
            plan,
            metadata,
        };
        if let ClientReply::Refused(failure) = self.ask(&ClientRequest::Submit(submission))? {
            return Ok(Some(failure));
        }
        for request in
            std::iter::repeat_n(ClientRequest::Watch(id), watches).chain([ClientRequest::Cancel(id)])
        {
            if let ClientReply::Job(report) = self.ask(&request)?
                && report.state.has_ended()
            {
                self.ask(&ClientRequest::Release(id))?;
                return Ok(report.error);
            }
        }
        Ok(Some(Failure::invalid("it was not taken")))
    }
}

/// A flood needs more open files than the default limit allows.
fn allow_many_files() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
}
