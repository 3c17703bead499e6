//! The gateway with credentials. What its clients see is checked in `gateway.py`.

use std::fs;

use crate::common::{Cluster, Gateway, Running, TOKEN, peak_mib};
use crate::{TestCredentials, allow_many_files, trips};

#[test]
fn the_gateway_serves_over_tls_and_a_crowd_keeps_nobody_out() {
    allow_many_files();
    let (keys, others) = (TestCredentials::new(), TestCredentials::new());
    let cluster = Cluster::with_options(
        &["--workers", "2", "--credentials", &keys.folder(), "--allow-path", "/"],
        Vec::new(),
    );
    trips(&cluster.path("data/trips.csv"));
    fs::write(cluster.path("secret.csv"), "user,password\nann,password1\n").unwrap();
    let (data, table) = (cluster.path("data"), format!("t={}", cluster.path("data")));
    let options =
        ["--credentials", &keys.folder(), "--allow-path", &data, "--table", &table, "--log-level", "trace"];
    let gateway = Gateway::start(&cluster, &options);
    let mut python = gateway.python(&cluster, "security", "import gateway");
    python.args([keys.folder(), others.folder()]);
    Running::start(&mut python).wait().succeeded();

    let exposed = gateway.log() + &fs::read_to_string(format!("/proc/{}/cmdline", gateway.pid())).unwrap();
    keys.assert_no_secret("the gateway's log or command", &exposed);
    assert!(!exposed.contains(TOKEN));
    assert!(peak_mib(gateway.pid()) < 256.0);
}
