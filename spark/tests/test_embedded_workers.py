"""Tests workers that run beside the executors of a real Spark cluster, while processes are killed."""

import json
import os
import select
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pyspark
import pytest

from harness import ROLLUP, check, descendants, eventually, plan_of, rows_of, without_plugin, write_scans

PRIVATE_RPC = {"spark.authenticate": "true", "spark.authenticate.secret": "dummy", "spark.network.crypto.enabled": "true"}
PLUGIN = {"spark.plugins": "tidewater.spark.TidewaterPlugin"} | PRIVATE_RPC
EXECUTORS = 3

# Starting executors takes long, and this part of the plug-in is the same in both versions.
pytestmark = pytest.mark.skipif(pyspark.__version__.startswith("4.1"), reason="tested with the latest Spark")


@pytest.fixture(scope="module")
def scans(jar, tmp_path_factory):
    return write_scans(jar.parent.parent / "binary/tidewater", tmp_path_factory.mktemp("scans") / "input", 500_000, 30)


def workers():
    """Returns the options of each worker that this test's Spark has started, by its process id."""
    found = {pid: command for pid, command in descendants(os.getpid()).items() if command[1:2] == ["node"]}
    return {pid: dict(option.partition("=")[::2] for option in command[2:]) for pid, command in found.items()}


def signal_clients(number):
    """Signals each `tidewater run` that this test's Spark has started."""
    for pid, command in descendants(os.getpid()).items():
        if command[1:2] == ["run"]:
            with suppress(ProcessLookupError):
                os.kill(pid, number)


def has_more_workers_while_the_query_runs():
    """Pauses the query. It could otherwise end, and its executor be removed, before a new one has started a worker."""
    signal_clients(signal.SIGSTOP)
    return len(workers()) > 1


def executor_of(worker):
    return int(Path(f"/proc/{worker}/stat").read_text().rpartition(")")[2].split()[1])


def is_alive(pidfd):
    """A process id would not do: a busy machine gives it to another thread within seconds."""
    return not select.select([pidfd], [], [], 0)[0]


class Client:
    """Asks the workers about their cluster, with the binary and the credentials that the driver has."""

    def __init__(self, spark):
        self.folder = Path(spark.conf.get("spark.local.dir"))

    def run(self, *arguments):
        binary = next(path for path in self.folder.rglob("tidewater") if path.is_file() and os.access(path, os.X_OK))
        keys = max(self.folder.rglob("client.pem"), key=os.path.getmtime).parent
        addresses = ",".join(options["--listen"] for options in workers().values())
        command = [binary, *arguments, "--json", f"--cluster={addresses}", f"--credentials={keys}"]
        return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)

    def states(self):
        return [worker["state"] for worker in self.run("cluster", "status")["workers"]]

    def jobs(self):
        return [job["state"] for job in self.run("job", "list")]


def test_workers_survive_the_loss_of_processes_and_end_with_spark(start_spark, scans):
    settings = PLUGIN | {"spark.executor.memory": "512m", "spark.executor.memoryOverhead": "200m"}
    spark = start_spark(f"local-cluster[{EXECUTORS},1,1024]", settings)
    try:
        spark.read.parquet(scans).createTempView("scans")
        client = Client(spark)

        def rollup():
            return rows_of(spark.sql(ROLLUP).selectExpr("count(*)", "bit_xor(xxhash64(*))"))

        expected = rollup()

        def run_while_killing(choose):
            """Kills executors in the middle of the job. Fallback is off, so Tidewater must finish it."""
            eventually("all workers to be up", lambda: client.states() == ["up"] * EXECUTORS)
            addresses = choose(client.run("cluster", "status")["workers"])
            victims = [pid for pid, options in workers().items() if options["--listen"] in addresses]
            pidfds = list(map(os.pidfd_open, victims))
            with ThreadPoolExecutor() as threads:
                query = threads.submit(rollup)
                eventually("the job to start", lambda: "running" in client.jobs())
                for victim in victims:
                    os.kill(executor_of(victim), signal.SIGKILL)
                assert query.result() == expected
            assert victims and not any(map(is_alive, pidfds))

        eventually("all workers to start", lambda: len(workers()) == EXECUTORS)
        runtime_folders = [Path(options["--runtime-dir"]) for options in workers().values()]
        run_while_killing(lambda members: [member["address"] for member in members if member["leader"]])
        assert client.jobs() == ["succeeded"] * 2, "the job itself survives the loss of one executor"

        eventually("a new executor's worker", lambda: client.states() == ["up"] * EXECUTORS)
        crashed, options = next(iter(workers().items()))
        assert (options["--memory"], options["--cores"]) == ("100MiB", "1")
        os.kill(crashed, signal.SIGKILL)
        eventually("a restart", lambda: any(pid != crashed and it == options for pid, it in workers().items()))

        binary = os.readlink(f"/proc/{next(iter(workers()))}/exe")
        stranger = subprocess.run([binary, "job", "list", f"--cluster={options['--listen']}"], capture_output=True, text=True)
        assert stranger.returncode != 0 and "credentials" in stranger.stderr, stranger.stderr

        run_while_killing(lambda members: [member["address"] for member in members[1:]])
        assert client.jobs() == ["succeeded"], "without a majority, the job runs again on a new cluster"
        last = list(map(os.pidfd_open, workers()))
    finally:
        spark.stop()
    eventually("the workers to end", lambda: not any(map(is_alive, last)))
    eventually("even killed executors' folders to be deleted", lambda: not any(map(Path.exists, runtime_folders)))


def test_a_query_gets_executors_from_dynamic_allocation_and_gives_them_back(start_spark, scans):
    settings = PLUGIN | {
        "spark.executor.memory": "512m",
        "spark.dynamicAllocation.enabled": "true",
        "spark.dynamicAllocation.minExecutors": "1",
        "spark.dynamicAllocation.executorIdleTimeout": "3s",
        "spark.dynamicAllocation.shuffleTracking.timeout": "3s",
        "spark.sql.files.maxPartitionBytes": "8m",
    }
    spark = start_spark(f"local-cluster[{EXECUTORS},1,1024]", settings)
    try:
        spark.read.parquet(scans).createTempView("scans")
        query = "SELECT depot, count(DISTINCT shipment_id), sum(weight_g) FROM scans GROUP BY depot"
        assert "TidewaterAggregate" in plan_of(spark.sql(query))
        expected = without_plugin(spark, lambda: rows_of(spark.sql(query)))
        for _ in range(2):
            eventually("a majority of the workers to be removed", lambda: len(workers()) == 1)
            with ThreadPoolExecutor() as threads:
                rows = threads.submit(lambda: rows_of(spark.sql(query)))
                try:
                    eventually("more executors to be started for the query", has_more_workers_while_the_query_runs)
                finally:
                    eventually("the query to end", lambda: signal_clients(signal.SIGCONT) or rows.done())
                assert rows.result() == expected
    finally:
        spark.stop()


@pytest.mark.parametrize("authenticates", ["true", "false"])
def test_no_keys_are_sent_over_an_open_rpc(start_spark, tmp_path, authenticates):
    spark = start_spark("local-cluster[1,1,1024]", PLUGIN | {"spark.authenticate": authenticates, "spark.network.crypto.enabled": "false"})
    try:
        spark.range(10).write.parquet(str(tmp_path / "t"))
        check(spark, lambda: spark.read.parquet(str(tmp_path / "t")).groupBy("id").count(), declined="keys cannot be sent")
        assert not workers()
    finally:
        spark.stop()
