"""Episodes with other programs beside the workers: an S3 server, Spark, and the supervisor of a local cluster."""

import os
import signal
import subprocess
import time
from collections.abc import Callable
from typing import Any

import inputs
from lab import CALM_LIMIT_S, CLIENTS_HOST, S3_KEY, S3_PORT, LocalCluster, read_proc, until
from scenarios import pause_clients


def in_a_storm(nemesis: Any, step: Callable[[], object]) -> None:
    is_over = nemesis.after(40)
    faults = nemesis.lab.thread(nemesis.rage, nemesis.PASSING, 2, is_over)
    while not is_over():
        step()
    faults.join()


def s3(nemesis: Any, client: Any) -> None:
    """One client writes Delta tables in S3, and is often killed. The server's conditional writes are not atomic, so it has no rival."""
    lab, rng = nemesis.lab, client.random

    def write() -> None:
        table, effect, queries = rng.choice([("delta-s3-ledger", "insert", ["entry"]), ("delta-s3-days", "partitions", ["days-012", "days-23"])])
        fields, words = client.new(queries, table=table, effect=effect)
        fields["request"] = f"request-{fields['tag']}"
        words += [f"--output=s3://out/{table}", "--output-format=delta", "--request-id", fields["request"]]
        words += ["--partition-by=day", "--replace-partitions"] * (effect == "partitions")
        client.call(fields, "run", *words, disturb=(signal.SIGKILL, rng.uniform(0.1, 3), 0) if rng.random() < 0.4 else None)
        if until(lambda: client.call(fields, "run", *words)["exit"] == 0, CALM_LIMIT_S):
            client.read_export(table)
            client.call({"reads": table}, "run", "SELECT * FROM d", f"--table=d=s3://out/{table}", printed=True)

    # The bucket is the folder of the other outputs, so the tables can be read without the server.
    words = [lab.args.project / "target/tools/bin/s3s-fs", f"--host={CLIENTS_HOST}", f"--port={S3_PORT}", lab.folder]
    with subprocess.Popen([*words, f"--access-key={S3_KEY}", f"--secret-key={S3_KEY}"], stdout=subprocess.DEVNULL) as server:
        try:
            in_a_storm(nemesis, write)
        finally:
            server.kill()


def spark(nemesis: Any, client: Any) -> None:
    """Spark runs aggregations through the plug-in, and may not fall back to its own engine."""
    lab = nemesis.lab
    if not lab.args.spark_jar:
        return
    from pyspark.sql import SparkSession

    os.environ.update(SPARK_LOCAL_IP="127.0.0.1", SPARK_LOCAL_HOSTNAME="localhost")
    settings: dict[str, Any] = {
        "spark.jars": lab.args.spark_jar,
        "spark.driver.host": "127.0.0.1",
        "spark.sql.extensions": "tidewater.spark.TidewaterExtensions",
        "spark.sql.warehouse.dir": str(lab.scratch()),
        "spark.tidewater.cluster": ",".join(lab.cluster.addresses),
        "spark.tidewater.binary": str(lab.client_binaries[-1]),
        "spark.tidewater.fallback": "false",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
    }
    table, queries = inputs.hot_values(lab.folder / "hot", lab.args.seed)

    def ask() -> None:
        frame = session.sql((sql := client.random.choice(queries)).replace("AS VARCHAR", "AS STRING"))
        if "TidewaterAggregate" not in frame._jdf.queryExecution().executedPlan().toString():
            return
        result = {"words": [sql], "start": lab.now(), "exit": 0, "outcome": "ok"}
        try:
            frame.write.parquet(str(output := lab.scratch()))
        except Exception as error:
            result.update(exit=1, outcome="nothing", message=str(error)[:700])
        lab.record("call", client=client.name, end=lab.now(), **result)
        if result["exit"] == 0:
            lab.observe("1 1.1", f"Spark's answer to `{sql}`", inputs.fingerprint_of_folder(output), table.answer(sql))

    with SparkSession.Builder().master("local[2]").config(map=settings).getOrCreate() as session:
        session.read.parquet(str(table.folder)).createOrReplaceTempView("t")
        in_a_storm(nemesis, ask)


def supervisor(nemesis: Any, client: Any) -> None:
    """A local cluster's workers crash during jobs. They must restart unless they were killed, and `cluster down` must leave no process."""
    lab, rng = nemesis.lab, nemesis.random
    table, sql = inputs.uniform(lab.folder / "input", lab.args.seed, 20, 250_000)

    def pids() -> dict[str, int]:
        return {it["id"]: it["pid"] for it in local.workers() if it["state"] == "up" and it.get("pid")}

    def ask() -> None:
        words = ["run", sql, f"--table=t={table.folder}", "--output", output := lab.scratch(), "--cluster", local.path]
        if client.call({}, *words, offline=True)["exit"] == 0:
            lab.observe("1 1.1", "the answer of a local cluster", inputs.fingerprint_of_folder(output), table.answer(sql))

    def crash(how: signal.Signals) -> None:
        """A job gets only one crash, because a task that crashes two workers rightly fails its job."""
        local.up()
        victim, pid = rng.choice(sorted(pids().items()))
        job = lab.thread(ask)
        time.sleep(rng.random())
        os.kill(pid, how)
        job.join()
        is_back = until(lambda: pids().get(victim, pid) != pid, 2 if how == signal.SIGKILL else CALM_LIMIT_S)
        lab.observe("4.14", f"a local worker was restarted after {how.name}", is_back, how != signal.SIGKILL, timed=True)

    def left() -> list[str]:
        return [pid for pid in os.listdir("/proc") if pid.isdigit() and str(local.path) in read_proc(pid, "cmdline")]

    pause_clients(nemesis)
    size = "--workers=5", "--cores=1", f"--memory={lab.args.memory_mib}MiB"
    with LocalCluster(lab.client_binaries[-1], lab.folder / client.name, *size, "--allow-path=/") as local:
        for how in signal.SIGABRT, signal.SIGKILL, signal.SIGSEGV, signal.SIGBUS:
            crash(how)
    until(lambda: not left(), 10)
    lab.record("leftovers", what="processes of a local cluster", promises="4.20", names=left())


EPISODES = {"s3": s3, "spark": spark, "supervisor": supervisor}
