"""Spark's settings for where and how it keeps data must hold with the plug-in, and must not change a result."""

from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest

from harness import StandingCluster, check, configured, plan_of, rows_of

COUNT = "SELECT id % 3, count(*) FROM parquet.`{}` GROUP BY 1"


@pytest.fixture
def start(start_spark, cluster, tmp_path):
    """Returns a function that starts a session, and writes ten rows to the folder `input`."""
    sessions = []

    def start(settings):
        sessions.append(start_spark("local[2]", cluster.settings | settings))
        sessions[0].range(10).write.parquet(str(tmp_path / "input"))
        return sessions[0]

    yield start
    sessions[0].stop()


def test_a_result_is_not_used_if_spark_does_not_find_all_of_it(start, cluster, tmp_path):
    # Spark's listing lacks the result's files, as a stale one on a shared file system may.
    binary = tmp_path / "tidewater"
    binary.write_text(f"#!/bin/sh\n'{cluster.binary}' \"$@\" && rm '{tmp_path}'/staging/*/private/result-1/*.parquet\n")
    binary.chmod(0o755)
    spark = start({"spark.tidewater.binary": str(binary), "spark.tidewater.stagingDir": str(tmp_path / "staging")})
    query = COUNT.format(tmp_path / "input")
    with configured(spark, {"spark.tidewater.fallback": "true"}):
        check(spark, query)
    with pytest.raises(Exception, match="Spark finds 0 of the result's 3 rows"):
        rows_of(spark.sql(query))


def test_a_bucket_that_spark_finds_at_another_endpoint_stays_in_spark(start, tmp_path):
    # Spark's bucket `lake` is a view of a local folder.
    hadoop = {
        "fs.s3a.impl": "org.apache.hadoop.fs.viewfs.ViewFileSystemOverloadScheme",
        "fs.viewfs.mounttable.lake.link./data": tmp_path.as_uri(),
        "fs.s3a.endpoint": "127.0.0.1:1",
    }
    spark = start({f"spark.hadoop.{name}": value for name, value in hadoop.items()})
    query = COUNT.format("s3a://lake/data/input")
    for name in ["bucket.lake.endpoint", "bucket.lake.accesspoint.arn", "endpoint"]:
        with configured(spark, {f"fs.s3a.{name}": "127.0.0.1:2"}):
            check(spark, query, declined="the bucket lake")
    for name, endpoint in [("bucket.other.endpoint", "127.0.0.1:2"), ("bucket.lake.endpoint", "https://127.0.0.1:1/")]:
        with configured(spark, {f"fs.s3a.{name}": endpoint}):
            assert "TidewaterAggregate" in plan_of(spark.sql(query))

    staging = {"spark.tidewater.stagingDir": "s3a://lake/data/staging", "fs.s3a.bucket.lake.endpoint": "127.0.0.1:2"}
    with configured(spark, staging), pytest.raises(Exception, match="the bucket lake"):
        rows_of(spark.sql(COUNT.format(tmp_path / "input")))


def test_an_application_that_encrypts_its_temporary_files_stays_in_spark(start, tmp_path):
    spark = start({"spark.io.encryption.enabled": "true"})
    check(spark, COUNT.format(tmp_path / "input"), declined="spark.io.encryption.enabled")


def test_a_staging_folder_that_cannot_be_reached_falls_back(start, tmp_path):
    spark = start({"spark.tidewater.fallback": "true", "spark.hadoop.fs.absent.impl": "no.such.FileSystem"})
    for folder in ["absent://lake/staging", "staging:", "/proc/staging"]:
        with configured(spark, {"spark.tidewater.stagingDir": folder}):
            check(spark, COUNT.format(tmp_path / "input"))


def test_a_local_application_keeps_its_staged_result_private(start, tmp_path):
    spark = start({"spark.tidewater.stagingDir": str(tmp_path / "staging")})
    frame = spark.sql(COUNT.format(tmp_path / "input"))
    frame.collect()
    assert [folder.stat().st_mode & 0o777 for folder in (tmp_path / "staging").iterdir()] == [0o700]


@pytest.fixture
def store(tmp_path):
    """Serves ranges of the test's files as s3://lake/data, and gives its endpoint."""

    class Handler(BaseHTTPRequestHandler):
        def do_HEAD(self):
            self.send_response(200)
            self.send_header("Content-Length", str((tmp_path / self.path.removeprefix("/lake/data/")).stat().st_size))
            self.send_header("Last-Modified", self.date_time_string(0))
            self.send_header("ETag", "1")
            self.end_headers()

        def do_GET(self):
            content = (tmp_path / self.path.removeprefix("/lake/data/")).read_bytes()
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.send_response(206)
            self.send_header("Content-Range", f"bytes {first}-{last}/{len(content)}")
            self.send_header("Content-Length", str(last + 1 - first))
            self.send_header("Last-Modified", self.date_time_string(0))
            self.send_header("ETag", "1")
            self.end_headers()
            self.wfile.write(content[first : last + 1])

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_input_in_s3_is_read_from_sparks_endpoint(start, cluster, store, tmp_path, monkeypatch):
    for name, value in {"ENDPOINT_URL": store, "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"}.items():
        monkeypatch.setenv(f"AWS_{name}", value)
    (tmp_path / "workers").mkdir()
    workers = StandingCluster(cluster.binary, tmp_path / "workers")
    # The driver's environment names another store, in the variable that Tidewater prefers.
    binary = tmp_path / "tidewater"
    binary.write_text(
        f"#!/bin/sh\nexport AWS_ENDPOINT_URL_S3=${{AWS_ENDPOINT_URL_S3:-elsewhere}}\nexec '{cluster.binary}' \"$@\"\n"
    )
    binary.chmod(0o755)
    hadoop = {
        "fs.s3a.impl": "org.apache.hadoop.fs.viewfs.ViewFileSystemOverloadScheme",
        "fs.s3a.impl.disable.cache": "true",
        "fs.viewfs.mounttable.lake.link./data": tmp_path.as_uri(),
        "fs.s3a.endpoint": store,
        "fs.s3a.access.key": "key",
        "fs.s3a.secret.key": "secret",
    }
    try:
        settings = {f"spark.hadoop.{name}": value for name, value in hadoop.items()}
        spark = start(settings | workers.settings | {"spark.tidewater.binary": str(binary)})
        check(spark, COUNT.format("s3a://lake/data/input"))
    finally:
        workers.down()
