//! The example of exact distinct counts from the states of days.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::common::{Cluster, Running, duckdb};
use crate::{BINARY, in_repository, validate};

#[test]
fn a_months_counts_are_exact_and_only_a_changed_day_is_read_again() {
    validate("shellcheck", &[], "examples/month_to_date.sh");
    let cluster = Cluster::start(3);
    for (id, are_sequential) in [("shipment_id", "true"), ("tracking", "false")] {
        let scans = cluster.path(id);
        let write = |day: u32, first: i64, rows: i64| {
            fs::create_dir_all(format!("{scans}/day=2027-01-0{day}")).unwrap();
            duckdb(&format!(
                "COPY (SELECT nullif(i % 7, 0) AS depot, nullif((i + {first}) // 3, 5) AS shipment_id, 'Z' || shipment_id AS tracking
                       FROM range({rows}) AS r(i)) TO '{scans}/day=2027-01-0{day}/a.parquet'"
            ));
        };
        let month = || {
            let mut script = Command::new(in_repository("examples/month_to_date.sh"));
            script.args([&scans, &cluster.path("states"), "2027-01-01", "2027-01-31", "--format", "csv"]);
            script
                .env("TIDEWATER_CLUSTER", cluster.folder())
                .envs([("ROLLUP_ID", id), ("ROLLUP_SEQUENTIAL_IDS", are_sequential)]);
            script.env("PATH", format!("{}:/usr/bin:/bin", Path::new(BINARY).parent().unwrap().display()));
            Running::start(&mut script).wait()
        };
        let days_read = || {
            let sql = format!(
                "SELECT depot, count(*) AS scans, count(DISTINCT {id}) AS shipments FROM t GROUP BY 1"
            );
            let expected = cluster.run(&["run", &sql, "--table", &format!("t={scans}"), "--format", "csv"]);
            let outcome = month();
            let outcome = outcome.succeeded();
            let lines = |text: &str| std::collections::BTreeSet::from_iter(text.lines().map(String::from));
            assert_eq!(lines(&outcome.stdout), lines(&expected.succeeded().stdout));
            outcome.stderr.matches("Reading the scans").count()
        };

        write(1, -50_000, 200_000);
        write(2, 0, 0);
        write(3, 100_000, 200_000);
        assert_eq!(days_read(), 3);
        write(1, 250_000, 200_000);
        assert_eq!([days_read(), days_read()], [1, 0]);
        fs::remove_dir_all(format!("{scans}/day=2027-01-01")).unwrap();
        month().ended_with(1, "still has a state");
    }
}
