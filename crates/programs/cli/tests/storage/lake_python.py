"""`deltalake` and PyIceberg write tables, on a disk and in S3, and Tidewater's answers are compared with their own."""

import datetime
import decimal
import glob
import json
import os

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
import deltalake
import duckdb
import harness
import pyarrow as pa
import pyarrow.parquet as pq
from lake_checks import refused, run
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.transforms import DayTransform

COUNT = "SELECT count(*) FROM t"
TOTALS = "SELECT city, day, count(*), sum(price), max(word), min(moment) FROM t {} GROUP BY 1, 2"
ENDPOINT, KEY, SECRET = (os.environ[name] for name in ["PLAIN_ENDPOINT", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"])


def rows(start, end):
    numbers = range(start, end)
    return pa.table({
        "n": numbers,
        "city": [["a/b: c%", "Tromsø", None][n % 3] for n in numbers],
        "day": [datetime.date(2027, 1, 1 + n // 1000) for n in numbers],
        "price": pa.array([decimal.Decimal(n) / 4 for n in numbers], pa.decimal128(9, 2)),
        "word": [f"{n // 1000} {'x' * 70} {n}" for n in numbers],
        "moment": [datetime.datetime(2027, 1, 1 + n // 1000, 6, 0, 0, n) for n in numbers],
    })


def check(path, t, condition="", pruned=0):
    """`t` is the table as its own library reads it."""
    found, report = run(TOTALS.format(condition), path)
    wanted = sorted(duckdb.sql(TOTALS.format(condition)).fetchall(), key=repr)
    assert wanted and found == wanted, (path, condition, found, wanted)
    assert report["pruned"]["files"] == pruned, (path, condition, report)


def check_pruning(path, t):
    """The table has nine files: three cities on each of three days."""
    check(path, t)
    check(path, t, "WHERE city IS NULL", 6)
    check(path, t, "WHERE n >= 2500 AND city LIKE 'a/%'", 8)
    check(path, t, "WHERE price < 3 OR day > '2027-01-05'", 6)
    # These bounds are truncated in the metadata.
    check(path, t, f"WHERE word >= '2 {'x' * 70} 2990'", 6)
    check(path, t, "WHERE moment > '2027-01-03 06:00:00.002990'", 6)


in_s3 = {"AWS_ENDPOINT_URL": ENDPOINT, "AWS_ENDPOINT_URL_S3": ENDPOINT, "AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1"}
for path, options in [("delta", None), ("s3://lake/delta", in_s3)]:
    write = lambda table, **more: deltalake.write_deltalake(path, table, storage_options=options, **more)
    read = lambda **more: pa.table(deltalake.QueryBuilder().register("t", deltalake.DeltaTable(path, storage_options=options, **more)).execute("SELECT * FROM t").read_all())
    write(rows(0, 2000), partition_by=["city", "day"])
    write(rows(1500, 2000), mode="overwrite", predicate="day = '2027-01-02'")
    deltalake.DeltaTable(path, storage_options=options).create_checkpoint()
    write(rows(2000, 3000).append_column("added", [[7] * 1000]), mode="append", schema_mode="merge")
    check_pruning(path, read())
    check(f"{path}#version=0", read(version=0))
    assert run("SELECT count(*), sum(added) FROM t", path)[0] == [(2500, 7000)]
    refused(COUNT, f"{path}#version=9", "the Delta table")
assert "version 2 of a Delta table" in harness.tidewater("run", f"EXPLAIN {COUNT}", "--table", "t=delta")
with open("delta/_delta_log/00000000000000000003.json", "w") as log:
    features = {"readerFeatures": ["timestampNtz", "teleportation"], "writerFeatures": ["timestampNtz", "teleportation"]}
    json.dump({"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}}, log)
refused(COUNT, "delta", "teleportation")

s3 = {"s3.endpoint": ENDPOINT, "s3.access-key-id": KEY, "s3.secret-access-key": SECRET, "s3.region": "us-east-1"}
catalog = SqlCatalog("local", uri="sqlite:///catalog.db", warehouse=f"file://{os.path.abspath('ice')}", **s3)
catalog.create_namespace("db")
for name, path in [("db.remote", "s3://lake/ice"), ("db.scans", "ice/db/scans")]:
    table = catalog.create_table(name, rows(0, 1).schema, location=path if "://" in path else None)
    if "://" in path:
        refused(COUNT, path, "has no version-hint.text")
        path = f"{name}#catalog=sqlite:///catalog.db"
    assert run(COUNT, path)[0] == [(0,)]
    with table.update_spec() as spec:
        spec.add_identity("city").add_field("moment", DayTransform(), "moment_day")
    table.append(rows(0, 3000))
    first = table.current_snapshot().snapshot_id
    table.delete("n >= 1000 and n < 1500")
    check_pruning(path, table.scan().to_arrow())
    check(f"{name}#catalog=sqlite:///catalog.db&snapshot={first}", rows(0, 3000))
check(table.metadata_location.removeprefix("file://"), table.scan().to_arrow())
refused(COUNT, "db.none#catalog=sqlite:///catalog.db", "has no table db.none")
refused(COUNT, "ice/db/scans#snapshot=7", "no snapshot, tag or branch 7")

# Imported files have no field ids, and are read through the name mapping, even after a column is renamed.
pq.write_table(rows(0, 1000), "plain.parquet")
imported = catalog.create_table("db.imported", rows(0, 1).schema)
imported.add_files([os.path.abspath("plain.parquet")])
imported.update_schema().rename_column("price", "cost").commit()
assert run("SELECT sum(cost) FROM t", "ice/db/imported")[0] == [(sum(range(1000)) / 4,)]

# A commit that lost a race leaves a second metadata file of its version. Only the catalog knows which counts.
latest = sorted(glob.glob("ice/db/scans/metadata/*.metadata.json"))[-1]
with open(latest.replace(".metadata", "0.metadata"), "w") as loser:
    json.dump({**json.load(open(latest)), "last-updated-ms": table.metadata.last_updated_ms + 1}, loser)
refused(COUNT, "ice/db/scans", "current version is not certain")
check("db.scans#catalog=sqlite:///catalog.db", table.scan().to_arrow())
