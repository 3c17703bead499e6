"""The benchmark's inputs: the product's own sample scans, reshaped with SQL, and TPC-H's lineitem."""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import duckdb

import machine

ROWS_PER_FILE = 4_000_000
LINEITEMS_PER_SCALE = 6_000_000


@dataclass(frozen=True)
class Scans:
    hub: float = 0.3
    # A select list that rewrites each file, keeping its rows in their order.
    columns: str | None = None
    sorted_by: str | None = None

    def write(self, folder, rows, seed, binary):
        sizes = ["--rows", rows, "--seed", seed, "--hub", self.hub, "--rows-per-file", ROWS_PER_FILE]
        subprocess.run(map(str, [binary, "scans", "write", folder, *sizes]), check=True)
        files = machine.parquet_files(folder)
        if self.columns:
            with ThreadPoolExecutor(len(machine.CORES)) as pool:
                list(pool.map(lambda file: rewrite([file], f"SELECT {self.columns} FROM scans", 1), files))
        if self.sorted_by:
            rewrite(files, f"FROM scans ORDER BY {self.sorted_by}", len(machine.CORES))


@dataclass(frozen=True)
class RealisticScans:
    """Wide scans that come in bursts, are sent twice, arrive late and have hot NULLs."""

    def write(self, folder: Path, rows: int, seed: int, binary: Path) -> None:
        write_realistic(folder, rows, seed, binary)
        for table in ("shipments", "depots"):
            shutil.rmtree(folder / table)


def write_realistic(folder: Path, rows: int, seed: int, binary: Path) -> None:
    """Writes the tables `scans`, `shipments` and `depots`, each in a folder of its name."""
    sizes = ["--rows", rows, "--seed", seed, "--rows-per-file", ROWS_PER_FILE]
    subprocess.run(list(map(str, [binary, "scans", "write", folder, "--realistic", *sizes])), check=True)


@dataclass(frozen=True)
class Lineitem:
    def write(self, folder, rows, _seed, _binary):
        """TPC-H fixes its own seeds, and gives the number of rows only to within a thousandth."""
        generator = Path(sys.executable).with_name("tpchgen-cli")
        sizes = ["--scale-factor", rows / LINEITEMS_PER_SCALE, "--parts", -(-rows // ROWS_PER_FILE)]
        words = [generator, "parquet", "--quiet", "--tables", "lineitem", "--output-dir", folder, *sizes]
        subprocess.run(map(str, words), check=True)


def rewrite(files, query, threads):
    """Replaces the files with one that holds the query's result."""
    result = files[0].with_suffix(".partial")
    with duckdb.connect(config={"threads": threads, "temp_directory": f"{result}.spill"}) as db:
        db.execute("SET enable_progress_bar = false")
        db.read_parquet(list(map(str, files))).create_view("scans")
        db.execute(f"COPY ({query}) TO '{result}' (FORMAT parquet, COMPRESSION snappy)")
    for file in files:
        file.unlink()
    os.rename(result, files[0])


SCANS = Scans()
TRACKING_NUMBERS = Scans(columns="* REPLACE (printf('1Z%016X', shipment_id) AS shipment_id)")
HOT_VALUE = Scans(
    columns="* REPLACE (CASE WHEN hash(shipment_id, scanned_at) % 5 = 0 THEN 0 ELSE shipment_id END AS shipment_id)"
)
FEW_VALUES = Scans(columns="* EXCLUDE (shipment_id), (hash(shipment_id) % 6)::INT AS service")
# The hub has its usual share of the day's scans, but all of them come after 16:48.
LATE_HUB = Scans(
    hub=0,
    columns="""* REPLACE (CASE WHEN scanned_at >= TIMESTAMP '2027-01-01 16:48:00' THEN 'HUB-MEM' ELSE depot END
        AS depot)""",
)
HOT_NULLS = Scans(
    columns="""* REPLACE (nullif(depot, 'HUB-MEM') AS depot,
        CASE WHEN hash(shipment_id, 1) % 2 > 0 THEN route_id END AS route_id,
        CASE WHEN hash(shipment_id, 2) % 2 > 0 THEN customer_id END AS customer_id,
        CASE WHEN hash(shipment_id, 3) % 5 > 0 THEN shipment_id END AS shipment_id)"""
)
# One row in 1,000 has an outlier, a NULL measure or a depot that occurs nowhere else.
OUTLIERS = Scans(
    columns="""* REPLACE (
        CASE WHEN hash(shipment_id, scanned_at) % 3000 = 0 THEN 2000000000 - weight_g ELSE weight_g END AS weight_g,
        CASE WHEN hash(shipment_id, scanned_at) % 3000 <> 1 THEN charge END AS charge,
        CASE WHEN hash(shipment_id, scanned_at) % 3000 = 2 THEN 'NEW-' || shipment_id ELSE depot END AS depot)"""
)
# This input lacks those unusual rows, and is written in the same way.
NO_OUTLIERS = Scans(columns="*")
