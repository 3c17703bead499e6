"""A table's whole life in an attached catalog: its definition, its history and its clean-up. Other engines read each result."""

import json
import os
import random
import subprocess
import time
from pathlib import Path

import harness
import pyarrow as pa
import pyarrow.parquet as pq
from changed_tables import rows_of

DAY_S = 86_400
NO_RETENTION = {"delta": "'delta.deletedFileRetentionDuration' = 'interval 0 seconds'", "iceberg": "'history.expire.max-snapshot-age-ms' = '0'"}


class Lake:
    """`read` returns a table of the namespace `db` as another engine finds it."""

    def __init__(self, kind, location, read):
        self.kind = kind
        self.location = location
        self.read = read

    def run(self, sql, *flags, code=0, says=""):
        command = [harness.BINARY, "run", sql, "--catalog", f"lake={self.location}", *flags]
        done = subprocess.run(command, capture_output=True, timeout=harness.HANG_TIMEOUT_S)
        assert done.returncode == code and says in " ".join(done.stderr.decode().split()), (self.kind, done)
        return done.stdout

    def table(self, sql):
        return pa.ipc.open_stream(self.run(sql, "--format", "arrow")).read_all()

    def rows(self, sql):
        return rows_of(self.table(sql))

    def refuses(self, sql, says):
        self.run(sql, code=2, says=says)

    def check(self, name, columns, rows, context=None):
        for found in self.table(f"SELECT * FROM lake.db.{name}"), self.read(name):
            assert (found.column_names, rows_of(found)) == (columns, sorted(rows, key=repr)), (self.kind, context, found)

    def version(self, name):
        return self.rows(f"DESCRIBE HISTORY lake.db.{name} LIMIT 1")[0][0]

    def folder(self, name):
        return Path(self.location if self.kind == "delta" else "warehouse", "db", name)


def definitions(lake):
    lake.run(
        "USE lake.db; CREATE TABLE t (id INT COMMENT 'the key', n INT) TBLPROPERTIES (owner.team = 'a', 'x' = 1) COMMENT 'scans' "
        "PARTITIONED BY (day INT); INSERT INTO t BY NAME SELECT 1 AS day, 7 AS id"
    )
    lake.check("t", ["id", "n", "day"], [(7, None, 1)])
    lake.run(
        "USE lake; COMMENT ON COLUMN db.t.n IS 'a count'; ALTER TABLE db.t UNSET TBLPROPERTIES (x); ALTER TABLE db.t SET TBLPROPERTIES ('y' = 'z');"
        "ALTER TABLE db.t ADD COLUMNS (note STRING COMMENT 'free text')"
    )
    assert lake.rows("SHOW TBLPROPERTIES lake.db.t (comment, owner.team, x, y)") == [("comment", "scans"), ("owner.team", "a"), ("y", "z")]
    assert lake.table("DESCRIBE EXTENDED lake.db.t")["comment"].to_pylist() == ["the key", "a count", None, "free text"]
    assert lake.rows("SELECT lake.db.t.id FROM lake.db.t") == [(7,)]
    assert lake.rows("SHOW TABLES IN lake.db LIKE 't*'") == [("t",)] and ("db",) in lake.rows("SHOW SCHEMAS IN lake")
    assert lake.rows("SELECT table_catalog, table_schema FROM information_schema.tables WHERE table_name = 't'") == [("lake", "db")]
    for sql, says in [
        ("INSERT INTO lake.db.t BY NAME SELECT 1 AS other", 'no column "other"'),
        ("INSERT OVERWRITE lake.db.t PARTITION (n) SELECT * FROM lake.db.t", "is partitioned by (day)"),
        ("CREATE TABLE lake.db.t AS SELECT 1 AS n", "exists already"),
        ("ALTER TABLE lake.db.t ALTER COLUMN id TYPE STRING", "without a rewrite"),
        ("ALTER TABLE lake.db.t SET TBLPROPERTIES ('tidewater.commits' = '')", "own use"),
        ("ALTER TABLE lake.db.t ADD CONSTRAINT c CHECK (n > 0)", "ADD CONSTRAINT"),
        ("DELETE FROM lake.db.t VERSION AS OF 1", "can only be read"),
        ("SELECT * FROM lake.db.t TIMESTAMP AS OF '2001-01-01'", "history begins"),
        ("SELECT * FROM pond.db.t", "no catalog pond"),
        ('SELECT * FROM lake.db."t#version=0"', "cannot be a name"),
        ("CREATE VIEW lake.db.v AS SELECT 1", "no view"),
    ]:
        lake.refuses(sql, says)

    if lake.kind == "iceberg":
        lake.run("USE lake.db; ALTER TABLE t RENAME COLUMN id TO key; ALTER TABLE t ALTER COLUMN key TYPE BIGINT; ALTER TABLE t DROP COLUMN n")
        lake.run("USE lake.db; INSERT INTO t VALUES (5000000000, 2, 'x'); ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME TO t")
        lake.check("t", ["key", "day", "note"], [(7, 1, None), (5000000000, 2, "x")])
        lake.refuses("ALTER TABLE lake.db.t DROP COLUMN day", "partitioned")
        # A catalog cannot load a table whose old transform no longer fits its column.
        lake.run("CREATE TABLE lake.db.p PARTITIONED BY (month(at)) AS SELECT DATE '2027-01-01' AS at, 1 AS n")
        lake.run("CREATE OR REPLACE TABLE lake.db.p PARTITIONED BY (at) AS SELECT 'soon' AS at, 2 AS n")
        lake.check("p", ["at", "n"], [("soon", 2)])
    else:
        lake.refuses("ALTER TABLE lake.db.t RENAME COLUMN id TO key", "no column mapping")
        lake.refuses("ALTER TABLE lake.db.t SET TBLPROPERTIES ('delta.enableRowTracking' = 'true')", "use Spark")

    files = set(lake.folder("t").rglob("*.parquet"))
    lake.run("DROP TABLE lake.db.t; DROP TABLE IF EXISTS lake.db.t")
    assert lake.rows("SHOW TABLES IN lake.db LIKE 't'") == [] and set(lake.folder("t").rglob("*.parquet")) == files
    for sql in "SELECT * FROM lake.db.t", "INSERT INTO lake.db.t VALUES (1)", "DROP TABLE lake.db.t":
        lake.refuses(sql, "")
    lake.run("CREATE TABLE lake.db.t AS SELECT 'new' AS word")
    lake.check("t", ["word"], [("new",)])
    lake.run("CREATE SCHEMA lake.other; CREATE SCHEMA IF NOT EXISTS lake.other; DROP SCHEMA IF EXISTS lake.other")
    lake.refuses("DROP SCHEMA lake.other", "no schema")


def random_life(lake, seed, rounds=1):
    """Each round has every kind of statement once. A row is an id, a day that may be NULL, and a number under one of two names."""
    rng = random.Random(seed)
    name, ids = f"r{seed}", iter(range(10**6))
    t = f"lake.db.{name}"
    columns, rows, history = ["id", "day", "n"], [], []

    def new_rows():
        new = [(next(ids), rng.choice([1, 2, 3, None]), rng.randrange(9)) for _ in range(3)]
        listed = ", ".join(f"({id}, CAST({day or 'NULL'} AS INT), {n})" for id, day, n in new)
        return new, f"(VALUES {listed}) v({', '.join(columns)})"

    lake.run(f"CREATE TABLE {t} (id INT, day INT, n INT) PARTITIONED BY (day) TBLPROPERTIES ({NO_RETENTION[lake.kind]})")
    kinds = ["insert", "insert", "partitions", "delete", "truncate", "replace", "restore", "restore", "vacuum"]
    for kind in ["insert", *(kind for _ in range(rounds) for kind in rng.sample(kinds, len(kinds)))]:
        new, source = new_rows()
        if kind == "insert":
            sql, rows = f"INSERT INTO {t} BY NAME SELECT {', '.join(reversed(columns))} FROM {source}", rows + new
        elif kind == "partitions":
            sql = f"INSERT OVERWRITE {t} PARTITION (day) SELECT * FROM (SELECT * FROM {source} ORDER BY id LIMIT 2)"
            rows = [row for row in rows if row[1] not in (new[0][1], new[1][1])] + new[:2]
        elif kind == "delete":
            sql, rows = f"DELETE FROM {t} WHERE id % 3 = 0", [row for row in rows if row[0] % 3]
        elif kind == "truncate":
            day = rng.choice([1, 2, 0])
            sql, rows = f"TRUNCATE TABLE {t}" + f" PARTITION (day = {day})" * bool(day), [row for row in rows if day and row[1] != day]
        elif kind == "replace":
            other = {"n": "m", "m": "n"}[columns[2]]
            sql = f"CREATE OR REPLACE TABLE {t} PARTITIONED BY (day) AS SELECT id, day, {columns[2]} AS {other} FROM {t} UNION ALL SELECT * FROM {source}"
            columns, rows = ["id", "day", other], rows + new
        elif kind == "restore":
            version, columns, rows = rng.choice(history)
            assert lake.rows(f"SELECT * FROM {t} VERSION AS OF {version}") == sorted(rows, key=repr), (lake.kind, seed, version)
            sql = f"RESTORE TABLE {t} TO VERSION AS OF {version}"
        else:
            sql, history = f"VACUUM {t}", []
        lake.run(sql)
        lake.check(name, columns, rows, (seed, sql))
        history.append((lake.version(name), columns, rows))


def erasure(lake, tag=None):
    """It needs a lake on a disk. `tag` gives the table's current snapshot a tag."""
    t, folder = "lake.db.e", lake.folder("e")

    def holders(word):
        return {path for path in folder.rglob("*.parquet") if word in pq.read_table(path).to_pydict().get("who", [])}

    def stray(name, age_days):
        (path := folder / name).parent.mkdir(exist_ok=True)
        pq.write_table(pa.table({"n": [1]}), path)
        os.utime(path, (time.time() - age_days * DAY_S,) * 2)
        return path

    lake.run(f"CREATE TABLE {t} AS SELECT * FROM (VALUES ('ann'), ('bob')) v(who)")
    first, time_of_first = lake.rows(f"DESCRIBE HISTORY {t}")[0][:2]
    lake.run(f"DELETE FROM {t} WHERE who = 'ann'; VACUUM {t}", says="within the retention")
    assert lake.rows(f"SELECT * FROM {t} TIMESTAMP AS OF '{time_of_first}'") == [("ann",), ("bob",)]
    lake.refuses(f"VACUUM {t} RETAIN 1 HOURS", "more than RETAIN")
    lake.run(f"ALTER TABLE {t} SET TBLPROPERTIES ({NO_RETENTION[lake.kind]}, 'gc.enabled' = 'false')")
    lake.refuses(f"VACUUM {t}", "gc.enabled")
    lake.run(f"ALTER TABLE {t} UNSET TBLPROPERTIES ('gc.enabled')")
    (folder / "link").symlink_to(folder.absolute().parent)
    lake.refuses(f"VACUUM {t}", "is a link")
    (folder / "link").unlink()
    nested = stray("inner/a.parquet", 9).with_name("_delta_log")
    nested.mkdir()
    (nested / f"{0:020}.json").write_text(json.dumps({}))
    lake.refuses(f"VACUUM {t}", "another table")
    (nested / f"{0:020}.json").unlink()

    kept = [stray("young.parquet", 2), stray(".hidden/a.parquet", 9), stray("notes.txt", 9), stray("../e2/a.parquet", 9)]
    kept.append(folder / "inner/a.parquet")
    doomed = {path.absolute() for path in holders("ann")}
    planned = {Path(path) for path, _, action in lake.rows(f"VACUUM {t} DRY RUN") if action == "delete" and path.endswith(".parquet")}
    assert planned == doomed and all(path.exists() for path in doomed), (planned, doomed)
    lake.run(f"VACUUM {t}", says="not known to be this table's): 3 ")
    assert not any(path.exists() for path in doomed) and all(path.exists() for path in kept)
    lake.check("e", ["who"], [("bob",)])
    lake.refuses(f"RESTORE {t} VERSION AS OF {first}", "")
    if tag:
        tag("e", "audit")
        lake.run(f"TRUNCATE {t}; VACUUM {t}", says="a tag or a branch needs it")
        assert lake.rows(f"SELECT * FROM {t} VERSION AS OF 'audit'") == [("bob",)]
