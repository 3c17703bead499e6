"""Times the rollup from PySpark, from submitting the query to written output, with Spark already running.

    target/bench-venv/bin/python bench/spark_plugin.py plugin scans/ out/ --jar target/spark/4.3/*.jar --master 'local[8]'

Each run prints one line of JSON. The digest is the same for every way of running the query. CPU time covers the driver and its
children, so it is the total only on a local master.
"""

import argparse
import json
import os
import time

from pyspark.sql import SparkSession

import peers
import queries

AS_WRITTEN = queries.ROLLUP.sql.replace("GROUPING(", "grouping_id(")
SETTINGS = {
    "spark": {},
    "plugin": {
        "spark.sql.extensions": "tidewater.spark.TidewaterExtensions",
        "spark.plugins": "tidewater.spark.TidewaterPlugin",
        "spark.tidewater.fallback": "false",
    },
    "comet": {
        "spark.plugins": "org.apache.spark.CometPlugin",
        "spark.shuffle.manager": "org.apache.spark.sql.comet.execution.shuffle.CometShuffleManager",
    },
}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("way", choices=SETTINGS)
    parser.add_argument("data", help="a folder from `tidewater scans write`")
    parser.add_argument("output", help="a folder to overwrite")
    parser.add_argument("--jar", help="the jar of the plug-in or of Comet")
    parser.add_argument("--master", default="local[*]")
    parser.add_argument("--tuned", action="store_true", help="run the query as it was rewritten by hand for Spark")
    parser.add_argument("--conf", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--at", type=float, nargs="+", default=[], help="the Unix time of each run, for timing a fault")
    options = parser.parse_args()

    jars = {"spark.jars": options.jar, "spark.driver.extraClassPath": options.jar} if options.jar else {}
    settings = peers.SPARK_SETTINGS | SETTINGS[options.way] | jars | dict(it.split("=", 1) for it in options.conf)
    spark = SparkSession.builder.master(options.master).config(map=settings).getOrCreate()
    spark.read.parquet(options.data).createTempView("scans")
    sql = queries.SPARK_ROLLUP if options.tuned else AS_WRITTEN

    def work():
        spark.sql(sql).write.mode("overwrite").parquet(options.output)

    for start in options.at or [0] * options.runs:
        time.sleep(max(0, start - time.time()))
        started = time.time()
        figures = peers.measure(spark.sparkContext._gateway.proc.pid, work)
        result = spark.read.parquet(options.output).selectExpr("xxhash64(concat_ws('|', *)) AS row_hash")
        digest = list(result.selectExpr("count(*)", "bit_xor(row_hash)").first())
        print(json.dumps(figures | {"started": started, "load": os.getloadavg()[0], "digest": digest}), flush=True)
    spark.stop()


if __name__ == "__main__":
    main()
