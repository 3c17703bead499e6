"""The data, the queries and DuckDB's answers to them. Tidewater and DuckDB are given the same text."""

import itertools
import json
import re
from pathlib import Path

SCANS_PER_SHIPMENT = 8
MOST_CUSTOMERS = 50_000_000

ROLLUP_FILE = Path(__file__).resolve().parent.parent / "datagen" / "src" / "rollup.sql"
ROLLUP = ROLLUP_FILE.read_text().replace("SELECT", "SELECT {tag} AS tag,", 1).replace("FROM scans", "FROM {scans} {where}")
SHIPMENTS = """SELECT {tag} AS tag, shipment_id, count(*) AS scans, max(depot) AS depot, min(scanned_at) AS first_scan,
    count(DISTINCT depot) AS depots FROM {scans} {where} GROUP BY shipment_id"""
DAYS = """SELECT {tag} AS tag, customer_id % 4 AS day, shipment_id % {keys} AS k, count(*) AS n FROM {scans}
    WHERE customer_id % 4 IN {days} GROUP BY 2, 3"""
EVEN = "WHERE weight_g % 2 = 0"
QUERIES = {
    "rollup": ROLLUP.replace("{where}", ""),
    "rollup-even": ROLLUP.replace("{where}", EVEN),
    "shipments": SHIPMENTS.replace("{where}", ""),
    "shipments-even": SHIPMENTS.replace("{where}", EVEN),
    "depots-5": "SELECT {tag} AS tag, depot, count(*) % 5 AS region FROM {scans} GROUP BY depot",
    "depots-7": "SELECT {tag} AS tag, depot, count(*) % 7 AS region FROM {scans} GROUP BY depot",
    "entry": "SELECT {tag} AS tag, CAST(weight_g % 5 AS BIGINT) AS k, count(*) AS n FROM {scans} GROUP BY 2",
    "entry-values": "SELECT {tag} AS tag, CAST(k AS BIGINT) AS k, CAST(n AS BIGINT) AS n FROM (VALUES (1, 10), (2, 20)) AS v(k, n)",
    "nested": """SELECT {tag} AS tag, n, count(*) AS pairs, sum(g) AS g, count(DISTINCT depot) AS depots FROM (
        SELECT shipment_id, depot, count(*) AS n, sum(weight_g * 0.25e0) AS g FROM (
            SELECT * FROM {scans} UNION ALL SELECT * FROM {scans} WHERE route_id IS NULL) GROUP BY 1, 2) GROUP BY n""",
    "percentile": "SELECT {tag} AS tag, depot, quantile_disc(weight_g, 0.5) AS middle, count(*) AS n FROM {scans} GROUP BY depot",
    "window": """SELECT {tag} AS tag, depot, n, rank() OVER (ORDER BY n DESC) AS place
        FROM (SELECT depot, count(DISTINCT customer_id) AS n FROM {scans} GROUP BY depot)""",
    "running-min": """SELECT {tag} AS tag, depot, min(n) OVER (ORDER BY depot) AS so_far, min(n) OVER (PARTITION BY n % 7) AS least_of_class
        FROM (SELECT depot, count(*) AS n FROM {scans} GROUP BY depot)""",
    "busiest": """WITH ranked AS (SELECT depot, count(*) AS n FROM {scans} GROUP BY depot ORDER BY n DESC, depot)
        SELECT {tag} AS tag, depot, n FROM ranked LIMIT 10""",
    "legs": """SELECT {tag} AS tag, a.depot, count(*) AS n, count(b.shipment_id) AS later, sum(b.charge) AS charge FROM {scans} a
        FULL JOIN {scans} b ON a.shipment_id = b.shipment_id AND a.depot = b.depot AND a.scanned_at < b.scanned_at GROUP BY a.depot""",
    "moves": """SELECT {tag} AS tag, depot, count(*) FILTER (WHERE previous <> depot) AS n, sum(so_far) AS g FROM (
        SELECT depot, lag(depot) OVER (PARTITION BY shipment_id ORDER BY scanned_at, depot) AS previous,
            sum(weight_g) OVER (PARTITION BY depot ORDER BY scanned_at) AS so_far FROM {scans}) GROUP BY depot""",
    "latest": """SELECT {tag} AS tag, shipment_id, depot FROM {scans}
        QUALIFY row_number() OVER (PARTITION BY shipment_id ORDER BY scanned_at DESC, depot) = 1""",
    "direct": """SELECT {tag} AS tag, shipment_id FROM (
        SELECT shipment_id FROM {scans} EXCEPT SELECT shipment_id FROM {scans} WHERE depot = 'HUB-MEM') ORDER BY shipment_id LIMIT 5000""",
    "rows": "SELECT {tag} AS tag, shipment_id, depot, charge FROM {scans} WHERE weight_g % 4 = 0",
    "days-all": DAYS.replace("{days}", "(0, 1, 2, 3)").replace("{keys}", "1000000007"),
    "days-012": DAYS.replace("{days}", "(0, 1, 2)").replace("{keys}", "1000"),
    "days-23": DAYS.replace("{days}", "(2, 3)").replace("{keys}", "1000"),
}
# These have joins, windows, set operations or aggregations of aggregations.
COMPOUND = ["nested", "window", "running-min", "legs", "moves", "latest", "direct"]
WIDE_SUMS = 900
WIDE = f"""SELECT {{tag}} AS tag, depot, {", ".join(f"sum(CAST(weight_g AS DOUBLE) + {n}) AS s{n}" for n in range(WIDE_SUMS))}
    FROM {{scans}} WHERE weight_g % 8 = 0 GROUP BY depot"""
# This has the rows of "entry".
ENTRY_BY_PERCENTILE = """SELECT {tag} AS tag, CAST(weight_g % 5 AS BIGINT) AS k, count(*) AS n FROM {scans} GROUP BY 2
    HAVING quantile_disc(scanned_at, 0.5) > TIMESTAMP '2020-01-01'"""
# This has them too. The dimension fits a slot of 128 MiB, and not one of 52 MiB.
DIMENSION_ROWS = 800_000
ENTRY_BY_JOIN = f"""SELECT {{tag}} AS tag, CAST(weight_g % 5 AS BIGINT) AS k, count(*) AS n FROM {{scans}}
    JOIN dimension ON shipment_id % {DIMENSION_ROWS} = id GROUP BY 2 HAVING max(a) >= min(b) AND max(c) > 0"""
ENTRIES, DAILY = ["entry", "entry-values"], ["days-all", "days-012", "days-23"]
# For each cluster table, the queries that write it.
TABLES = {
    "totals": ["rollup", "rollup-even"],
    "shipments": ["shipments", "shipments-even"],
    "depots": ["depots-5", "depots-7"],
    "churn": ENTRIES,
    "ledger": ENTRIES,
    "compacted_ledger": ENTRIES,
    "rollup_ledger": ["entry"],
}
# An insert into these may fail because the table was replaced, and so may a replacement because of an insert.
REPLACED_UNDER_INSERTS = {"churn", "compacted_ledger"}
# Ways to read a table through a job. Each keeps the rows of different tags apart.
ENTRY_VIEWS = {
    "sum": "SELECT tag, k, sum(n) AS n FROM {table} GROUP BY tag, k",
    "twice": """SELECT tag, k, sum(n) AS n FROM (SELECT tag, k, n FROM {table} UNION ALL SELECT 0, shipment_id % 9, 0 FROM {scans}
        UNION ALL SELECT tag, k, n FROM {table}) GROUP BY tag, k HAVING sum(n) > 0""",
    "median": "SELECT tag, k, median(n) AS middle, count(*) AS n FROM {table} GROUP BY tag, k",
}
VIEWS = {
    "totals": {
        "levels": "SELECT tag, level, sum(scans) AS scans, count(DISTINCT shipments) AS n FROM {table} GROUP BY tag, level"
    },
    "shipments": {
        "regroup": "SELECT tag, depot, sum(scans) AS scans, count(DISTINCT shipment_id) AS n FROM {table} GROUP BY tag, depot"
    },
    "depots": {
        "join": """SELECT d.tag, region, count(*) AS n, count(DISTINCT shipment_id) AS shipments
        FROM {scans} s JOIN {table} d ON s.depot = d.depot GROUP BY d.tag, region"""
    },
    "churn": ENTRY_VIEWS,
    "ledger": ENTRY_VIEWS,
    "compacted_ledger": ENTRY_VIEWS,
    "rollup_ledger": ENTRY_VIEWS,
}
PRIORITIES = [[], [], ["--priority", "low"], ["--priority", "high"]]
PLANS = [
    [],
    [],
    ["--split-size", "1MiB"],
    ["--levels", "2", "--fan-in", "3", "--split-size", "1MiB"],
    ["--merge-on-reducers", "true"],
    ["--compress", "true"],
    ["--task-memory", "16MiB"],
]


def sql_of(text, tag=0, **names):
    return " ".join(text.format(tag=f"CAST({tag} AS BIGINT)", **{"scans": "scans", **names}).split())


def write_scans(path, first, last, rows, seed, hub):
    """Rows are in time order. A shipment's scans lie an eighth of the day apart, in different files."""

    import duckdb

    def uniform(*key):
        return f"((hash(hash({', '.join(map(str, key))}, {seed})) >> 11) / 9007199254740992.0)"

    shipments = max(rows // SCANS_PER_SHIPMENT, 1)
    customers = min(max(rows // 50, 2), MOST_CUSTOMERS)
    db = duckdb.connect(config={"threads": 1})
    db.execute("SET enable_progress_bar = false")
    db.execute(f"""
        COPY (
            SELECT
                (hash(s + {seed} * 1000000000000) >> 1)::BIGINT AS shipment_id,
                TIMESTAMP '2027-01-01'
                    + to_milliseconds((i * 86400000.0 / {rows} + 60000 * {uniform("i", 1)})::BIGINT) AS scanned_at,
                CASE WHEN {uniform("s", "leg // 2", 2)} < {hub} THEN 'HUB-MEM'
                     ELSE 'DEP-' || lpad(floor(2000 * pow({uniform("s", "leg // 2", 3)}, 2))::INT::VARCHAR, 4, '0')
                END AS depot,
                CASE WHEN {uniform("s", "leg // 4", 4)} >= 0.02
                     THEN (hash(floor(pow(200000, {uniform("s", "leg // 4", 5)}))::INT) >> 34)::INT
                END AS route_id,
                (hash(floor(pow({customers}, {uniform("s", 6)}))::BIGINT) >> 24)::BIGINT AS customer_id,
                (50 + pow(30000, {uniform("s", 7)}))::INT AS weight_g,
                (floor(5000 * {uniform("i", 8)}) / 100)::DECIMAL(12, 2) AS charge
            FROM (
                SELECT i, i // {shipments} AS leg,
                       (((i % {shipments})::HUGEINT * 2654435761 + leg * 982451653) % {shipments})::BIGINT AS s
                FROM range({first}, {last}) AS t(i)
            )
        ) TO '{path}' (FORMAT parquet, COMPRESSION snappy)""")


class Reference:
    """DuckDB's answers, and the digests by which rows are compared with them."""

    def __init__(self, folder, rows, seed, copies):
        import duckdb

        folder.mkdir()
        step = -(-rows // 8)
        for first in range(0, rows, step):
            write_scans(folder / f"part-{first // step}.parquet", first, min(first + step, rows), rows, seed, 0.3)
        self.db = duckdb.connect(config={"threads": 1, "temp_directory": str(folder.with_name("spill"))})
        self.db.execute(f"SET enable_progress_bar = false; CREATE VIEW scans AS FROM '{folder}/*.parquet'")
        self.digests = {}
        for name, text in QUERIES.items():
            self.db.execute(f'CREATE TABLE "{name}" AS {sql_of(text)}')
            self.add(name, f'FROM "{name}"')
        # The rollup of several copies of the scans, for a job that has more tasks than there are workers.
        self.copies = copies
        sums = ", ".join(f"{name} * {copies} AS {name}" for name in ("scans", "weight_g", "charge"))
        self.add("rollup-of-copies", f"SELECT * REPLACE ({sums}) FROM rollup")
        sums = ", ".join(f"(total + {n} * n)::DOUBLE AS s{n}" for n in range(WIDE_SUMS))
        totals = "SELECT depot, sum(weight_g) AS total, count(*) AS n FROM scans WHERE weight_g % 8 = 0 GROUP BY depot"
        self.add("wide", f"SELECT 0 AS tag, depot, {sums} FROM ({totals})")
        for table, queries in TABLES.items():
            for (view, text), name in itertools.product(VIEWS[table].items(), queries):
                self.add(f"{view}/{name}", sql_of(text, table=f'"{name}"'))

    def add(self, name, sql):
        self.digests[name] = {part: digest for part, digest, _ in self.digest(self.db.sql(sql).to_arrow_table())}

    def digest(self, rows):
        """Reduces an Arrow table to a list of [partition, digest, the tags whose rows in that partition have that digest]."""
        if rows is None or rows.num_rows == 0:
            return []
        values = ", ".join(f"""coalesce("{name}"::VARCHAR, 'NULL')""" for name in sorted(set(rows.column_names) - {"tag", "day"}))
        part = "day::VARCHAR" if "day" in rows.column_names else "''"
        with self.db.cursor() as cursor:
            cursor.register("rows", rows)
            return [
                list(row)
                for row in cursor.execute(f"""SELECT part, digest, list(tag ORDER BY tag) FROM (
                SELECT tag, {part} AS part, count(*) || ':' || sum(hash(concat_ws('|', {values}))) AS digest FROM rows GROUP BY 1, 2)
                GROUP BY 1, 2 ORDER BY 1, 2""").fetchall()
            ]

    def digest_files(self, files):
        """Takes pairs of a Parquet file and its partition's value, or None. A file that has vanished raises an error."""
        import pyarrow
        import pyarrow.parquet

        tables = []
        for path, day in files:
            try:
                rows = pyarrow.parquet.ParquetFile(pyarrow.BufferReader(Path(path).read_bytes())).read(use_threads=False)
            except FileNotFoundError:
                raise
            except (pyarrow.ArrowException, OSError) as error:
                return [["", f"unreadable: {error}", [-1]]]
            tables.append(rows if day is None else rows.append_column("day", pyarrow.repeat(int(day), rows.num_rows)))
        return self.digest(pyarrow.concat_tables(tables, promote_options="permissive") if tables else None)

    def digest_folder(self, folder):
        return self.digest_paths(sorted(folder.rglob("*.parquet")))

    def digest_paths(self, paths):
        days = ((path, re.search(r"/day=(\d+)/", str(path))) for path in paths)
        return self.digest_files([(path, day and day[1]) for path, day in days])

    def digest_delta(self, folder):
        live = {}
        for version in itertools.count():
            commit = folder / "_delta_log" / f"{version:020}.json"
            if not commit.exists():
                return self.digest_files([(folder / path, day) for path, day in live.items()])
            for action in map(json.loads, commit.read_text().splitlines()):
                if "add" in action:
                    live[action["add"]["path"]] = action["add"]["partitionValues"].get("day")
                elif "remove" in action:
                    live.pop(action["remove"]["path"], None)

    def digest_by_deltalake(self, folder):
        """Returns nothing if that library cannot open the table. Its listing of the log may miss a commit that is made meanwhile."""
        import deltalake

        try:
            paths = deltalake.DeltaTable(folder).file_uris()
        except deltalake.exceptions.DeltaError:
            return []
        return self.digest_paths(paths)

    def write_dimension(self, path):
        with self.db.cursor() as cursor:
            cursor.execute(f"COPY (SELECT i AS id, i AS a, -i AS b, i + 1 AS c FROM range({DIMENSION_ROWS}) t(i)) TO '{path}'")

    def write(self, query, tag, folder):
        """Writes the query's rows as two Parquet files, for `table put`."""
        folder.mkdir()
        with self.db.cursor() as cursor:
            columns = [
                f"{name}::DECIMAL(38, 0) AS {name}" if kind == "HUGEINT" else name
                for name, kind, *_ in cursor.execute(f'DESCRIBE "{query}"').fetchall()[1:]
            ]
            for half in (0, 1):
                cursor.execute(f"""COPY (SELECT {tag}::BIGINT AS tag, {", ".join(columns)} FROM "{query}" WHERE rowid % 2 = {half})
                    TO '{folder}/{half}.parquet'""")
