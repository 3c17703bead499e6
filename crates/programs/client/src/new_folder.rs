//! The folder of a table that the Spark dialect declares, which need not exist yet.

use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use tidewater_datasource::AllowedPaths;
use tidewater_types::Failure;

use crate::{QueryEnvironment, Result};

impl QueryEnvironment {
    pub async fn make_table_folder(&self, location: String) -> Result<()> {
        if location.contains("://") || location.contains(['*', '?', '[']) {
            return Ok(());
        }
        self.look_at_storage(move |allowed| {
            let made =
                make_folder(&std::path::absolute(&location).unwrap_or(location.as_str().into()), &allowed)?;
            Ok(made.map_err(|error| Failure::invalid(format!("{location}: {error}")))?)
        })
        .await
    }
}

/// Each level is made through the descriptor of a parent that is allowed, in case a link changes meanwhile.
fn make_folder(folder: &Path, allowed: &AllowedPaths) -> Result<io::Result<()>, Failure> {
    allowed.check(folder)?;
    let missing = Vec::from_iter(folder.ancestors().take_while(|it| !it.exists()));
    for level in missing.into_iter().rev() {
        let Some((parent, name)) = level.parent().zip(level.file_name()) else { continue };
        allowed.check(level)?;
        let Some((parent, _)) = allowed.open_folder(parent) else {
            return Ok(Err(io::Error::other(format!("no folder can be made in {}", parent.display()))));
        };
        match std::fs::create_dir(Path::new(&format!("/proc/self/fd/{}", parent.as_raw_fd())).join(name)) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Ok(Err(error)),
            _ => {}
        }
    }
    Ok(Ok(()))
}
