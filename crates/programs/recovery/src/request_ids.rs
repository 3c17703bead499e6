//! The request ids of the lost cluster's writes. `table put` passes them on with a table, so that no retry writes twice.

use std::fs;
use std::io::{self, ErrorKind};

use tidewater_control::protocol::WriteFilterPiece;
use tidewater_datasource::TableSpec;
use tidewater_types::format;

pub(crate) const REQUEST_IDS_FILE: &str = "tidewater-request-ids";
/// This one also has the writes that no log shows to be committed.
pub(crate) const UNCONFIRMED_REQUEST_IDS_FILE: &str = "tidewater-request-ids-unconfirmed";

/// Returns the request ids that go with the table at `location`. There are none unless it is in a recovery's output.
pub fn request_ids_beside(location: &str) -> io::Result<Vec<WriteFilterPiece>> {
    let Ok(table) = TableSpec::parse(location) else { return Ok(Vec::new()) };
    let Ok(folder) = fs::canonicalize(table.path) else { return Ok(Vec::new()) };
    // Only a `.previous` version has an extension.
    let is_unconfirmed =
        folder.parent().is_some_and(|it| it.ends_with("unconfirmed")) && folder.extension().is_none();
    let path = folder.join("../..").join(if is_unconfirmed {
        UNCONFIRMED_REQUEST_IDS_FILE
    } else {
        REQUEST_IDS_FILE
    });
    if !path.exists() {
        return Ok(Vec::new());
    }
    format::decode(&fs::read(path)?).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}
