//! The units, and the settings file that they read.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::common::{Running, Signal, scratch, signal, tidewater};
use crate::{BINARY, await_probe, own_network, read};

const UNITS: [&str; 2] = ["tidewater.service", "tidewater-gateway.service"];

fn unit(name: &str) -> String {
    read(&format!("deploy/systemd/{name}")).replace("/usr/local/bin/tidewater", BINARY)
}

#[test]
fn systemd_finds_no_fault_in_the_units() {
    let folder = scratch();
    for name in UNITS {
        let path = folder.path().join(name);
        fs::write(&path, unit(name)).unwrap();
        let outcome =
            Running::start(Command::new("systemd-analyze").arg("verify").arg(path)).wait().succeeded();
        // A misspelled setting causes only a warning.
        assert!(!outcome.stderr.contains(name), "{}", outcome.stderr);
    }
}

/// Starts a unit as systemd would on a machine whose files are in `root`, with only its own credentials.
fn start(name: &str, root: &Path, keys: &Path) -> Running {
    let (unit, loaded) = (unit(name), root.join(name));
    let values = |key| unit.lines().filter_map(move |line: &str| line.strip_prefix(key));
    fs::create_dir(&loaded).unwrap();
    for (name, source) in
        values("LoadCredential=").map(|pair| pair.split_once(":/etc/tidewater/keys/").unwrap())
    {
        fs::copy(keys.join(source), loaded.join(name)).unwrap();
    }
    let (root, loaded) = (root.to_str().unwrap(), loaded.to_str().unwrap());
    let place = |word: &str| {
        word.replace("/etc/tidewater", root)
            .replace("%S", root)
            .replace("%t/tidewater", "/dev/shm")
            .replace("%d", loaded)
    };
    let words: Vec<_> = values("ExecStart=").flat_map(|line| shlex::split(line).unwrap()).collect();
    Running::start(Command::new(&words[0]).args(words[1..].iter().map(|word| place(word))).env_clear())
}

#[test]
fn three_machines_with_the_units_make_a_cluster_and_a_gateway() {
    let (folder, network) = (scratch(), own_network());
    let (keys, data) = (folder.path().join("keys"), folder.path().join("data"));
    tidewater(&["credentials", "new", keys.to_str().unwrap()]).succeeded();
    fs::create_dir(&data).unwrap();
    let machines = [1, 2, 3].map(|number| {
        let (root, own) = (folder.path().join(number.to_string()), format!("{network}{number}"));
        let settings = read("deploy/tidewater.toml")
            .replace("127.0.0.1", &own)
            .replace("0.0.0.0", &own)
            .replace("listen = \"10.0.0.1", &format!("failure-domain = \"{own}\"\nlisten = \"{own}"))
            .replace("\"10.0.0.", &format!("\"{network}"))
            .replace("/data", data.to_str().unwrap())
            .replace("/etc/tidewater/keys", keys.to_str().unwrap());
        fs::create_dir(&root).unwrap();
        fs::write(root.join("tidewater.toml"), settings).unwrap();
        root
    });
    let mut processes = Vec::from(machines.each_ref().map(|root| start(UNITS[0], root, &keys)));
    tidewater(&["cluster", "init", "--config", machines[0].join("tidewater.toml").to_str().unwrap()])
        .succeeded();
    for (number, worker) in (1..).zip(&mut processes) {
        await_probe(&format!("http://{network}{number}:7443/readyz"), worker);
    }
    processes.push(start(UNITS[1], &machines[0], &keys));
    await_probe(&format!("https://{network}1:7442/readyz"), &mut processes[3]);

    fs::write(data.join("t.csv"), "n\n2\n3\n").unwrap();
    let (table, settings) = (format!("t={}/t.csv", data.display()), machines[0].join("tidewater.toml"));
    let query = ["run", "SELECT sum(n) AS n FROM t", "--table", &table, "--save", "s", "--format", "csv"];
    let outcome = tidewater(&[&query[..], &["--config", settings.to_str().unwrap()]].concat());
    assert_eq!(outcome.succeeded().stdout, "n\n5\n");

    processes.iter().for_each(|process| signal(process.pid(), Signal::TERM));
    processes.into_iter().for_each(|process| drop(process.wait().ended_with(0, "stopping")));
}
