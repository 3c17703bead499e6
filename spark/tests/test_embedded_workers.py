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

from harness import HANG_TIMEOUT_S, ROLLUP, check, descendants, eventually, plan_of, rows_of, without_plugin, write_scans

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


def write_gated_binary(binary, folder):
    """Returns a script that stands for the binary. Its `run` waits for the file `open`, and leaves a copy of its report."""
    (script := folder / "gated").write_text(f"""#!/bin/sh
        [ "$1" = run ] || exec '{binary}' "$@"
        until [ -e '{folder}/open' ]; do sleep 0.05; done
        '{binary}' "$@" || exit
        for word; do case $word in --report=*) cp "${{word#*=}}" '{folder}/report.json';; esac; done
        """)
    script.chmod(0o755)
    return str(script)


def executor_of(worker):
    return int(Path(f"/proc/{worker}/stat").read_text().rpartition(")")[2].split()[1])


def is_alive(pidfd):
    """A process id would not do: a busy machine gives it to another thread within seconds."""
    return not select.select([pidfd], [], [], 0)[0]


class Client:
    """Asks the workers about their cluster, with the binary and the credentials that the driver has."""

    def __init__(self, spark, binary=None):
        self.folder = Path(spark.conf.get("spark.local.dir"))
        self.binary = binary

    def run(self, *arguments):
        binary = self.binary or next(path for path in self.folder.rglob("tidewater") if path.is_file() and os.access(path, os.X_OK))
        keys = max(self.folder.rglob("client.pem"), key=os.path.getmtime).parent
        addresses = ",".join(options["--listen"] for options in workers().values())
        command = [binary, *arguments, "--json", f"--cluster={addresses}", f"--credentials={keys}"]
        return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)

    def states(self):
        return [worker["state"] for worker in self.run("cluster", "status")["workers"]]

    def has_several_workers(self):
        """The cluster may be founded anew meanwhile, and removed executors' folders deleted."""
        with suppress(subprocess.CalledProcessError, FileNotFoundError):
            return self.states().count("up") > 1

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


def test_a_query_gets_executors_from_dynamic_allocation_and_gives_them_back(start_spark, scans, jar, tmp_path):
    """The job is held back until a new worker has joined. It could otherwise end before an executor has started."""
    binary = jar.parent.parent / "binary/tidewater"
    settings = PLUGIN | {
        "spark.tidewater.binary": write_gated_binary(binary, tmp_path),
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
                    eventually("more executors to be started for the query", lambda: len(workers()) > 1)
                    eventually("a new worker to join", Client(spark, binary).has_several_workers)
                finally:
                    (tmp_path / "open").touch()
                assert rows.result(HANG_TIMEOUT_S) == expected
            report = json.loads((tmp_path / "report.json").read_text())
            assert report["shuffle"]["transfers"] > 0, f"one worker ran every task: {report}"
            for name in ["open", "report.json"]:
                (tmp_path / name).unlink()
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
