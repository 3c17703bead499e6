//! Parquet from PySpark goes in, and PySpark reads the result. The checks are in `spark.py`.

use crate::common::{Cluster, Running, check_workers};

#[test]
fn spark_gets_its_own_answers_and_types_back() {
    let cluster = Cluster::start(2);
    Running::start(&mut cluster.python("storage", "import spark")).wait_for_comparisons().succeeded();
    check_workers(&cluster);
}
