"""What Tidewater is measured against: the floor, DuckDB and Spark.

Each run is a process of its own, so that its memory and CPU time are its own and nothing is cached from the
run before. As with Tidewater's cluster, starting the engine is not timed, and making the result durable is.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time

import duckdb

import machine
import queries
from results import RunFailed

# For its heap, and as much again outside it.
SPARK_MEMORY_MIB = min(32 << 10, machine.MEMORY_MIB // 4)
# journal/benchmark.md has what else was tried.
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


def run(peer, **job):
    """Calls one of the functions in PEERS in a new process, and gives its measurements."""
    words = [sys.executable, __file__, peer, json.dumps(job, default=str)]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(words, start_new_session=True, **pipes) as process:
        try:
            out, errors = process.communicate(timeout=machine.RUN_LIMIT_S)
        except subprocess.TimeoutExpired:
            raise RunFailed("timed-out", f"{peer} had not ended after {machine.RUN_LIMIT_S} s") from None
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)  # Spark's JVM would outlive its parent.
    if process.returncode != 0:
        raise RunFailed("out-of-memory" if "OutOfMemory" in errors else "failed", errors)
    return json.loads(out.splitlines()[-1])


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
    return db


def floor(data, scratch, cores):
    db = connect(scratch, cores, enable_external_file_cache=False)
    db.execute(f"CREATE VIEW scans AS FROM '{data}/**/*.parquet'")
    return measure(os.getpid(), lambda: db.execute(queries.FLOOR).fetchall())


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
    from pyspark.sql import SparkSession  # Not at the top, where it would count as DuckDB's memory.

    settings = SPARK_SETTINGS | {"spark.local.dir": f"{scratch}/spill"}
    spark = SparkSession.builder.master(f"local[{cores}]").config(map=settings).getOrCreate()

    def work():
        spark.read.parquet(data).createTempView("scans")
        spark.sql(queries.SPARK_ROLLUP).write.parquet(output)
        machine.sync(output)

    return measure(spark.sparkContext._gateway.proc.pid, work)


PEERS = {"floor": floor, "duckdb": duckdb_query, "spark": spark_rollup}

if __name__ == "__main__":
    print(json.dumps(PEERS[sys.argv[1]](**json.loads(sys.argv[2]))))
