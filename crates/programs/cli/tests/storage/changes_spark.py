"""Spark runs the same statements on a table of its own, and reads the tables that Tidewater has changed."""

import json
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness
import lake_statements
from changed_tables import KINDS, Table, start_catalog
from lake_spark import spark, sql
from lake_statements import Lake

CATALOG = start_catalog()
spark.conf.set("spark.sql.catalog.rest", "org.apache.iceberg.spark.SparkCatalog")
for key, value in {"type": "rest", "uri": CATALOG, "cache-enabled": "false", "io-impl": "org.apache.iceberg.hadoop.HadoopFileIO"}.items():
    spark.conf.set(f"spark.sql.catalog.rest.{key}", value)

COLUMNS = "(id BIGINT, city STRING, n BIGINT, price DECIMAL(12, 2))"
CITIES = ["'Oslo'", "'a/b: c%, (d)+@~;|'", "'Tromsø'", "CAST(NULL AS STRING)"]
# No random statement reads or changes a row with a higher id.
MAX_ID = 60


def in_spark(table):
    return f"delta.`{table.path}`" if table.kind == "delta" else f"rest.db.{table.name}"


def spark_rows(source):
    return sorted(map(tuple, sql(f"SELECT * FROM {source}").collect()), key=repr)


def values(rng, ids):
    rows = (f"({id}, {rng.choice(CITIES)}, {rng.choice([*range(9), 'CAST(NULL AS INT)'])}, {rng.randrange(999) / 100:.2f})" for id in ids)
    return f"VALUES {', '.join(rows)}"


def condition(rng, alias):
    low = rng.randrange(MAX_ID)
    return rng.choice([
        f"{alias}.id BETWEEN {low} AND {low + 8}",
        f"({alias}.n > 6 OR {alias}.id = {low})",
        f"{alias}.city = {rng.choice(CITIES)} AND {alias}.n < 4",
        f"{alias}.city IS NULL AND {alias}.price > 5",
        f"NOT {alias}.n <> {rng.randrange(9)}",
    ])  # fmt: skip


def merge(rng):
    source = f"SELECT * FROM ({values(rng, rng.sample(range(MAX_ID), 20))}) v(id, city, n, price)"
    if rng.random() < 0.4:
        source = f"SELECT id % 45 AS id, max(city) AS city, count(n) AS n, min(price) AS price FROM ({source}) GROUP BY 1"
    clauses = [
        f"WHEN MATCHED AND {condition(rng, 's')} THEN DELETE",
        f"WHEN MATCHED AND {condition(rng, 't')} THEN UPDATE SET *",
        "WHEN MATCHED THEN UPDATE SET price = t.price + s.price, n = s.n",
        f"WHEN NOT MATCHED AND {condition(rng, 's')} THEN INSERT (id, city, n, price) VALUES (s.id, 'Oslo', NULL, -s.price)",
        "WHEN NOT MATCHED THEN INSERT *",
        f"WHEN NOT MATCHED BY SOURCE AND t.id < {MAX_ID} AND {condition(rng, 't')} THEN DELETE",
        f"WHEN NOT MATCHED BY SOURCE AND t.id < {MAX_ID} AND {condition(rng, 't')} THEN UPDATE SET price = t.price + 1",
    ]
    chosen = (clauses[position] for position in sorted(rng.sample(range(len(clauses)), rng.randint(1, 6))))
    on = rng.choice(["", "", "AND t.city = s.city", "AND t.n <= s.n"])
    return f"MERGE INTO {{t}} t USING ({source}) s ON t.id = s.id {on} {' '.join(chosen)}"


def statement(rng):
    where = f"WHERE t.id < {MAX_ID} AND {condition(rng, 't')}"
    return rng.choice([
        f"DELETE FROM {{t}} t {where}",
        f"DELETE FROM {{t}} WHERE id IN (SELECT min(t.id) FROM {{t}} t {where} GROUP BY t.city)",
        f"UPDATE {{t}} t SET price = price * 2 + 1, city = {rng.choice(CITIES)} {where}",
        f"UPDATE {{t}} SET price = price + 0.25, n = (n * 2 + 1) % 9 WHERE id < {MAX_ID}",
        merge(rng),
        merge(rng),
        merge(rng),
        "OPTIMIZE {t}",
    ])  # fmt: skip


def run_in_spark(statement, name="ice.db.expected"):
    if not statement.startswith("OPTIMIZE"):
        sql(statement.replace("{t}", name))


def create(kinds):
    sql(f"CREATE TABLE ice.db.expected {COLUMNS} USING iceberg PARTITIONED BY (city)")
    tables = [Table(kind, "scans", CATALOG) for kind in kinds]
    for table in tables:
        table.run(f"CREATE TABLE {{t}} {COLUMNS}" + " PARTITIONED BY (city)" * (table.kind != "cluster"))
    return tables


def check(tables, context=None, is_read_by_spark=True):
    expected = spark_rows("ice.db.expected")
    for table in tables:
        assert table.rows() == expected, (table.kind, context, set(table.rows()) ^ set(expected))
        assert table.kind == "cluster" or not is_read_by_spark or spark_rows(in_spark(table)) == expected, (table.kind, context)


def random_statements(seed=1, count=24):
    rng = random.Random(seed)
    tables = create(KINDS)
    statements = [statement(rng) for _ in range(count)]
    statements[::6] = [f"INSERT INTO {{t}} {values(rng, range(0, MAX_ID, 2))}" for _ in statements[::6]]
    statements.insert(9, "INSERT OVERWRITE {t} PARTITION (city = 'Oslo') SELECT id + 1, n, price FROM {t} WHERE n > 3")
    statements.insert(15, "INSERT OVERWRITE {t} SELECT id, city, max(n), min(price) FROM {t} GROUP BY id, city")
    for each in statements:
        run_in_spark(each)
        for table in tables:
            table.run(each)
        check(tables, each, is_read_by_spark=False)
    check(tables)


def tables_of_spark():
    """They have deletion vectors, position deletes, a checkpoint, manifests of format version 1 and two partition specs."""
    rng = random.Random(2)
    create([])
    delta, iceberg = tables = [Table(kind, "scans", CATALOG) for kind in ["delta", "iceberg"]]
    features = "'delta.enableDeletionVectors' = 'true', 'delta.checkpointInterval' = '3'"
    sql(f"CREATE TABLE {in_spark(delta)} {COLUMNS} USING delta PARTITIONED BY (city) TBLPROPERTIES ({features})")
    sql(f"CREATE TABLE {in_spark(iceberg)} {COLUMNS} USING iceberg PARTITIONED BY (city) TBLPROPERTIES ('format-version' = '1')")

    def in_all(statement):
        for name in ["ice.db.expected", *map(in_spark, tables)]:
            run_in_spark(statement, name)

    in_all(f"INSERT INTO {{t}} {values(rng, range(MAX_ID))}")
    iceberg.run("DELETE FROM {t}", code=2, says="has format version 1")
    sql(f"ALTER TABLE {in_spark(iceberg)} SET TBLPROPERTIES ('format-version' = '2', 'write.delete.mode' = 'merge-on-read')")
    sql(f"ALTER TABLE {in_spark(iceberg)} ADD PARTITION FIELD truncate(300, price)")
    for divisor, each in [(7, "UPDATE {t} SET n = -1 WHERE id = 8"), (5, merge(rng)), (3, "OPTIMIZE {t}")]:
        in_all(f"DELETE FROM {{t}} WHERE id % {divisor} = 0")
        run_in_spark(each)
        for table in tables:
            table.run(each, "--request-id", f"{table.kind} {divisor}")
        check(tables, each)
    assert list(Path(delta.path).glob("**/deletion_vector*"))
    # What Spark takes for garbage is not needed, and the id of a request outlasts its snapshot.
    spark.conf.set("spark.databricks.delta.retentionDurationCheck.enabled", "false")
    spark.conf.set("spark.sql.sources.parallelPartitionDiscovery.parallelism", "1")
    sql(f"VACUUM {in_spark(delta)} RETAIN 0 HOURS")
    sql("CALL rest.system.expire_snapshots('db.scans', TIMESTAMP '2999-01-01 00:00:00')")
    for table in tables:
        table.run("UPDATE {t} SET n = -1 WHERE id = 8", "--request-id", f"{table.kind} 7", says="nothing new runs")
    check(tables)


def iceberg_metadata():
    columns = '(i INT, l BIGINT, d DECIMAL(9, 2), s STRING, day DATE, at TIMESTAMP, local TIMESTAMP_NTZ, "is on" BOOLEAN)'
    rows = """VALUES (-11, -5000000000, -1.28, 'æøå long', DATE '1969-12-31', TIMESTAMP '1969-12-31 23:59:59.999999', '1900-03-01 00:00:00', true),
        (34, 34, 14.20, '', DATE '2027-01-01', TIMESTAMP '2027-01-01 00:00:00', '2026-12-31 23:30:00', false),
        (0, 0, 1.28, 'iceberg', DATE '0001-01-01', TIMESTAMP '1970-01-01 00:00:00', '9999-12-31 00:00:00', NULL),
        (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)"""
    insert = f"INSERT INTO {{t}} SELECT a, b, c, d, e, f, CAST(g AS TIMESTAMP_NTZ), h FROM ({rows}) v(a, b, c, d, e, f, g, h)"
    specs = [
        'i, l, d, s, day, at, local, "is on"',
        "bucket(97, i), bucket(97, l), bucket(97, d), bucket(97, s), bucket(97, day), bucket(97, at), bucket(97, local)",
        "truncate(10, i), truncate(7, l), truncate(50, d), truncate(2, s), year(day), hour(at), month(local)",
        "months(day), days(at), years(local)",
    ]
    for number, spec in enumerate(specs):
        table = Table("iceberg", f"ours{number}", CATALOG)
        script = [f"CREATE TABLE {{t}} {columns} PARTITIONED BY ({spec})", insert, "DELETE FROM {t} WHERE i = 34 OR i = 35", insert]
        for each in script:
            table.run(each)
            run_in_spark(each.replace('"', "`"), f"rest.db.theirs{number}")
        described = "partition, record_count, value_counts, null_value_counts, lower_bounds, upper_bounds"
        ours, theirs = (sql(f"SELECT {described} FROM rest.db.{name}{number}.files ORDER BY 1").collect() for name in ["ours", "theirs"])
        assert len(ours) == 7 and ours == theirs, (spec, ours, theirs)
        assert spark_rows(in_spark(table)) == spark_rows(f"rest.db.theirs{number}")


def commit_order(table):
    """The ids of the jobs or the statements that have changed a table."""
    if table.kind == "cluster":
        return [job["id"] for job in harness.ask("job", "list") if job["table"] and job["state"] == "succeeded"]
    if table.kind == "delta":
        lines = (line for commit in sorted(Path(table.path).glob("_delta_log/*.json")) for line in commit.read_text().splitlines())
        return [action["txn"]["appId"].split()[-1] for action in map(json.loads, lines) if "txn" in action]
    parents = sql(f"SELECT parent_id, snapshot_id, summary['tidewater.commits'] FROM {in_spark(table)}.snapshots").collect()
    children = {parent: (snapshot, record) for parent, snapshot, record in parents}
    order, snapshot = [], None
    while snapshot in children:
        snapshot, record = children[snapshot]
        order += [record.split("=")[0].split()[-1]] if record else []
    return order


def concurrent_writers(kind, seed=3, count=20):
    """Four clients change a table while others append to it. Each is killed at a random moment, and its request is repeated."""
    rng = random.Random(seed)
    [table] = create([kind])
    first = f"INSERT INTO {{t}} {values(rng, range(MAX_ID))}"
    table.run(first)
    started = time.monotonic()
    table.run("UPDATE {t} SET n = n")
    usual_s = time.monotonic() - started
    appends = [f"INSERT INTO {{t}} {values(rng, range(100 * number, 100 * number + 5))}" for number in range(1, 12)]
    requests = [statement(rng) for _ in range(count)] + appends[3:]
    rng.shuffle(requests)
    lifetimes = [[rng.uniform(0, 2 * usual_s) for _ in range(2)] for _ in requests]

    def send(number):
        flags = ["--request-id", f"request {number}", "--report", f"report{number}.json"]
        for lifetime in lifetimes[number]:
            with subprocess.Popen(table.command(requests[number], *flags), stderr=subprocess.DEVNULL) as client:
                time.sleep(lifetime)
                client.kill()
        table.run(requests[number], *flags)
        # The report of a retry has the id that the request is recorded under.
        table.run(requests[number], *flags, says="nothing new runs")
        return json.loads(Path(f"report{number}.json").read_text())["id"], requests[number]

    with ThreadPoolExecutor(4) as pool:
        sent = pool.map(send, range(len(requests)))
        for each in appends[:3]:
            table.run(each) if kind == "cluster" else run_in_spark(each, in_spark(table))
        by_id = dict(sent)
    order = [id for id in commit_order(table) if id in by_id]
    assert sorted(order) == sorted(by_id), (order, by_id)
    run_in_spark(", ".join([first, *(each.split("VALUES")[1] for each in appends)]))
    for id in order:
        if by_id[id] not in appends:
            run_in_spark(by_id[id])
    check([table], [by_id[id] for id in order])


def renamed_chars():
    table = Table("delta", "chars")
    name = in_spark(table)
    columns = "st STRUCT<y: STRING, x: CHAR(3)>, deep STRUCT<part: STRUCT<x: CHAR(4)>>"
    sql(f"CREATE TABLE {name} ({columns}) USING delta TBLPROPERTIES ('delta.columnMapping.mode' = 'name')")
    for changes, fields in [
        (["RENAME COLUMN st.x TO z", "RENAME COLUMN deep.part TO piece"], "st.y, st.z, deep.piece.x"),
        (["DROP COLUMN st.z", "ADD COLUMN st.added STRING"], "st.y, st.added"),
    ]:
        for change in changes:
            sql(f"ALTER TABLE {name} {change}")
        sql(f"INSERT INTO {name} SELECT struct('a', 'b'), struct(struct('c'))")
        assert table.rows(f"SELECT {fields} FROM chars") == spark_rows(f"(SELECT {fields} FROM {name})"), changes


def nested_columns():
    columns = """(id INT, stops ARRAY<STRUCT<city: STRING, at: TIMESTAMP, prices: MAP<STRING, DECIMAL(9, 2)>>>, grid ARRAY<ARRAY<DOUBLE>>,
        by_day MAP<DATE, STRUCT<tags: ARRAY<STRING>>>, box STRUCT<size: STRUCT<mm: BIGINT>, label: BINARY>)"""
    stop = "named_struct('city', 'Tromsø', 'at', TIMESTAMP '2027-01-01 01:02:03.456789', 'prices', map('a', 1.5, 'b', NULL))"
    row = f"""array({stop}, NULL), array(array(1.5, NULL), NULL), map(DATE '2027-01-01', named_struct('tags', array('x', NULL))),
        named_struct('size', named_struct('mm', 7), 'label', X'FF00')"""
    script = [
        f"CREATE TABLE {{t}} {columns}",
        f"INSERT INTO {{t}} VALUES (1, {row}), (2, {row}), (3, {row}), (4, NULL, NULL, NULL, NULL)",
        "UPDATE {t} SET grid = array(), box = named_struct('size', named_struct('mm', 9), 'label', X'') WHERE id = 2",
        "ALTER TABLE {t} ADD COLUMN later ARRAY<STRUCT<n: INT>>",
        "UPDATE {t} SET later = array(named_struct('n', id)) WHERE box.size.mm = 7",
        "DELETE FROM {t} WHERE id = 3",
    ]
    ours, theirs = Table("iceberg", "ours", CATALOG), Table("iceberg", "theirs", CATALOG)
    for each in script:
        ours.run(each)
        run_in_spark(each, in_spark(theirs))
    for where in ["", "WHERE box.size.mm = 9", "WHERE box.size.mm IS NULL", "WHERE stops IS NOT NULL"]:
        assert spark_rows(f"{in_spark(ours)} {where}") == spark_rows(f"{in_spark(theirs)} {where}") != [], where
    assert ours.rows() == theirs.rows()


def random_lives(seeds=(2,), rounds=1):
    root = Path("delta").absolute()
    for seed in seeds:
        lake_statements.random_life(Lake("delta", root, lambda name: sql(f"SELECT * FROM delta.`{root}/db/{name}`").toArrow()), seed, rounds)
        lake_statements.random_life(Lake("iceberg", CATALOG, lambda name: sql(f"SELECT * FROM rest.db.{name}").toArrow()), seed, rounds)
