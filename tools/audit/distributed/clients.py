"""Runs one round's clients against a cluster, and records what each sent and received. `check.py` judges the records."""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import unquote

from common import Layout, Records
import inputs
from cluster import repeating, wait_until

# This is the least time that the promises allow a job.
CALL_TIMEOUT_S = 900
SETTLE_S = 60
HUNG = "hung"
KILLED = "killed"
PLANS = [[], [], ["--levels=2"], ["--fan-in=3"], ["--merge-on-reducers=true"], ["--compress=true"], ["--compress=false"],
         ["--levels=1", "--merge-on-reducers=false"]]
DAYS = 3
GROUPS = "SELECT {version}::BIGINT AS version, k % 3 AS day, k, max(v) % 1000 AS v FROM t WHERE k < {keys} AND k % 3 IN ({days}) GROUP BY k"
TOTALS = "SELECT version, day, count(*), sum(k), sum(v) FROM {} GROUP BY version, day"
LEDGERS = ["inserted", "created"]


class Clients:
    def __init__(self, options):
        self.options = options
        self.layout = options.layout
        self.records = Records(options.records / "clients.jsonl")
        self.random = random.Random(options.seed)
        self.queries = json.loads(options.answers.read_text())

    def call(self, client, *words, kill_after_s=None, cluster=None, **details):
        began = time.time()
        programs = [self.layout.program] + [self.layout.upgraded_program] * (self.options.upgrade or self.options.rollback)
        command = [self.random.choice(programs), *map(str, words), f"--cluster={cluster or self.layout.founders}"]
        with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+", errors="replace") as errors:
            try:
                code = subprocess.run(command, stdout=out, stderr=errors, timeout=kill_after_s or CALL_TIMEOUT_S).returncode
            except subprocess.TimeoutExpired:
                code = KILLED if kill_after_s else HUNG
            out.seek(0)
            errors.seek(0)
            if client:
                sent = [str(word)[:300] for word in words]
                self.records.add("call", client=client, began=began, sent=sent, code=code, message=errors.read()[-900:], **details)
            return code, out.read()

    def compare(self, client, query, output):
        try:
            got = inputs.fingerprint_of_folder(output)
        except inputs.duckdb.Error as error:
            got = str(error)[:300]
        if json.loads(json.dumps(got)) != query["answer"]:
            shutil.copytree(output, self.options.scratch / f"wrong-{time.time_ns()}")
        self.records.add("answer", client=client, query=self.queries.index(query), got=got, expected=query["answer"])

    def query(self, *kinds, client=None):
        query = self.random.choice([it for it in self.queries if it["kind"] in kinds])
        client = client or query["kind"]
        with tempfile.TemporaryDirectory(dir=self.options.scratch) as folder:
            sql, output, report = (Path(folder, name) for name in ("sql", "output", "report"))
            sql.write_text(query["sql"])
            words = ["run", "-f", sql, f"--table=t={self.layout.inputs / query['table']}", "--output", output, "--report", report]
            code, _ = self.call(client, *words, *self.random.choice(PLANS), query=self.queries.index(query))
            if code == 0 and query["answer"]:
                self.compare(client, query, output)
            with contextlib.suppress(OSError, ValueError):
                job = json.loads(report.read_text())
                self.records.add("job", client=client, id=job["id"], seconds=job["seconds"], redone=job["redone"]["tasks"],
                                 split=sum(stage["split"] for stage in job["stages"]), slow=job["slow_workers"],
                                 excluded=job["excluded_workers"])

    def watch(self):
        began = time.time()
        code, out = self.call(None, "cluster", "status", "--json", "--leader-timeout=5s")
        status = json.loads(out) if code == 0 else {"workers": []}

        def addresses(condition):
            return [it["address"] for it in status["workers"] if condition(it)]

        self.records.add("status", began=began, code=code, term=status.get("term"), leader=addresses(lambda it: it["leader"]),
                         up=len(addresses(lambda it: it["state"] == "up")), down=addresses(lambda it: it["state"] == "down"),
                         slow={it["address"]: it["slow"]["resource"] for it in status["workers"] if it["slow"]})
        time.sleep(0.4)
        return len(addresses(lambda it: it["state"] == "up")) == len(self.layout.addresses)

    def finalize(self):
        """Tries from the start of an upgrade, so it must be refused until the last worker has been upgraded."""
        self.call("finalize", "cluster", "finalize", refusals=[1, 2, 3])
        status = json.loads(self.call(None, "cluster", "status", "--json")[1] or "{}")
        self.records.add("format", version=status.get("format_version"))
        time.sleep(5)

    def make_a_mistake(self):
        """Each of these must be refused with one of the given exit codes."""
        ledger = f"--table=t={self.layout.inputs}/ledger"
        count = ["run", "SELECT count(*) FROM t", ledger]
        living = json.loads(self.call(None, "cluster", "status", "--json")[1] or "{}").get("workers", [])
        mistakes = {
            "another cluster's id": ([2], ["table", "drop", "inserted", "--cluster-id=0123456789abcdef"]),
            "another cluster's keys": ([2, 4], ["table", "drop", "inserted", "--leader-timeout=3s", f"--credentials={self.layout.other_credentials}"]),
            "a path that is not allowed": ([1, 2, 3], ["run", "SELECT count(*) FROM t", f"--table=t={self.options.scratch}/private.csv"]),
            "an output that is not empty": ([2], [*count, "--output", self.options.scratch]),
            "a reused request id": ([2], [*count, "--save=inserted", f"--request-id=first-{self.options.seed}"]),
            "an unknown worker": ([2], ["cluster", "drain", "w99999"]),
            "an insert of other columns": ([2], ["run", "INSERT INTO inserted SELECT k FROM t GROUP BY k", ledger]),
            "a table that exists": ([1, 2], ["run", "CREATE TABLE inserted AS SELECT k FROM t GROUP BY k", ledger]),
            "a missing input": ([2], ["run", "SELECT count(*) FROM t", f"--table=t={self.layout.inputs}/none", "--save=inserted"]),
        }
        if leaders := [it["id"] for it in living if it["leader"]]:
            mistakes["removing a living worker"] = ([1, 2, 3], ["cluster", "remove", leaders[0]])
        name = self.random.choice(list(mistakes))
        self.call("mistakes", *mistakes[name][1], mistake=name, refusals=mistakes[name][0])
        time.sleep(2)

    def start_spark(self):
        """Returns a client that runs queries through the plug-in, which may not fall back to Spark's own engine."""
        from pyspark.sql import SparkSession

        settings = {"spark.jars": str(self.options.spark_jar), "spark.sql.extensions": "tidewater.spark.TidewaterExtensions",
                    "spark.tidewater.cluster": self.layout.founders, "spark.tidewater.binary": self.layout.program,
                    "spark.tidewater.fallback": "false", "spark.ui.enabled": "false", "spark.ui.showConsoleProgress": "false",
                    "spark.driver.host": "127.0.0.1", "spark.driver.memory": "3g", "spark.sql.session.timeZone": "UTC",
                    "spark.sql.warehouse.dir": str(self.options.scratch / "warehouse")}
        spark = SparkSession.Builder().master("local[2]").config(map=settings).getOrCreate()

        def run():
            query = self.random.choice([it for it in self.queries if it["kind"] in ("hot values", "outliers")])
            spark.read.parquet(str(self.layout.inputs / query["table"])).createOrReplaceTempView("t")
            output = self.options.scratch / "spark"
            began = time.time()
            try:
                frame = spark.sql(query["sql"].replace("AS VARCHAR", "AS STRING"))
                if "TidewaterAggregate" not in frame._jdf.queryExecution().executedPlan().toString():
                    return self.records.add("not pushed down", query=self.queries.index(query))
                frame.write.mode("overwrite").option("datetimeRebaseMode", "CORRECTED").parquet(str(output))
                code, message = 0, ""
            except Exception as error:
                code, message = 1, str(error)[:900]
            # Spark's sum of integers has only 64 bits.
            if "OVERFLOW" not in message:
                self.records.add("call", client="spark", began=began, query=self.queries.index(query), code=code, message=message)
            if code == 0:
                self.compare("spark", query, output)

        return run


class Target:
    """A table to which every write adds a version of some days, or in which it replaces them."""

    def __init__(self, clients, name, replaces, keys, bucket=None):
        self.clients = clients
        self.name = name
        self.replaces = replaces
        self.keys = keys
        self.bucket = bucket
        self.source = f"--table=t={clients.layout.inputs}/ledger"
        groups = GROUPS.format(version=0, keys=keys, days="0, 1, 2")
        totals = inputs.connect().sql(f"WITH t AS (FROM '{clients.layout.inputs}/ledger/*.parquet') {TOTALS.format(f'({groups})')}")
        clients.records.add("target", target=name, replaces=replaces, expected={day: rest for _, day, *rest in totals.fetchall()})

    def command(self, sql):
        if self.bucket:
            flags = ["--output-format=delta", "--partition-by=day"] + ["--replace-partitions"] * self.replaces
            return [sql, f"--output=s3://lake/{self.name}", *flags]
        return [f"CREATE OR REPLACE TABLE {self.name} AS {sql}" if self.replaces else f"INSERT INTO {self.name} {sql}"]

    def write(self):
        """Repeats one request until its outcome is known, and sometimes once more."""
        draw, records = self.clients.random, self.clients.records
        version = time.time_ns() // 1000
        days = draw.sample(range(DAYS), draw.randint(1, DAYS) if self.bucket or not self.replaces else DAYS)
        sql = GROUPS.format(version=version, keys=self.keys, days=", ".join(map(str, days)))
        records.add("write", target=self.name, version=version, days=days)
        outcomes = draw.randint(1, 2)
        while outcomes and time.time() < self.clients.options.end + SETTLE_S:
            kill_after_s = draw.uniform(0.1, 3) if draw.random() < 0.3 else None
            words = ["run", *self.command(sql), self.source, f"--request-id={self.name}-{version}"]
            code, _ = self.clients.call("writes", *words, kill_after_s=kill_after_s, target=self.name, version=version)
            outcomes -= code not in (4, KILLED, HUNG)
        time.sleep(draw.random())

    def read(self, is_final=False):
        began = time.time()
        if self.bucket and (is_final or self.clients.random.random() < 0.5):
            rows = totals_of(delta_files(self.bucket / self.name))
        else:
            flags = [f"--table=d=s3://lake/{self.name}"] if self.bucket else []
            if self.bucket and not delta_files(self.bucket / self.name):
                return time.sleep(1)
            code, out = self.clients.call("reads", "run", TOTALS.format("d" if self.bucket else self.name), *flags, "--format=csv")
            rows = [list(map(int, line.split(","))) for line in out.splitlines()[1:]] if code == 0 else None
        if rows is not None:
            self.clients.records.add("read", target=self.name, began=began, rows=rows, is_final=is_final)
        time.sleep(0 if is_final else 4)
        return rows is not None


def delta_files(table):
    """Replays a Delta table's log, which has no checkpoints, and returns its files with their days."""
    days = {}
    for version in range(1 << 30):
        try:
            actions = [json.loads(line) for line in (table / f"_delta_log/{version:020}.json").read_text().splitlines()]
        except FileNotFoundError:
            return [(str(table / unquote(path)), int(day)) for path, day in days.items()]
        for action in actions:
            if "add" in action:
                days[action["add"]["path"]] = action["add"]["partitionValues"]["day"]
            elif "remove" in action:
                del days[action["remove"]["path"]]


def totals_of(files):
    by_day = {day: [path for path, its_day in files if its_day == day] for _, day in files}
    parts = [f"SELECT version, {day} AS day, k, v FROM read_parquet({paths}, hive_partitioning = false)" for day, paths in by_day.items()]
    return inputs.connect().sql(TOTALS.format(f"({' UNION ALL '.join(parts)})")).fetchall() if parts else []


def start_general_workload(clients):
    """Starts `tidewater-audit clients`, which also serves S3, and returns its process, its history and the bucket's folder."""
    options, layout = clients.options, clients.layout
    history = options.records / f"history-{options.seed}.jsonl"
    scratch = Path(tempfile.mkdtemp(dir=options.scratch))
    command = [layout.audit_program, "clients", history, f"--cluster={','.join(layout.addresses)}", f"--program={layout.program}",
               f"--shared={layout.inputs}/general", f"--host={layout.client_host}", f"--credentials={layout.credentials}",
               f"--s3-server={layout.s3_server}", f"--python={layout.python}", *layout.audit_flags]
    with open(history.with_suffix(".txt"), "w") as report:
        process = subprocess.Popen(command, stdout=report, stderr=report, env={**os.environ, "TMPDIR": str(scratch)}, start_new_session=True)
    if not wait_until(SETTLE_S * 2, lambda: "are starting" in history.with_suffix(".txt").read_text() or process.poll()) or process.poll():
        raise RuntimeError(history.with_suffix(".txt").read_text())
    return process, history, next(scratch.glob(".tmp*/s3/lake"))


def run_round(clients):
    options, layout = clients.options, clients.layout
    wait_until(SETTLE_S, clients.watch)
    clients.records.add("round", seed=options.seed, end=options.end)
    (options.scratch / "private.csv").write_text("secret\n1\n")
    for name in LEDGERS:
        clients.call("setup", "run", f"CREATE TABLE IF NOT EXISTS {name} (version BIGINT, day BIGINT, k BIGINT, v BIGINT)")
    clients.call("setup", "run", "SELECT max(k) FROM t", f"--table=t={layout.inputs}/ledger", f"--request-id=first-{options.seed}")
    targets = [Target(clients, "inserted", False, 20_000), Target(clients, "created", True, 900_000)]
    steps = [lambda kinds=kinds: clients.query(*kinds) for kinds in
             [("random",), ("random", "outliers"), ("hot values", "pipelines"), ("hostile",), ("large",)]]
    general = None
    if options.only_saves:
        steps = []
    else:
        general, history, bucket = start_general_workload(clients)
        targets += [Target(clients, f"appended-{options.seed}", False, 20_000, bucket),
                    Target(clients, f"overwritten-{options.seed}", True, 900_000, bucket)]
        steps += [clients.make_a_mistake] + ([clients.start_spark()] if options.spark_jar else [])
    steps += [clients.finalize] * options.upgrade
    # A conditional write is not atomic in `s3s-fs`, so two writers of one Delta table could overwrite each other's commits.
    writers = [it.write for it in targets for _ in range(1 if it.replaces or it.bucket else 2)]
    with repeating(clients.watch):
        with repeating(*steps, *writers, *(it.read for it in targets)):
            if options.crowd:
                time.sleep(max(0, (options.end - time.time()) / 3))
                with ThreadPoolExecutor(options.crowd) as pool:
                    list(pool.map(lambda _: clients.query("random", client="crowd"), range(options.crowd)))
            time.sleep(max(0, options.end - time.time()))
        if options.only_saves:
            return
        clients.records.add("settled", is_whole=wait_until(SETTLE_S, clients.watch))
        for target in targets:
            if not target.read(is_final=True):
                clients.records.add("unreadable", target=target.name)
        history.with_name(history.name + ".stop").touch()
        general.wait()
    with contextlib.suppress(ProcessLookupError):
        os.killpg(general.pid, signal.SIGKILL)
    clients.records.add("tables", listed=json.loads(clients.call(None, "table", "list", "--json")[1] or "[]"))


def read_recovered(clients, folder):
    """Records the tables that `tidewater recover` exported as reads, which must show every confirmed write."""
    for name in LEDGERS:
        rows = inputs.connect().sql(TOTALS.format(f"'{folder}/tables/{name}/*.parquet'")).fetchall()
        clients.records.add("read", target=name, began=time.time(), rows=rows, is_final=True, is_recovered=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layout", type=Layout)
    parser.add_argument("--answers", type=Path, required=True, help="the file that catalog.py wrote")
    parser.add_argument("--records", type=Path, required=True)
    parser.add_argument("--scratch", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1, help="it must differ from round to round")
    parser.add_argument("--end", type=float, default=0, help="the Unix time at which to stop")
    parser.add_argument("--crowd", type=int, default=0, help="the number of extra clients that arrive at once")
    parser.add_argument("--upgrade", action="store_true", help="use clients of both releases, and finalize the upgrade")
    parser.add_argument("--rollback", action="store_true", help="use clients of both releases, and do not finalize")
    parser.add_argument("--spark-jar", type=Path)
    parser.add_argument("--only-saves", action="store_true", help="only write cluster tables, and do not expect the cluster to survive")
    parser.add_argument("--recovered", type=Path, help="only read this output of `tidewater recover`")
    options = parser.parse_args()
    options.layout.export()
    for folder in (options.records, options.scratch):
        folder.mkdir(parents=True, exist_ok=True)
    if options.recovered:
        read_recovered(Clients(options), options.recovered)
    else:
        run_round(Clients(options))


if __name__ == "__main__":
    main()
