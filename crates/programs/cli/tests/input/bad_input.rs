//! Bad input gets a message that names its cause, the right exit code, and leaves nothing behind.

use std::fs;
use std::path::Path;

use serde_json::json;

use crate::check_workers;
use crate::common::{Cluster, duckdb, eventually, python, scratch, tidewater};

const FAILED: i32 = 1;
const INVALID: i32 = 2;

/// A cluster, and a folder `in` with a valid file that has too many groups for memory. A job that meets bad input in
/// a later file therefore has runs on disk by then.
struct Fixture {
    cluster: Cluster,
}

impl Fixture {
    fn start() -> Self {
        let cluster = Cluster::start(3);
        fs::create_dir(cluster.path("in")).unwrap();
        let fixture = Self { cluster };
        fixture.write(
            "a.parquet",
            "SELECT i AS k, i::VARCHAR AS text, 1::DECIMAL(38) AS vast FROM range(1500000) AS t(i)",
        );
        fixture
    }

    fn write(&self, name: &str, query: &str) -> String {
        let path = self.cluster.path(&format!("in/{name}"));
        duckdb(&format!("COPY ({query}) TO '{path}'"));
        path
    }

    /// Runs a query over `path` for each kind of output.
    #[track_caller]
    fn check(&self, sql: &str, path: &str, code: i32, words: &[&str]) {
        let (cluster, table) = (&self.cluster, format!("t={}", self.cluster.path(path)));
        for output in [&["--output", &cluster.path("out")][..], &["--save", "saved"], &[]] {
            let outcome = cluster.run(&[&["run", sql, "--table", &table], output].concat());
            let outcome = words.iter().fold(outcome, |outcome, words| outcome.ended_with(code, words));
            assert!(outcome.stdout.is_empty() && !outcome.stderr.contains("panicked"), "{outcome:?}");
        }
        let beside: Vec<_> =
            fs::read_dir(cluster.path("")).unwrap().map(|entry| entry.unwrap().file_name()).collect();
        assert_eq!(beside.len(), ["cluster", "in"].len(), "{beside:?}");
        assert_eq!(cluster.run_json(&["table", "list"]), json!([]));
        for worker in cluster.workers() {
            for folder in ["runs", "files"].map(|name| worker.data_dir.join(name)) {
                assert!(folder.is_dir());
                eventually(&format!("{folder:?} to empty"), || (!holds_files(&folder)).then_some(()));
            }
        }
        check_workers(cluster);
    }
}

fn holds_files(path: &Path) -> bool {
    path.is_file()
        || fs::read_dir(path).into_iter().flatten().flatten().any(|entry| holds_files(&entry.path()))
}

const EACH_KEY: &str = "SELECT k, max(text) FROM t GROUP BY k";

#[test]
fn sql_that_cannot_run_and_paths_that_do_not_exist() {
    let fixture = Fixture::start();
    fixture.check("SELECT count(*) FROM t JOIN t AS u USING (nope)", "in", INVALID, &["USING column"]);
    fixture.check("SELECT k FROM t EXCEPT ALL SELECT 1", "in", INVALID, &["EXCEPT ALL", "not supported"]);
    fixture.check("SELECT sum(weight) FROM t", "in", INVALID, &["weight"]);
    fixture.check(
        "SELECT count(*) FROM t WHERE CAST(k AS INT[]) IS NULL",
        "in",
        INVALID,
        &["cannot be cast"],
    );
    fixture.check(EACH_KEY, "in/nowhere", INVALID, &["in/nowhere does not exist"]);
    fixture.check(EACH_KEY, "in/*.csv", INVALID, &["no Parquet, CSV or JSON file matches", "in/*.csv"]);
}

#[test]
fn a_truncated_or_corrupt_file() {
    let fixture = Fixture::start();
    let (path, valid) = (fixture.cluster.path("in/b.parquet"), fixture.cluster.path("in/a.parquet"));
    let script = "import sys, pyarrow.parquet as pq\n\
        pq.write_table(pq.read_table(sys.argv[1]), sys.argv[2], write_page_checksum=True, compression='none')\n\
        chunk = pq.read_metadata(sys.argv[2]).row_group(1).column(0)\n\
        print(chunk.dictionary_page_offset + chunk.total_compressed_size - 100, end='')";
    let late: usize = python(script, &[&valid, &path]).parse().unwrap();
    let bytes = fs::read(&path).unwrap();
    let check = |bytes: &[u8], words: &[&str]| {
        fs::write(&path, bytes).unwrap();
        fixture.check(EACH_KEY, "in", FAILED, &[&["b.parquet", "corrupt or truncated"], words].concat());
    };
    let changed = |start: usize, with: &[u8]| [&bytes[..start], with, &bytes[start + with.len()..]].concat();
    check(&bytes[..bytes.len() / 2], &[]);
    check(&[], &[]);
    check(&changed(bytes.len() - 8, &[0xFF; 4]), &[]);
    check(&changed(late, &[bytes[late] ^ 1]), &["column \"k\"", "checksum"]);
    check(&changed(late, &[0xFF; 4096]), &["column \""]);
}

#[test]
fn a_bad_line_of_csv() {
    let fixture = Fixture::start();
    let path = fixture.write("a.csv", "SELECT i AS k, 'x' || i AS text FROM range(1500000) AS t(i)");
    let valid = fs::read_to_string(&path).unwrap();
    let check = |text: String, words: &[&str]| {
        fs::write(&path, text).unwrap();
        fixture.check(EACH_KEY, "in/a.csv", FAILED, words);
    };
    check("k,text\n1,x\n2\n".into(), &["a.csv: line 3", "1 field", "the header has 2"]);
    check(format!("{valid}1,x,y\n"), &["a.csv: line 1500002", "3 fields"]);
    check(format!("{valid}one,x\n"), &["a.csv: line 1500002", "column \"k\"", "\"one\""]);
    check(format!("{valid}1,\"cut sh"), &["a.csv: line 1500002", "never closed"]);
}

#[test]
fn files_whose_schemas_disagree() {
    let fixture = Fixture::start();
    fixture.write("b.parquet", "SELECT 'one' AS k, 'x' AS text, 1::DECIMAL(38) AS vast");
    fixture.check(EACH_KEY, "in", FAILED, &["disagree", "column \"k\"", "a.parquet", "b.parquet"]);
    fixture.write("b.parquet", "SELECT 1 AS other");
    fixture.check(EACH_KEY, "in", FAILED, &["no column in common", "a.parquet", "b.parquet"]);
}

#[test]
fn a_failed_cast_and_an_overflow() {
    let fixture = Fixture::start();
    let last_rows = "SELECT 9223372036854775807 AS k, 'seven' AS text, repeat('9', 38)::DECIMAL(38) AS vast FROM range(2)";
    fixture.write("b.parquet", last_rows);
    fixture.check("SELECT k, sum(CAST(text AS INT)) FROM t GROUP BY k", "in", FAILED, &["seven", "text"]);
    fixture.check("SELECT k + 1, count(*) FROM t GROUP BY 1", "in", FAILED, &["verflow", "k + 1"]);
    // This one shows only in the last stage, when most of the result has been written.
    fixture.check("SELECT k, sum(vast) FROM t GROUP BY k", "in", FAILED, &["verflow", "vast"]);
}

#[test]
fn a_single_value_too_large_for_the_cap() {
    let fixture = Fixture::start();
    // The first fits the scan but not a record. The second is larger than a whole worker.
    for length in [4_000_000, 80_000_000] {
        let row = format!("SELECT 1::BIGINT AS k, repeat('x', {length}) AS text, 1::DECIMAL(38) AS vast");
        fixture.write("b.parquet", &row);
        fixture.check(EACH_KEY, "in", FAILED, &["too large for the memory cap", "text", "more memory"]);
        fixture.write("b.csv", &row);
        fixture.check(EACH_KEY, "in/b.csv", FAILED, &["too large for the memory cap", "more memory"]);
        fs::remove_file(fixture.cluster.path("in/b.csv")).unwrap();
    }
}

#[test]
fn a_cap_too_small_and_an_output_folder_that_is_not_empty() {
    let folder = scratch();
    let at = |name: &str| folder.path().join(name).to_str().unwrap().to_owned();
    fs::write(at("a.csv"), "k,text\n1,x\n").unwrap();
    let run = |more: &[&str]| {
        tidewater(&[&["run", EACH_KEY, "--table", &format!("t={}", at("a.csv"))], more].concat())
    };
    run(&["--memory", "16MiB", "--output", &at("out")]).ended_with(INVALID, "16 MiB is too small");
    tidewater(&["cluster", "up", "--cluster", &at("cluster"), "--workers", "2", "--memory", "1MiB"])
        .ended_with(INVALID, "1 MiB is too small");
    run(&["--output", &at("")])
        .ended_with(INVALID, "is not empty")
        .ended_with(INVALID, at("").trim_end_matches('/'));
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    assert_eq!(fs::read_to_string(at("a.csv")).unwrap(), "k,text\n1,x\n");
}
