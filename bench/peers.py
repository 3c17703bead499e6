"""What Tidewater is measured against: a bare scan, DuckDB, Spark, ClickHouse and DataFusion.

Each run is a separate process, so that its memory and CPU time are its own and nothing is cached from the previous run.
As with Tidewater's cluster, starting the engine is not timed, and making the result durable is.
"""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import duckdb

import machine
import queries
from results import RunFailed

# Spark gets this much for its heap, and as much again off the heap.
SPARK_MEMORY_MIB = min(32 << 10, machine.MEMORY_MIB // 4)
# journal/benchmark.md lists the other settings that were tried.
SPARK_SETTINGS = {
    "spark.driver.memory": f"{SPARK_MEMORY_MIB}m",
    "spark.driver.extraJavaOptions": f"-XX:+UseParallelGC -XX:+UseTransparentHugePages -Xms{SPARK_MEMORY_MIB}m",
    "spark.memory.offHeap.enabled": "true",
    "spark.memory.offHeap.size": f"{SPARK_MEMORY_MIB}m",
    "spark.sql.shuffle.partitions": "64",
    # The shuffle then takes 76 bytes of disk a row.
    "spark.shuffle.compress": "false",
    "spark.shuffle.checksum.enabled": "false",
    "spark.shuffle.file.buffer": "1m",
    "spark.sql.session.timeZone": "UTC",
    "spark.ui.enabled": "false",
    "spark.ui.showConsoleProgress": "false",
}
# A peer may use any memory up to this. Beyond it, the peer is stopped before the kernel kills something else.
MAX_PEER_MIB = machine.MEMORY_MIB // 2
MEMORY_POLL_S = 0.1
CLICKHOUSE_SETTINGS = {
    # As in standard SQL, `sum(charge) AS charge` does not hide the column.
    "prefer_column_name_to_alias": 1,
    "session_timezone": "UTC",
    # Like the other peers, ClickHouse has no memory limit.
    "max_bytes_ratio_before_external_group_by": 0,
    "output_format_parquet_compression_method": "snappy",
}
DATAFUSION_SETTINGS = {
    "datafusion.execution.parquet.pushdown_filters": "true",
    "datafusion.execution.listing_table_ignore_subdirectory": "false",
}


def run(peer, **job):
    """Calls one of the functions in PEERS in a new process, and returns its measurements."""
    words = [sys.executable, __file__, peer, json.dumps(job, default=str)]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(words, start_new_session=True, **pipes) as process:
        try:
            out, errors = wait_for(peer, process)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)  # Spark's JVM would outlive its parent.
    if process.returncode != 0:
        raise RunFailed("out-of-memory" if "OutOfMemory" in errors else "failed", errors)
    return json.loads(out.splitlines()[-1])


def wait_for(peer, process):
    """Returns what the process printed, unless it takes too long or too much memory."""
    deadline = time.monotonic() + machine.RUN_TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(subprocess.TimeoutExpired):
            return process.communicate(timeout=MEMORY_POLL_S)
        if (machine.peak_mib(process.pid) or 0) > MAX_PEER_MIB:
            raise RunFailed("out-of-memory", f"{peer} took over {MAX_PEER_MIB} MiB")
    raise RunFailed("timed-out", f"{peer} had not ended after {machine.RUN_TIMEOUT_S} s")


def measure(pid, work):
    started, cpu_before = time.monotonic(), machine.cpu_seconds(pid)
    work()
    return {
        "seconds": time.monotonic() - started,
        "cpu_seconds": machine.cpu_seconds(pid) - cpu_before,
        "peak_mib": machine.peak_mib(pid),
    }


def connect(scratch, cores, **config):
    defaults = {"threads": cores, "preserve_insertion_order": False, "temp_directory": f"{scratch}/spill"}
    db = duckdb.connect(config=defaults | config)
    db.execute("SET enable_progress_bar = false")
    db.execute("SET TimeZone = 'UTC'")
    return db


def scan_only(data, scratch, cores):
    db = connect(scratch, cores, enable_external_file_cache=False)
    db.execute(f"CREATE VIEW scans AS FROM '{data}/**/*.parquet'")
    return measure(os.getpid(), lambda: db.execute(queries.SCAN_ONLY).fetchall())


def duckdb_query(parts, table, data, output, scratch, cores, memory_mib=None):
    db = connect(scratch, cores, **({"memory_limit": f"{memory_mib}MiB"} if memory_mib else {}))
    os.mkdir(output)

    def work():
        db.execute(f"CREATE VIEW {table} AS FROM '{data}/**/*.parquet'")
        for number, part in enumerate(parts):
            # DuckDB sums integers as HUGEINT, which it would write to Parquet as DOUBLE.
            part = part.replace("sum(weight_g)", "sum(weight_g)::BIGINT")
            db.execute(f"COPY ({part}) TO '{output}/{number}.parquet' (FORMAT parquet)")
        machine.sync(output)

    return measure(os.getpid(), work)


def spark_rollup(data, output, scratch, cores):
    from pyspark.sql import SparkSession  # A top-level import would count as DuckDB's memory.

    settings = SPARK_SETTINGS | {"spark.local.dir": f"{scratch}/spill"}
    spark = SparkSession.builder.master(f"local[{cores}]").config(map=settings).getOrCreate()

    def work():
        spark.read.parquet(data).createTempView("scans")
        spark.sql(queries.SPARK_ROLLUP).write.parquet(output)
        machine.sync(output)

    return measure(spark.sparkContext._gateway.proc.pid, work)


def clickhouse_query(parts, table, data, output, scratch, cores):
    from chdb.session import Session

    session = Session(f"{scratch}/clickhouse")
    for name, value in (CLICKHOUSE_SETTINGS | {"max_threads": cores, "max_parsing_threads": cores}).items():
        session.query(f"SET {name} = {value!r}")
    os.mkdir(output)

    def work():
        for number, part in enumerate(parts):
            # A view would hide the columns that come from the names of folders.
            part = part.replace(f"FROM {table}", f"FROM file('{data}/**/*.parquet', Parquet)")
            part = re.sub(r"CAST\(NULL AS (\w+)\)", lambda cast: f"CAST(NULL AS Nullable({cast[1].title()}))", part)
            session.query(f"INSERT INTO FUNCTION file('{output}/{number}.parquet', Parquet) {part}")
        machine.sync(output)

    return measure(os.getpid(), work)


def datafusion_query(parts, table, data, output, scratch, cores):
    import pyarrow
    from datafusion import RuntimeEnvBuilder, SessionConfig, SessionContext

    config = SessionConfig(DATAFUSION_SETTINGS).with_target_partitions(cores)
    context = SessionContext(config, RuntimeEnvBuilder().with_disk_manager_specified(scratch))
    os.mkdir(output)

    def work():
        partition_columns = {(folder.name.partition("=")[0], pyarrow.int32()) for folder in Path(data).glob("*=*")}
        context.register_parquet(table, f"{data}/", table_partition_cols=list(partition_columns))
        for number, part in enumerate(parts):
            options = "STORED AS PARQUET OPTIONS ('format.compression' 'snappy')"
            context.sql(f"COPY ({part}) TO '{output}/{number}.parquet' {options}").collect()
        machine.sync(output)

    return measure(os.getpid(), work)


PEERS = {
    "scan-only": scan_only,
    "duckdb": duckdb_query,
    "spark": spark_rollup,
    "clickhouse": clickhouse_query,
    "datafusion": datafusion_query,
}

if __name__ == "__main__":
    print(json.dumps(PEERS[sys.argv[1]](**json.loads(sys.argv[2]))))
