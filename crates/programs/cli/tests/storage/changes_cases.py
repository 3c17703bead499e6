"""Changes to tables, whose files and metadata `deltalake` and PyIceberg then read."""

import datetime
import decimal
import http.client
import http.server
import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import deltalake
import duckdb
import harness
import lake_statements
import pyarrow as pa
import pyarrow.parquet as pq
from changed_tables import KINDS, Table, rows_of, start_catalog
from lake_statements import Lake
from pyiceberg.catalog.rest import RestCatalog

ENDPOINT, KEY, SECRET = (os.environ[name] for name in ["PLAIN_ENDPOINT", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"])
ICEBERG_S3 = {"s3.endpoint": ENDPOINT, "s3.access-key-id": KEY, "s3.secret-access-key": SECRET, "s3.path-style-access": "true", "client.region": "us-east-1"}
DELTA_S3 = {"AWS_ENDPOINT_URL": ENDPOINT, "AWS_ENDPOINT_URL_S3": ENDPOINT, "AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1"}


def read_back(table, catalog):
    """Returns a lake table's rows and the names of its files, as its own library finds them."""
    if table.kind == "delta":
        found = deltalake.DeltaTable(table.path, storage_options=DELTA_S3 if table.path.startswith("s3:") else None)
        return found.to_pyarrow_table(), set(found.file_uris())
    scan = RestCatalog("night", uri=catalog, **ICEBERG_S3).load_table(f"db.{table.name}").scan()
    return scan.to_arrow(), {task.file.file_path for task in scan.plan_files()}


def affected_files():
    pq.write_table(pa.table({"id": range(600), "day": [id // 100 % 2 for id in range(600)], "n": [0] * 600}), "all.parquet")
    pq.write_table(pa.table({"id": [250, 700], "day": [0, 0], "n": [5, 5]}), "late.parquet")
    duckdb.sql("COPY (SELECT range AS id, id // 500000 AS day, 0 AS n, md5(id::TEXT) AS note FROM range(900000)) TO 'large.parquet'")
    inputs = ["--table", "large=large.parquet", "--table", "scans=all.parquet", "--table", "late=late.parquet"]
    for folder, catalog in [(None, start_catalog()), ("s3://lake", start_catalog("s3://lake/warehouse", **ICEBERG_S3))]:
        for table in [Table(kind, "t", catalog, folder) for kind in ["delta", "iceberg"]]:
            table.run("CREATE TABLE t PARTITIONED BY (day) AS SELECT * FROM scans WHERE id < 200", *inputs)
            table.run("INSERT INTO t SELECT * FROM scans WHERE id // 200 = 1; INSERT INTO t SELECT * FROM scans WHERE id >= 400", *inputs)
            for sql, changed, removed, rows, total in [
                ("DELETE FROM t WHERE id % 1000 = 7", 1, 1, 599, 0),
                ("UPDATE t SET n = 1 WHERE id IN (150, 450)", 2, 2, 599, 2),
                ("MERGE INTO t USING late ON t.id = late.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *", 2, 1, 600, 12),
                ("MERGE INTO t USING late ON t.id = late.id WHEN MATCHED AND t.n <> late.n THEN UPDATE SET *", 0, 0, 600, 12),
                ("OPTIMIZE t WHERE day = 1", 0, 3, 600, 12),
                ("OPTIMIZE t WHERE day = 1", 0, 0, 600, 12),
                ("INSERT OVERWRITE t PARTITION (day = 1) VALUES (1, 1)", 1, 1, 301, 12),
            ]:
                before = read_back(table, catalog)[1]
                table.run(sql, *inputs, says=f"Rows affected: {changed}.")
                found, after = read_back(table, catalog)
                assert (len(before - after), len(found), sum(found["n"].to_pylist())) == (removed, rows, total), (table.kind, sql)
            table.run("ALTER TABLE t ADD COLUMN note STRING; UPDATE t SET note = 'new' WHERE id = 700")
            found = read_back(table, catalog)[0]
            assert rows_of(found) == table.rows() and found["note"].null_count == 300
            # The tasks of these larger jobs write their files themselves.
            table.run("INSERT OVERWRITE t SELECT * FROM large; UPDATE t SET n = 1 WHERE id % 9 = 0", *inputs)
            found = read_back(table, catalog)[0]
            assert (len(found), sum(found["n"].to_pylist())) == (900_000, 100_000) and not list(Path().glob("**/.tidewater-staged*"))


def every_type():
    catalog = start_catalog()
    # Oslo's clocks skip the first of these times.
    times = [datetime.datetime(2027, 3, 28, 2, 30, 0, 1), datetime.datetime(1500, 1, 1), None]
    columns = {
        "id": [1, 2, 3],
        "small": pa.array([-(2**31), 0, None], pa.int32()),
        "single": pa.array([-0.0, float("inf"), 0.1], pa.float32()),
        "double": [-0.0, float("nan"), None],
        "wide": pa.array([decimal.Decimal("9" * 28 + "." + "9" * 10), 0, None], pa.decimal128(38, 10)),
        "digit": pa.array([9, -9, None], pa.decimal128(1, 0)),
        "Text": ["", "\U0010ffff" * 100, None],
        "bytes": [b"\xff\x00", b"", None],
        "truth": [True, False, None],
        "day": [datetime.date(1, 1, 1), datetime.date(9999, 12, 31), None],
        "list": [[1, None], [], None],
        "struct": [{"city": "Oslo", "Zips": [1]}, {"city": None, "Zips": None}, None],
        "map": pa.array([[("a", 1)], [], None], pa.map_(pa.string(), pa.int64())),
        "local": times,
        "instant": pa.array(times, pa.timestamp("us", "UTC")),
    }
    pq.write_table(pa.table(columns), "all.parquet")
    same = ", ".join(f'"{name}" = "{name}"' for name in columns)
    script = f"""CREATE TABLE t AS SELECT * FROM s; UPDATE t SET {same} WHERE id = 1; UPDATE t SET {same} WHERE id = 2; DELETE FROM t WHERE id = 2;
        MERGE INTO t USING (SELECT * FROM s LIMIT 9) s ON t.id = s.id WHEN MATCHED AND s.id = 1 THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *; OPTIMIZE t"""
    expected = repr(rows_of(pa.table(columns)))
    for table in [Table(kind, "t", catalog) for kind in KINDS]:
        table.run(script, "--table", "s=all.parquet", "--time-zone", "Europe/Oslo")
        table.run("SELECT * FROM t", "--output", f"{table.kind} rows")
        assert repr(rows_of(pq.read_table(f"{table.kind} rows").cast(pa.table(columns).schema))) == expected, (table.kind, table.rows(), expected)
        assert table.kind == "cluster" or repr(rows_of(read_back(table, catalog)[0])) == expected, table.kind


def request_ids():
    catalog = start_catalog()
    for table in [Table(kind, "t", catalog) for kind in KINDS]:
        pq.write_table(pa.table({"id": [1], "n": [10]}), "late.parquet")
        merge = "MERGE INTO t USING late ON t.id = late.id WHEN MATCHED THEN UPDATE SET n = t.n + late.n"
        requests = ["CREATE TABLE t AS SELECT 1 AS id, 0 AS n", "DELETE FROM t WHERE id = 2", "INSERT INTO t VALUES (2, 0)", merge, "UPDATE t SET n = n + 1"]

        def flags(number, table=table):
            return ["--table", "late=late.parquet", "--request-id", f"{table.kind} {number}"]

        for says in ["", "nothing new runs"]:
            for number, sql in enumerate(requests):
                table.run(sql, *flags(number), says=says)
        table.run("DELETE FROM t", *flags(1), code=2, says="had different SQL")
        pq.write_table(pa.table({"id": [1, 2], "n": [20, 20]}), "late.parquet")
        table.run(merge, *flags(3), code=2, says="read other files")
        os.remove("late.parquet")
        table.run(merge, *flags(3), says="nothing new runs")
        assert table.rows() == [(1, 11), (2, 1)], table.kind
        if table.kind == "iceberg":
            RestCatalog("test", uri=catalog).drop_table("db.t")
            table.run("CREATE TABLE t AS SELECT 2 AS id, 7 AS n")
            for number in 1, 2, 4:
                table.run(requests[number], *flags(number), code=2, says="does not record it")
            assert table.rows() == [(2, 7)]


def inserts_that_read_their_table():
    catalog = start_catalog()
    for table in [Table(kind, "t", catalog) for kind in KINDS]:
        table.run("CREATE TABLE t (k BIGINT)")
        table.run("CREATE OR REPLACE VIEW keys_of_t AS SELECT k FROM t")
        alias = f"'{table.path}/'" if table.kind == "delta" else "t"
        for sql, count in [
            ("INSERT INTO t SELECT i FROM range(3) g(i) WHERE i NOT IN (SELECT k FROM t)", 3),
            ("INSERT INTO T SELECT count(*) FROM t", 7),
            ("INSERT INTO t VALUES ((SELECT max(k) + 1 FROM t))", 11),
            ("INSERT INTO t SELECT count(*) FROM keys_of_t", 15),
            (f"INSERT INTO t SELECT count(*) FROM {alias}", 19),
        ]:
            requests = [[sql, "--request-id", f"{table.kind} {count} {number}"] for number in range(4)]
            for says in ["", "nothing new runs"]:
                with ThreadPoolExecutor(len(requests)) as pool:
                    for done in [pool.submit(table.run, *request, says=says) for request in requests]:
                        done.result()
                assert sorted(table.rows()) == [(k,) for k in range(count)], (table.kind, sql)


def interrupted_commits():
    catalog = start_catalog()
    direct = Table("iceberg", "t", catalog)
    # For each of the next commits: what another writer does first, whether it arrives, and a status in place of the catalog's.
    plans = []

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            rival, arrives, status = plans.pop(0) if body and plans else (None, True, None)
            if rival:
                direct.run(rival)
            upstream = http.client.HTTPConnection(catalog.removeprefix("http://"))
            upstream.request(self.command if arrives else "GET", self.path, body, {"Content-Type": "application/json"})
            reply = upstream.getresponse()
            self.send_response_only(status or reply.status)
            self.end_headers()
            self.wfile.write(reply.read())

        do_POST = do_GET

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    table = Table("iceberg", "t", f"http://127.0.0.1:{server.server_port}")
    direct.run("CREATE TABLE t PARTITIONED BY (day) AS SELECT * FROM (VALUES (1, 0), (2, 0)) v(day, n)")

    def update_properties(update):
        connection = http.client.HTTPConnection(catalog.removeprefix("http://"))
        connection.request("POST", "/v1/namespaces/db/tables/t", json.dumps({"requirements": [], "updates": [update]}), {"Content-Type": "application/json"})
        assert connection.getresponse().status == 200

    update_properties({"action": "set-properties", "updates": {"write.update.isolation-level": "snapshot"}})
    for faults, code, jobs, rows in [
        ([(None, True, 500)], 0, 2, [(1, 1), (2, 0)]),
        ([(None, True, 409)], 0, 2, [(1, 2), (2, 0)]),
        ([(None, False, 503)] * 4 + [(None, False, 429)] * 4, 0, 2, [(1, 3), (2, 0)]),
        ([(None, False, 403)], 1, 2, [(1, 3), (2, 0)]),
        # Only the last of these rivals changes rows that the statement has read, so that it runs its two jobs again.
        ([("INSERT INTO t VALUES (1, 50)", True, None)], 0, 2 + 1, [(1, 4), (1, 50), (2, 0)]),
        ([("UPDATE t SET n = 7 WHERE day = 2", True, None)], 0, 2 + 2, [(1, 5), (1, 51), (2, 7)]),
        ([("UPDATE t SET n = -n WHERE day = 1", True, None)], 0, 4 + 2, [(1, -4), (1, -50), (2, 7)]),
    ]:
        plans += faults
        earlier = len(harness.ask("job", "list"))
        table.run("UPDATE t SET n = n + 1 WHERE day = 1", code=code)
        assert (plans, len(harness.ask("job", "list")) - earlier, rows_of(read_back(table, catalog)[0])) == ([], jobs, rows), faults
    # A catalog that fails for longer than requests are retried leaves the outcome unknown.
    plans += [(None, False, 503)] * 100
    earlier = len(harness.ask("job", "list"))
    table.run("UPDATE t SET n = n + 1 WHERE day = 1", code=4)
    assert (len(harness.ask("job", "list")) - earlier, rows_of(read_back(table, catalog)[0])) == (2, rows)
    plans.clear()
    # By default an UPDATE is serializable, so it runs again after an append, unless it prunes the new file.
    update_properties({"action": "remove-properties", "removals": ["write.update.isolation-level"]})
    for day, jobs, rows in [(2, 2 + 1, [(1, -3), (1, -49), (2, 7), (2, 8)]), (1, 4 + 1, [(1, -2), (1, -48), (1, 9), (2, 7), (2, 8)])]:
        plans.append((f"INSERT INTO t VALUES ({day}, 8)", True, None))
        earlier = len(harness.ask("job", "list"))
        table.run("UPDATE t SET n = n + 1 WHERE day = 1")
        assert (len(harness.ask("job", "list")) - earlier, sorted(table.rows())) == (jobs, sorted(rows)), day
    upsert = "MERGE INTO t USING (VALUES (3, 1)) s(day, n) ON t.day = s.day WHEN MATCHED THEN UPDATE SET n = t.n + 1 WHEN NOT MATCHED THEN INSERT *"
    plans.append((upsert, True, None))
    table.run(upsert)
    plans.append(("ALTER TABLE t ADD COLUMN note STRING; UPDATE t SET note = 'kept'", True, None))
    table.run("UPDATE t SET n = n + 1")
    assert table.rows("SELECT * FROM t WHERE day = 3") == [(3, 3, "kept")]


def refusals():
    catalog = start_catalog()
    for setting, says in [("appendOnly", "is append-only"), ("enableChangeDataFeed", "has a change data feed")]:
        deltalake.write_deltalake(setting, pa.table({"n": [1]}), configuration={f"delta.{setting}": "true"})
        Table("delta", setting).run("DELETE FROM {t}", code=2, says=says)
    deltalake.write_deltalake("t", pa.table({"n": [1], "m": [1]}))
    commit = next(Path("t/_delta_log").glob("*.json"))
    commit.write_text(commit.read_text().replace(r"\"metadata\":{}", r"\"metadata\":{\"CURRENT_DEFAULT\":\"1\"}"))
    delta = Table("delta", "t")
    delta.run("INSERT INTO t (n) VALUES (1)", code=2, says="has a DEFAULT")
    delta.run("DELETE FROM t", "--detach", code=2, says="--detach cannot change a lake table")
    delta.run("DELETE FROM old", "--table", "old=t#version=0", code=2, says="version does not apply")
    delta.run("DROP TABLE t", code=2, says="only a cluster's own tables")
    delta.run("CREATE TABLE t AS SELECT 1", code=2, says="exists already")
    delta.run("CREATE TABLE IF NOT EXISTS t AS SELECT 1", says="nothing ran")
    delta.run("ALTER TABLE t ADD COLUMN N INT", code=2, says="already")
    delta.run("ALTER TABLE t ADD COLUMN at TIMESTAMP_NTZ", code=2, says="timestampNtz")
    Table("delta", "new").run("DELETE FROM new", code=2)
    Table("delta", "new").run("CREATE TABLE new (n INT, d DATE) PARTITIONED BY (year(d))", code=2, says="only by columns")
    Table("iceberg", "t", "sqlite:served0.db").run("DELETE FROM t", code=2, says="only through a REST catalog")
    iceberg = Table("iceberg", "t", catalog)
    iceberg.run("DELETE FROM t", code=2, says="no such table")
    iceberg.run("CREATE TABLE t (n INT, x DOUBLE) PARTITIONED BY (x)", code=2, says="cannot compute")
    iceberg.run("CREATE TABLE t (n INT) PARTITIONED BY (day(n))", code=2)
    assert harness.ask("job", "list") == [] and not os.path.exists("new") and RestCatalog("night", uri=catalog).list_tables("db") == []


def statistics_and_columns():
    def export(id, more="", *flags, code=0):
        sql = f"""SELECT n, 'x' || n AS word, CAST(n * 1.5 AS DECIMAL(9, 2)) AS price, DATE '2027-01-01' + CAST(n AS INT) AS day, 0e0 / 0 AS float,
            CAST(TIMESTAMP '2027-01-01 00:00:00.123456' AS TIMESTAMPTZ) AS at {more} FROM (VALUES ({id}), ({id} + 1), (NULL)) v(n)"""
        harness.tidewater("run", sql, "--output", "t", "--output-format", "delta", *flags, code=code)

    export(1)
    actions = map(json.loads, next(Path("t/_delta_log").glob("*.json")).read_text().splitlines())
    [statistics] = [json.loads(action["add"]["stats"]) for action in actions if "add" in action]
    assert statistics == {
        "numRecords": 3,
        "minValues": {"n": 1, "word": "x1", "price": 1.5, "day": "2027-01-02", "at": "2027-01-01T00:00:00.123Z"},
        "maxValues": {"n": 2, "word": "x2", "price": 3, "day": "2027-01-03", "at": "2027-01-01T00:00:00.123Z"},
        "nullCount": {"n": 1, "word": 1, "price": 1, "day": 1, "float": 0, "at": 0},
    }, statistics
    export(5, ", 'new' AS note", code=2)
    export(5, ", 'new' AS note", "--add-columns")
    assert rows_of(deltalake.DeltaTable("t").to_pyarrow_table(columns=["n", "note"], filters=[("n", ">", 1)])) == [(2, None), (5, "new"), (6, "new")]
    harness.tidewater("run", "SELECT count(*) FROM t WHERE word > 'x4'", "--table", "t=t", "--report", "report.json")
    assert json.loads(Path("report.json").read_text())["input"]["pruned"]["files"] == 1


def checkpoints():
    """A change data feed makes the protocol allow features that the table does not use, and no checkpoint may drop those."""
    for name, has_feed in [("plain", "false"), ("feed", "true")]:
        table = Table("delta", name)
        settings = {"delta.checkpointInterval": "4", "delta.enableChangeDataFeed": has_feed}
        schema = pa.schema({"id": pa.int64(), "day": pa.date32()})
        protocol = deltalake.DeltaTable.create(table.path, schema, partition_by=["day"], configuration=settings).protocol()
        script = [f"INSERT INTO {name} VALUES ({id}, DATE '2027-01-0{id}')" for id in range(1, 6)]
        if name == "plain":
            script[2:2] = ["INSERT INTO plain VALUES (9, NULL)", "DELETE FROM plain WHERE id = 9"]
        for sql in script:
            table.run(sql, "--request-id", sql)
        if name == "plain":
            assert json.loads(Path("plain/_delta_log/_last_checkpoint").read_text())["version"] == 4
            for old in Path("plain/_delta_log").glob("*0[0-3].json"):
                old.unlink()
        for sql in script:
            table.run(sql, "--request-id", sql, says="nothing new runs")
        assert table.rows() == rows_of(read_back(table, None)[0]) == [(id, datetime.date(2027, 1, id)) for id in range(1, 6)]
        assert deltalake.DeltaTable(table.path).protocol() == protocol


def lakes(folder=None):
    """A folder of Delta tables and an Iceberg catalog, each with its own library as the other reader."""
    root = folder or os.path.abspath("delta")
    url = start_catalog(folder and f"{folder}/warehouse", **ICEBERG_S3)
    catalog = RestCatalog("night", uri=url, **ICEBERG_S3)

    def read_delta(name):
        return deltalake.DeltaTable(f"{root}/db/{name}", storage_options=DELTA_S3 if folder else None).to_pyarrow_table()

    return Lake("delta", root, read_delta), Lake("iceberg", url, lambda name: catalog.load_table(f"db.{name}").scan().to_arrow()), catalog


def life_on_disk():
    delta, iceberg, catalog = lakes()

    def tag(name, label):
        table = catalog.load_table(f"db.{name}")
        table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, label).commit()

    for lake in delta, iceberg:
        lake_statements.definitions(lake)
        lake_statements.erasure(lake, tag if lake is iceberg else None)


def life_in_s3():
    for lake in lakes("s3://lake")[:2]:
        lake_statements.random_life(lake, seed=1)
