//! Creating credentials, where they are required, and that they never appear in output.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;

use crate::common::{Cluster, Running, command, eventually, scratch, tidewater};
use crate::{TOTALS, TOTALS_CSV, TestCredentials, trips};

#[test]
fn keys_are_made_private_and_refused_once_they_are_not() {
    let keys = TestCredentials::new();
    let mode = |name| fs::metadata(keys.file(name)).unwrap().permissions().mode() & 0o777;
    assert_eq!(
        [".", "node.pem", "client.pem", "gateway.pem", "token"].map(mode),
        [0o700, 0o600, 0o600, 0o600, 0o600]
    );
    tidewater(&["credentials", "new", &keys.folder()]).ended_with(2, "never overwritten");

    let list = || tidewater(&["table", "list", "--cluster", "127.0.0.1:1", "--credentials", &keys.folder()]);
    let valid = fs::read_to_string(keys.file("client.pem")).unwrap();
    // A parser's error would normally quote the offending line.
    fs::write(keys.file("client.pem"), valid.replace("BEGIN PRIVATE KEY-----\n", "BEGIN PRIVATE KEY"))
        .unwrap();
    let complaint = list().ended_with(2, "must hold a certificate and its private key").stderr;
    fs::write(keys.file("client.pem"), valid).unwrap();
    keys.assert_no_secret("the error", &complaint);
    fs::set_permissions(keys.file("client.pem"), Permissions::from_mode(0o644)).unwrap();
    list().ended_with(2, "chmod 600");
}

#[test]
fn beyond_loopback_a_listener_needs_credentials_or_the_open_flag() {
    let (folder, keys) = (scratch(), TestCredentials::new());
    let data = folder.path().to_str().unwrap();
    let node = ["node", "--data", data, "--memory", "64MiB", "--listen", "0.0.0.0:0", "--advertise", "a:1"];
    tidewater(&node).ended_with(2, "--open disables this check");
    tidewater(&[&node[..], &["--credentials", &keys.only("client.pem")]].concat()).ended_with(2, "node.pem");
    for port in ["--flight", "--http"] {
        let serve =
            ["serve", "--cluster", "127.0.0.1:1", port, "0.0.0.0:0", "--token-file", &keys.file("token")];
        tidewater(&serve).ended_with(2, "--open disables this check");
        tidewater(&[&serve[..], &["--credentials", &keys.only("client.pem")]].concat())
            .ended_with(2, "gateway.pem");
    }
}

#[test]
fn beyond_loopback_a_worker_reads_no_path_until_it_is_allowed() {
    let (folder, keys) = (scratch(), TestCredentials::new());
    let (root, worker_keys) = (folder.path().to_str().unwrap(), keys.only("node.pem"));
    let table = trips(&format!("{root}/trips.csv"));
    let run = |credentials: &[&str], client: &[&str]| {
        let port = TcpListener::bind("0.0.0.0:0").unwrap().local_addr().unwrap().port();
        let (listen, address) = (format!("0.0.0.0:{port}"), format!("127.0.0.1:{port}"));
        let data = format!("{root}/{port}");
        let node =
            ["node", "--data", &data, "--memory", "64MiB", "--listen", &listen, "--advertise", &address];
        let _node = Running::start(command(&node).args(credentials));
        // This fails where the query must, for the same reason.
        tidewater(&[&["cluster", "init", "--cluster", &address], client].concat());
        tidewater(
            &[&["run", TOTALS, "--table", &table, "--format", "csv", "--cluster", &address], client].concat(),
        )
    };
    run(&["--open"], &[]).ended_with(1, "--allow-path");
    let client = ["--credentials", &keys.only("client.pem")];
    run(&["--open"], &client).ended_with(2, "it has no credentials");
    run(&["--credentials", &worker_keys], &client).ended_with(1, "--allow-path");
    assert_eq!(
        run(&["--credentials", &worker_keys, "--allow-path", root], &client).succeeded().stdout,
        TOTALS_CSV
    );
}

#[test]
fn a_cluster_with_credentials_serves_only_their_holders_and_tells_no_secret() {
    let (keys, others) = (TestCredentials::new(), TestCredentials::new());
    let options = ["--workers", "3", "--credentials", &keys.folder(), "--allow-path", "/"];
    let cluster = Cluster::with_options(&options, vec![("TIDEWATER_LOG", "trace".into())]);
    let addresses = cluster.workers().into_iter().map(|worker| worker.address).collect::<Vec<_>>().join(",");
    let with = |keys: &str, words: &[&str]| {
        tidewater(&[words, &["--cluster", &addresses, "--credentials", keys]].concat())
    };
    let (client, report) = (keys.only("client.pem"), cluster.path("report.json"));

    trips(&cluster.path("trips.csv"));
    with(&client, &["table", "put", "t", &cluster.path("trips.csv")]).succeeded();
    cluster.leader().kill();
    let ran = with(&client, &["run", TOTALS, "--format", "csv", "--report", &report]).succeeded();
    assert_eq!(ran.stdout, TOTALS_CSV);
    cluster.up();

    tidewater(&["table", "list", "--cluster", &addresses]).ended_with(2, "--credentials");
    with(&others.folder(), &["table", "list"]).ended_with(2, "do not trust each other's credentials");
    cluster.run(&["cluster", "up", "--credentials", &others.folder()]).ended_with(2, "cannot change while");
    // A key is a valid CSV file, but no job may read it.
    fs::write(keys.file("trips.csv"), "city,fare\nOslo,1\n").unwrap();
    with(&client, &["run", TOTALS, "--table", &format!("t={}", keys.file("trips.csv"))])
        .ended_with(1, "may not be read");

    let mut exposed = vec![report, cluster.path("cluster/cluster.json")];
    for (number, worker) in (1..).zip(cluster.workers()) {
        exposed.extend(["cmdline", "environ"].map(|file| format!("/proc/{}/{file}", worker.pid.unwrap())));
        exposed.push(cluster.path(&format!("cluster/logs/{number}.log")));
    }
    for path in exposed {
        keys.assert_no_secret(&path, &String::from_utf8_lossy(&fs::read(&path).unwrap()));
    }
    keys.assert_no_secret(
        "the status",
        &(cluster.run_json(&["cluster", "status"]).to_string() + &ran.stderr),
    );
}

#[test]
fn on_loopback_a_clients_certificate_opens_no_path_until_it_is_allowed() {
    let keys = TestCredentials::new();
    let cluster = Cluster::with_options(&["--workers", "1", "--credentials", &keys.folder()], Vec::new());
    let query = ["run", TOTALS, "--table", &trips(&cluster.path("trips.csv")), "--format", "csv"];
    let client = keys.only("client.pem");
    let run = || {
        tidewater(&[&query[..], &["--cluster", &cluster.leader().address, "--credentials", &client]].concat())
    };
    run().ended_with(1, "--allow-path");
    cluster.run(&["cluster", "down"]).succeeded();
    cluster.run(&["cluster", "up", "--allow-path", &cluster.path("")]).succeeded();
    assert_eq!(run().succeeded().stdout, TOTALS_CSV);
    // A command's own cluster has no other client.
    let alone = tidewater(&[&query[..], &["--workers", "1", "--credentials", &keys.folder()]].concat());
    assert_eq!(alone.succeeded().stdout, TOTALS_CSV);
}

#[test]
fn a_worker_with_other_credentials_stays_out_and_says_why() {
    let (keys, others) = (TestCredentials::new(), TestCredentials::new());
    let cluster = Cluster::with_options(&["--workers", "1", "--credentials", &keys.folder()], Vec::new());
    let (data, log, peers) = (cluster.path("other"), cluster.path("other.log"), cluster.leader().address);
    let node = ["node", "--data", &data, "--memory", "64MiB", "--listen", "127.0.0.1:0", "--peers", &peers];
    let mut node = command(&node);
    node.args(["--credentials", &others.folder(), "--die-with", &std::process::id().to_string()]);
    let mut node = node.stderr(fs::File::create(&log).unwrap()).spawn().unwrap();
    eventually("its complaint", || fs::read_to_string(&log).unwrap().contains("do not trust").then_some(()));
    assert_eq!(cluster.workers().len(), 1);
    node.kill().and_then(|()| node.wait()).unwrap();
}

#[test]
fn a_cluster_of_another_version_is_named_at_once() {
    let newer = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = newer.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut stream in newer.incoming().flatten() {
            let _ = stream.read(&mut [0; 1024]).and_then(|_| stream.write_all(b"TIDEWR\xc8\xc8"));
        }
    });
    tidewater(&["table", "list", "--cluster", &address]).ended_with(2, "speaks version 200 of the protocol");
}
