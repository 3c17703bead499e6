"""The fixtures of the plug-in's tests, which `cargo xtask spark test` runs once for each version of Spark."""

import os
import sys
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness")

from harness import StandingCluster  # noqa: E402


def pytest_addoption(parser):
    parser.addoption("--jar", help="the plug-in's jar for the installed version of PySpark")
    parser.addoption("--seed", type=int, default=1, help="the seed of the first random query")
    parser.addoption("--queries", type=int, default=30, help="the number of random queries")


@pytest.fixture(scope="session")
def jar(request):
    return Path(request.config.getoption("--jar")).resolve()


@pytest.fixture(scope="session")
def start_spark(jar, tmp_path_factory):
    """Returns a function that starts Spark with the plug-in. A JVM has one context at a time, so stop it after use."""
    import pyspark
    from pyspark.sql import SparkSession

    folder = tmp_path_factory.mktemp("spark")
    # Executors keep their files below Spark's home, which must therefore not be the installed one.
    for name in ["bin", "jars", "python"]:
        (folder / name).symlink_to(Path(pyspark.__path__[0]) / name)
    os.environ.update(SPARK_LOCAL_IP="127.0.0.1", SPARK_HOME=str(folder), SPARK_SCALA_VERSION="2.13")
    os.environ.update(PYSPARK_PYTHON=sys.executable, TZ="UTC")
    # The JVM and its workers write below the folder that they are started in.
    os.chdir(folder)
    # Short runs are much faster without the optimizing compiler.
    java_options = "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=200m -XX:+UseSerialGC"
    defaults = {
        "spark.sql.extensions": "tidewater.spark.TidewaterExtensions",
        "spark.driver.extraJavaOptions": java_options,
        "spark.executor.extraJavaOptions": java_options,
        "spark.local.dir": str(folder),
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.shuffle.partitions": "2",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.tidewater.fallback": "false",
    }
    # The first context's jars are the class path of all later ones.
    jars = [jar, *(jar.parents[2].glob("tools/lake-jars/*.jar") if pyspark.__version__.startswith("4.1") else [])]
    SparkSession.Builder().master("local").config(map=defaults | {"spark.jars": ",".join(map(str, jars))}).getOrCreate().stop()

    def start(master, settings):
        return SparkSession.Builder().master(master).config(map=defaults | {"spark.jars": str(jar)} | settings).getOrCreate()

    return start


@pytest.fixture(scope="module")
def cluster(jar, tmp_path_factory):
    standing = StandingCluster(jar.parent.parent / "binary/tidewater", tmp_path_factory.mktemp("cluster"))
    yield standing
    standing.down()
