"""Tests an application whose executor is in another time zone than its driver."""

import datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import check, configured


@pytest.fixture(scope="module")
def spark(start_spark, cluster):
    options = "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=200m -XX:+UseSerialGC -Duser.timezone=America/Los_Angeles"
    session = start_spark("local-cluster[1,2,1024]", cluster.settings | {"spark.executor.extraJavaOptions": options})
    yield session
    session.stop()


def test_a_date_that_changes_on_its_way_to_an_executor_is_left_to_spark(spark, tmp_path):
    pq.write_table(pa.table({"day": [datetime.date(2020, 1, 2)], "at": pa.array([0], pa.timestamp("us", "UTC"))}), tmp_path / "a.parquet")
    query = f"SELECT count(*), max(day) FROM parquet.`{tmp_path}` WHERE "
    check(spark, query + "at = TIMESTAMP'1970-01-01'")
    with configured(spark, {"spark.sql.parquet.filterPushdown": "false"}):
        check(spark, query + "day = DATE'2020-01-02'")
    with configured(spark, {"spark.tidewater.fallback": "true"}):
        check(spark, query + "day = DATE'2020-01-02'")
