//! What becomes of each of Spark's settings. One that is not known to leave every answer as it is, is refused.

use tidewater_types::Failure;

pub const ANSI: &str = "spark.sql.ansi.enabled";
pub const TIME_ZONE: &str = "spark.sql.session.timeZone";
pub const OVERWRITE_MODE: &str = "spark.sql.sources.partitionOverwriteMode";
pub const HIVE_DYNAMIC_MODE: &str = "hive.exec.dynamic.partition.mode";

/// These may have only the listed values, in any case. The first is the default.
const LIMITED: [(&str, &[&str]); 12] = [
    (ANSI, &["true", "false"]),
    (OVERWRITE_MODE, &["static", "dynamic"]),
    ("spark.sql.caseSensitive", &["false"]),
    ("spark.sql.decimalOperations.allowPrecisionLoss", &["true"]),
    ("spark.sql.groupByAliases", &["true"]),
    ("spark.sql.groupByOrdinal", &["true"]),
    ("spark.sql.legacy.timeParserPolicy", &["corrected", "exception"]),
    ("spark.sql.mapKeyDedupPolicy", &["exception"]),
    ("spark.sql.orderByOrdinal", &["true"]),
    ("spark.sql.parser.escapedStringLiterals", &["false"]),
    ("spark.sql.storeAssignmentPolicy", &["ansi"]),
    ("spark.sql.variable.substitute", &["true"]),
];

/// A name that starts in another way is a variable.
const ENGINES: &str =
    "spark. hive. mapred. mapreduce. parquet. orc. avro. fs. dfs. io. tez. yarn. iceberg. delta.";

/// The starts of the settings that only tune an engine, or the size and the compression of a table's files.
const IGNORED: &str = "spark.app. spark.broadcast. spark.cores. spark.databricks.delta.autoCompact. \
    spark.databricks.delta.optimizeWrite. spark.databricks.io.cache. spark.default.parallelism spark.driver. \
    spark.dynamicAllocation. spark.eventLog. spark.executor. spark.io. spark.kryo spark.locality. spark.memory. \
    spark.network. spark.reducer. spark.scheduler. spark.serializer spark.shuffle. spark.speculation spark.task. spark.ui. \
    spark.yarn. spark.sql.adaptive. spark.sql.autoBroadcastJoinThreshold spark.sql.broadcastTimeout spark.sql.cbo. \
    spark.sql.codegen. spark.sql.crossJoin.enabled spark.sql.csv.compression spark.sql.execution.arrow. \
    spark.sql.files.max spark.sql.files.minPartitionNum spark.sql.files.openCostInBytes \
    spark.sql.iceberg.advisory-partition-size spark.sql.iceberg.distribution-mode spark.sql.inMemoryColumnarStorage. \
    spark.sql.join.preferSortMergeJoin spark.sql.optimizer.dynamicPartitionPruning. spark.sql.optimizer.runtime. \
    spark.sql.parquet.compression.codec spark.sql.parquet.enableVectorizedReader spark.sql.parquet.filterPushdown \
    spark.sql.shuffle.partitions spark.sql.sources.compression.codec spark.sql.statistics. \
    hive.auto.convert. hive.cbo. hive.exec.compress. hive.exec.dynamic.partition hive.exec.max. hive.exec.parallel \
    hive.exec.reducers. hive.execution.engine hive.groupby.skewindata hive.map.aggr hive.mapred.mode hive.merge. \
    hive.optimize. hive.vectorized. mapred.job. mapred.reduce.tasks mapreduce.job. mapreduce.map. mapreduce.reduce. \
    parquet.block.size parquet.compression";

/// The ends of the names of the ignored settings whose values may have spaces.
const WITH_FREE_TEXT: [&str; 5] = ["name", "options", "opts", "description", "tags"];

fn starts_with_any(name: &str, list: &str) -> bool {
    list.split_whitespace().any(|it| name.starts_with(it))
}

fn is_ignored(name: &str) -> bool {
    starts_with_any(name.strip_prefix("spark.hadoop.").unwrap_or(name), IGNORED)
}

/// Whether the new value could change what a statement does.
pub fn is_change(name: &str, old: Option<&String>, new: &str) -> bool {
    match LIMITED.iter().find(|it| it.0 == name) {
        Some((_, values)) => !new.eq_ignore_ascii_case(old.map_or(values[0], String::as_str)),
        None => !is_ignored(name) && old.is_none_or(|old| old != new),
    }
}

/// Spark's names for its settings have one spelling. So RESET of another would leave the setting as it is.
pub fn check_name(name: &str) -> Result<(), Failure> {
    let is_other_spelling = |known: &&str| *known != name && known.eq_ignore_ascii_case(name);
    match LIMITED.iter().map(|it| it.0).chain([TIME_ZONE]).find(is_other_spelling) {
        Some(known) => Err(Failure::invalid(format!("the setting {name} is spelled {known}"))),
        None => Ok(()),
    }
}

pub fn check(name: &str, value: &str) -> Result<(), Failure> {
    check_name(name)?;
    let is_free_text = WITH_FREE_TEXT.iter().any(|end| name.to_lowercase().ends_with(end));
    match LIMITED.iter().find(|it| it.0 == name) {
        Some((_, values)) if values.contains(&&*value.to_lowercase()) => Ok(()),
        Some((_, values)) => Err(Failure::invalid(format!("{name} can only be {}", values.join(" or ")))),
        None if name == TIME_ZONE || !starts_with_any(&name.to_lowercase(), ENGINES) => Ok(()),
        None if is_ignored(name) && !is_free_text && value.contains(char::is_whitespace) => {
            Err(Failure::invalid(format!("{name} takes one word, and not {value:.40}")))
        }
        None if is_ignored(name) => Ok(()),
        None => Err(Failure::invalid(format!(
            "the setting {name} is not supported, and it could change an answer"
        ))),
    }
}
