"""Tables that clients overwrite in the Spark dialect, restore and vacuum, and the model that says what they may then hold.

Each table has three days, and all the rows of a day have one tag. So its state is three tags. Four tables are in attached
catalogs, and half of those keep no old version. The fifth is a plain folder.
"""

import contextlib
import os
from pathlib import Path
from typing import Any

from client import Client
from lab import STEP_FAULTS
from linearizable import Call
from scenarios import pause_clients

State = tuple[int, ...]

DAYS, ROWS_PER_DAY, MODULUS = 3, 100, 1_000_003
FIRST: State = (0,) * DAYS
NEW_ROWS = f"SELECT CAST({{tag}} AS BIGINT) AS tag, id AS i, id % {DAYS} AS day FROM range({DAYS * ROWS_PER_DAY})"
READ = "SELECT day, tag, count(DISTINCT i), count(*) FROM {table} GROUP BY day, tag"
OVERWRITES = {
    "whole": f"INSERT OVERWRITE {{table}} {NEW_ROWS}",
    "static": f"INSERT OVERWRITE {{table}} PARTITION (day = {{day}}) SELECT tag, i FROM ({NEW_ROWS}) WHERE day = {{day}}",
    "dynamic": f"INSERT OVERWRITE {{table}} PARTITION (day) SELECT * FROM ({NEW_ROWS}) WHERE day <> {{day}}",
    "derived": f"INSERT OVERWRITE {{table}} SELECT (tag * 31 + {{tag}}) % {MODULUS}, i, day FROM {{table}}",
}
CREATE = f"CREATE OR REPLACE TABLE {{table}} PARTITIONED BY (day) {{properties}} AS {NEW_ROWS}"
CHANGES = OVERWRITES | {"replace": CREATE, "restore": "RESTORE TABLE {table} TO VERSION AS OF {version}", "vacuum": "VACUUM {table}"}
NO_RETENTION = {"delta": "'delta.deletedFileRetentionDuration' = 'interval 0 seconds'", "iceberg": "'history.expire.max-snapshot-age-ms' = '0'"}
# These are the lengths of a long run. In the short one, each table has one client and one round.
CLIENTS_PER_TABLE, ROUNDS = 3, 2


def apply(state: State, change: Call) -> State:
    tag, day = change["tag"], change["day"]
    match change["change"]:
        case "whole" | "replace":
            return (tag,) * DAYS
        case "static" | "dynamic":
            return tuple(tag if (n == day) == (change["change"] == "static") else old for n, old in enumerate(state))
        case "derived":
            return tuple((old * 31 + tag) % MODULUS for old in state)
        case "restore":
            return tuple(change["state"])
    return state


def rows_of(state: State) -> list[list[int]]:
    return [[day, tag, ROWS_PER_DAY, ROWS_PER_DAY] for day, tag in enumerate(state)]


def shows(state: State, read: Call) -> bool:
    return bool(sorted(read["rows"]) == rows_of(state))


def may_fail(call: Call, calls: list[Call]) -> bool:
    """Whether another call may have deleted files that this one needed. `since` is when its version was the current one."""
    if call["deleted_by"] == "nothing" or call.get("is_alone"):
        return False
    kinds = ["vacuum"] if call["deleted_by"] == "vacuum" else OVERWRITES
    rivals = (it for it in calls if it.get("lake") == call["lake"] and it.get("change") in kinds and it["serial"] != call["serial"])
    return any(it["start"] <= call["end"] and it["end"] >= call.get("since", call["start"]) for it in rivals)


class Table:
    def __init__(self, lab: Any, kind: str, has_retention: bool) -> None:
        own = f"{kind}_{next(lab.serials)}"
        self.lab, self.kind = lab, kind
        self.name = own if kind == "folder" else f"{kind}.db.{own}"
        self.folder: Path = lab.folder / {"folder": "out", "delta": "out/lake/db", "iceberg": "catalog/db"}[kind] / own
        self.properties = "" if has_retention or kind == "folder" else f"TBLPROPERTIES ({NO_RETENTION[kind]})"
        self.fields = {"lake": self.name, "deleted_by": "overwrite" if kind == "folder" else "nothing" if has_retention else "vacuum"}
        self.flags = ["--dialect=spark", f"--catalog=delta={lab.folder}/out/lake", f"--catalog=iceberg={lab.catalog_url}"]
        # Each has the fields of a RESTORE: a version, what was read from it, and when it was the current one.
        self.versions: list[Call] = []

    def create(self, client: Any) -> None:
        sql = CREATE.format(table=self.name, tag=0, properties=self.properties)
        if self.kind == "folder":
            columns = "(tag BIGINT, i BIGINT, day BIGINT) USING parquet PARTITIONED BY (day)"
            sql = f"CREATE TABLE {self.name} {columns} LOCATION '{self.folder}'; {CHANGES['whole'].format(table=self.name, tag=0)}"
        client.call({}, "run", sql, *self.flags)

    def read(self, client: Any, **fields: object) -> None:
        client.call(self.fields | fields, "run", READ.format(table=self.name), *self.flags, "--format=csv")

    def note_version(self, client: Any) -> None:
        """Reads the current version by its number. Its rows must be those that the table had while the number was asked for."""
        asked, out = self.lab.call("run", f"DESCRIBE HISTORY {self.name} LIMIT 1", *self.flags, "--format=csv")
        if asked["exit"] != 0:
            return
        version = out.decode().splitlines()[1].split(",")[0]
        words = "run", READ.format(table=f"{self.name} VERSION AS OF {version}"), *self.flags, "--format=csv"
        read = client.call(self.fields | {"since": asked["start"], "current_until": asked["end"]}, *words)
        if "rows" in read:
            self.versions.append({"version": version, "state": [row[1] for row in sorted(read["rows"])], "since": asked["start"]})

    def change(self, client: Any, change: str, may_be_disturbed: bool = True) -> int:
        """Returns the change's tag. One with a request id is repeated until its outcome is known."""
        rng, tag = client.random, int(next(self.lab.tags))
        fields = self.fields | {"change": change, "tag": tag, "day": rng.randrange(DAYS), "is_alone": not may_be_disturbed}
        if change == "restore":
            if not self.versions:
                return tag
            fields |= rng.choice(self.versions[-3:])
        words = [CHANGES[change].format(table=self.name, properties=self.properties, **fields), *self.flags]
        words += ["--var=spark.sql.sources.partitionOverwriteMode=dynamic"] * (change == "dynamic")
        has_id = self.kind != "folder" and change != "vacuum" and rng.random() < 0.7
        fault = (rng.choice(STEP_FAULTS), rng.randint(1, 40)) if may_be_disturbed and rng.random() < 0.3 else None
        outcome = client.call(fields, "run", *words, *["--request-id", f"request-{tag}"] * has_id, fault=fault)["outcome"]
        if has_id and outcome == "unknown":
            client.request(fields, words)
        return tag

    def use(self, client: Any, rounds: int) -> None:
        changes = list(OVERWRITES if self.kind == "folder" else CHANGES)
        for _ in range(rounds):
            if self.kind != "folder":
                self.note_version(client)
            for change in client.random.sample(changes, len(changes)):
                self.change(client, change)
                self.read(client)

    def stored_tags(self) -> set[int]:
        import pyarrow.parquet

        tags = set()
        for path in self.folder.rglob("*.parquet"):
            # A checkpoint has no such column, and a killed client may have left half a file.
            with contextlib.suppress(pyarrow.ArrowException, KeyError):
                tags |= set(pyarrow.parquet.ParquetFile(path).read(use_threads=False)["tag"].to_pylist())
        return tags

    def erase(self, client: Any) -> None:
        """With nobody else at work, VACUUM deletes a replaced version only if it has expired, and never another program's file."""
        (foreign := self.folder / "of-another-program.parquet").write_bytes(next((self.lab.folder / "scans").iterdir()).read_bytes())
        os.utime(foreign, (0, 0))
        replaced = self.change(client, "whole", may_be_disturbed=False)
        self.versions.clear()
        self.note_version(client)
        self.change(client, "whole", may_be_disturbed=False)
        self.change(client, "vacuum", may_be_disturbed=False)
        self.read(client, is_alone=True)
        is_kept = not self.properties
        self.lab.observe("2.4", f"after VACUUM, {self.name} stores its replaced rows", replaced in self.stored_tags(), is_kept)
        self.lab.record("leftovers", what="missing files", names=[] if foreign.exists() else [foreign], lake=self.name)
        if is_kept:
            self.change(client, "restore", may_be_disturbed=False)
            self.read(client, is_alone=True)


def lakes(nemesis: Any, first: Any) -> None:
    """Clients are killed or lose replies at random steps. In a long run they also race, and the workers have passing faults."""
    lab, is_long = nemesis.lab, not nemesis.lab.args.short
    tables = [Table(lab, "folder", False), *(Table(lab, kind, has_retention) for kind in NO_RETENTION for has_retention in (True, False))]

    def client(table: Table, is_rough: bool = False) -> Client:
        return Client(lab, nemesis.reference, f"{table.name}-{next(lab.serials)}", is_rough)

    pause_clients(nemesis)
    for table in tables:
        table.create(first)
    users = [(table.use, client(table, is_long), ROUNDS if is_long else 1) for table in tables for _ in range(CLIENTS_PER_TABLE if is_long else 1)]
    threads = [lab.thread(*user) for user in users]
    if is_long:
        nemesis.rage(nemesis.PASSING, 4, lambda: not any(thread.is_alive() for thread in threads))
        nemesis.await_faults()
    for thread in threads:
        thread.join()
    tables[0].read(first, is_alone=True)
    for thread in [lab.thread(table.erase, client(table)) for table in tables[1:]]:
        thread.join()


EPISODES = {"lakes": lakes}
