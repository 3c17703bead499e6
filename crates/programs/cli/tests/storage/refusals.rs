//! Locations in S3 that would give a wrong answer are refused.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::answer;
use crate::proxy::Fault;
use crate::server::Server;

const COUNT: &str = "SELECT count(*) FROM t";
const PRELUDE: &str = "pq.write_table(pa.table({'n': [1]}), 'row'); row = open('row', 'rb').read()";

#[test]
fn a_table_format_is_refused_however_it_is_reached() {
    let server = Server::start();
    let script = r#"
for table, metadata in [('delta', '_delta_log/00000000000000000000.json'), ('iceberg', 'metadata/v1.metadata.json'),
                        ('hudi', '.hoodie/hoodie.properties'), ('paimon', 'snapshot/snapshot-1')]:
    put(f'{table}/t/{metadata}', b'{}')
    put(f'{table}/t/data/day=1/a.parquet', row)
    put(f'{table}/t2/a.parquet', row)
put('acid/delta_0000001_0000001_0000/000000_0', row)
put('delta/t/data/day=2/a.parquet', row)
# These push the log beyond the first page of a listing of the table's root.
for n in range(1001): pathlib.Path(f'buckets/lake/delta/t/{n}.parquet').write_bytes(row)
"#;
    server.python(&format!("{PRELUDE}\n{script}"));
    let cluster = server.cluster(1);
    for (folder, format) in
        [("delta", "Delta"), ("iceberg", "Iceberg"), ("hudi", "Hudi"), ("paimon", "Paimon")]
    {
        for path in ["", "/t/data", "/t/data/day=1", "/t/data/day=*/*.parquet", "/t/d*", "/**/*.parquet"] {
            let outcome = cluster.run(&["run", COUNT, "--table", &format!("t=s3://lake/{folder}{path}")]);
            outcome.ended_with(2, &format!("s3://lake/{folder}/t is a")).ended_with(2, format);
        }
        // These roots have no valid metadata.
        cluster.run(&["run", COUNT, "--table", &format!("t=s3://lake/{folder}/t")]).ended_with(2, format);
        cluster.run(&["table", "put", "t", &format!("s3://lake/{folder}/t/data")]).ended_with(2, format);
        for path in ["t2", "*/a.parquet", "t/data/day=1/a.parquet"] {
            assert_eq!(
                answer(&cluster, COUNT, &["--table", &format!("t=s3://lake/{folder}/{path}")]).0,
                ["1"]
            );
        }
    }
    cluster.run(&["run", COUNT, "--table", "t=s3://lake/acid"]).ended_with(2, "Hive ACID");

    // These credentials may list only what is below two prefixes.
    server.proxy.set(|head| {
        let is_allowed =
            ["hudi%2Ft%2F", "hudi%2Ft2%2F"].iter().any(|it| head.contains(&format!("prefix={it}")));
        if head.contains("list-type=2") && !is_allowed {
            return Fault::error("403 Forbidden", "AccessDenied");
        }
        Fault::None
    });
    assert_eq!(answer(&cluster, COUNT, &["--table", "t=s3://lake/hudi/t2"]).0, ["1"]);
    cluster.run(&["run", COUNT, "--table", "t=s3://lake/hudi/t/data"]).ended_with(2, "Hudi");
}

#[test]
fn an_object_that_may_hold_rows_is_never_skipped_or_misread() {
    let server = Server::start();
    let script = r#"
for folder in ['deflate', 'text', 'json']: put(f'{folder}/a.csv', b'n\n1\n')
put('deflate/b.csv.deflate', b'x'); put('text/000000_0', b'n\n2\n'); put('json/b.csv', b'{"n": 2}\n')
put('torn/a.parquet', row); put('torn/b.parquet', b'')
"#;
    server.python(&format!("{PRELUDE}\n{script}"));
    let cluster = server.cluster(1);
    for (folder, code, words) in [
        ("deflate", 2, "b.csv.deflate is compressed"),
        ("text", 2, "000000_0 is not Parquet"),
        ("json", 2, "b.csv: it is JSON"),
        ("torn", 1, "b.parquet: the file is corrupt or truncated"),
    ] {
        cluster.run(&["run", COUNT, "--table", &format!("t=s3://lake/{folder}")]).ended_with(code, words);
    }
}

#[test]
fn an_iceberg_table_is_recognized_beyond_the_first_page_of_its_metadata() {
    let server = Server::start();
    let script = r#"
import uuid
for table, suffix in [('manifests', '-m0.avro'), ('statistics', '.stats')]:
    put(f'{table}/data/a.parquet', row)
    put(f'{table}/metadata/snap-1.avro', b'x')
    for n in range(1001): pathlib.Path(f'buckets/lake/{table}/metadata/{uuid.UUID(int=n)}{suffix}').write_bytes(b'x')
"#;
    server.python(&format!("{PRELUDE}\n{script}"));
    let cluster = server.cluster(1);
    for table in ["t=s3://lake/manifests/data", "t=s3://lake/statistics/data"] {
        cluster.run(&["run", COUNT, "--table", table]).ended_with(2, "is an Iceberg table");
    }
}

#[test]
fn a_key_that_exists_is_not_a_glob() {
    let server = Server::start();
    server.python(
        r#"
for key, n in [('a[1].csv', 1), ('a1.csv', 2), ('b[1]/x.csv', 3), ('b1/x.csv', 4)]: put(key, f'n\n{n}\n'.encode())"#,
    );
    let cluster = server.cluster(1);
    for (key, n) in
        [("a[1].csv", "1"), ("a[12].csv", "2"), ("b[1]", "3"), ("b[1]/x.csv", "3"), ("b[12]", "4")]
    {
        let table = format!("t=s3://lake/{key}");
        assert_eq!(answer(&cluster, "SELECT sum(n) FROM t", &["--table", &table]).0, [n], "{key}");
    }
}

#[test]
fn a_glob_selects_the_same_files_as_on_a_disk() {
    let server = Server::start();
    let cluster = server.cluster(1);
    let files = [
        "t/a.csv",
        "t/x/a.csv",
        "t/_y/a.csv",
        "t/_y/_temporary/a.csv",
        "t/_y/_y/a.csv",
        "u/a.csv",
        "u/_k=1.csv",
        "u/_k=2/a.csv",
    ];
    for (position, key) in files.iter().enumerate() {
        let n = 1 << position;
        server.python(&format!(r"put('{key}', b'n\n{n}\n')"));
        let path = cluster.path(key);
        std::fs::create_dir_all(Path::new(&path).parent().unwrap()).unwrap();
        std::fs::write(path, format!("n\n{n}\n")).unwrap();
    }
    for (glob, sum) in [
        ("t/*", "3"),
        ("t/*/", "2"),
        ("t/**/*.csv", "3"),
        ("t/_y", "4"),
        ("t/_*", "4"),
        ("t/_*/*", "4"),
        ("t/_y/**/*.csv", "4"),
        ("t/_y/_t*", "8"),
        ("u", "160"),
        ("u/*", "160"),
        ("u/**", "160"),
        ("u/**/*.csv", "160"),
        ("u/*.csv", "32"),
        ("u/_*.csv", "64"),
        ("u/_k=1.csv", "64"),
    ] {
        for table in
            [format!("t=s3://lake/{glob}"), format!("t={}", Path::new(&cluster.path(glob)).display())]
        {
            assert_eq!(answer(&cluster, "SELECT sum(n) FROM t", &["--table", &table]).0, [sum], "{table}");
        }
    }
}

#[test]
fn a_wildcard_does_not_leave_out_a_column_that_the_schema_lacks() {
    let server = Server::start();
    let script = r#"
pq.write_table(pa.table({'n': [1], 'm': [1]}), 'a'); pq.write_table(pa.table({'N': [1], 'm': [1], 'late': [2]}), 'b')
put('parquet/a.parquet', open('a', 'rb').read()); put('parquet/b.parquet', open('b', 'rb').read())
put('csv/a.csv', b'n,m\n1,1\n'); put('csv/b.csv', b'N,m,late\n1,1,2\n')
put('json/a.json', b'{"n": 1, "m": 1}\n' * 50000 + b'{"N": 1, "m": 1, "late": 2}')
put('same/a.json', b'{"n": 1, "m": {"x": 1}}'); put('same/b.json', b'{"N": 1, "m": {"y": 1}, "late": null}')
"#;
    server.python(script);
    let cluster = server.cluster(1);
    let distinct = "SELECT count(*) FROM (SELECT DISTINCT * FROM t)";
    for (folder, remedy) in
        [("parquet", "schema_files=all"), ("csv", "schema_files=all"), ("json", "types=late:INT")]
    {
        let sample = if folder == "json" { "&sample_rows=1000" } else { "" };
        let path = format!("s3://lake/{folder}#schema_files=1{sample}");
        let table = format!("t={path}");
        for sql in [
            distinct,
            "SELECT DISTINCT t.* EXCEPT (m) FROM t",
            "SELECT *, row_number() OVER () FROM t",
            "SELECT count(*) FROM t NATURAL JOIN (SELECT 1 AS n, 3 AS late)",
            "SELECT (SELECT count(*) FROM (SELECT DISTINCT * FROM t WHERE n = k LIMIT 5)) FROM (SELECT 1 AS k)",
            "SELECT * FROM t WHERE (SELECT max(n) FROM t) > 0",
        ] {
            cluster.run(&["run", sql, "--table", &table]).ended_with(1, "column \"late\"");
        }
        cluster.run(&["table", "put", "copy", &path]).ended_with(1, "column \"late\"");
        for sql in [
            "SELECT max(n * m) FROM t",
            "SELECT max(n) FROM (SELECT * FROM t)",
            "WITH u AS (SELECT * FROM t) SELECT max(n * m) FROM u",
            "SELECT * FROM (SELECT max(n) FROM t GROUP BY m)",
            "SELECT n * m FROM (SELECT * FROM t) ORDER BY 1 LIMIT 1",
            "SELECT n FROM (SELECT DISTINCT ON (n) * FROM t)",
            "SELECT k FROM (SELECT 1 AS k) WHERE EXISTS (SELECT * FROM t WHERE n = k)",
            "SELECT k FROM (SELECT 1 AS k) WHERE EXISTS (SELECT * FROM t WHERE n = k OFFSET 1)",
        ] {
            assert_eq!(answer(&cluster, sql, &["--table", &table]).0, ["1"], "{folder}: {sql}");
        }
        assert_eq!(
            answer(&cluster, distinct, &["--table", &format!("t=s3://lake/{folder}#{remedy}")]).0,
            ["2"]
        );
    }
    assert_eq!(
        answer(&cluster, distinct, &["--table", "t=s3://lake/same#schema_files=1&types=m:VARCHAR"]).0,
        ["2"]
    );
}

#[test]
fn a_folder_above_a_table_needs_no_continuation_token() {
    let server = Server::start();
    server.python(&format!("{PRELUDE}\nput('large/t/a.parquet', row)"));
    let cluster = server.cluster(1);
    let truncated = "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>";
    server.proxy.set(move |head| {
        let is_above = head.split(['?', '&', ' ']).any(|parameter| parameter == "prefix=large%2F");
        if is_above { Fault::Respond("200 OK", truncated.into()) } else { Fault::None }
    });
    assert_eq!(answer(&cluster, COUNT, &["--table", "t=s3://lake/large/t"]).0, ["1"]);
}

#[test]
fn a_listing_that_ends_early_is_not_taken_as_whole() {
    let server = Server::start();
    server.python(&format!(
        "{PRELUDE}\nfor n in range(1001): pathlib.Path(f'buckets/lake/{{n}}.parquet').write_bytes(row)"
    ));
    let cluster = server.cluster(1);
    let table = ["--table", "t=s3://lake/*.parquet#schema_files=1"];
    let has_failed = AtomicBool::new(false);
    server.proxy.set(move |head| {
        match head.contains("continuation-token=") && !has_failed.swap(true, Ordering::Relaxed) {
            true => Fault::error("200 OK", "InternalError"),
            false => Fault::None,
        }
    });
    assert_eq!(answer(&cluster, COUNT, &table).0, ["1001"]);

    let truncated = "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>";
    server.proxy.set(move |head| match head.contains("continuation-token=") {
        true => Fault::Respond("200 OK", truncated.into()),
        false => Fault::None,
    });
    cluster.run(&[&["run", COUNT], &table[..]].concat()).ended_with(1, "no continuation token");
}
