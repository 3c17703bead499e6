//! Tests the commands, their exit codes and their JSON, with real processes.

#[path = "../common/mod.rs"]
mod common;

mod client_memory;
mod cluster;
mod crashes;
mod elastic;
mod founding;
mod healing;
mod identity;
mod jobs;
mod late_requests;
mod names;
mod overload;
mod pipelines;
#[cfg(all(target_arch = "x86_64", target_feature = "avx2"))]
mod processor;
mod refills;
mod request_ids;
mod run;
mod seccomp;
mod slow;
mod tables;
mod unfit;
mod worker;

use std::fs;
use std::path::Path;

use common::{duckdb, names_in};

const TOTALS: &str = "SELECT city, count(*) AS trips, sum(fare) AS fares FROM t GROUP BY city ORDER BY city";
const TOTALS_CSV: &str = "city,trips,fares\nBergen,1,7\nOslo,2,15\n";

/// Writes the table that [`TOTALS`] reads, and returns the value for `--table`.
fn trips(folder: impl AsRef<Path>) -> String {
    let path = folder.as_ref().join("trips.csv");
    fs::write(&path, "city,fare\nOslo,10\nBergen,7\nOslo,5\n").unwrap();
    format!("t={}", path.display())
}

/// Over [`endless`], this takes hours on any machine, and almost no memory or disk.
const ENDLESS: &str = "SELECT sum(length(reverse(repeat(CAST(n AS VARCHAR), 20)))) FROM t";

/// Writes twenty billion rows, as one small file under many names. Returns the value for `--table`.
fn endless(folder: impl AsRef<Path>) -> String {
    let folder = folder.as_ref().join("endless");
    fs::create_dir(&folder).unwrap();
    let first = folder.join("0.parquet");
    duckdb(&format!("COPY (SELECT i % 1000 AS n FROM range(10000000) AS t(i)) TO '{}'", first.display()));
    for name in 1..2000 {
        fs::hard_link(&first, folder.join(format!("{name}.parquet"))).unwrap();
    }
    format!("t={}", folder.display())
}
