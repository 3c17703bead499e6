"""The Spark plug-in under faults."""

import json
import os
import subprocess

from harness import case, expect, local_cluster, main, ok, options, tidewater

PLUGIN_SETTINGS = {"spark.sql.extensions": "tidewater.spark.TidewaterExtensions", "spark.ui.enabled": "false", "spark.sql.shuffle.partitions": "2",
                   "spark.sql.session.timeZone": "UTC"}


def with_plugin(folder, script, settings, master="local[2]", env=None, timeout=400):
    """Runs Python with `spark`, and gives the JSON of the last line that it prints."""
    jar = next(options.project.glob("target/spark/4.1/tidewater-spark-4.1_*.jar"))
    java = f"-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=200m -XX:+UseSerialGC -Djava.io.tmpdir={folder}"
    settings = PLUGIN_SETTINGS | {"spark.jars": str(jar), "spark.tidewater.binary": str(options.binary), "spark.local.dir": str(folder),
                                  "spark.driver.extraJavaOptions": java} | settings
    head = f"import json\nfrom pyspark.sql import SparkSession\nspark = SparkSession.builder.master({master!r}).config(map={settings!r}).getOrCreate()\n"
    done = subprocess.run([options.project / "target/spark-4.1-venv/bin/python", "-B", "-c", head + script], capture_output=True, text=True, cwd=folder,
                          env=os.environ | {"SPARK_LOCAL_IP": "127.0.0.1"} | (env or {}), timeout=timeout)
    assert done.returncode == 0, done.stderr[-1500:]
    return json.loads(done.stdout.splitlines()[-1])


CANCELLING = """
import re, subprocess, threading, time
def sh(command): return subprocess.run(command, shell=True, capture_output=True, text=True, check=True).stdout
def is_running(): return any(job["state"] == "running" for job in json.loads(sh(LIST)))
spark.read.parquet("t").createTempView("t")
outcomes = []
for resets in False, True:
    def query():
        spark.sparkContext.setJobGroup(str(resets), "")
        try: outcomes.append(f"succeeded with {len(spark.sql(SLOW).collect())} rows")
        except Exception as error: outcomes.append("cancelled" if "CANCELLED" in str(error) else str(error)[:200])
    (thread := threading.Thread(target=query)).start()
    while not is_running(): time.sleep(0.2)
    time.sleep(2)
    if resets:
        # The executor's connection to the driver's file server is the one that has fetched the jar.
        sockets = re.findall(r":(\\d+) +\\S+:\\d+ *\\n.*?bytes_received:(\\d+)", sh(f"ss -tinH dport = :{spark.conf.get('spark.driver.port')}"))
        port = max(sockets, key=lambda it: int(it[1]))[0]
        sh(f"nft 'add table t; add chain t o {{ type filter hook output priority 0; }}; add rule t o tcp sport {port} reject with tcp reset'")
        time.sleep(2)
        sh("nft delete table t")
    time.sleep(1)
    assert is_running()
    spark.sparkContext.cancelJobGroup(str(resets))
    thread.join()
print(json.dumps(outcomes))
spark.stop()
"""


@case
def a_query_can_be_cancelled_after_one_reset_connection(folder):
    """Cancelling a Spark query ends it and its Tidewater job, also after one TCP connection from an executor to the driver was reset.

    Bug: 2642
    """
    assert "BUGS_OWN_NETWORK" in os.environ
    ok(tidewater("scans", "write", folder / "t", "--rows=400000"))
    [original] = (folder / "t").iterdir()
    for copy in range(400):
        os.link(original, folder / f"t/{copy}.parquet")
    pyspark = next(options.project.glob("target/spark-4.1-venv/lib/*/site-packages/pyspark"))
    (folder / "home").mkdir()
    for name in "bin", "jars", "python":
        (folder / "home" / name).symlink_to(pyspark / name)
    slow = "SELECT count(*) FROM (SELECT count(DISTINCT scanned_at), count(DISTINCT weight_g) FROM t GROUP BY CUBE (shipment_id, depot, route_id))"
    with local_cluster(folder, memory="256MiB") as cluster:
        script = f"SLOW = {slow!r}\nLIST = '{options.binary} job list --json --cluster {cluster[1]}'\n{CANCELLING}"
        found = with_plugin(folder, script, {"spark.tidewater.cluster": str(cluster[1]), "spark.executor.memory": "512m"}, "local-cluster[1,1,1024]",
                            {"SPARK_HOME": str(folder / "home"), "SPARK_SCALA_VERSION": "2.13"})
    assert found[0] == "cancelled", found
    expect(found[1] == "cancelled", f"the cancelled query {found[1]}")


if __name__ == "__main__":
    main()
