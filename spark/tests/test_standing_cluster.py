"""Tests lazy execution, metrics, cancellation and fallback on a standing cluster."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import ROLLUP, check, configured, eventually, rows_of, write_scans

COUNT = "SELECT depot, count(*) FROM scans GROUP BY depot"


@pytest.fixture(scope="module")
def spark(start_spark, cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("scans")
    session = start_spark("local[2]", cluster.settings | {"spark.tidewater.stagingDir": str(folder / "staging [1]")})
    session.read.parquet(write_scans(cluster.binary, folder / "input", 20_000)).createTempView("scans")
    yield session
    session.stop()
    assert list((folder / "staging [1]").iterdir()) == []


def metrics_of_last_query(spark):
    """Returns the metrics that Spark's SQL page shows for the operator."""
    store = spark._jsparkSession.sharedState().statusStore()
    spark.sparkContext._jsc.sc().listenerBus().waitUntilEmpty()
    execution = store.executionsList().last().executionId()
    values = {pair._1(): pair._2() for pair in listed(store.executionMetrics(execution).toSeq())}
    [node] = [node for node in listed(store.planGraph(execution).allNodes()) if node.name() == "TidewaterAggregate"]
    return {metric.name(): values.get(metric.accumulatorId()) for metric in listed(node.metrics())}


def listed(sequence):
    return [sequence.apply(index) for index in range(sequence.size())]


def test_only_an_action_runs_the_job_and_it_reports_metrics(spark, cluster):
    jobs = len(cluster.ask("job", "list"))
    frame = spark.sql(ROLLUP)
    frame.explain("formatted")
    assert len(cluster.ask("job", "list")) == jobs

    rows = len(frame.collect())
    metrics = metrics_of_last_query(spark)
    assert (metrics["number of input rows"], metrics["number of output rows"]) == ("20,000", f"{rows:,}")
    assert metrics["input size"].endswith("KiB") and metrics["spill size"].endswith("B")
    frame.collect()
    assert len(cluster.ask("job", "list")) == jobs + 1
    check(spark, ROLLUP)


def test_an_unavailable_cluster_falls_back_unless_told_to_fail(spark):
    with configured(spark, {"spark.tidewater.cluster": "127.0.0.1:1", "spark.tidewater.timeout": "1s"}):
        with pytest.raises(Exception, match="TidewaterException"):
            rows_of(spark.sql(COUNT))
        with configured(spark, {"spark.tidewater.fallback": "true"}):
            check(spark, ROLLUP)
            spark.sql(COUNT).collect()
            assert metrics_of_last_query(spark)["number of fallbacks to Spark"] == "1"


def test_the_cluster_needs_its_credentials(spark):
    with configured(spark, {"spark.tidewater.credentials": ""}), pytest.raises(Exception, match="credentials"):
        rows_of(spark.sql(COUNT))


def test_cancelling_in_spark_cancels_the_job(spark, cluster, tmp_path):
    many = spark.read.parquet(write_scans(cluster.binary, tmp_path / "many", 500_000, copies=600))

    def run():
        spark.sparkContext.setJobGroup("nightly", "the rollup")
        many.cube("depot", "route_id", "customer_id").count().collect()

    def running_jobs():
        return [job["id"] for job in cluster.ask("job", "list") if job["state"] == "running"]

    with ThreadPoolExecutor() as threads, configured(spark, {"spark.tidewater.fallback": "true"}):
        query = threads.submit(run)
        [job] = eventually("the job to start", running_jobs)
        spark.sparkContext.cancelJobGroup("nightly")
        assert "SPARK_JOB_CANCELLED" in str(query.exception())
        assert running_jobs() == []
    assert "cancelled" in str(cluster.ask("job", "show", job)["error"]).lower()
    check(spark, COUNT)


def test_jobs_have_the_priority_of_their_session(spark, cluster):
    with configured(spark, {"spark.tidewater.priority": "high"}):
        spark.sql(COUNT).collect()
    assert cluster.ask("job", "list")[-1]["priority"] == "high"
