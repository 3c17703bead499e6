"""Inserts, Delta commits and replaced partitions, while workers fail and their clients are killed."""

import itertools
import shutil
import subprocess
import time

import deltalake

import inputs
import jobs
from cluster import RECOVERY_TIMEOUT_S, Cluster, repeating, wait_until

DAYS = 3
# This is large enough that the workers write it, and not the client.
GROUPS = "SELECT {version}::BIGINT AS version, k % 3 AS day, k, max(v) AS v FROM t WHERE {days} GROUP BY k"
TOTALS = "SELECT version, day, count(*), sum(k), sum(v % 1000) FROM {} GROUP BY version, day"
FAULTS = jobs.LOSSES + ["flip bits", "fill the disk", "restart all", "restart all", "empty disk"]


class Target:
    """Every write adds a version to some days. A reader must see each version of a day whole, and once."""

    def __init__(self, cluster, table, random):
        self.cluster = cluster
        self.history = cluster.history
        self.table = table
        self.random = random
        self.name = type(self).__name__.lower()
        self.path = cluster.folder / self.name
        self.versions = itertools.count(1)
        self.confirmed = set()
        self.source = f"t={table.folder}"
        groups = GROUPS.format(version=0, days="true").replace("FROM t", f"FROM '{table.folder}/*.parquet'")
        self.expected = {day: rest for _, day, *rest in inputs.connect().sql(TOTALS.format(f"({groups})")).fetchall()}

    def write(self):
        """Repeats one request until it succeeds, and sometimes once more."""
        version = next(self.versions)
        days = self.random.sample(range(DAYS), self.random.randint(1, DAYS))
        sql = GROUPS.format(version=version, days=f"k % 3 IN ({', '.join(map(str, days))})")
        words = ["run", *self.command(sql), "--table", self.source, "--request-id", f"{self.name}-{version}"]
        for _ in range(self.random.randint(1, 2)):
            while (result := self.cluster.call(*words, kill_after_s=self.draw_lifetime())).returncode != 0:
                if result.returncode not in (4, -9):
                    self.history.violation("Available", f"{words}: {result.returncode}, {result.stderr[-700:]}")
                    return
            self.confirmed |= {(version, day) for day in days}
        self.history.record(f"writes: {self.name}")
        time.sleep(self.random.random())

    def draw_lifetime(self):
        return self.random.uniform(0, 4) if self.random.random() < 0.4 else None

    def read(self):
        confirmed = set(self.confirmed)
        if not confirmed or (rows := self.totals()) is None:
            return False
        self.check(rows, confirmed)
        time.sleep(2)
        return True

    def check(self, rows, confirmed):
        wrong = [row for row in rows if list(row[2:]) != self.expected[row[1]]]
        if wrong:
            self.history.violation("Exact", f"{self.name} has {wrong}, and not {self.expected}")
        elif not self.is_current({row[:2] for row in rows}, confirmed):
            self.history.violation("Saved", f"{self.name} has {[row[:2] for row in rows]} after {sorted(confirmed)}")
        else:
            self.history.record("exact answers")

    def is_current(self, seen, confirmed):
        return seen >= confirmed

    def query(self, *words):
        result = self.cluster.call("run", *words, "--format", "csv")
        if result.returncode == 0:
            return [tuple(map(int, line.split(","))) for line in result.stdout.splitlines()[1:]]
        if result.returncode != 4:
            self.history.violation("Available", f"{words}: {result.returncode}, {result.stderr[-700:]}")
        return None


def has_latest_of_each_day(seen, confirmed):
    version_of = {day: version for version, day in seen}
    return len(version_of) == len(seen) and all(version_of.get(day, 0) >= version for version, day in confirmed)


class Inserted(Target):
    def command(self, sql):
        return [f"INSERT INTO inserted {sql.replace('max(v)', 'max(v) % 1000')}"]

    def totals(self):
        return self.query(TOTALS.format("inserted"))


class Created(Target):
    def command(self, sql):
        return [f"CREATE OR REPLACE TABLE created AS {sql}"]

    def totals(self):
        # The subquery is a job of its own, so the answer is empty unless both jobs read one version.
        return self.query(TOTALS.format("created WHERE version = (SELECT max(version) FROM created)"))

    def is_current(self, seen, confirmed):
        return bool(seen) and min(seen)[0] >= max(confirmed)[0]


class Appended(Target):
    def command(self, sql):
        return [sql, "--output", self.path, "--output-format", "delta", "--partition-by", "day"]

    def totals(self):
        if self.random.random() < 0.5:
            return self.query(TOTALS.format("d"), "--table", f"d={self.path}")
        files = deltalake.DeltaTable(self.path).file_uris()
        return inputs.connect().sql(TOTALS.format(f"read_parquet({files}, hive_partitioning = true)")).fetchall()


class Overwritten(Appended):
    is_current = staticmethod(has_latest_of_each_day)

    def command(self, sql):
        return super().command(sql) + ["--replace-partitions"]


class Swapped(Target):
    is_current = staticmethod(has_latest_of_each_day)

    def command(self, sql):
        return [sql, "--output", self.path, "--partition-by", "day", "--replace-partitions"]

    def totals(self):
        try:
            return inputs.connect().sql(TOTALS.format(f"'{self.path}/*/*.parquet'")).fetchall()
        except inputs.duckdb.IOException:
            self.history.record("reads that met a swap")
            return None


def is_fully_replicated(cluster):
    tables = cluster.call_json("table", "list")
    return bool(tables) and all(table["copies"] >= 3 for table in tables)


def check_recovery(cluster, inserted, random):
    """Every confirmed insert must be recovered from the folders of all workers but one."""
    output = cluster.folder / "recovered"
    folders = map(cluster.data, random.sample(range(cluster.founders), cluster.founders - 1))
    result = subprocess.run([cluster.program, "recover", "--output", output, "--data", *folders], capture_output=True, text=True)
    cluster.history.record(f"recover: exit {result.returncode}", got=result.stderr)
    rows = inputs.connect().sql(TOTALS.format(f"'{output}/tables/inserted/*.parquet'")).fetchall()
    inserted.check(rows, inserted.confirmed)
    shutil.rmtree(output)


def commits(options, history, random, rounds):
    columns = {"k": inputs.number(options.seed, 900_000), "v": inputs.number(options.seed + 1, 1 << 62)}
    table = inputs.Input(options.folder / "input", columns, 4, 250_000)
    with Cluster(options, history, "abcde") as cluster:
        cluster.call("run", "CREATE TABLE inserted (version BIGINT, day BIGINT, k BIGINT, v BIGINT)").check_returncode()
        targets = [kind(cluster, table, random) for kind in [Inserted, Appended, Created, Overwritten, Swapped]]
        # The two targets that accumulate have two writers each.
        with repeating(*(it.write for it in targets + targets[:2]), *(it.read for it in targets)):
            for _ in rounds:
                time.sleep(random.uniform(3, 10))
                fault = random.choice(FAULTS)
                # A second lost disk is survivable only once the first has been repaired.
                if fault != "empty disk" or is_fully_replicated(cluster):
                    jobs.inject_for_a_while(cluster, fault, random)
        for target in targets:
            if not wait_until(RECOVERY_TIMEOUT_S, target.read):
                history.violation("Saved", f"{target.name} cannot be read")
            shutil.rmtree(target.path, ignore_errors=True)
        cluster.kill(*cluster.processes)
        check_recovery(cluster, targets[0], random)
