"""Helpers for the plug-in's tests."""

import glob
import os
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pyarrow.parquet as pq
from pyspark.sql import functions

sys.path.append(str(Path(__file__).resolve().parents[2] / "tools/launcher"))
from launcher import LocalCluster  # noqa: E402

HANG_TIMEOUT_S = 180
ROLLUP = """
    SELECT route_id, depot, customer_id, grouping_id(route_id, depot, customer_id) AS level, count(*) AS scans,
           sum(weight_g) AS weight_g, sum(charge) AS charge, min(scanned_at) AS first_scan,
           max(scanned_at) AS last_scan, count(DISTINCT shipment_id) AS shipments
    FROM scans GROUP BY GROUPING SETS ((route_id), (depot), (customer_id))"""


class StandingCluster(LocalCluster):
    """A local cluster of three workers, which requires credentials."""

    def __init__(self, binary, folder):
        access = f"--credentials={folder / 'keys'}", "--allow-path=/,s3://*"
        super().__init__(binary, folder / "cluster", "--workers=3", "--cores=1", *access)
        subprocess.run([binary, "credentials", "new", folder / "keys"], check=True, capture_output=True)
        self.up()
        addresses = ",".join(worker["address"] for worker in self.workers())
        self.settings = {"spark.tidewater.cluster": addresses, "spark.tidewater.credentials": str(folder / "keys")}


@contextmanager
def configured(spark, settings):
    before = {name: spark.conf.get(name, None) for name in settings}
    for name, value in settings.items():
        spark.conf.set(name, value)
    try:
        yield
    finally:
        for name, value in before.items():
            spark.conf.unset(name) if value is None else spark.conf.set(name, value)


def plan_of(frame):
    return frame._jdf.queryExecution().executedPlan().toString()


def rows_of(frame):
    """Returns sorted rows of Spark's own text for each value, in which -0 differs from 0 and every date fits."""
    frame = frame.toDF(*(f"c{index}" for index in range(len(frame.columns))))
    text = [functions.hex(name) if kind == "binary" else frame[name].cast("string") for name, kind in frame.dtypes]
    return sorted(map(tuple, frame.select(text).collect()), key=repr)


def without_plugin(spark, work):
    with configured(spark, {"spark.tidewater.enabled": "false"}):
        return work()


def check(spark, query, declined=None):
    """Asserts that SQL, or a function that makes a DataFrame, gives Spark's answer and runs where it should."""
    make = query if callable(query) else lambda: spark.sql(query)
    plan = plan_of(make())
    if declined is None:
        assert "TidewaterAggregate" in plan, plan
    else:
        assert "Tidewater" not in plan and "NotPushedDown" in plan and declined in plan, plan
    assert rows_of(make()) == without_plugin(spark, lambda: rows_of(make()))


def damage_page_header(file):
    """Makes the last page of a column of plain numbers claim the encoding BYTE_STREAM_SPLIT, in which its bytes are valid too."""
    assert pq.read_metadata(file).num_columns == 1
    # In Thrift, these are the encodings of the values, the definition levels and the repetition levels.
    before, found, after = file.read_bytes().rpartition(bytes.fromhex("15 00 15 06 15 08"))
    assert found
    file.write_bytes(before + bytes.fromhex("15 12 15 06 15 08") + after)


def damage_row_counts(file):
    """Makes the footer of a file of 50 rows claim 49, for the file, for its row group and for its one column."""
    content = file.read_bytes()
    start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    # In Thrift, this is a field of 64 bits with the value 50.
    file.write_bytes(content[:start] + content[start:].replace(bytes.fromhex("16 64"), bytes.fromhex("16 62")))
    assert pq.read_metadata(file).num_rows == 49


def eventually(what, condition):
    deadline = time.monotonic() + HANG_TIMEOUT_S
    while not (outcome := condition()):
        assert time.monotonic() < deadline, f"timed out waiting for {what}"
        time.sleep(0.05)
    return outcome


def descendants(pid):
    """Returns the command line of each living descendant of a process, by its id."""
    found = {}
    # Unlike `Path.glob`, this does not fail when a thread ends meanwhile.
    for children in map(Path, glob.glob(f"/proc/{pid}/task/*/children")):
        with suppress(FileNotFoundError, ProcessLookupError):
            for child in map(int, children.read_text().split()):
                found |= {child: Path(f"/proc/{child}/cmdline").read_text().split("\0")} | descendants(child)
    return {child: command for child, command in found.items() if command != [""]}


def write_scans(binary, folder, rows, copies=1):
    """Writes a file of sample scans. Links to it make an input that takes long to read and no space."""
    subprocess.run([binary, "scans", "write", folder, f"--rows={rows}"], check=True, capture_output=True)
    [original] = folder.iterdir()
    for copy in range(1, copies):
        os.link(original, folder / f"copy-{copy}.parquet")
    return str(folder)
