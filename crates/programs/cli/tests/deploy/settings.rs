//! `--config`.

use std::fs;

use crate::common::{Cluster, Running, command, scratch, tidewater};

#[test]
fn flags_win_over_variables_and_those_over_the_file_and_its_sections_over_its_top() {
    let folder = scratch();
    let file = folder.path().join("tidewater.toml");
    fs::write(&file, "cluster = 'top'\n[table]\ncluster = 'outer'\n[table.list]\ncluster = 'inner'").unwrap();
    let check = |words: &[&str], variable: Option<&str>, expected: &str| {
        let mut command = command(words);
        command.env("TIDEWATER_CONFIG", &file).envs(variable.map(|value| ("TIDEWATER_CLUSTER", value)));
        Running::start(&mut command).wait().ended_with(2, &format!("{expected} holds no cluster"));
    };
    check(&["job", "list"], None, "top");
    check(&["table", "drop", "--", "-t"], None, "outer");
    check(&["table", "list"], None, "inner");
    check(&["table", "list"], Some("variable"), "variable");
    check(&["table", "list", "--cluster", "flag"], Some("variable"), "flag");
}

#[test]
fn a_mistake_anywhere_in_the_file_is_named() {
    let folder = scratch();
    let file = folder.path().join("tidewater.toml");
    let list = || tidewater(&["--config", file.to_str().unwrap(), "job", "list"]);
    list().ended_with(2, "tidewater.toml: No such file");
    for (text, complaint) in [
        ("clutser = 'a'", "`clutser` is not a setting of `tidewater`, which has: advertise, "),
        ("[serve]\nmemory = '1GB'", "`memory` is not a setting of `serve`"),
        ("[node]\ntrust-disk = true", "`trust-disk` is not a setting"),
        ("[nodes]", "[nodes] is not a command"),
        ("[node]\nmemory = '1MB'", "too small"),
        ("[node]\nopen = 'yes'", "`open` takes true or false"),
        ("leader-timeout = 1.5", "not a float"),
        ("cluster = ", "line 1"),
    ] {
        fs::write(&file, text).unwrap();
        list().ended_with(2, "tidewater.toml: ").ended_with(2, complaint);
    }
}

#[test]
fn a_setting_from_the_file_counts_as_given_and_a_local_cluster_ignores_the_nodes() {
    let cluster = Cluster::start(3);
    let (file, table) = (cluster.path("tidewater.toml"), cluster.path("t.csv"));
    fs::write(&table, "n\n1\n").unwrap();
    let text = format!("cluster = '{}'\nreplicas = 2\n[node]\nhealth = '127.0.0.1:1'", cluster.folder());
    fs::write(&file, text).unwrap();
    let run = |words: &[&str]| Running::start(command(words).env("TIDEWATER_CONFIG", &file)).wait();
    run(&["cluster", "up", "--workers", "5"]).succeeded();
    run(&["run", "SELECT sum(n) FROM t", "--table", &format!("t={table}"), "--save", "s"])
        .ended_with(0, "2 replicas");
}
