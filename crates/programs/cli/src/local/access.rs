//! Who may use a local cluster: its keys, the paths that its jobs may read, and the modes of its folders.

use std::fs;
use std::io;
use std::path::{self, PathBuf};

use tidewater_datasource::AllowedPaths;
use tidewater_rpc::Credentials;
use tidewater_rpc::credentials::LocalKey;
use tidewater_sys::make_private_folder;
use tidewater_types::Failure;

use super::{CONFIG_FILE, KEYS_FOLDER, LocalCluster, SUBFOLDERS, UNFOUNDED_MARKER};
use crate::args::security::{AccessArgs, CredentialArgs};
use crate::error::Result;

impl LocalCluster {
    /// Denies the key of every local cluster, wherever its folder is.
    pub fn deny_local_keys(allowed: AllowedPaths) -> AllowedPaths {
        allowed.deny_beside_marker(KEYS_FOLDER, CONFIG_FILE)
    }

    /// Returns the credentials that `cluster up` was given, or else the folder of the key that it made.
    pub fn credentials_folder(&self) -> PathBuf {
        self.config.credentials.clone().unwrap_or_else(|| self.folder.join(KEYS_FOLDER))
    }

    /// Returns the cluster's own credentials. If those are certificates, `given` may name others.
    pub(super) fn client_credentials(&self, given: &CredentialArgs) -> Result<Credentials, Failure> {
        match &self.config.credentials {
            Some(own) => Credentials::for_client(given.credentials.as_ref().unwrap_or(own)),
            None => LocalKey::read(&self.credentials_folder()).map(Credentials::Local).map_err(|failure| {
                let advice =
                    "`tidewater cluster down` and then `cluster up` make a new key, and keep the tables";
                Failure::invalid(format!("{}. {advice}", failure.message))
            }),
        }
    }

    /// Updates the credentials and allowed paths that were given. All workers must agree on them, so they can
    /// change only while the cluster is stopped.
    pub(super) fn update_access(&mut self, AccessArgs { keys, allow_paths }: &AccessArgs) -> Result<()> {
        keys.of_worker()?;
        AllowedPaths::only(allow_paths)?;
        let absolute = |prefix: &String| match prefix.contains("://") {
            true => Ok(prefix.clone()),
            false => path::absolute(prefix).map(|folder| folder.to_string_lossy().into_owned()),
        };
        let credentials = keys.credentials.as_deref().map(path::absolute).transpose()?;
        let credentials = credentials.or(self.config.credentials.clone());
        let given = if allow_paths.is_empty() { &self.config.allow_paths } else { allow_paths };
        let allow_paths: Vec<_> = given.iter().map(absolute).collect::<Result<_, _>>()?;
        if (&credentials, &allow_paths) != (&self.config.credentials, &self.config.allow_paths)
            && !self.is_stopped()
        {
            let advice = "--credentials and --allow-path cannot change while workers run: see `cluster down`";
            return Err(Failure::invalid(advice).into());
        }
        (self.config.credentials, self.config.allow_paths) = (credentials, allow_paths);
        Ok(())
    }

    /// Makes a key if the cluster lacks a usable one, unless workers are running that would not know it.
    pub(super) fn ensure_key(&self) -> Result<(), Failure> {
        match self.client_credentials(&CredentialArgs::default()) {
            Err(_) if self.config.credentials.is_none() && self.is_stopped() => {
                LocalKey::generate(&self.credentials_folder())
            }
            loaded => loaded.map(drop),
        }
    }

    /// Creates the subfolders, or makes them private. The folder itself keeps its mode if it has other uses too.
    pub(super) fn make_private_folders(&self) -> io::Result<()> {
        for name in SUBFOLDERS {
            make_private_folder(&self.folder.join(name))?;
        }
        let is_ours =
            |name| [CONFIG_FILE, UNFOUNDED_MARKER].iter().chain(&SUBFOLDERS).any(|&own| name == own);
        if fs::read_dir(&self.folder)?.flatten().map(|entry| entry.file_name()).all(is_ours) {
            make_private_folder(&self.folder)?;
        }
        Ok(())
    }
}
