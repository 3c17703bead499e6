//! Reads files that DuckDB and pyarrow wrote, and compares the results with DuckDB's.

use std::fs;

use crate::check_workers;
use crate::common::{Cluster, duckdb, python};

/// Runs `sql` over the files of a glob, here and in DuckDB. The answer stays in the folder `out`.
#[track_caller]
fn check(cluster: &Cluster, files: &str, sql: &str) {
    check_with_options(cluster, files, sql, &[]);
}

#[track_caller]
fn check_with_options(cluster: &Cluster, files: &str, sql: &str, options: &[&str]) {
    let (files, out) = (cluster.path(files), cluster.path("out"));
    let _ = fs::remove_dir_all(&out);
    let table = format!("t={files}");
    cluster.run(&[&["run", sql, "--table", &table, "--output", &out], options].concat()).succeeded();
    let counts = duckdb(&format!(
        "CREATE VIEW t AS FROM '{files}'; CREATE TABLE want AS {sql}; CREATE TABLE got AS FROM '{out}/*.parquet';
         SELECT (SELECT count(*) > 0 FROM want), (SELECT count(*) FROM (FROM want EXCEPT ALL FROM got)),
                (SELECT count(*) FROM (FROM got EXCEPT ALL FROM want))"
    ));
    assert_eq!(counts, ["True,0,0"], "any rows, rows missing and rows too many, for {sql} over {files}");
    check_workers(cluster);
}

/// Runs a script in a new folder, with `rows(n)` giving a pyarrow table of every type.
fn write(cluster: &Cluster, folder: &str, script: &str) {
    let prelude = r#"
import duckdb, os, sys, pyarrow as pa, pyarrow.parquet as pq
os.makedirs(sys.argv[1]); os.chdir(sys.argv[1])
def every_type(n): return f"""SELECT nullif(i % 7, 3) = 1 AS flag, (i % 200 - 100)::TINYINT AS tiny,
    nullif(i % 50, 9)::INT AS small, hash(i) AS huge, i * i - 5 AS big, (i / 8)::FLOAT AS single, i / 3 AS wide,
    (i / 100)::DECIMAL(9, 2) AS cents, (i * 0.125)::DECIMAL(18, 3) AS money, (-i * 1e20)::DECIMAL(38, 4) AS vast,
    nullif('é' || i % 30, 'é4') AS word, md5(i::VARCHAR) AS name, unhex(md5((i % 9)::VARCHAR)) AS raw,
    DATE '1969-12-01' + (i % 900)::INT AS day, TIME '00:00:00' + to_seconds(i) AS clock,
    TIMESTAMP '1600-01-01' + to_microseconds(i * 987654321987) AS moment FROM range({n}) AS t(i)"""
def rows(n): return duckdb.sql(every_type(n)).to_arrow_table()
"#;
    python(&format!("{prelude}\n{script}"), &[&cluster.path(folder)]);
}

/// This query checks that every value of every row survives, and so does the number of its duplicates.
const EVERY_VALUE: &str = "SELECT flag, tiny, small, huge, big, single, wide, cents, money, vast, word, name, raw, \
    day, clock, moment, count(*) AS copies FROM t \
    GROUP BY flag, tiny, small, huge, big, single, wide, cents, money, vast, word, name, raw, day, clock, moment";

#[test]
fn every_codec_and_encoding_goes_in_and_every_type_comes_out_intact() {
    let cluster = Cluster::start(3);
    let script = r#"
table = rows(30000)
for codec in ['none', 'snappy', 'gzip', 'brotli', 'zstd', 'lz4']:
    for version in ['1.0', '2.0']:
        pq.write_table(table, f'{codec}-{version}.parquet', compression=codec, data_page_version=version,
                       write_page_checksum=True, write_page_index=True, row_group_size=11000)
    for version in ['V1', 'V2']:
        duckdb.sql(f"""COPY ({every_type(30000)}) TO 'duckdb-{codec}-{version}.parquet'
                       (COMPRESSION {codec.replace('none', 'uncompressed')}, PARQUET_VERSION {version})""")
encodings = dict(flag='RLE', small='DELTA_BINARY_PACKED', huge='DELTA_BINARY_PACKED', big='BYTE_STREAM_SPLIT',
                 single='BYTE_STREAM_SPLIT', wide='BYTE_STREAM_SPLIT', word='DELTA_LENGTH_BYTE_ARRAY',
                 name='DELTA_BYTE_ARRAY', vast='DELTA_BYTE_ARRAY')
pq.write_table(table, 'encodings.parquet', use_dictionary=False, column_encoding=encodings)
pq.write_table(table, 'spark.parquet', use_deprecated_int96_timestamps=True, store_decimal_as_integer=True)
"#;
    write(&cluster, "in", script);
    check(&cluster, "in/*.parquet", EVERY_VALUE);

    let (input, out) = (cluster.path("in/none-1.0.parquet"), cluster.path("out"));
    let types =
        |path: &str| duckdb(&format!("SELECT column_name, column_type FROM (DESCRIBE FROM '{path}')"));
    assert_eq!(types(&format!("{out}/*.parquet"))[..16], types(&input));
    let script = "import sys, pyarrow.parquet as pq\n\
        want, got = (pq.read_table(path).sort_by('big') for path in sys.argv[1:])\n\
        print(got.drop_columns('copies').equals(want))";
    assert_eq!(python(script, &[&input, &out]), "True\n");
}

#[test]
fn a_row_group_and_its_pages_may_be_larger_than_the_cap() {
    let cluster = Cluster::start(2);
    // DuckDB writes the names as one page of 94 MB, and the codes with a dictionary of 11 MB.
    let script = r#"
query = """SELECT i % 1000 AS k, hash(i) >> 1 AS n, md5(i::VARCHAR) AS name, md5((i % 300000)::VARCHAR) AS code,
           nullif(hash(i) % 3, 0) AS sparse FROM range(2600000) AS t(i)"""
for codec in ['snappy', 'zstd']:
    duckdb.sql(f"COPY ({query}) TO 'duckdb-{codec}.parquet' (ROW_GROUP_SIZE 10000000, COMPRESSION {codec})")
pq.write_table(pq.read_table('duckdb-snappy.parquet'), 'pyarrow.parquet', row_group_size=10000000)
for name in os.listdir():
    assert pq.read_metadata(name).row_group(0).total_byte_size > 128 << 20
"#;
    write(&cluster, "in", script);
    check(
        &cluster,
        "in/*.parquet",
        "SELECT k, max(n), min(name), max(code), count(sparse) FROM t GROUP BY k",
    );
}

#[test]
fn large_pages_of_lz4_and_of_high_zstd_levels_are_read_within_the_cap() {
    let cluster = Cluster::start(2);
    // The names are one page of 25 MB, and the codes' dictionaries compete with zstd's window of 4 MiB.
    let script = r#"
codes = ', '.join(f'md5((i % {20000 + c})::VARCHAR) AS code{c}' for c in range(6))
query = f"SELECT i % 1000 AS k, {codes}, md5(i::VARCHAR) AS name FROM range(700000) AS t(i)"
for name, codec in [('lz4', 'lz4'), ('zstd', 'zstd, COMPRESSION_LEVEL 9')]:
    duckdb.sql(f"COPY ({query}) TO '{name}.parquet' (ROW_GROUP_SIZE 10000000, COMPRESSION {codec})")
"#;
    write(&cluster, "in", script);
    let codes: Vec<_> = (0..6).map(|column| format!("max(code{column})")).collect();
    for file in ["in/lz4.parquet", "in/zstd.parquet"] {
        check(&cluster, file, &format!("SELECT k, {}, min(name) FROM t GROUP BY k", codes.join(", ")));
    }
}

#[test]
fn many_columns_may_each_have_a_full_dictionary() {
    let cluster = Cluster::start(2);
    let script = r#"
columns = ', '.join(f'hash(i, {c}) >> 1 AS c{c}' for c in range(40))
duckdb.sql(f"COPY (SELECT {columns} FROM range(150000) AS t(i)) TO 'duckdb.parquet' (COMPRESSION zstd)")
pq.write_table(pq.read_table('duckdb.parquet'), 'pyarrow.parquet')
"#;
    write(&cluster, "in", script);
    let each: Vec<_> = (0..40).map(|column| format!("max(c{column})")).collect();
    check(&cluster, "in/*.parquet", &format!("SELECT {} FROM t", each.join(", ")));
}

#[test]
fn a_footer_may_be_larger_than_a_worker_could_decode() {
    let cluster = Cluster::start(2);
    let script = r#"
table = pa.table({f'c{c}': range(c, c + 1000) for c in range(500)})
pq.write_table(table, 'wide.parquet', row_group_size=2, compression='none')
assert pq.read_metadata('wide.parquet').serialized_size > 20 << 20
"#;
    write(&cluster, "in", script);
    check(&cluster, "in/wide.parquet", "SELECT c0 % 3, sum(c499), count(*) FROM t GROUP BY 1");
}

#[test]
fn thousands_of_tiny_files_are_read_from_a_path_and_from_a_table() {
    let cluster = Cluster::start(3);
    let script = r#"
for n in range(3000):
    keys = [n * row % 17 for row in range(n % 5)]
    pq.write_table(pa.table({'k': pa.array(keys, pa.int64()), 'v': pa.array([n] * len(keys), pa.int64())}), f'{n}.parquet')
    with open(f'{n}.csv', 'w') as file:
        file.write('k,v\n' + ''.join(f'{key},{n}\n' for key in keys + [99]))
"#;
    write(&cluster, "in", script);
    let sql = "SELECT k, count(*) AS n, count(DISTINCT v) AS d FROM t GROUP BY k";
    for files in ["in/*.parquet", "in/*.csv"] {
        check(&cluster, files, sql);
        let (ordered, files) = (format!("{sql} ORDER BY k"), cluster.path(files));
        cluster.run(&["table", "put", "t", &files]).succeeded();
        let from_path = cluster.run(&["run", &ordered, "--table", &format!("t={files}")]).succeeded().stdout;
        assert_eq!(cluster.run(&["run", &ordered]).succeeded().stdout, from_path);
    }
}

#[test]
fn one_huge_csv_is_split_between_records_though_its_quotes_hold_lines_that_look_like_them() {
    let cluster = Cluster::start(3);
    let script = r#"
duckdb.sql("""COPY (SELECT i % 100 AS k, repeat(chr(10) || '7,"x",1,2027-01-01,true', (i % 5)::INT) || i AS note,
    nullif(i % 1000, 7) / 4 AS x, DATE '2027-01-01' + (i % 300)::INT AS day, i % 3 = 0 AS flag
    FROM range(1800000) AS t(i)) TO 'huge.csv'""")
assert os.path.getsize('huge.csv') > 128 << 20
"#;
    write(&cluster, "in", script);
    let sql =
        "SELECT k, flag, count(*), count(DISTINCT note), max(note), sum(x), min(day) FROM t GROUP BY k, flag";
    check(&cluster, "in/huge.csv", sql);
}

#[test]
fn compressed_text_and_json_lines_give_the_answer_of_the_same_rows_in_parquet() {
    let cluster = Cluster::start(2);
    let script = r#"
rows = duckdb.sql(f"SELECT flag, small, big, cents, word, day, moment FROM ({every_type(200000)})")
rows.write_parquet('all.parquet')
for name, options in [('a.csv.gz', 'COMPRESSION gzip'), ('a.tsv.zst', "COMPRESSION zstd, DELIMITER '\t'"),
                      ('a.jsonl', 'FORMAT json'), ('a.json.gz', 'FORMAT json, COMPRESSION gzip'),
                      ('bare.txt', "FORMAT csv, HEADER false, DELIMITER '|', NULL 'NA'")]:
    duckdb.sql(f"COPY rows TO '{name}' ({options})")
# The frame's header asks for the 4 MiB window of zstd's levels 9 to 16.
with open('a.tsv.zst', 'r+b') as file:
    assert file.read(5)[4] & 0x20 == 0
    file.write(bytes([(22 - 10) << 3]))
"#;
    write(&cluster, "in", script);
    let sql = "SELECT flag, word, count(small), sum(big), max(cents)::DECIMAL(9, 2), min(day), max(moment) FROM t \
        GROUP BY 1, 2 ORDER BY 1, 2";
    let run =
        |flags: &[&str]| cluster.run(&[&["run", sql, "--format", "csv"], flags].concat()).succeeded().stdout;
    let from_path =
        |name: &str| run(&["--table", &format!("t={}", cluster.path(name)), "--split-size", "1MiB"]);
    let expected = from_path("in/all.parquet");
    let bare = "in/bare.txt#null=NA&columns=flag,small,big,cents:DECIMAL(9,2),word,day,moment";
    for name in ["in/a.csv.gz", "in/a.tsv.zst", "in/a.jsonl", "in/a.json.gz", bare] {
        assert_eq!(from_path(name), expected, "{name}");
        cluster.run(&["table", "put", "t", &cluster.path(name)]).succeeded();
        assert_eq!(run(&[]), expected, "{name}");
    }
    check_workers(&cluster);
}

#[test]
fn a_schema_that_changes_between_files_gives_the_answer_of_union_by_name() {
    let cluster = Cluster::start(2);
    let script = r#"
for name, columns in [('a', 'i::INT AS n, (i / 100)::DECIMAL(9, 2) AS price, i AS unused'),
                      ('b', "'x' || i % 3 AS added, i << 33 AS n, (i / 8)::DECIMAL(20, 3) AS price, 'x' AS unused")]:
    duckdb.sql(f"COPY (SELECT {columns} FROM range(300000) t(i)) TO '{name}.parquet'")
"#;
    write(&cluster, "in", script);
    let sql = "SELECT coalesce(added, '-'), sum(n), sum(price) FROM t WHERE n > 250000 GROUP BY 1 ORDER BY 1";
    let files = cluster.path("in/*.parquet");
    let table = format!("t={files}");
    let answer = cluster.run(&["run", sql, "--table", &table, "--format", "csv"]).succeeded().stdout;
    let expected =
        duckdb(&format!("CREATE VIEW t AS FROM read_parquet('{files}', union_by_name = true); {sql}"));
    assert_eq!(Vec::from_iter(answer.lines().skip(1)), expected);
    cluster
        .run(&["run", "SELECT max(unused) FROM t", "--table", &table])
        .ended_with(1, "a.parquet, but Utf8 in");
    cluster.run(&["table", "put", "t", &files]).ended_with(1, "disagree");
}

#[test]
fn strings_of_a_megabyte_are_keys_and_values() {
    let cluster = Cluster::start(2);
    let script = r#"
table = duckdb.sql("SELECT i % 3 AS k, repeat(md5((i % 40)::VARCHAR), 32000) AS text FROM range(120) AS t(i)").to_arrow_table()
pq.write_table(table, 'dictionary.parquet')
pq.write_table(table, 'plain.parquet', use_dictionary=False)
"#;
    write(&cluster, "in", script);
    check(&cluster, "in/*.parquet", "SELECT text, count(*) FROM t GROUP BY text");
    check(&cluster, "in/*.parquet", "SELECT k, max(text), count(DISTINCT text) FROM t GROUP BY k");
    // A merge puts all copies of a value into one block, which can be larger than the reducer's buffer.
    let sql = "SELECT k, max(text), count(DISTINCT text) FROM t GROUP BY k";
    check_with_options(&cluster, "in/*.parquet", sql, &["--merge-on-reducers", "true"]);
}

#[test]
fn an_empty_input_gives_the_answer_that_sql_does() {
    let cluster = Cluster::start(2);
    let script = "pq.write_table(rows(0), 'none.parquet'); open('none.csv', 'w').write('word,big\\n'); os.mkdir('nothing')";
    write(&cluster, "in", script);
    let run = |name: &str, sql: &str| {
        let table = format!("t={}", cluster.path(&format!("in/{name}")));
        cluster.run(&["run", sql, "--table", &table, "--format", "csv"]).succeeded().stdout
    };
    for name in ["none.parquet", "none.csv"] {
        assert_eq!(
            run(name, "SELECT count(*) AS n, count(DISTINCT word) AS d, max(big) AS m FROM t"),
            "n,d,m\n0,0,\n"
        );
        assert_eq!(run(name, "SELECT word, count(*) AS n FROM t GROUP BY word"), "word,n\n");
        assert_eq!(run(name, "SELECT word, count(*) AS n FROM t GROUP BY ROLLUP (word)"), "word,n\n,0\n");
    }
    assert_eq!(run("nothing", "SELECT count(*) AS n FROM t"), "n\n0\n");
}
