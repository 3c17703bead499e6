//! Where a worker may write, when its client can send any export task.

use std::fs;
use std::os::unix::fs::symlink;

use tidewater_client::{Client, ReadTarget, TableSnapshot};
use tidewater_export::{ExportOutcome, ExportTask, FileName, Rewrite, StagingArea};
use tidewater_rpc::Service;
use tidewater_types::format;
use tidewater_types::{FileLocation, InputFile};

use crate::common::{Cluster, HANG_TIMEOUT, scratch};
use crate::trips;

#[test]
fn a_worker_writes_only_its_own_tables_and_only_in_an_allowed_staging_folder() {
    let root = scratch();
    let path = |name: &str| root.path().join(name);
    let csv = path("data/trips.csv").to_str().unwrap().to_owned();
    trips(&csv);
    for folder in ["data/.tidewater-staged-a", "data/plain", "other/.tidewater-staged-b"] {
        fs::create_dir_all(path(folder)).unwrap();
    }
    symlink(path("other/.tidewater-staged-b"), path("data/.tidewater-staged-link")).unwrap();
    let cluster = Cluster::with_options(
        &["--workers", "1", "--allow-path", path("data").to_str().unwrap()],
        Vec::new(),
    );
    cluster.run(&["table", "put", "t", &csv]).succeeded();

    let address = cluster.leader().address;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let client = Client::new(vec![address.clone()], HANG_TIMEOUT, cluster.credentials());
    let snapshot = runtime.block_on(TableSnapshot::open(&client, ReadTarget::Table("t".into()))).unwrap();
    let stored = &snapshot.manifest().files[0];
    let file =
        InputFile::new(FileLocation::Stored { id: stored.id, holders: stored.holders.clone() }, stored.size);
    let task = |staging: &str| ExportTask {
        name: FileName { index: 0, id: stored.id },
        files: vec![file.clone()],
        rows: stored.rows,
        rewrite: None,
        staging: StagingArea::Folder(path(staging)),
    };
    let send = |bytes: &[u8]| -> ExportOutcome {
        runtime.block_on(async {
            let dialer = cluster.dialer();
            let mut connection = dialer.connect_to(&address, Service::Export).await.unwrap();
            connection.send(&[bytes]).await.unwrap();
            connection.receive_message(usize::MAX).await.unwrap()
        })
    };
    let run = |task: ExportTask| send(&format::encode_oldest(&[task][..]));

    for staging in
        ["data/plain", "other/.tidewater-staged-b", "data/.tidewater-staged-link", "data/.tidewater-staged-c"]
    {
        assert!(run(task(staging)).unwrap_err().to_string().contains("--allow-path"), "{staging}");
    }
    let valid = || task("data/.tidewater-staged-a");
    let external = InputFile::new(FileLocation::Path { path: csv, modified_ns: 0 }, stored.size);
    assert!(
        run(ExportTask { files: vec![external], ..valid() }).unwrap_err().to_string().contains("own files")
    );
    let schema = snapshot.manifest().schema.clone();
    let rewrite =
        Rewrite { result_schema: schema.clone(), output_schema: schema, partition_columns: vec![9] };
    assert!(run(ExportTask { rewrite: Some(rewrite), ..valid() }).is_err());
    assert!(send(&[0xff; 100_000]).is_err());

    assert_eq!(run(valid()).unwrap().len(), 1);
    let count = |folder| fs::read_dir(path(folder)).unwrap().count();
    assert_eq!(
        ["data/.tidewater-staged-a", "data/plain", "other/.tidewater-staged-b"].map(count),
        [2, 0, 0],
        "one file, and its checksum"
    );
}
