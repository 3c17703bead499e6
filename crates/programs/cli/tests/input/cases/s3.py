"""Input in S3, from a server that may answer badly."""

import contextlib
import hashlib
import http.server
import os
import random
import re
import shutil
import socket
import subprocess
import threading
import time
import urllib.parse
import uuid
from xml.sax.saxutils import escape

import deltalake
import pyarrow as pa
from reading import PROJECT, case, control, expect_none, iceberg_catalog, iceberg_table, main, ok, problem, tidewater, write


def s3_environment(port, host="127.0.0.1"):
    settings = {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-east-1", "AWS_ENDPOINT_URL": f"http://{host}:{port}"}
    return {**os.environ, **settings}


class Bucket(http.server.ThreadingHTTPServer):
    """Serves a folder as any bucket, for reading. `fault` may change each response, which is a status, a body and headers."""

    request_queue_size = 256

    def __init__(self, root, page=1000):
        super().__init__(("127.0.0.1", 0), BucketRequest)
        self.objects = {str(path.relative_to(root)): path.read_bytes() for path in root.rglob("*") if path.is_file()}
        self.page, self.fault, self.env = page, lambda query, key, response: response, s3_environment(self.server_port)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass


class BucketRequest(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def do_GET(self):
        url = urllib.parse.urlsplit(self.path)
        query, key = dict(urllib.parse.parse_qsl(url.query)), "".join(urllib.parse.unquote(url.path).split("/", 2)[2:])
        status, body, headers = self.server.fault(query, key, self.listing(query) if "list-type" in query else self.object(key))
        headers = {"Content-Length": len(body), **headers}
        self.send_response(status)
        for header in headers.items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body if self.command == "GET" else b"")
        self.close_connection = headers["Content-Length"] != len(body)

    do_HEAD = do_GET

    def etag(self, key):
        return f'"{hashlib.md5(self.server.objects[key]).hexdigest()}"'

    def listing(self, query):
        objects, prefix = self.server.objects, query.get("prefix", "")
        names = {prefix + "".join(key[len(prefix):].partition("/")[:2]) if "delimiter" in query else key for key in objects if key.startswith(prefix)}
        names = sorted(name for name in names if name > query.get("continuation-token", query.get("start-after", "")))
        page, has_more = names[:self.server.page], len(names) > self.server.page
        body = "".join(f"<Contents><Key>{escape(name)}</Key><LastModified>2027-01-01T00:00:00Z</LastModified><ETag>{self.etag(name)}</ETag>"
                       f"<Size>{len(objects[name])}</Size></Contents>" for name in page if name in objects)
        body += "".join(f"<CommonPrefixes><Prefix>{escape(name)}</Prefix></CommonPrefixes>" for name in page if name not in objects)
        body += f"<NextContinuationToken>{escape(page[-1])}</NextContinuationToken>" if has_more else ""
        return 200, f"<ListBucketResult><IsTruncated>{str(has_more).lower()}</IsTruncated>{body}</ListBucketResult>".encode(), {}

    def object(self, key):
        if (data := self.server.objects.get(key)) is None:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
        headers = {"ETag": self.etag(key), "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        if not self.headers["Range"]:
            return 200, data, headers
        first, last = self.headers["Range"].removeprefix("bytes=").split("-")
        first, last = (int(first), min(int(last or len(data)), len(data) - 1)) if first else (max(0, len(data) - int(last)), len(data) - 1)
        return 206, data[first:last + 1], {**headers, "Content-Range": f"bytes {first}-{last}/{len(data)}"}


@case
def an_unfinished_export_in_s3_is_refused_if_it_is_partitioned(folder):
    """Tidewater refuses an unfinished export of its own in S3, also if that is partitioned or is named by a glob.

    See journal/bugs/unfinished-export-read.md.
    """
    (folder / "s3/lake").mkdir(parents=True)
    host, port = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.1", 7444
    words = [PROJECT / "target/tools/bin/s3s-fs", "--host", host, "--port", port, "--access-key", "key", "--secret-key", "secret", folder / "s3"]
    with subprocess.Popen(list(map(str, words)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server, contextlib.ExitStack() as stack:
        stack.callback(server.kill)
        while socket.socket().connect_ex((host, port)) != 0 and server.poll() is None:
            time.sleep(0.1)
        env, source = s3_environment(port, host), write(folder / "a.parquet", {"day": [1, 2], "n": [1, 10]})
        for name, flags in [("flat", []), ("days", ["--partition-by", "day"])]:
            ok(tidewater("run", "SELECT day, sum(n) AS n FROM t GROUP BY 1", "--table", f"t={source}", "--workers", 1, "--memory", "128MiB",
                         "--output", f"s3://lake/{name}", *flags, env={**env, "TIDEWATER_S3_ALLOW_UNLISTED_UPLOADS": "true"}))
        start = next((folder / "s3/lake/flat").glob("*.parquet")).name[:3]
        for path, total in [("flat", 11), (f"flat/{start}*", 11), ("days", 11), ("days/day=1", 1)]:
            control("SELECT sum(n) FROM t", f"s3://lake/{path}", [(total,)], env=env)
        for name in ["flat", "days"]:
            (folder / f"s3/lake/{name}/_SUCCESS").unlink()
        shutil.rmtree(folder / "s3/lake/days/day=2")
        control("SELECT sum(n) FROM t", "s3://lake/flat", None, env=env)
        problems = {path: problem("SELECT sum(n) FROM t", f"s3://lake/{path}", None, env=env) for path in ["days", "days/day=1", f"flat/{start}*"]}
        expect_none(*(message and f"{path}: {message}" for path, message in problems.items()))


@case
def a_listing_in_s3_that_ends_early_is_not_taken_as_whole(folder):
    """If a page of a listing in S3 is not a listing, or is marked as truncated with no token, the query fails or lists again.

    See journal/bugs/s3-listing-that-ends-early.md.
    """
    for number in range(25):
        write(folder / f"s3/files/{number:02}.parquet", {"n": [1]})
        deltalake.write_deltalake(folder / "s3/delta", pa.table({"n": [1]}), mode="append")
    bucket, problems = Bucket(folder / "s3", page=10), []
    for table in ["files", "delta"]:
        control("SELECT count(*) FROM t", f"s3://lake/{table}", [(25,)], env=bucket.env)

    def one_error(query, key, response):
        return errors.pop() if "continuation-token" in query and errors else response

    def no_tokens(query, key, response):
        return (200, re.sub(b"<NextContinuationToken>.*</NextContinuationToken>", b"", response[1]), {}) if "list-type" in query else response

    for bucket.fault in [one_error, no_tokens]:
        for table in ["files", "delta"]:
            errors = [(200, b'<?xml version="1.0"?><Error><Code>InternalError</Code></Error>', {})]
            message = problem("SELECT count(*) FROM t", f"s3://lake/{table}", [(25,)], may_refuse=True, env=bucket.env)
            problems.append(message and f"{table} with {bucket.fault.__name__}: {message}")
    expect_none(*problems)


@case
def the_data_folder_of_a_large_iceberg_table_in_s3_is_refused(folder):
    """A path inside an Iceberg table in S3 is refused, however many manifests the table has.

    See journal/bugs/large-iceberg-table-in-s3.md.
    """
    rows = pa.table({"day": [1], "n": [1]})
    table = iceberg_table(iceberg_catalog(folder), "t", rows.schema, "day")
    table.append(rows)
    table.overwrite(rows)
    metadata = folder / "db/t/metadata"
    for path in list(metadata.glob("*.metadata.json")):
        path.rename(metadata / f"v{int(path.name[:5]) + 1}.metadata.json")
    control("SELECT count(*) FROM t", "s3://lake/db/t/data/day=1", None, env=Bucket(folder).env)
    manifest = next(metadata.glob("*-m0.avro"))
    for _ in range(1000):
        os.link(manifest, metadata / f"{uuid.uuid4()}-m0.avro")
    expect_none(problem("SELECT count(*) FROM t", "s3://lake/db/t/data/day=1", None, env=Bucket(folder).env))


@case
def a_parquet_file_of_another_table_is_refused_among_many_files(folder):
    """A Parquet file that has no column in common with the others is refused, even if the schema was not taken from it.

    See journal/bugs/unrelated-parquet-file.md.
    """
    for number in range(600):
        write(folder / f"s3/t/{number:03}.parquet", {"n": [1]})
    control("SELECT count(*) FROM t", "s3://lake/t", [(600,)], env=Bucket(folder / "s3").env)
    write(folder / "s3/t/006.parquet", {"other": range(1000)})
    control("SELECT count(*) FROM t", folder / "s3/t", None)
    expect_none(problem("SELECT count(*), count(n) FROM t", "s3://lake/t", None, env=Bucket(folder / "s3").env),
                problem("SELECT count(*) FROM t", f"{folder}/s3/t#schema_files=2", None))


@case
def a_key_in_s3_with_brackets_names_that_object(folder):
    """A location in S3 that is the exact key of an object reads that object, even if the key has brackets.

    See journal/bugs/s3-key-with-brackets.md.
    """
    write(folder / "report[1].csv", "n\n1\n")
    write(folder / "report1.csv", "n\n10\n")
    control("SELECT sum(n) FROM t", folder / "report[1].csv", [(1,)])
    expect_none(problem("SELECT sum(n) FROM t", "s3://lake/report[1].csv", [(1,)], may_refuse=True, env=Bucket(folder).env))


@case
def a_delta_log_in_s3_survives_broken_connections(folder):
    """A broken connection while a Delta table's log is read from S3 is retried, and never crashes the planner.

    See journal/bugs/broken-connections-to-a-delta-log.md.
    """
    for _ in range(25):
        deltalake.write_deltalake(folder / "t", pa.table({"n": [1]}), mode="append")
    bucket, listings = Bucket(folder), []
    control("SELECT count(*) FROM t", "s3://lake/t", [(25,)], env=bucket.env)

    def cut(response):
        return response[0], response[1][:10], {**response[2], "Content-Length": len(response[1])}

    def one_listing(query, key, response):
        listings.extend([query] if "list-type" in query and "delimiter" not in query else [])
        return cut(response) if listings == [query] else response

    def last_commit(query, key, response):
        return (response[0], b"", {**response[2], "Content-Length": len(response[1])}) if key.endswith("24.json") else response

    bucket.fault = one_listing
    first = problem("SELECT count(*) FROM t", "s3://lake/t", [(25,)], env=bucket.env)
    assert listings, "no listing was cut short"
    bucket.fault = last_commit
    expect_none(first, problem("SELECT count(*) FROM t", "s3://lake/t", None, env=bucket.env))


@case
def an_archived_object_without_a_suffix_can_be_pruned(folder):
    """Hive and Athena name their Parquet files without a suffix. An archived one fails only the queries that need it."""
    for year in 1, 2:
        write(folder / f"t/year={year}/a.parquet", {"n": [year]}).rename(folder / f"t/year={year}/000000_0")
    bucket = Bucket(folder)
    archived = 403, b"<Error><Code>InvalidObjectState</Code></Error>", {}
    bucket.fault = lambda query, key, response: archived if "year=1" in key else response
    expect_none(problem("SELECT sum(n) FROM t WHERE year = 2", "s3://lake/t", [(2,)], env=bucket.env),
                problem("SELECT sum(n) FROM t", "s3://lake/t", None, env=bucket.env))


if __name__ == "__main__":
    main()
