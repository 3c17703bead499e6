//! Starts a worker on the data folder that each format version's release wrote, and reads what it holds.

use std::fs;
use std::path::Path;

use tidewater_types::format::{FormatVersion, VersionRange};

use crate::common::{Machines, Running, eventually, in_repository};
use crate::copy_folder;

const SAVE: [&str; 6] = [
    "run",
    "SELECT n % 2 AS odd, sum(n) AS total FROM numbers GROUP BY odd",
    "--save",
    "totals",
    "--request-id",
    "golden",
];

/// Saves the folder of a cluster of one worker that has an uploaded table, a saved one, and a job's report.
fn write_folder(golden: &Path) {
    let mut machines = Machines::start(&["a"]);
    machines.put("numbers", 100);
    machines.run(&SAVE).succeeded();
    machines.stop(0).succeeded();
    let _ = fs::remove_dir_all(golden);
    fs::create_dir_all(golden.parent().unwrap()).unwrap();
    copy_folder(&machines.data(0), golden);
    for file in fs::read_dir(golden.join("log")).unwrap().map(Result::unwrap) {
        if ["ballast", "origin-"].iter().any(|it| file.file_name().to_string_lossy().starts_with(it)) {
            fs::remove_file(file.path()).unwrap();
        }
    }
}

#[test]
fn the_golden_data_folders_are_read() {
    let golden = |version| in_repository(&format!("tools/golden/v{version}/data-folder"));
    if std::env::var_os("UPDATE_GOLDEN").is_some() {
        write_folder(&golden(FormatVersion::NEWEST));
    }
    eprintln!("A failure here means that a format has changed. See docs/design/formats.md.");
    for version in VersionRange::READABLE.iter() {
        let mut machines = Machines::start(&["a"]);
        machines.kill(0);
        fs::remove_dir_all(machines.data(0)).unwrap();
        copy_folder(&golden(version), &machines.data(0));
        if version <= FormatVersion::V11 {
            machines.restart_trusting_disk(0);
        } else {
            machines.restart(0);
        }
        eventually("the worker to announce its new address", || {
            let status = machines.run(&["cluster", "status", "--json"]).json();
            (status["workers"][0]["address"] == machines.addresses[0]).then_some(())
        });

        machines.check_rows("numbers", 100);
        let totals = machines.run(&["run", "SELECT * FROM totals ORDER BY odd", "--format", "csv"]);
        assert_eq!(totals.succeeded().stdout, "odd,total\n0,2550\n1,2500\n");
        // A retry is recognized, and gets the report of the job that the other release ran.
        let saved = machines.run(&["table", "list", "--json"]).json();
        machines.run(&SAVE).succeeded();
        assert_eq!(machines.run(&["table", "list", "--json"]).json(), saved);
    }
}

#[test]
fn a_sole_member_of_an_old_release_may_have_its_own_alias_as_a_peer() {
    let machines = Machines::stopped(&["a"], "64MiB");
    let _ = fs::remove_dir_all(machines.data(0));
    copy_folder(&in_repository("tools/golden/v11/data-folder"), &machines.data(0));
    // The resolver takes an address as one number too.
    let address: std::net::SocketAddrV4 = machines.addresses[0].parse().unwrap();
    let alias = format!("{}:{}", address.ip().to_bits(), address.port());
    let _worker = Running::start(machines.node(0, &[alias]).arg("--trust-disk"));
    machines.await_ready(0);
    assert_eq!(machines.run(&["table", "list", "--json"]).json().as_array().unwrap().len(), 2);
}
