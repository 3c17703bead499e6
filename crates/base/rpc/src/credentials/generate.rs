//! Generates a cluster's credentials.
//!
//! A new certificate authority signs three certificates. Its key is never stored, so nobody can issue more. The
//! certificates do not expire, because a nightly job must not fail on a date that nobody was watching.

use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use rcgen::ExtendedKeyUsagePurpose::{self, ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::ServerName;
use tidewater_types::Failure;

use super::{AUTHORITY_FILE, CLIENT_FILE, GATEWAY_FILE, NODE_FILE, TOKEN_FILE, WORKER_NAME, unusable};

const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

/// Writes the credentials to a new or empty folder. `hosts` are the gateway's host names and IP addresses.
pub fn generate(folder: &Path, hosts: &[String]) -> Result<(), Failure> {
    // The gateway must not be able to impersonate a worker, either by name or by wildcard.
    let is_host = |host: &str| {
        ServerName::try_from(host).is_ok() && !host.trim_end_matches('.').eq_ignore_ascii_case(WORKER_NAME)
    };
    if let Some(host) = hosts.iter().find(|host| !is_host(host)) {
        return Err(Failure::invalid(format!("'{host}' is not the name or the IP address of a host")));
    }
    let files =
        generate_files(hosts).map_err(|error| Failure::internal(format!("could not make keys: {error}")))?;
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder).and_then(|()| folder.read_dir());
    if made.map_err(|error| unusable(folder, error))?.next().is_some() {
        return Err(unusable(folder, "it is not empty, and credentials are never overwritten"));
    }
    for (name, mode, text) in files {
        let path = folder.join(name);
        let file = File::options().write(true).create_new(true).mode(mode).open(&path);
        file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
            .map_err(|error| unusable(&path, error))?;
    }
    Ok(())
}

/// Returns the name, the mode and the contents of each file.
fn generate_files(hosts: &[String]) -> Result<[(&'static str, u32, String); 5], rcgen::Error> {
    // Each authority has a unique name, so that two can be trusted at once during a key rotation.
    let mut authority = named(&format!("Tidewater authority {}", random_hex::<4>()?), Vec::new())?;
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let key = new_key()?;
    let public = authority.self_signed(&key)?.pem();
    let issuer = Issuer::new(authority, key);
    let issue = |role: &str, names: Vec<String>, uses: &[ExtendedKeyUsagePurpose]| {
        let mut holder = named(&format!("Tidewater {role}"), names)?;
        let key = new_key()?;
        holder.extended_key_usages = uses.into();
        holder.use_authority_key_identifier_extension = true;
        Ok::<_, rcgen::Error>(holder.signed_by(&key, &issuer)?.pem() + &key.serialize_pem())
    };
    Ok([
        (AUTHORITY_FILE, PUBLIC, public),
        (NODE_FILE, SECRET, issue("worker", vec![WORKER_NAME.into()], &[ServerAuth, ClientAuth])?),
        (CLIENT_FILE, SECRET, issue("client", vec!["client.tidewater.invalid".into()], &[ClientAuth])?),
        (GATEWAY_FILE, SECRET, issue("gateway", hosts.into(), &[ServerAuth])?),
        (TOKEN_FILE, SECRET, random_hex::<32>()? + "\n"),
    ])
}

/// The curve is P-256. A new leader makes two handshakes with every worker, and P-384 would take several times
/// longer.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn named(name: &str, hosts: Vec<String>) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name.push(DnType::CommonName, name);
    Ok(params)
}

fn random_hex<const BYTES: usize>() -> Result<String, rcgen::Error> {
    let mut bytes = [0; BYTES];
    aws_lc_rs::default_provider()
        .secure_random
        .fill(&mut bytes)
        .map_err(|_| rcgen::Error::RingUnspecified)?;
    Ok(bytes.iter().map(|byte| format!("{byte:02x}")).collect())
}
