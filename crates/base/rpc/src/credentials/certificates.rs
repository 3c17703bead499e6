//! Builds the TLS configurations from a folder of certificates.
//!
//! A certificate names a role instead of a machine, so adding a worker needs no new certificate. The accepting end
//! must always prove that it is a worker. The connecting end is treated as a worker only if it proves the same.

use std::path::Path;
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

use super::{
    AUTHORITY_FILE, CLIENT_FILE, GATEWAY_FILE, NODE_FILE, SMALL_RECORD_BYTES, WORKER_NAME, read, read_secret,
    unusable,
};

/// The identity of one process, and the authorities that it trusts. Clones share the configuration.
#[derive(Clone)]
pub struct Certificates {
    loaded: Arc<Loaded>,
    /// Has a permit for each standard TLS session that may still be opened.
    pub(crate) standard_sessions: Arc<Semaphore>,
}

struct Loaded {
    client_config: Arc<ClientConfig>,
    small_record_config: Arc<ClientConfig>,
    server_config: Arc<ServerConfig>,
}

impl Certificates {
    pub(super) fn for_worker(folder: &Path) -> Result<Self, Failure> {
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
    pub(super) fn for_client(folder: &Path) -> Result<Self, Failure> {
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
                client_config: client_config.into(),
                small_record_config: small_record_config.into(),
                server_config: server_config.into(),
            })
        };
        let loaded = configure().map_err(|error| unusable(&folder.join(name), error))?;
        Ok(Self { loaded: loaded.into(), standard_sessions: Semaphore::new(Semaphore::MAX_PERMITS).into() })
    }

    pub(crate) fn client_config(&self, is_data: bool) -> Arc<ClientConfig> {
        Arc::clone(if is_data { &self.loaded.client_config } else { &self.loaded.small_record_config })
    }

    pub(crate) fn server_config(&self) -> Arc<ServerConfig> {
        self.loaded.server_config.clone()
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
