//! The client's part in a query that the cluster runs without its log and without replicas.
//!
//! Such a job and its result do not survive every fault. So the client fetches the whole result before it uses any row,
//! and until then can run the statement again as an ordinary job.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_control::protocol::{MAX_UNLOGGED_PLAN_SIZE, WorkerLiveness, lost_query};
use tidewater_datasource::{FileOpener, ReadAt};
use tidewater_planner::PlannedJob;
use tidewater_sys::DirectFile;
use tidewater_types::{
    ByteCount, Failure, FileId, FileLocation, InputFile, StoredFile, TableManifest, TaskError,
};

use crate::{Client, Result};

/// Beyond these, the log is a small part of a job's cost, and starting again would be a large one.
const MAX_INPUT_SIZE: ByteCount = ByteCount::mib(1024);
const MAX_ESTIMATED_SECONDS: f64 = 5.0;
const MAX_ESTIMATED_RESULT_SIZE: ByteCount = ByteCount::mib(2);
const MAX_RESULT_SIZE: ByteCount = ByteCount::mib(8);
const CONCURRENT_DOWNLOADS: usize = 16;
const HOLDER_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) fn is_small(planned: &PlannedJob) -> bool {
    let plan = &planned.plan;
    plan.destination.table.is_none()
        && plan.input_size() <= MAX_INPUT_SIZE
        && planned.estimate.seconds <= MAX_ESTIMATED_SECONDS
        && planned.estimated_result_size <= MAX_ESTIMATED_RESULT_SIZE
        && plan.all_inputs().map(|input| input.files.packed_size()).sum::<ByteCount>()
            < MAX_UNLOGGED_PLAN_SIZE
}

/// Fetches a result that has no replicas, and returns an opener for the copies.
pub(crate) async fn download(client: &Client, result: &TableManifest) -> Result<Arc<dyn FileOpener>> {
    if result.size() > MAX_RESULT_SIZE {
        return Err(lost_query(format!(
            "its result of {} is larger than expected, and needs replicas",
            result.size()
        ))
        .into());
    }
    let fetch = |file: StoredFile| async move {
        client.replicas.download(&file).await.map(|bytes| (file.id, Arc::new(DownloadedFile(bytes))))
    };
    let files = stream::iter(result.files.clone()).map(fetch).buffer_unordered(CONCURRENT_DOWNLOADS);
    tokio::select! {
        files = files.try_collect() => Ok(Arc::new(DownloadedFiles(files.map_err(lost_query)?))),
        cause = loss_of_holder(client, result) => Err(cause?.into()),
    }
}

/// A read would wait far longer for a silent worker than the leader does.
async fn loss_of_holder(client: &Client, result: &TableManifest) -> Result<Failure> {
    loop {
        tokio::time::sleep(HOLDER_CHECK_INTERVAL).await;
        let mut workers = client.cluster().await?.workers;
        workers.retain(|worker| worker.state != WorkerLiveness::Down && !worker.suspected);
        let mut holders = result.files.iter().flat_map(|file| &file.holders);
        if let Some(silent) = holders.find(|&&holder| workers.iter().all(|worker| worker.member.id != holder))
        {
            return Ok(lost_query(format!("{silent} has its result, and is silent")));
        }
    }
}

struct DownloadedFiles(HashMap<FileId, Arc<DownloadedFile>>);

struct DownloadedFile(Vec<u8>);

impl FileOpener for DownloadedFiles {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        let FileLocation::Stored { id, .. } = &file.location else {
            unreachable!("a result has only stored files")
        };
        Ok(self.0[id].clone())
    }
}

impl ReadAt for DownloadedFile {
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        let filled = DirectFile::position_in_buffer(&bytes);
        let source = self.0.get(bytes.start as usize..bytes.end as usize);
        buffer[filled.clone()]
            .copy_from_slice(source.ok_or_else(|| Failure::internal("a read went past a file's end"))?);
        Ok(filled)
    }

    fn has_own_timeout(&self) -> bool {
        true
    }
}
