//! The options that decide who may connect and what they may read.
//!
//! A worker needs credentials or an explicit `--open`. Traffic that can leave the machine must be encrypted too, and a
//! worker that listens for such traffic, or has certificates, reads only the paths that `--allow-path` lists.

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::builder::BoolishValueParser;
use clap::{Args, Subcommand};
use tidewater_data_folder::{OWNERSHIP_MARKER, RUNS_FOLDER};
use tidewater_datasource::AllowedPaths;
use tidewater_rpc::Credentials;
use tidewater_rpc::credentials::{GATEWAY_FILE, NODE_FILE};
use tidewater_types::Failure;

use crate::local::LocalCluster;

/// These name the file that proves a pod's role to S3.
const S3_TOKEN_FILE_VARIABLES: [&str; 2] =
    ["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"];

#[derive(Debug, Subcommand)]
pub enum CredentialsCommand {
    /// Create a cluster's keys and certificates, and a token for its gateway, in a new folder
    #[command(after_help = super::examples::CREDENTIALS)]
    New {
        /// A new folder
        dir: PathBuf,
        /// A host name or IP address of the gateway, besides loopback. May be repeated
        #[arg(long = "host", value_name = "HOST")]
        hosts: Vec<String>,
    },
}

#[derive(Clone, Debug, Default, Args)]
pub struct CredentialArgs {
    /// The folder from `tidewater credentials new`, with which all traffic is authenticated and encrypted. A local
    /// cluster needs none, because it makes its own key
    #[arg(long, value_name = "DIR", env = "TIDEWATER_CREDENTIALS")]
    pub credentials: Option<PathBuf>,
}

#[derive(Clone, Debug, Default, Args)]
pub struct AccessArgs {
    #[command(flatten)]
    pub keys: CredentialArgs,
    /// A folder or s3:// prefix under which jobs may read, and workers may write --output. May be repeated [default: nowhere, but
    /// anywhere for a worker on loopback that has a local cluster's key or --open]
    #[arg(long = "allow-path", value_name = "PREFIX", env = "TIDEWATER_ALLOW_PATH", value_delimiter = ',')]
    pub allow_paths: Vec<String>,
}

/// The options of a command that listens for connections.
#[derive(Debug, Args)]
pub struct ListenerArgs {
    #[command(flatten)]
    pub access: AccessArgs,
    /// Listen without credentials. Traffic is then not encrypted, and a worker obeys anyone who can reach it
    #[arg(long, env = "TIDEWATER_OPEN", value_parser = BoolishValueParser::new())]
    pub open: bool,
}

impl CredentialArgs {
    pub fn of_client(&self) -> Result<Option<Credentials>, Failure> {
        self.credentials.as_deref().map(Credentials::for_client).transpose()
    }

    pub fn of_worker(&self) -> Result<Option<Credentials>, Failure> {
        self.credentials.as_deref().map(Credentials::for_worker).transpose()
    }
}

impl AccessArgs {
    /// Returns the paths that a worker or a gateway may read. Shuffle data is always denied. So are credentials, because a
    /// key would parse as CSV.
    pub fn allowed(&self, by_default: bool) -> Result<AllowedPaths, Failure> {
        let is_free = by_default && self.allow_paths.is_empty();
        let allowed =
            if is_free { AllowedPaths::unrestricted() } else { AllowedPaths::only(&self.allow_paths)? };
        let allowed =
            LocalCluster::deny_local_keys(allowed.deny_beside_marker(RUNS_FOLDER, OWNERSHIP_MARKER));
        let token_files = S3_TOKEN_FILE_VARIABLES.into_iter().filter_map(std::env::var_os);
        let allowed = token_files.fold(allowed, |allowed, path| allowed.deny_secret(path.as_ref()));
        Ok(self.keys.credentials.iter().fold(allowed, |allowed, folder| allowed.deny_secrets_in(folder)))
    }
}

impl ListenerArgs {
    /// Returns the credentials of a worker that listens on `address`. Only with `--open` may it have none.
    pub fn worker_credentials(&self, address: SocketAddr) -> Result<Option<Credentials>, Failure> {
        match self.access.keys.of_worker()? {
            None if !self.open => Err(Failure::invalid(format!(
                "a worker takes --credentials, with {NODE_FILE} from `tidewater credentials new`. If you trust \
                 everyone who can reach {address}, this machine's other users too, --open disables this check"
            ))),
            Some(Credentials::Local(_)) if !is_loopback(address) => Err(Failure::invalid(format!(
                "a local cluster's key encrypts nothing, and {address} is not a loopback address: give \
                 --credentials a folder with {NODE_FILE} from `tidewater credentials new`"
            ))),
            credentials => Ok(credentials),
        }
    }

    /// Returns the paths that a worker may use. By default it lends its user's files only to callers that are trusted as
    /// that user is: the owner of a local cluster's key, or with `--open` everyone on the machine. A client's
    /// certificate is made to be given to others.
    pub fn worker_paths(
        &self,
        address: SocketAddr,
        credentials: Option<&Credentials>,
    ) -> Result<AllowedPaths, Failure> {
        self.access.allowed(is_loopback(address) && matches!(credentials, None | Some(Credentials::Local(_))))
    }

    /// Checks that a gateway may listen on `address` without TLS.
    pub fn check_plaintext(&self, address: SocketAddr) -> Result<(), Failure> {
        if is_loopback(address) || self.open {
            return Ok(());
        }
        Err(Failure::invalid(format!(
            "{address} is not a loopback address, so listening there takes --credentials, with {GATEWAY_FILE} \
             from `tidewater credentials new`. On a network that you trust, --open disables this check"
        )))
    }
}

fn is_loopback(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}
