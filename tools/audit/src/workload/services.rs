//! The parts of a deployment other than its workers: credentials, a gateway and S3.
//!
//! The gateway and the S3 server run on the clients' machine, and get no faults.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf, absolute};
use std::process::{Child, Stdio};

use super::ClusterTarget;

pub const BUCKET: &str = "lake";
const S3_PORT: &str = "7444";
const S3_KEY: &str = "audit";

#[derive(Clone, Debug, Default, clap::Args)]
pub struct ServiceOptions {
    /// Encrypt, with a folder from `tidewater credentials new`
    #[arg(long)]
    pub credentials: Option<PathBuf>,
    /// Also query through a gateway, with this Python, which has pyarrow and ADBC's Flight SQL driver
    #[arg(long, requires = "credentials")]
    pub python: Option<PathBuf>,
    /// Also read and write S3, served by this `s3s-fs` on the clients' port 7444. Its key and secret are "audit"
    #[arg(long)]
    pub s3_server: Option<PathBuf>,
}

/// A server process, which is killed when this is dropped.
pub struct Server(Child);

pub struct Gateway {
    pub python: PathBuf,
    pub uri: String,
    _server: Server,
}

pub struct Bucket {
    /// The server keeps each object as a file in this folder, so the audit reads them without a client.
    pub folder: PathBuf,
    _server: Server,
}

impl ServiceOptions {
    /// Returns the environment of both workers and clients. `host` is the clients' machine.
    pub fn environment(&self, host: &str) -> io::Result<Vec<(&'static str, String)>> {
        let mut environment = Vec::new();
        if let Some(folder) = &self.credentials {
            environment.push(("TIDEWATER_CREDENTIALS", absolute(folder)?.display().to_string()));
        }
        if self.s3_server.is_some() {
            environment.push(("AWS_ENDPOINT_URL", format!("http://{host}:{S3_PORT}")));
            environment.extend(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].map(|it| (it, S3_KEY.into())));
            // `s3s-fs` lists no uploads, and each request has a folder of its own.
            environment.push(("TIDEWATER_S3_ALLOW_UNLISTED_UPLOADS", "true".into()));
        }
        Ok(environment)
    }
}

impl Gateway {
    pub fn start(target: &ClusterTarget, scratch: &Path) -> io::Result<Option<Self>> {
        let Some(python) = &target.services.python else { return Ok(None) };
        let (mut command, log) = (target.command(&target.program)?, scratch.join("gateway.log"));
        command.args(["serve", "--flight", "127.0.0.1:0", "--http", "127.0.0.1:0"]).args(target.place());
        let mut server = Server(command.stdout(Stdio::piped()).stderr(File::create(&log)?).spawn()?);
        let lines = server.0.stdout.as_mut().into_iter().flat_map(|out| BufReader::new(out).lines());
        let uri = lines.map_while(Result::ok).find_map(|line| line.strip_prefix("flight ").map(String::from));
        let Some(uri) = uri else { return Err(io::Error::other(fs::read_to_string(log)?)) };
        Ok(Some(Self { python: absolute(python)?, uri, _server: server }))
    }
}

impl Bucket {
    /// Starts the server. It may not be listening yet when this returns, but S3 clients retry.
    pub fn start(target: &ClusterTarget, scratch: &Path) -> io::Result<Option<Self>> {
        let Some(program) = &target.services.s3_server else { return Ok(None) };
        let root = scratch.join("s3");
        fs::create_dir_all(root.join(BUCKET))?;
        let mut command = target.command(&absolute(program)?)?;
        command.args(["--host", &target.host, "--port", S3_PORT]);
        command.args(["--access-key", S3_KEY, "--secret-key", S3_KEY]).arg(&root);
        let server = Server(command.env("TOKIO_WORKER_THREADS", "4").stdout(Stdio::null()).spawn()?);
        Ok(Some(Self { folder: root.join(BUCKET), _server: server }))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
