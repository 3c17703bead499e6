//! A real S3 server, `s3s-fs`, which checks every signature. Tests fill it and read it with pyarrow.

use std::fs;
use std::process::Command;

use tempfile::TempDir;

use crate::common::{Cluster, Running, eventually, in_repository, python, scratch};
use crate::proxy::Proxy;

const KEY: &str = "larkspur";
pub const SECRET: &str = "not-to-be-seen-secret";
pub const TOKEN: &str = "not-to-be-seen-token";

/// A running server with one bucket, `lake`.
pub struct Server {
    _process: Running,
    port: u16,
    folder: TempDir,
    pub proxy: Proxy,
}

impl Server {
    pub fn start() -> Self {
        let program = in_repository("target/tools/bin/s3s-fs");
        assert!(program.exists(), "the tests need an S3 server: run `cargo xtask setup`");
        let folder = scratch();
        fs::create_dir_all(folder.path().join("buckets/lake")).unwrap();
        // The server picks its own port, because another process could take one that was picked for it.
        let log = folder.path().join("server.log");
        let mut command = Command::new("sh");
        command.args(["-c", r#"exec "$@" > "$0""#]).arg(&log).arg(&program);
        command.args(["--host", "127.0.0.1", "--port", "0", "--access-key", KEY, "--secret-key", SECRET]);
        command.arg(folder.path().join("buckets"));
        let process = Running::start(command.env("TOKIO_WORKER_THREADS", "4").env("RUST_LOG", "s3s_fs=info"));
        let port = eventually("the S3 server's port", || {
            let log = fs::read_to_string(&log).ok()?;
            let (_, rest) = log.split_once("running at http://127.0.0.1:")?;
            rest.split_once(|it: char| !it.is_ascii_digit())?.0.parse().ok()
        });
        let proxy = Proxy::start(port);
        // A worker's memory is to be measured with as many certificates as it would really trust.
        let trusted = fs::read_to_string("/etc/ssl/certs/ca-certificates.crt").unwrap_or_default();
        fs::write(folder.path().join("trusted.pem"), trusted + &proxy.certificate).unwrap();
        Self { _process: process, port, folder, proxy }
    }

    /// Returns the environment that sends all S3 requests through the proxy.
    pub fn environment(&self) -> Vec<(&'static str, String)> {
        let endpoint = format!("https://127.0.0.1:{}", self.proxy.port);
        vec![
            ("AWS_ENDPOINT_URL", endpoint.clone()),
            ("AWS_ENDPOINT_URL_S3", endpoint),
            ("AWS_ACCESS_KEY_ID", KEY.into()),
            ("AWS_SECRET_ACCESS_KEY", SECRET.into()),
            ("AWS_SESSION_TOKEN", TOKEN.into()),
            ("SSL_CERT_FILE", self.path("trusted.pem")),
            // The server lists no uploads. `tools/reproductions/output.py` has one that does.
            ("TIDEWATER_S3_ALLOW_UNLISTED_UPLOADS", "true".into()),
            ("NO_PROXY", "127.0.0.1".into()),
        ]
    }

    /// The server's own address, with no proxy and no encryption.
    pub fn plain_endpoint(&self) -> String {
        format!("http://127.0.0.1:{}", self.port)
    }

    pub fn cluster(&self, workers: usize) -> Cluster {
        Cluster::with_environment(workers, "64MiB", self.environment())
    }

    /// A path for the test's own files.
    pub fn path(&self, name: &str) -> String {
        self.folder.path().join(name).to_str().unwrap().into()
    }

    /// Runs a script in the folder of [`Server::path`]. It has `s3`, `put`, and for a folder `upload` and `read`.
    #[track_caller]
    pub fn python(&self, script: &str) -> String {
        let prelude = r#"
import os, sys
os.environ['AWS_EC2_METADATA_DISABLED'] = 'true'
import duckdb, pathlib, pyarrow as pa, pyarrow.dataset, pyarrow.fs, pyarrow.parquet as pq
os.chdir(sys.argv[1])
s3 = pa.fs.S3FileSystem(endpoint_override=sys.argv[2], access_key=sys.argv[3], secret_key=sys.argv[4], region='us-east-1')
def put(key, data):
    with s3.open_output_stream(f'lake/{key}', compression=None) as out: out.write(data)
def read(folder): return pa.dataset.FileSystemDatasetFactory(s3, pa.fs.FileSelector(f'lake/{folder}'), pa.dataset.ParquetFileFormat()).finish().to_table()
def upload(folder):
    for path in pathlib.Path(folder).rglob('*'):
        if path.is_file(): put(path, path.read_bytes())
"#;
        python(&format!("{prelude}\n{script}"), &[&self.path(""), &self.plain_endpoint(), KEY, SECRET])
    }

    /// The names in a folder of the bucket, in order.
    pub fn names(&self, folder: &str) -> Vec<String> {
        crate::common::names_in(self.path(&format!("buckets/lake/{folder}")))
    }
}
