//! Loads a folder of credentials, and builds the mutual TLS configuration from it.
//!
//! | File          | Contents                                       | Allows its holder to                |
//! |---------------|------------------------------------------------|-------------------------------------|
//! | `ca.pem`      | the trusted authorities, and no secret         | verify the other end                |
//! | `node.pem`    | a key, and a certificate for [`WORKER_NAME`]   | act as a worker or as a client      |
//! | `client.pem`  | a key, and a certificate for any other name    | run jobs, and read and write tables |
//! | `gateway.pem` | a key, and a certificate for some hosts        | serve Flight SQL and the web page   |
//! | `token`       | a random secret                                | use the gateway                     |
//!
//! A certificate names a role instead of a machine, so adding a worker needs no new certificate. The accepting end
//! must always prove that it is a worker. The connecting end is treated as a worker only if it proves the same.

mod generate;

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::client::{Resumption, verify_server_name};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tidewater_types::Failure;
use tokio::sync::Semaphore;

pub use generate::generate;

/// The name in a worker's certificate. The top-level domain `.invalid` is reserved, so no real host has this name.
pub const WORKER_NAME: &str = "worker.tidewater.invalid";

pub const AUTHORITY_FILE: &str = "ca.pem";
pub const NODE_FILE: &str = "node.pem";
pub const CLIENT_FILE: &str = "client.pem";
pub const GATEWAY_FILE: &str = "gateway.pem";
pub const TOKEN_FILE: &str = "token";

/// The record size on connections that carry no bulk data. A record is buffered until it is complete, and a leader may
/// have an incomplete one from every worker.
pub(crate) const SMALL_RECORD_BYTES: usize = 2 << 10;
const MAX_FILE_BYTES: u64 = 1 << 20;

/// The identity of one process, and the authorities that it trusts. Clones share the configuration.
#[derive(Clone)]
pub struct Credentials {
    loaded: Arc<Loaded>,
    /// Has a permit for each standard TLS session that may still be opened.
    pub(crate) standard_sessions: Arc<Semaphore>,
}

struct Loaded {
    folder: PathBuf,
    client_config: Arc<ClientConfig>,
    small_record_config: Arc<ClientConfig>,
    server_config: Arc<ServerConfig>,
}

impl Credentials {
    pub fn for_worker(folder: &Path) -> Result<Self, Failure> {
        let (chain, key) = read_identity(&folder.join(NODE_FILE))?;
        if !is_worker(&chain) {
            return Err(unusable(
                &folder.join(NODE_FILE),
                format!("its certificate is not for {WORKER_NAME}"),
            ));
        }
        Self::new(folder, NODE_FILE, chain, key)
    }

    /// Loads the client's key, or the worker's key if the folder has only that.
    pub fn for_client(folder: &Path) -> Result<Self, Failure> {
        let has = |name| folder.join(name).exists();
        let name = if has(NODE_FILE) && !has(CLIENT_FILE) { NODE_FILE } else { CLIENT_FILE };
        let (chain, key) = read_identity(&folder.join(name))?;
        Self::new(folder, name, chain, key)
    }

    fn new(folder: &Path, name: &str, chain: Chain, key: PrivateKeyDer<'static>) -> Result<Self, Failure> {
        let roots = Arc::new(read_authorities(&folder.join(AUTHORITY_FILE))?);
        // Both ends are this program, so there is nothing to negotiate.
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        });
        let configure = || -> Result<_, Box<dyn std::error::Error>> {
            let mut client_config = ClientConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&[&TLS13])?
                .with_root_certificates(roots.clone())
                .with_client_auth_cert(chain.clone(), key.clone_key())?;
            let client_verifier =
                WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
            let mut server_config = ServerConfig::builder_with_provider(provider)
                .with_protocol_versions(&[&TLS13])?
                .with_client_cert_verifier(client_verifier)
                .with_single_cert(chain, key)?;
            // Session resumption is off, because one worker's ticket is not valid at another.
            client_config.resumption = Resumption::disabled();
            server_config.send_tls13_tickets = 0;
            client_config.enable_secret_extraction = true;
            server_config.enable_secret_extraction = true;
            let mut small_record_config = client_config.clone();
            small_record_config.max_fragment_size = Some(SMALL_RECORD_BYTES);
            Ok(Loaded {
                folder: folder.into(),
                client_config: client_config.into(),
                small_record_config: small_record_config.into(),
                server_config: server_config.into(),
            })
        };
        let loaded = configure().map_err(|error| unusable(&folder.join(name), error))?;
        Ok(Self { loaded: loaded.into(), standard_sessions: Semaphore::new(Semaphore::MAX_PERMITS).into() })
    }

    /// Limits the connections that tokio-rustls carries at once. Further ones use a record layer that needs less memory.
    pub fn with_max_standard_sessions(self, sessions: usize) -> Self {
        Self { standard_sessions: Semaphore::new(sessions).into(), ..self }
    }

    pub fn folder(&self) -> &Path {
        &self.loaded.folder
    }

    pub(crate) fn client_config(&self, is_data: bool) -> Arc<ClientConfig> {
        Arc::clone(if is_data { &self.loaded.client_config } else { &self.loaded.small_record_config })
    }

    pub(crate) fn server_config(&self) -> Arc<ServerConfig> {
        self.loaded.server_config.clone()
    }
}

/// The output contains no key.
impl std::fmt::Debug for Credentials {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the credentials in {}", self.folder().display())
    }
}

/// Returns the gateway's TLS configuration. Its clients are browsers and drivers, which authenticate with a token.
pub fn gateway_config(folder: &Path) -> Result<ServerConfig, Failure> {
    let path = folder.join(GATEWAY_FILE);
    let (chain, key) = read_identity(&path)?;
    ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_protocol_versions(&[&TLS13])
        .and_then(|config| config.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| unusable(&path, error))
}

/// Reads a file that holds a secret. It fails if all users of the machine can read or write the file.
pub fn read_secret(path: &Path) -> Result<Vec<u8>, Failure> {
    let (bytes, mode) = read(path)?;
    if mode & 0o006 != 0 {
        return Err(unusable(path, "it holds a secret, and is open to every user: run `chmod 600` on it"));
    }
    Ok(bytes)
}

type Chain = Vec<CertificateDer<'static>>;

/// Whether a certificate chain names a worker. The chain must have been verified, or be this process's own.
pub(crate) fn is_worker(chain: &[CertificateDer]) -> bool {
    let parsed = chain.first().and_then(|certificate| ParsedCertificate::try_from(certificate).ok());
    parsed.is_some_and(|certificate| verify_server_name(&certificate, &worker_name()).is_ok())
}

pub(crate) fn worker_name() -> ServerName<'static> {
    WORKER_NAME.try_into().expect("a well-formed name")
}

/// The parser's errors are not passed on, because they can quote the secret.
fn read_identity(path: &Path) -> Result<(Chain, PrivateKeyDer<'static>), Failure> {
    let text = read_secret(path)?;
    match (CertificateDer::pem_slice_iter(&text).collect(), PrivateKeyDer::from_pem_slice(&text)) {
        (Ok(chain), Ok(key)) => Ok((chain, key)),
        _ => Err(unusable(path, "it must hold a certificate and its private key, in PEM")),
    }
}

fn read_authorities(path: &Path) -> Result<RootCertStore, Failure> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(&read(path)?.0).map_while(Result::ok));
    if roots.is_empty() { Err(unusable(path, "it holds no certificate")) } else { Ok(roots) }
}

/// Returns a file's contents and its mode.
fn read(path: &Path) -> Result<(Vec<u8>, u32), Failure> {
    let reading = File::open(path).and_then(|file| {
        let mut bytes = Vec::new();
        let mode = file.metadata()?.mode();
        file.take(MAX_FILE_BYTES).read_to_end(&mut bytes).map(|_| (bytes, mode))
    });
    reading.map_err(|error| unusable(path, error))
}

fn unusable(path: &Path, why: impl std::fmt::Display) -> Failure {
    Failure::invalid(format!("cannot use {}: {why}", path.display()))
}
