//! A bit flips in one of a task's temporary files. The task is retried, and the answer is exact.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::common::{Cluster, duckdb};
use crate::server::Server;
use crate::{answer, reference};

/// Flips a bit in the first large write to a file with no name, once for each kind of process: the planner
/// and the executor. A file named `$FLIPPED` and the process's first argument records that.
const FLIP_ONE_BIT: &str = r#"
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static char mark[4096];
__attribute__((constructor)) static void start(int count, char **arguments) {
    snprintf(mark, sizeof mark, "%s-%s", getenv("FLIPPED"), count > 1 ? arguments[1] : "");
}
ssize_t pwrite64(int file, const void *bytes, size_t count, off_t offset) {
    struct stat status;
    if (count >= 4096 && fstat(file, &status) == 0 && status.st_nlink == 0
        && open(mark, O_CREAT | O_EXCL, 0600) >= 0) {
        ((char *)bytes)[2001] ^= 1;
    }
    return syscall(SYS_pwrite64, file, bytes, count, offset);
}
"#;

/// Runs the query on one worker with a faulty disk, and compares with DuckDB's answer on `file`.
fn check(server: &Server, table: &str, file: &str, sql: &str, flags: &[&str]) {
    let [source, library, flipped] = ["flip.c", "flip.so", "flipped"].map(|name| server.path(name));
    fs::write(&source, FLIP_ONE_BIT).unwrap();
    assert!(
        Command::new("cc").args(["-shared", "-fPIC", "-o", &library, &source]).status().unwrap().success()
    );
    let mut environment = server.environment();
    environment.extend([("LD_PRELOAD", library), ("FLIPPED", flipped.clone())]);
    let cluster = Cluster::with_environment(1, "64MiB", environment);
    let table = format!("t={table}");
    let (rows, _) = answer(&cluster, sql, &[&["--table", &table], flags].concat());
    assert!(Path::new(&format!("{flipped}-executor")).exists(), "no temporary file was written");
    assert!(rows == reference(&format!("'{file}'"), sql));
}

#[test]
fn in_input_that_is_staged_from_s3() {
    let server = Server::start();
    // The first batch needs a request for each column, and those do not fit in memory together.
    server.python(
        r#"
os.mkdir('in')
columns = ', '.join(f'hash(i, {c}) AS n{c}' for c in range(20))
rows = duckdb.sql(f"SELECT {columns} FROM range(250000) t(i)").to_arrow_table()
pq.write_table(rows, 'in/0.parquet', compression='none', use_dictionary=False)
upload('in')"#,
    );
    let sums = Vec::from_iter((0..20).map(|column| format!("sum(n{column})"))).join(", ");
    check(&server, "s3://lake/in", &server.path("in/0.parquet"), &format!("SELECT {sums} FROM t"), &[]);
}

#[test]
fn in_a_spilled_dictionary() {
    let server = Server::start();
    server.python(
        r#"
rows = duckdb.sql("SELECT hash(i) AS n FROM range(4000000) t(i)").to_arrow_table()
pq.write_table(rows, 'in.parquet', dictionary_pagesize_limit=1 << 30, row_group_size=1 << 30)"#,
    );
    let file = server.path("in.parquet");
    check(&server, &file, &file, "SELECT sum(n) FROM t", &[]);
}

#[test]
fn in_a_sort_spill() {
    let server = Server::start();
    let file = server.path("in.parquet");
    duckdb(&format!("COPY (SELECT md5(i::VARCHAR) AS s FROM range(600000) t(i)) TO '{file}'"));
    check(&server, &file, &file, "SELECT s FROM t GROUP BY s ORDER BY s LIMIT 10 OFFSET 500000", &[]);
}
