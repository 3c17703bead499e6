//! The file that `--report` names.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use serde::de::IgnoredAny;
use tidewater_types::{Failure, FailureKind};

use crate::error::{Result, invalid_path};

/// The file's mount may hang, and the command cannot take Ctrl-C while it waits.
const MAX_WAIT: Duration = Duration::from_secs(20);

/// Runs `work` on the file, and leaves its thread behind if that hangs.
pub fn within_limit(path: &Path, work: impl FnOnce(&Path) -> Result<()> + Send + 'static) -> Result<()> {
    let (done, outcome) = std::sync::mpsc::channel();
    let file = path.to_owned();
    std::thread::Builder::new().spawn(move || done.send(work(&file)).is_ok())?;
    outcome.recv_timeout(MAX_WAIT).unwrap_or_else(|_| {
        let message =
            format!("the storage of the report {} has not answered for {MAX_WAIT:?}", path.display());
        Err(Failure::new(FailureKind::Refused, message).into())
    })
}

/// Refuses to overwrite a file that has anything but an earlier report, such as the query or its input.
pub fn check_report_path(path: &Path) -> Result<()> {
    /// Every release has written these keys.
    #[derive(serde::Deserialize)]
    #[expect(dead_code, reason = "only their presence matters")]
    struct Report {
        id: String,
        state: String,
        redone: IgnoredAny,
        shuffle: IgnoredAny,
    }
    match path.metadata() {
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(invalid_path(path)(error).into()),
        Ok(file) if file.is_file() && file.len() > 0 => {}
        // A pipe or a device loses nothing.
        _ => return Ok(()),
    }
    // A client that was killed may have left the end of a longer report after its own.
    let text = io::BufReader::new(File::open(path).map_err(invalid_path(path))?);
    let mut values = serde_json::Deserializer::from_reader(text).into_iter::<Report>();
    if matches!((values.next(), values.next()), (Some(Ok(_)), None | Some(Err(_)))) {
        return Ok(());
    }
    let path = path.display();
    Err(Failure::invalid(format!(
        "--report would overwrite {path}, which is not a report: name another file"
    ))
    .into())
}

/// Overwrites a file in place. Truncating it first would wait for the file system's journal, which is busy
/// when workers on the same disk are deleting the job's runs, and that would delay the exit.
pub fn overwrite(path: &Path, text: &str) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all(text.as_bytes())?;
    if file.metadata()?.len() > text.len() as u64 { file.set_len(text.len() as u64) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_left_of_a_longer_report() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for text in ["a long report", "short", "a longer report still"] {
            overwrite(file.path(), text).unwrap();
            assert_eq!(std::fs::read_to_string(file.path()).unwrap(), text);
        }
    }
}
