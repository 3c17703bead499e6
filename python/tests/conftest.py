"""The tests import the package from its source, and run target/release/tidewater. See test_dist.py for the wheel."""

import json
import os
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

ROOT = Path(__file__).resolve().parents[2]
os.environ["PATH"] = f"{ROOT / 'target/release'}:{os.environ['PATH']}"
os.environ["PYTHONPATH"] = str(ROOT / "python")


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


class Cluster:
    def __init__(self, folder):
        self.folder = folder

    def command(self, *words):
        return subprocess.check_output(["tidewater", *words, "--cluster", self.folder])

    def addresses(self):
        return [worker["address"] for worker in json.loads(self.command("cluster", "status", "--json"))["workers"]]

    def job(self, id):
        return json.loads(self.command("job", "show", id, "--json"))


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster") / "night")
    cluster.command("cluster", "up", "--workers=3", "--memory=128MiB", "--cores=1")
    yield cluster
    cluster.command("cluster", "down")
