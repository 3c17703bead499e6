//! Where the scrub has got to, so that a worker which restarts often still reaches every replica.
//!
//! The file is only a hint. It is not fsynced, and a scrub that cannot read it starts from the first replica.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use tidewater_types::FileId;
use tokio::time::Instant;

use crate::buffers::run_blocking;

const MIN_SAVE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct ScrubPosition {
    /// The replica that was read last.
    pub last: FileId,
    path: Option<PathBuf>,
    saved_at: Instant,
}

impl ScrubPosition {
    pub async fn load(path: Option<PathBuf>) -> Self {
        let text = match path.clone() {
            Some(path) => run_blocking(move || fs::read_to_string(path)).await.unwrap_or_default(),
            None => String::new(),
        };
        Self { last: FileId(text.parse().unwrap_or(0)), path, saved_at: Instant::now() }
    }

    pub async fn advance_to(&mut self, file: FileId) {
        self.last = file;
        if let Some(path) = self.path.clone().filter(|_| self.saved_at.elapsed() >= MIN_SAVE_INTERVAL) {
            // The text has a fixed length and is written in place, which also works on a full disk.
            let open = move || fs::File::options().write(true).create(true).truncate(false).open(path);
            let _ = run_blocking(move || open()?.write_all_at(format!("{:020}", file.0).as_bytes(), 0)).await;
            self.saved_at = Instant::now();
        }
    }
}
