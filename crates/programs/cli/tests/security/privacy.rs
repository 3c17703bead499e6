//! What a machine's other users can reach when no option is given.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use crate::common::{BINARY, Cluster, Machines, Outcome, Running, scratch, tidewater};
use crate::{TOTALS, TOTALS_CSV, TestCredentials, trips};

fn shell(script: &str, arguments: &[&str]) -> Outcome {
    Running::start(Command::new("sh").args(["-c", script, "-"]).args(arguments)).wait().succeeded()
}

fn up_without_a_umask(cluster: &Cluster, workers: &str) {
    let up = [BINARY, "cluster", "up", "--workers", workers, "--cluster", &cluster.folder()];
    shell(r#"umask 0 && exec "$@""#, &up);
}

/// Lists the entries of these types to which the group or others have any right.
fn shared(folder: &str, types: &str) -> String {
    shell(r#"find "$1" -ignore_readdir_race -type "$2" -perm /077"#, &[folder, types]).stdout
}

fn cluster_with_trips() -> Cluster {
    let cluster = Cluster::start(3);
    trips(&cluster.path("trips.csv"));
    cluster.run(&["table", "put", "t", &cluster.path("trips.csv")]).succeeded();
    cluster
}

#[test]
fn a_local_cluster_serves_only_those_who_can_read_its_key() {
    let cluster = cluster_with_trips();
    let address = cluster.leader().address;
    let drop_with =
        |flags: &[&str]| tidewater(&[&["table", "drop", "t", "--cluster", &address], flags].concat());
    drop_with(&[]).ended_with(2, "give that cluster's folder");
    drop_with(&["--credentials", &TestCredentials::new().folder()])
        .ended_with(2, "give that cluster's folder");
    drop_with(&["--credentials", &Cluster::start(1).keys()])
        .ended_with(2, "does not have this local cluster's key");
    drop_with(&["--credentials", &cluster.keys()]).succeeded();

    let key_file = format!("{}/local.key", cluster.keys());
    let key = fs::read_to_string(&key_file).unwrap();
    let pid = cluster.leader().pid.unwrap();
    for path in
        [format!("/proc/{pid}/cmdline"), format!("/proc/{pid}/environ"), cluster.path("cluster/logs/1.log")]
    {
        assert!(!String::from_utf8_lossy(&fs::read(&path).unwrap()).contains(key.trim()), "{path}");
    }
}

#[test]
fn a_worker_needs_credentials_on_loopback_too_and_certificates_beyond_it() {
    let cluster = Cluster::start(1);
    let node = ["node", "--data", &cluster.path("data"), "--memory", "64MiB", "--listen"];
    tidewater(&[&node[..], &["127.0.0.1:0"]].concat()).ended_with(2, "--open disables this check");
    tidewater(&[&node[..], &["0.0.0.0:0", "--credentials", &cluster.keys()]].concat())
        .ended_with(2, "encrypts nothing");
}

#[test]
fn a_new_cluster_folder_is_private_whatever_the_umask() {
    let cluster = Cluster::start(1);
    cluster.run(&["cluster", "down"]).succeeded();
    fs::remove_dir_all(cluster.folder()).unwrap();
    up_without_a_umask(&cluster, "3");
    cluster
        .run(&["run", TOTALS, "--table", &trips(&cluster.path("trips.csv")), "--save", "totals"])
        .succeeded();
    assert_eq!(shared(&cluster.folder(), "d,f"), "");
}

#[test]
fn an_older_cluster_folder_gains_a_key_and_private_modes() {
    let cluster = cluster_with_trips();
    fs::remove_dir_all(cluster.keys()).unwrap();
    cluster.run(&["cluster", "up"]).ended_with(2, "cluster down");
    cluster.run(&["cluster", "down"]).succeeded();
    shell(r#"chmod -R a+rX "$1""#, &[&cluster.folder()]);
    up_without_a_umask(&cluster, "3");
    assert_eq!(shared(&cluster.folder(), "d"), "");
    assert_eq!(cluster.run(&["run", TOTALS, "--format", "csv"]).succeeded().stdout, TOTALS_CSV);
    tidewater(&["table", "list", "--cluster", &cluster.leader().address])
        .ended_with(2, "local cluster's key");

    // A folder that has other uses keeps its own mode.
    fs::write(cluster.path("cluster/notes.txt"), "").unwrap();
    fs::set_permissions(cluster.folder(), Permissions::from_mode(0o755)).unwrap();
    cluster.up();
    assert_eq!(shared(&cluster.folder(), "d").trim(), cluster.folder());
}

#[test]
fn an_older_data_folder_opens_and_becomes_private() {
    let mut machines = Machines::start(&["a"]);
    machines.put("t", 10);
    let data = machines.data(0).to_str().unwrap().to_owned();
    assert_eq!(shared(&data, "d,f"), "");
    machines.kill(0);
    shell(r#"chmod -R a+rX "$1""#, &[&data]);
    machines.restart(0);
    machines.check_rows("t", 10);
    assert_eq!(shared(&data, "d"), "");
}

#[test]
fn a_token_that_everyone_can_read_is_refused_on_loopback_too() {
    let folder = scratch();
    let token = folder.path().join("token");
    fs::write(&token, "secret").unwrap();
    fs::set_permissions(&token, Permissions::from_mode(0o644)).unwrap();
    let cluster = folder.path().to_str().unwrap();
    tidewater(&["serve", "--cluster", cluster, "--token-file", token.to_str().unwrap()])
        .ended_with(2, "chmod 600");
}
