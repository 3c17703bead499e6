"""The tests import the package from its source, and run target/release/tidewater. See test_dist.py for the wheel."""

import os
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

ROOT = Path(__file__).resolve().parents[2]
os.environ["PATH"] = f"{ROOT / 'target/release'}:{os.environ['PATH']}"
os.environ["PYTHONPATH"] = str(ROOT / "python")
sys.path.append(str(ROOT / "tools/launcher"))
from launcher import LocalCluster  # noqa: E402


def pytest_addoption(parser):
    parser.addoption("--dist-folder", type=Path, default=ROOT / "target/dist", help="The folder with the wheel")


@pytest.fixture(scope="session")
def trips(tmp_path_factory):
    path = tmp_path_factory.mktemp("input") / "my trips.csv"
    path.write_text("city,rider,fare\nOslo,ann,10\nBergen,bo,7\nOslo,ann,5\n")
    return {"trips": path}


@pytest.fixture(scope="session")
def numbers(tmp_path_factory):
    path = tmp_path_factory.mktemp("input") / "numbers.parquet"
    pq.write_table(pa.table({"n": range(300_000)}), path)
    return {"numbers": path}


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    size = "--workers=3", "--memory=128MiB", "--cores=1"
    with LocalCluster("tidewater", tmp_path_factory.mktemp("cluster") / "night", *size) as cluster:
        yield cluster
