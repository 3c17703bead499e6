//! Moves long lists of files out of a plan.
//!
//! A plan goes through the replicated log to every worker's memory, which a list of a million files cannot do. So such
//! a list becomes a [`StoredList`]: an unnamed table of one file. The job pins it as it pins any table that it reads,
//! and the cluster repairs it and deletes it in the same way.

use std::io::{self, Read, Seek, SeekFrom};
use std::sync::Arc;

use arrow::datatypes::Schema;
use parking_lot::Mutex;
use tempfile::SpooledTempFile;
use tidewater_control::protocol::{CatalogVersion, ReadTarget};
use tidewater_datasource::{encode_list, encode_schema};
use tidewater_types::{ByteCount, Failure, JobInput, JobPlan, SaveMode, StoredList, TableManifest};

use crate::open_upload::{MAX_REPLICAS, OpenUpload};
use crate::{Client, Result, TableSnapshot, run_blocking};

/// A job fails if it loses its list, so the list gets the most replicas that a file can have.
const REPLICAS: u8 = MAX_REPLICAS;
/// A longer list waits for its upload in a temporary file.
const MAX_BYTES_IN_MEMORY: usize = 8 << 20;

/// Stores each list of external files that the plan has no room for, and adds its version to `reads`. The
/// snapshots keep the lists until the job has been submitted.
pub(crate) async fn store_long_lists(
    client: &Client,
    plan: &mut JobPlan,
    reads: &mut [Option<CatalogVersion>],
) -> Result<Vec<TableSnapshot>> {
    let mut snapshots = Vec::new();
    let mut inline_bytes = ByteCount(0);
    for (input, read) in plan.all_inputs_mut().zip(reads).filter(|(_, read)| read.is_none()) {
        if inline_bytes + input.files.packed_size() <= StoredList::MAX_INLINE_BYTES {
            inline_bytes += input.files.packed_size();
            continue;
        }
        let (list, snapshot) = store_list(client, input.clone()).await?;
        // The leader fills in the stored file, as it does for any table that a job reads.
        input.files = Default::default();
        input.stored_list = Some(list);
        *read = Some(snapshot.version);
        snapshots.push(snapshot);
    }
    Ok(snapshots)
}

async fn store_list(client: &Client, input: JobInput) -> Result<(StoredList, TableSnapshot)> {
    let encode = move || {
        let mut entries = SpooledTempFile::new(MAX_BYTES_IN_MEMORY);
        let (list, index) = encode_list(&input, &mut entries)?;
        let size = ByteCount(index.len() as u64 + entries.stream_position()?);
        Ok((list, index, entries, size))
    };
    let no_room = |error: io::Error| {
        Failure::unusable_path(&error, format!("cannot write the list of files to TMPDIR: {error}"))
    };
    let (list, index, entries, size) = run_blocking(move || Ok(encode().map_err(no_room)?)).await?;
    let content = Arc::new((index, Mutex::new(entries)));
    let read_at = move |out: &mut [u8], offset: u64| {
        let (index, entries) = &*content;
        let in_index = index.get(offset as usize..).unwrap_or_default().read(out)?;
        let mut entries = entries.lock();
        entries.seek(SeekFrom::Start(offset.saturating_sub(index.len() as u64)))?;
        entries.read_exact(&mut out[in_index..])
    };
    let upload = OpenUpload::begin(client, size, REPLICAS).await?;
    let store = async {
        let file = upload.store(size, list.splits.into(), read_at).await?;
        Ok(TableManifest { schema: encode_schema(&Schema::empty()), files: vec![file] })
    };
    upload.publish(None, Default::default(), SaveMode::Replace, store).await?;
    let snapshot = TableSnapshot::open(client, ReadTarget::Result(upload.id())).await?;
    // From now on only the snapshot, and then the job, keeps the list.
    client.release(upload.id()).await;
    Ok((list, snapshot))
}
