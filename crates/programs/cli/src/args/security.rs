//! The options that decide who may connect and what they may read, and the rules between them.
//!
//! On loopback nothing is asked for. Anywhere else, a listener needs credentials or an explicit `--open`,
//! and a worker reads no path that was not allowed.

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::builder::BoolishValueParser;
use clap::{Args, Subcommand};
use tidewater_datasource::AllowedPaths;
use tidewater_rpc::Credentials;
use tidewater_types::Failure;

#[derive(Debug, Subcommand)]
pub enum CredentialsCommand {
    /// Make a cluster's keys and certificates, and a token for its gateway, in a new folder
    #[command(after_help = super::examples::CREDENTIALS)]
    New {
        /// A new folder
        dir: PathBuf,
        /// A name or IP address by which the gateway is reached, besides loopback. Repeat it for more
        #[arg(long = "host", value_name = "HOST")]
        hosts: Vec<String>,
    },
}

#[derive(Clone, Debug, Default, Args)]
pub struct CredentialArgs {
    /// The folder from `tidewater credentials new`. With it, all traffic is authenticated and encrypted
    #[arg(long, value_name = "DIR", env = "TIDEWATER_CREDENTIALS")]
    pub credentials: Option<PathBuf>,
}

#[derive(Clone, Debug, Default, Args)]
pub struct AccessArgs {
    #[command(flatten)]
    pub keys: CredentialArgs,
    /// A folder or s3:// prefix under which jobs may read. Repeat it for more
    /// [default: anywhere on loopback, and otherwise nowhere]
    #[arg(long = "allow-path", value_name = "PREFIX", env = "TIDEWATER_ALLOW_PATH", value_delimiter = ',')]
    pub allow_paths: Vec<String>,
}

/// For a command that listens.
#[derive(Debug, Args)]
pub struct ListenerArgs {
    #[command(flatten)]
    pub access: AccessArgs,
    /// Listen beyond loopback even without credentials. Nothing is then encrypted, and workers obey anyone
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
    /// Keys would be readable as CSV, so they are barred whatever was allowed.
    pub fn allowed(&self, by_default: bool) -> Result<AllowedPaths, Failure> {
        let is_free = by_default && self.allow_paths.is_empty();
        let allowed = if is_free { AllowedPaths::unrestricted() } else { AllowedPaths::only(&self.allow_paths)? };
        Ok(self.keys.credentials.iter().fold(allowed, |allowed, folder| allowed.deny(folder)))
    }
}

impl ListenerArgs {
    /// For an address that would be listened on without TLS. `needed` is the file that TLS would take.
    pub fn check_plaintext(&self, address: SocketAddr, needed: &str) -> Result<(), Failure> {
        if is_loopback(address) || self.open {
            return Ok(());
        }
        Err(Failure::invalid(format!(
            "{address} is not a loopback address, so listening there takes --credentials, with {needed} \
             from `tidewater credentials new`. On a network that you trust, --open does without"
        )))
    }
}

pub fn is_loopback(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}
