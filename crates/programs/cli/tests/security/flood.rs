//! Floods a leader with every kind of malicious connection at once, while its own tasks use all their memory.

use std::path::Path;
use std::time::Duration;

use rand::prelude::*;
use tidewater_control::protocol::{
    ClientReply, ClientRequest, MAX_MESSAGE_BYTES, ReadTarget, ReaderId, UploadRequest,
};
use tidewater_rpc::{Connection, Credentials, Dialer, NetErrorKind, PeerIdentity, Service};
use tidewater_storage::{ReplicaClient, ReplicaMeta};
use tidewater_types::{ByteCount, FileId, JobId, SaveMode, StoredFile, TableManifest, WorkerId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::common::{Cluster, HANG_TIMEOUT, peak_mib, tidewater};
use crate::{TestCredentials, allow_many_files};

const DATASET: [&str; 4] = ["--rows", "12000000", "--rows-per-file", "4000000"];
const TICK: Duration = Duration::from_millis(20);

/// Connections that are being kept open.
#[derive(Default)]
struct Flood {
    unauthenticated: Vec<TcpStream>,
    authenticated: Vec<Connection>,
    slow_senders: JoinSet<()>,
}

impl Flood {
    async fn foreign(&mut self, address: &str, words: &[u8]) {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let _ = stream.write_all(words).await;
        self.unauthenticated.push(stream);
    }

    /// Opens connections without credentials: garbage, another version, silence, and handshakes that stall.
    async fn open_unauthenticated(&mut self, address: &str) {
        let (mut preface, mut newer) = (Vec::new(), TcpStream::connect(address).await.unwrap());
        newer.write_all(b"TIDEWR\xff\x7f").await.unwrap();
        newer.read_to_end(&mut preface).await.unwrap();
        assert!(preface.starts_with(b"TIDEWR"));
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..400 {
            let garbage: Vec<u8> = (0..random.random_range(1..9000)).map(|_| random.random()).collect();
            let half_a_record = [&preface[..], b"\x16\x03\x01\x17\x00\x01\x00\xff\x00", &[0; 5000]].concat();
            for words in [&garbage[..], &[&preface[..], &garbage].concat(), &half_a_record, b"", b"TIDE"] {
                self.foreign(address, words).await;
            }
        }
    }

    /// Opens more authenticated connections than the worker allows, and sends frames that are too large,
    /// malformed or slow.
    async fn open_authenticated(&mut self, address: &str, dialer: &Dialer, service: Service, idle: usize) {
        let connect = async || loop {
            // On a loaded machine, this handshake can be evicted along with the stalled ones.
            if let Ok(connection) = dialer.connect_to(address, service).await {
                break connection;
            }
        };
        for _ in 0..idle {
            self.authenticated.push(connect().await);
        }
        for start in [&u32::MAX.to_le_bytes()[..], b"\x03\0\0\0\xff\xff\xff"] {
            let mut connection = connect().await;
            connection.set_timeout(HANG_TIMEOUT);
            connection.send_some(start, HANG_TIMEOUT).await.unwrap();
            match connection.receive_message(1 << 20).await.map_err(|error| error.kind) {
                Ok(ClientReply::Refused(why)) if service == Service::Client && start.len() > 4 => {
                    assert!(why.message.contains("malformed"))
                }
                refusal => {
                    assert!(matches!(refusal, Err(NetErrorKind::Closed | NetErrorKind::Io(_))), "{refusal:?}")
                }
            }
        }
        for size in [3_000u32, 400_000, 1_000_000, 4_000_000].into_iter().cycle().take(40) {
            let mut connection = connect().await;
            self.slow_senders.spawn(async move {
                let most = [&size.to_le_bytes()[..], &vec![0; size as usize - 1000]].concat();
                let _ = connection.send_some(&most, HANG_TIMEOUT).await;
                while connection.send_some(&[0], HANG_TIMEOUT).await.is_ok() {
                    tokio::time::sleep(50 * TICK).await;
                }
            });
        }
    }
}

/// Sends requests that would take about sixteen times their size once decoded. All must be refused.
async fn send_oversized_requests(address: &str, client: &Dialer) {
    let mut asking = JoinSet::new();
    for files in [20_000, 130_000, 130_000, 130_000, 790_000] {
        let file = StoredFile { id: FileId(1), size: ByteCount(1), rows: 1, holders: vec![WorkerId(1)] };
        let manifest = TableManifest { schema: Default::default(), files: vec![file; files] };
        let request = ClientRequest::Publish {
            id: JobId(1),
            name: Some("t".into()),
            manifest,
            mode: SaveMode::Replace,
            scope: Default::default(),
        };
        let (address, client) = (address.to_owned(), client.clone());
        let ask = async move || {
            let mut connection = client.connect_to(&address, Service::Client).await?;
            connection.send_message(&request).await?;
            connection.receive_message(1 << 20).await
        };
        asking.spawn(timeout(HANG_TIMEOUT, async move {
            while !matches!(ask().await, Ok(ClientReply::Refused(_) | ClientReply::NotLeader { .. })) {}
        }));
    }
    asking.join_all().await.into_iter().for_each(Result::unwrap);
}

#[test]
fn a_flooded_leader_finishes_its_jobs_within_its_cap() {
    allow_many_files();
    let keys = TestCredentials::new();
    let cluster = Cluster::with_options(
        &["--workers", "3", "--credentials", &keys.folder(), "--allow-path", "/"],
        Vec::new(),
    );
    cluster.run(&[&["scans", "save", "scans"], &DATASET[..]].concat()).succeeded();
    let expected = tidewater(&[&["scans", "expect"], &DATASET[..]].concat()).succeeded().stdout;
    let (sql, before) = (tidewater(&["scans", "sql"]).succeeded().stdout, cluster.workers());
    let roll_up = || {
        cluster.run(&["run", &sql, "--save", "totals", "--split-size", "128MiB"]).succeeded();
        assert_eq!(cluster.run(&["scans", "digest", "totals"]).succeeded().stdout, expected);
    };

    let (runtime, leader) = (tokio::runtime::Runtime::new().unwrap(), cluster.leader().address);
    let dialer = |credentials| Dialer::with_credentials(PeerIdentity::UNKNOWN, None, Some(credentials));
    let worker = dialer(Credentials::for_worker(Path::new(&keys.folder())).unwrap());
    let client = dialer(Credentials::for_client(Path::new(&keys.folder())).unwrap());
    let flooding = runtime.spawn(async move {
        let mut flood = Flood::default();
        send_oversized_requests(&leader, &client).await;
        flood.open_authenticated(&leader, &worker, Service::Control, 1700).await;
        flood.open_authenticated(&leader, &client, Service::Client, 600).await;
        flood.open_authenticated(&leader, &client, Service::Store, 600).await;
        flood.open_authenticated(&leader, &worker, Service::Shuffle, 200).await;
        flood.open_unauthenticated(&leader).await;
        flood
    });
    while !flooding.is_finished() {
        roll_up();
    }
    let _flood = runtime.block_on(flooding).unwrap();
    roll_up();
    for worker in before {
        let peak = peak_mib(worker.pid.unwrap());
        println!("{} peaked at {peak:.1} MiB{}", worker.id, if worker.leader { ", and led" } else { "" });
        assert!(peak <= 64.0);
    }
}

/// Publishes a table `t` of 12,000 files. All are the same stored file, since only their list is read.
async fn publish_long_table(leader: &mut Connection, dialer: Dialer) {
    let mut ask = async |request: &ClientRequest| {
        leader.send_message(request).await.unwrap();
        leader.receive_message::<ClientReply>(MAX_MESSAGE_BYTES).await.unwrap()
    };
    let ClientReply::Cluster(status) = ask(&ClientRequest::Cluster).await else { panic!() };
    let id = JobId(1);
    let size = ByteCount(1);
    let upload = UploadRequest { files: 1, ..UploadRequest::new(id, status.as_of, 3, size) };
    let ClientReply::Copysets(copysets) = ask(&ClientRequest::Upload(upload)).await else { panic!() };
    let file = StoredFile { id: FileId(12_000), size, rows: 1, holders: copysets[0].clone() };
    status.members().for_each(|worker| dialer.set_address(worker.member.id, &worker.member.address));
    let replicas = ReplicaClient::new(dialer, tokio::runtime::Handle::current());
    replicas
        .upload(ReplicaMeta { id: file.id, owner: id, size }, |_, _| Ok(()), &file.holders)
        .await
        .unwrap();
    let manifest = TableManifest { schema: Default::default(), files: vec![file; 12_000] };
    let publish = ClientRequest::Publish {
        id,
        name: Some("t".into()),
        manifest,
        mode: SaveMode::Replace,
        scope: Default::default(),
    };
    assert_eq!(ask(&publish).await, ClientReply::Done);
}

/// Each reply lists every file, and takes over a megabyte until it is encoded.
#[test]
fn many_clients_that_open_a_long_table_at_once_leave_the_leader_within_its_cap() {
    let cluster = Cluster::start(3);
    let leader = cluster.leader();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let connect = async || {
            let dialer = cluster.dialer();
            dialer.connect_to(&leader.address, Service::Client).await.unwrap()
        };
        publish_long_table(&mut connect().await, cluster.dialer()).await;
        let mut connections = Vec::new();
        for _ in 0..200 {
            connections.push(connect().await);
        }
        for (reader, connection) in (0..).zip(&mut connections) {
            let open = ClientRequest::Open { what: ReadTarget::Table("t".into()), reader: ReaderId(reader) };
            connection.send_message(&open).await.unwrap();
        }
        let mut opened = 0;
        for connection in &mut connections {
            // The leader closes a connection whose reply it has no room for, and a real client then retries.
            opened += u32::from(matches!(
                connection.receive_message(MAX_MESSAGE_BYTES).await,
                Ok(ClientReply::Opened { .. })
            ));
        }
        assert!(opened > 0);
    });
    let peak = peak_mib(leader.pid.unwrap());
    println!("the leader peaked at {peak:.1} MiB");
    assert!(peak <= 64.0);
}
