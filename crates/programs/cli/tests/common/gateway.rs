//! Runs `tidewater serve` in front of a test's cluster.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command, Stdio};

use super::{Cluster, Signal, eventually, signal};

pub const TOKEN: &str = "a-token-for-the-tests";

/// Writes [`TOKEN`] to a private file beside the cluster's folder, and returns its path.
pub fn write_token(cluster: &Cluster) -> String {
    let path = cluster.path("token");
    std::fs::write(&path, format!("{TOKEN}\n")).unwrap();
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
    path
}

/// A gateway that listens on ephemeral ports, and is killed when this is dropped.
pub struct Gateway {
    child: Child,
    log: String,
    /// URLs, such as `grpc://127.0.0.1:40123`.
    pub flight: String,
    pub http: String,
}

impl Gateway {
    #[track_caller]
    pub fn start(cluster: &Cluster, arguments: &[&str]) -> Self {
        let token = write_token(cluster);
        let log = cluster.path("gateway.log");
        let serve = ["serve", "--flight", "127.0.0.1:0", "--http", "127.0.0.1:0", "--token-file", &token];
        let mut command = cluster.command(&[&serve, arguments].concat());
        let child =
            command.stdout(Stdio::piped()).stderr(std::fs::File::create(&log).unwrap()).spawn().unwrap();
        let mut gateway = Self { child, log, flight: String::new(), http: String::new() };
        let mut lines = BufReader::new(gateway.child.stdout.take().unwrap()).lines();
        let mut url =
            || lines.next().expect("the gateway to start").unwrap().split_once(' ').unwrap().1.into();
        (gateway.flight, gateway.http) = (url(), url());
        gateway
    }

    /// Like [`Cluster::python`], with this gateway's URLs and token in the environment.
    pub fn python(&self, cluster: &Cluster, suite: &str, code: &str) -> Command {
        let mut python = cluster.python(suite, code);
        python.envs([("FLIGHT_URL", &*self.flight), ("HTTP_URL", &self.http), ("TOKEN", TOKEN)]);
        python.env("GATEWAY_PID", self.pid().to_string());
        python
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn log(&self) -> String {
        std::fs::read_to_string(&self.log).unwrap_or_default()
    }

    /// Sends SIGTERM, and returns the exit code.
    #[track_caller]
    pub fn stop(&mut self) -> Option<i32> {
        signal(self.pid(), Signal::TERM);
        eventually("the gateway to stop", || self.child.try_wait().unwrap()).code()
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            eprintln!("---- the gateway\n{}", self.log());
        }
    }
}
