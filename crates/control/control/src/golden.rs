//! Checks the control plane's messages, its log and the client protocol against the golden files.

use tidewater_types::{
    ByteCount, FileId, FileList, FileLocation, InputFile, JobReport, StoredFile, WorkerId,
};

use crate::catalog::{Catalog, CatalogCommand, listing};
use crate::crash::CrashNote;
use crate::message::{ElasticMessage, Envelope};
use crate::protocol::{ClientReply, ClientRequest};

#[test]
fn the_formats_match_the_golden_files() {
    let stored = |n| StoredFile {
        id: FileId(n << 40),
        size: ByteCount(n * 999),
        rows: 900 / n,
        holders: vec![WorkerId(n), WorkerId(7)],
    };
    let stored: Vec<_> = (1..4).map(stored).collect();
    let input = |file: &StoredFile| {
        InputFile::new(FileLocation::Stored { id: file.id, holders: file.holders.clone() }, file.size)
    };
    tidewater_golden::check_stored("control", |formats| {
        formats.add::<CatalogCommand>("entry");
        formats.add::<Catalog>("snapshot");
        formats.add::<JobReport>("report");
        formats.add::<CrashNote>("crash-note");
        formats.add_bytes("table-listing", &listing::pack(&stored));
        if formats.is_spoken() {
            formats.add::<Envelope>("session-message");
            formats.add::<ElasticMessage>("elastic-message");
            formats.add::<ClientRequest>("request");
            formats.add::<ClientReply>("reply");
            formats.add::<InputFile>("file-list-entry");
            formats.add_value("file-list", &stored.iter().map(input).collect::<FileList>());
        }
    });
}
