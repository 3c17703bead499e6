//! Parquet from PySpark goes in, and PySpark reads the result. The checks are in `spark.py`.

use std::process::Command;

use crate::common::{Cluster, Running, check_workers, python_path};

#[test]
fn spark_gets_its_own_answers_and_types_back() {
    let cluster = Cluster::start(2);
    let mut spark = Command::new(python_path());
    spark.arg("-B").arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/storage/spark.py"));
    spark.args([env!("CARGO_BIN_EXE_tidewater"), &cluster.folder()]).current_dir(cluster.path(""));
    Running::start(&mut spark).wait().succeeded();
    check_workers(&cluster);
}
