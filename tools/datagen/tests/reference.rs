//! Checks that the generated data has the documented shape, and that the reference answer agrees with DuckDB.

use std::fs::File;
use std::path::Path;
use std::process::Command;

use arrow::array::{AsArray, RecordBatch};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use tidewater_datagen::{DatasetSpec, ROLLUP, RealisticTable, ResultDigest};

/// Runs a query over a dataset's files in DuckDB.
fn duckdb(dataset: &DatasetSpec, query: &str) -> Vec<RecordBatch> {
    let folder = tempfile::tempdir().unwrap();
    for file in 0..dataset.files() {
        dataset
            .write_file(file, File::create(folder.path().join(format!("scans-{file}.parquet"))).unwrap())
            .unwrap();
    }
    query_folder(folder.path(), query)
}

fn query_folder(folder: &Path, query: &str) -> Vec<RecordBatch> {
    // DuckDB would write a 128-bit sum as a float.
    let query = query.replace("sum(weight_g) ", "sum(weight_g)::BIGINT ");
    let script = format!(
        "CREATE VIEW scans AS FROM read_parquet('scans-*', filename = true); COPY ({query}) TO 'out.parquet'"
    );
    let python = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/venv/bin/python");
    let arguments = ["-c", "import duckdb, sys; duckdb.execute(sys.argv[1])", &script];
    let status = Command::new(python).args(arguments).current_dir(folder).status();
    assert!(status.expect("no Python with DuckDB: run the tests with `cargo xtask test`").success());
    let reader = ParquetRecordBatchReaderBuilder::try_new(File::open(folder.join("out.parquet")).unwrap());
    reader.unwrap().build().unwrap().map(Result::unwrap).collect()
}

fn digest(batches: &[RecordBatch]) -> ResultDigest {
    batches.iter().map(|batch| ResultDigest::of_batch(batch).unwrap()).sum()
}

#[test]
fn the_reference_agrees_with_duckdb() {
    // The largest has enough customers to need the locks, and enough shipments for two threads.
    for (seed, rows, rows_per_file) in
        [(1, 5, 2), (2, 15, 4), (3, 100_003, 30_000), (4, 8_400_001, 4_000_000)]
    {
        let dataset = DatasetSpec { rows_per_file, ..DatasetSpec::new(seed, rows) };
        assert_eq!(digest(&duckdb(&dataset, ROLLUP)), dataset.reference(), "{dataset:?}");
    }
    assert_eq!(DatasetSpec::new(1, 0).reference(), ResultDigest::default());
}

#[test]
fn a_digest_notices_one_cent_and_one_row_too_many() {
    let dataset = DatasetSpec::new(1, 10_000);
    let cent_more = ROLLUP.replace("sum(charge)", "sum(charge) + if(depot = 'HUB-MEM', 0.01, 0)");
    assert_ne!(digest(&duckdb(&dataset, &cent_more)).hash, dataset.reference().hash);
    let mut rows = duckdb(&dataset, ROLLUP);
    rows.push(rows[0].slice(0, 1));
    assert_ne!(digest(&rows).hash, dataset.reference().hash);
}

#[test]
fn a_dataset_has_a_hot_hub_and_each_shipment_in_eight_files() {
    let dataset = DatasetSpec { rows_per_file: 100_000, ..DatasetSpec::new(7, 800_000) };
    let facts = "SELECT abs(avg((depot = 'HUB-MEM')::INT) - 0.3) < 0.01, abs(avg((route_id IS NULL)::INT) - 0.02) < 0.002,
        count(DISTINCT depot) = 2001, count(DISTINCT shipment_id) = 100000,
        count(DISTINCT (shipment_id, filename)) = 800000 FROM scans";
    let facts = duckdb(&dataset, facts);
    assert!(facts[0].columns().iter().all(|fact| fact.as_boolean().value(0)), "{facts:?}");
}

#[test]
fn a_file_is_deterministic_and_has_the_usual_bytes_per_row() {
    let dataset = DatasetSpec { rows_per_file: 500_000, ..DatasetSpec::new(1, 38_400_000_000) };
    let [one, other] = [(); 2].map(|()| dataset.write_file(70_000, Vec::new()).unwrap());
    assert!(one == other);
    assert!((25 * 500_000..=32 * 500_000).contains(&one.len()), "{} bytes", one.len());
}

#[test]
fn realistic_scans_have_the_documented_irregularities_and_join_their_other_tables() {
    let dataset = DatasetSpec { rows_per_file: 200_000, ..DatasetSpec::new(7, 2_000_000) };
    let folder = tempfile::tempdir().unwrap();
    for table in RealisticTable::ALL {
        for file in 0..table.files(&dataset) {
            let out = File::create(folder.path().join(format!("{}-{file}.parquet", table.name()))).unwrap();
            table.write_file(&dataset, file, out).unwrap();
        }
    }
    let facts = "SELECT count(*) = 2000000, abs(avg((depot = 'HUB-MEM')::INT) - 0.3) < 0.03,
        abs(avg((s.shipment_id IS NULL)::INT) - 0.05) < 0.002, abs(count_if(s.shipment_id = 0) / 2e6 - 0.05) < 0.002,
        abs(count(DISTINCT scan_id) / 2e6 - 0.97) < 0.002, count(DISTINCT received_at) = count(*),
        count(DISTINCT (scan_id, s.shipment_id, scanned_at, payload)) = count(DISTINCT scan_id),
        bool_and(scanned_at < received_at), max(received_at - scanned_at) > INTERVAL 2 DAY,
        bool_and(day = scanned_at::DATE), count(h.shipment_id) = count_if(s.shipment_id > 0)
        FROM scans s JOIN 'depots-*.parquet' USING (depot)
        LEFT JOIN 'shipments-*.parquet' h ON s.shipment_id = h.shipment_id";
    let facts = query_folder(folder.path(), facts);
    assert!(facts[0].columns().iter().all(|fact| fact.as_boolean().value(0)), "{facts:?}");
}
