"""What `regressions.py` times. A suite makes its inputs, names its cluster's size, and lists its cases in order."""

import fcntl
import hashlib
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import duckdb
from adbc_driver_flightsql import dbapi

import changes
import queries
import rollup_shapes
import steps
import tpc
from timing import TimedCluster, Timing

TOKEN = "a-token-for-the-benchmark-alone"
SMALL_QUERY_RUNS = 20

# A case runs once on a cluster, and returns its timing and a digest of its answer.
Case = Callable[[TimedCluster], tuple[Timing, object]]
Cases = Iterator[tuple[str, Case]]


@dataclass(frozen=True)
class Inputs:
    """Each input is made by the older binary when it is first asked for, and kept. The folder is also the S3 root."""

    folder: Path
    binary: Path
    scale: float

    def made(self, name: str, write: Callable[[Path], object]) -> Path:
        path = self.folder / "lake" / f"{name}-{self.scale:g}"
        with path.with_name(f"{path.name}.lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not path.exists():
                unfinished = path.with_name(f"{path.name}-unfinished")
                shutil.rmtree(unfinished, ignore_errors=True)
                write(unfinished)
                unfinished.rename(path)
        return path

    def scans(self, name: str, rows: int, *flags: str) -> Path:
        words = ["scans", "write", f"--rows={round(rows * self.scale)}", *flags]
        return self.made(name, lambda path: subprocess.run([self.binary, *words, path], check=True, capture_output=True))

    def realistic(self) -> Path:
        return self.scans("realistic", 8_000_000, "--realistic")

    def small(self) -> Path:
        return self.scans("small", 100_000)

    def shape(self, name: str) -> Path:
        rows = round(12_000_000 * self.scale)
        return self.made(name, lambda path: rollup_shapes.generate(name, self.folder, rows, 1).rename(path))

    def copy(self, kind: str) -> Path:
        """Returns scans in one of DuckDB's formats."""
        rows = f"FROM '{self.scans('copied', 2_000_000)}/*.parquet'"
        return self.made(kind, lambda path: duckdb.execute(f"COPY ({rows}) TO '{path}' (FORMAT {kind}, PER_THREAD_OUTPUT)"))


def digest(folder: Path) -> object:
    with duckdb.connect(config={"threads": 4}) as database:
        rows = database.sql(f"FROM '{folder}/**/*.parquet'")
        columns = ", ".join('"' + name.replace('"', '""') + '"' for name in rows.columns)
        return rows.aggregate(f"count(*), sum(hash({columns}))").fetchall()


def scratch(cluster: TimedCluster, name: str) -> Path:
    """Returns a free path that is this cluster's own, in the bucket `lake`."""
    path = cluster.path.with_name(f"{cluster.path.name}-{name}")
    shutil.rmtree(path, ignore_errors=True)
    return path


def in_s3(path: Path, inputs: Inputs) -> str:
    return f"s3://{path.relative_to(inputs.folder)}"


def written(*words: object, location: Callable[[Path], object] = str) -> Case:
    """A command whose last word is the folder to which it writes Parquet."""

    def case(cluster: TimedCluster) -> tuple[Timing, object]:
        output = scratch(cluster, "output")
        return cluster.timed(*words, location(output))[0], digest(output)

    return case


def query(sql: str, *flags: object) -> Case:
    return written("run", sql, "--time-limit=120s", *flags, "--output")


def printed(*words: object, times: int = 1) -> Case:
    def case(cluster: TimedCluster) -> tuple[Timing, object]:
        timing, text = cluster.timed(*words, times=times)
        return timing, hashlib.sha256("".join(sorted(line.rstrip(",") for line in text.split("\n"))).encode()).digest()

    return case


def stored(table: str, *words: object) -> Case:
    def case(cluster: TimedCluster) -> tuple[Timing, object]:
        timing = cluster.timed(*words)[0]
        return timing, written("table", "get", table)(cluster)[1]

    return case


def through_flight(sql: str, times: int) -> Case:
    def case(cluster: TimedCluster) -> tuple[Timing, object]:
        token = scratch(cluster, "token")
        token.write_text(TOKEN)
        token.chmod(0o600)
        serve = cluster.command("serve", "--flight=127.0.0.1:0", "--http=127.0.0.1:0", f"--token-file={token}")
        options = {"adbc.flight.sql.authorization_header": f"Bearer {TOKEN}"}
        cpu_before = cluster.cpu_seconds()
        with subprocess.Popen(serve, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as gateway:
            try:
                assert gateway.stdout
                url = gateway.stdout.readline().split()[1]
                with dbapi.connect(url, db_kwargs=options, autocommit=True) as connection, connection.cursor() as cursor:
                    started = time.monotonic()
                    for _ in range(times):
                        cursor.execute(sql)
                        rows = cursor.fetch_arrow_table()
                    seconds = time.monotonic() - started
            finally:
                gateway.terminate()
        timing = Timing(seconds, cluster.cpu_seconds() - cpu_before)
        return timing, duckdb.from_arrow(rows).aggregate("count(*), sum(hash(*COLUMNS(*)))").fetchall()

    return case


def rollups(inputs: Inputs) -> Cases:
    sample = f"--table=scans={inputs.scans('sample', 48_000_000)}"
    yield "sample", query(queries.ROLLUP.sql, sample)
    yield "few groups", query(queries.FEW_GROUPS.sql, sample)
    yield "several distinct", query(queries.SEVERAL_DISTINCT.sql, sample)
    realistic = f"--table=scans={inputs.realistic()}/scans"
    yield "realistic", query(queries.ROLLUP.sql, realistic)
    yield "realistic, string ids", query(queries.rollup("tracking").sql, realistic)
    yield "near-unique", query(queries.NEAR_UNIQUE.sql, realistic)
    for name, shape in rollup_shapes.SHAPES.items():
        yield name, query(shape.sql, f"--table=scans={inputs.shape(name)}")


def night(inputs: Inputs) -> Cases:
    tables = [f"--table={table}={inputs.realistic() / table}" for table in steps.TABLES]
    for step, sql in re.findall(r"^-- (\w+)\n(.*);$", Path(__file__).with_name("steps.sql").read_text(), re.MULTILINE):
        partitions = [f"--partition-by={steps.PARTITIONED_BY[step]}"] if step in steps.PARTITIONED_BY else []
        yield step, query(sql, *tables, *partitions)


def standard(suite: str, inputs: Inputs) -> Cases:
    files = tpc.generate(suite, inputs.scale, inputs.folder)
    for number, sql in tpc.with_extension(suite).execute(f"FROM {suite}_queries()").fetchall():
        tables = [f"--table={file.stem}={file}" for file in files if re.search(rf"\b{file.stem}\b", sql)]
        yield str(number), query(sql.strip().rstrip("; \n"), *tables)


def small_queries(inputs: Inputs) -> Cases:
    yield "put", stored("small", "table", "put", "small", inputs.small())
    for name, sql in {
        "constant": "SELECT 1",
        "lookup": "SELECT depot, weight_g FROM small WHERE weight_g = 777",
        "group": "SELECT depot, count(*), sum(charge) FROM small GROUP BY depot",
        "distinct": "SELECT count(DISTINCT shipment_id) FROM small",
        "top": "SELECT customer_id, count(*) AS n FROM small GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10",
    }.items():
        yield name, printed("run", sql, "--format=csv", times=SMALL_QUERY_RUNS)
        yield f"{name}, Flight SQL", through_flight(sql, SMALL_QUERY_RUNS)


def ways_in_and_out(inputs: Inputs) -> Cases:
    scans = inputs.scans("copied", 2_000_000)
    everything = ["run", "SELECT * FROM scans", f"--table=scans={scans}"]
    words = [inputs.binary, *everything, "--output-format=delta", "--output"]
    delta = inputs.made("delta", lambda path: subprocess.run(list(map(str, [*words, path])), check=True, capture_output=True))
    sources = {"Parquet": scans, "CSV": inputs.copy("csv"), "JSON": inputs.copy("json"), "Delta": delta}
    for name, source in (sources | {"S3": in_s3(scans, inputs)}).items():
        yield f"from {name}", query(queries.FEW_GROUPS.sql, f"--table=scans={source}")
    yield "table put", stored("scans", "table", "put", "scans", scans)
    yield "from the cluster", query(queries.FEW_GROUPS.sql)
    yield "table get", written("table", "get", "scans")
    yield "to the cluster", stored("saved", *everything, "--save=saved")
    yield "to Parquet", written(*everything, "--output")
    yield "to Delta", written(*everything, "--output-format=delta", "--output")
    yield "to S3", written(*everything, "--output", location=lambda path: in_s3(path, inputs))
    yield "to partitions", query("SELECT *, route_id % 50 AS part FROM scans", "--partition-by=part")
    for form in ("csv", "json"):
        yield f"to printed {form}", printed("run", "SELECT * FROM scans WHERE weight_g % 4 = 0", f"--format={form}")
    yield "to Flight SQL", through_flight("SELECT * FROM scans", 1)


def changes_to_tables(inputs: Inputs) -> Cases:
    """A change cannot be repeated, so a case is the whole series of changes, on a new table."""
    scans = inputs.scans("changed", 2_000_000, "--realistic") / "scans"

    def series(is_delta: bool, cluster: TimedCluster) -> tuple[Timing, object]:
        late = scratch(cluster, "late")
        flags = [f"--table=scans={scans}", f"--table=late={late}", "--format=csv"]
        flags += [f"--table=t={scratch(cluster, 'delta')}#format=delta"] * is_delta
        timings, checksums = [], []
        for sql in changes.changes(partial(cluster.call, "run"), scans, late).values():
            own = sql if is_delta else sql.replace("CREATE TABLE t PARTITIONED BY (day)", "CREATE OR REPLACE TABLE t")
            timings.append(cluster.timed("run", own, *flags)[0])
            checksums.append(cluster.call("run", changes.CHECKSUM, *flags))
        return Timing(sum(it.seconds for it in timings), sum(it.cpu_seconds for it in timings)), checksums

    yield "in the cluster", partial(series, False)
    yield "Delta", partial(series, True)


@dataclass(frozen=True)
class Suite:
    cases: Callable[[Inputs], Cases]
    workers: int = 6
    cores: int = 1
    memory: str = "256MiB"


# The longest come first, so that the lanes end together.
SUITES = {
    "tpcds": Suite(partial(standard, "tpcds")),
    "night": Suite(night),
    "rollup-64MiB": Suite(rollups, workers=8, memory="64MiB"),
    "rollup-1800MiB": Suite(rollups, workers=2, cores=4, memory="1800MiB"),
    "rollup-16GiB": Suite(rollups, workers=1, cores=8, memory="16GiB"),
    "in-out": Suite(ways_in_and_out),
    "changes": Suite(changes_to_tables),
    "tpch": Suite(partial(standard, "tpch")),
    "small": Suite(small_queries),
}
