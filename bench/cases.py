"""Defines the benchmark's cases. Each has an input, a query, a cluster, and the other engines that are timed on it."""

from dataclasses import dataclass

import data
import queries
from queries import Query
from wide import WideScans

SCAN_ONLY, DUCKDB, DUCKDB_EQUAL, SPARK = "scan-only", "duckdb", "duckdb-equal", "spark"
CLICKHOUSE = "clickhouse"
DATAFUSION = "datafusion"
FOLDER, S3 = "folder", "s3"
PEERS = (SCAN_ONLY, DUCKDB, DUCKDB_EQUAL, SPARK, CLICKHOUSE, DATAFUSION)


@dataclass(frozen=True)
class Case:
    name: str
    title: str
    input: data.Scans | data.RealisticScans | data.Lineitem | WideScans = data.SCANS
    query: Query = queries.ROLLUP
    peers: tuple[str, ...] = ()
    workers: int = 8
    cores: int = 8
    memory_mib: int = 64
    # One worker is lost at this fraction of the median time of CLEAN_NIGHT.
    lose_at: float | None = None
    # The result is exported to a FOLDER or to S3, and not saved as a table. With S3, the input is read from there too.
    export: str | None = None


def workload(name, title, peers=(), **fields):
    return Case(name, title, peers=(*peers, DUCKDB, DUCKDB_EQUAL), **fields)


def wide_workload(name, title, query, partitions=None):
    return Case(name, title, WideScans(partitions), query, peers=(DUCKDB, CLICKHOUSE, DATAFUSION))


ROLLUP = Case("rollup", "The rollup, 8 workers of 64 MiB", peers=PEERS)
TWO_WORKERS = Case("two-workers", "The rollup, 2 workers on 2 cores", workers=2, cores=2)
NO_HUB = Case("no-hub", "The rollup with no hub", input=data.Scans(hub=0))
OUTLIERS = [
    Case("no-outliers", "The rollup, in files that DuckDB wrote", input=data.NO_OUTLIERS),
    Case("outliers", "The same with an outlier in one row of 1,000", input=data.OUTLIERS),
]
LARGE = [
    Case(f"large-{cores}", f"One worker of 16 GiB on {cores} cores", workers=1, cores=cores, memory_mib=16 << 10)
    for cores in (8, 32)
]
CLEAN_NIGHT = Case("clean-night", "The rollup, 15 workers on 8 cores", workers=15)
BAD_NIGHTS = [
    Case(f"lose-at-{at}", f"One of 15 workers lost at {at:.0%}", workers=15, lose_at=at) for at in (0.3, 0.6, 0.9)
]
# Each pair has the same job on local files and in S3.
STORAGE_PAIRS = [
    [Case(f"{export}-{name}", f"{title}, to {export}", export=export, **size) for export in (FOLDER, S3)]
    for name, title, size in [
        ("small", "8 workers of 64 MiB", {}),
        ("large", "One worker of 16 GiB", {"workers": 1, "memory_mib": 16 << 10}),
    ]
]
STORAGE = [case for pair in STORAGE_PAIRS for case in pair]
FEW_GROUPS = workload("few-groups", "Few groups, no distinct", query=queries.FEW_GROUPS, peers=(SCAN_ONLY,))
WORKLOADS = [
    FEW_GROUPS,
    workload("realistic", "The rollup on realistic scans", input=data.RealisticScans()),
    workload(
        "realistic-tracking", "The same with string ids", input=data.RealisticScans(), query=queries.rollup("tracking")
    ),
    workload("several-distinct", "Several distinct columns", query=queries.SEVERAL_DISTINCT),
    workload("near-unique", "Near-unique groups", query=queries.NEAR_UNIQUE),
    workload("tracking", "String tracking numbers", input=data.TRACKING_NUMBERS),
    workload("hot-value", "One distinct value in a fifth of rows", input=data.HOT_VALUE),
    workload("few-values", "A distinct column with few values", input=data.FEW_VALUES, query=queries.rollup("service")),
    workload("late-hub", "A hub that appears late", input=data.LATE_HUB),
    workload("hot-nulls", "Hot NULLs", input=data.HOT_NULLS),
    workload("sorted", "Input sorted by key", input=data.Scans(sorted_by="customer_id")),
    workload("tpch-q1", "TPC-H Q1", input=data.Lineitem(), query=queries.TPCH_Q1),
]
UUID_ROLLUP = wide_workload("uuid-rollup", "The rollup with UUID ids and string keys", queries.UUID_ROLLUP)
WIDE = [
    UUID_ROLLUP,
    wide_workload("double-sums", "Four sums of doubles for millions of groups", queries.DOUBLE_SUMS),
    wide_workload("pivot", "A pivot of sum(CASE ...) over doubles", queries.PIVOT),
    wide_workload("time-filter", "A narrow time filter on INT96", queries.TIME_FILTER),
    wide_workload("per-shipment", "One row per shipment, with min and max of strings", queries.PER_SHIPMENT),
    wide_workload("top-strings", "The top 1,000 of 10 million string groups", queries.TOP_STRINGS),
    wide_workload("small-partitions", "A thousand small Hive partitions", queries.SMALL_PARTITIONS, partitions=1000),
]

# The cases run in this order. Adjacent cases with the same input share one copy of it.
CASES = {
    case.name: case
    for case in [NO_HUB, ROLLUP, TWO_WORKERS, *LARGE, *STORAGE, CLEAN_NIGHT, *BAD_NIGHTS, *OUTLIERS, *WORKLOADS, *WIDE]
}
GROUPS = {
    "main": [NO_HUB, ROLLUP, TWO_WORKERS],
    "large": LARGE,
    "s3": STORAGE,
    "outlier-pair": OUTLIERS,
    "bad-night": [CLEAN_NIGHT, *BAD_NIGHTS],
    "workloads": WORKLOADS,
    "wide": WIDE,
}


def select(names):
    """Returns the cases that these names of cases and groups select. A bad night also selects its clean night."""
    chosen = {case for name in names for case in GROUPS.get(name) or [CASES[name]]}
    if chosen.intersection(BAD_NIGHTS):
        chosen.add(CLEAN_NIGHT)
    return [case for case in CASES.values() if case in chosen]
