//! More clients than the workers have connections or bandwidth for.

use crate::common::Cluster;

/// Each client samples the table over a dozen connections, and a worker of 64 MiB has room for 128.
#[test]
fn a_crowd_of_clients_on_slow_links_all_get_their_answers() {
    let cluster = Cluster::with_options(&["--workers", "3", "--network-rate", "1MiB"], Vec::new());
    cluster.run(&["scans", "save", "scans", "--rows", "200000", "--rows-per-file", "200000"]).succeeded();
    let query = ["run", "SELECT depot, sum(charge) FROM scans GROUP BY 1 ORDER BY 1", "--format", "csv"];
    let expected = cluster.run(&query).succeeded().stdout;
    let clients = Vec::from_iter((0..80).map(|_| cluster.spawn(&query)));
    for client in clients {
        assert_eq!(client.wait().succeeded().stdout, expected);
    }
}
