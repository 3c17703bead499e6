//! Which paths a job may read, when its client can name any.

use std::fs;
use std::os::unix::fs::symlink;

use tidewater_types::{FileLocation, InputFile};

use crate::common::Cluster;
use crate::{RawClient, TOTALS, TOTALS_CSV, trips};

#[test]
fn no_link_or_dots_lead_out_of_the_allowed_paths() {
    let folder = crate::scratch();
    let path = |name: &str| format!("{}/{name}", folder.path().display());
    for name in ["data/trips.csv", "database/trips.csv", "dataset/trips.csv", "more/trips.csv"] {
        trips(&path(name));
    }
    for (link, to) in
        [("data/out.csv", "dataset/trips.csv"), ("data/out", "database"), ("in", "data"), ("alias", "more")]
    {
        symlink(path(to), path(link)).unwrap();
    }
    let options = ["--workers", "1", "--allow-path", &path("data"), "--allow-path", &path("alias")];
    let cluster = Cluster::with_options(&options, Vec::new());
    let run =
        |name| cluster.run(&["run", TOTALS, "--format", "csv", "--table", &format!("t={}", path(name))]);
    for name in ["data/trips.csv", "in/trips.csv", "database/../data/trips.csv", "more", "alias"] {
        assert_eq!(run(name).succeeded().stdout, TOTALS_CSV);
    }
    for name in ["database", "data/../database/trips.csv", "data/out.csv", "data/out/trips.csv", "data"] {
        run(name).ended_with(1, "not under a path given to --allow-path");
    }

    // Our client would never name these. Outside the allowed paths, existing and missing files must give the
    // same error.
    rustix::fs::mkfifoat(rustix::fs::CWD, path("data/pipe"), rustix::fs::Mode::RUSR).unwrap();
    let mut raw_client = RawClient::new(&cluster);
    let valid = raw_client.plan(TOTALS, &path("data/trips.csv"), Default::default());
    let mut read = |path: String| {
        let (mut plan, location) = (valid.clone(), FileLocation::Path { path, modified_ns: 0 });
        plan.inputs[0].files = [InputFile { location, ..valid.inputs[0].files.get(0) }].into_iter().collect();
        raw_client.run(plan, 1000).unwrap().unwrap().message
    };
    let outside = ["/proc/self/environ", "/dev/zero", "etc/passwd", "/no/such/file"].map(String::from);
    for name in outside.into_iter().chain(["data/../nothing", "data/out/nothing"].map(path)) {
        assert!(read(name.clone()).contains("may not be read"), "{name}");
    }
    assert!(read(path("data/pipe")).contains("is not a file"));
    assert!(read(path("data/nothing")).contains("No such file"));
    fs::remove_file(path("data/pipe")).unwrap();
}
