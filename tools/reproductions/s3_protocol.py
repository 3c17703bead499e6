"""Listings, signatures and deletions in S3. Each store is a mock or a server on loopback."""

import bisect
import contextlib
import hashlib
import http.client
import http.server
import json
import os
import re
import signal
import subprocess
import threading
import time
import urllib.parse

from fixtures.services import free_port, s3, said
from harness import case, expect, main, ok, open_bug, options, sh, tidewater, wait
from loopback import Fleet

ONE_WORKER = ("--workers", 1, "--cores", 1, "--memory", "256MiB")
KEYS = {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_EC2_METADATA_DISABLED": "true"}
KEEPS_NOTHING = "TBLPROPERTIES ('delta.deletedFileRetentionDuration' = 'interval 0 seconds')"


@contextlib.contextmanager
def served(reply_to):
    """Serves HTTP on loopback. `reply_to(request)` gives the status, the headers and the body."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def reply(self):
            self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, headers, body = reply_to(self)
            body = body.encode() if isinstance(body, str) else body
            self.send_response_only(status)
            for name, value in {"content-length": len(body), **headers}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else body)

        do_GET = do_HEAD = do_POST = do_PUT = do_DELETE = reply

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size, handle_error = 256, lambda *_: None

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    try:
        yield f"http://127.0.0.1:{server.server_port}"
    finally:
        server.shutdown()


def error(status, code, headers=()):
    return status, dict(headers), f"<Error><Code>{code}</Code></Error>"


class Bucket:
    """A bucket that can be read, whose objects all have one content. It lists 1,000 keys at a time, in order."""

    def __init__(self, keys, content="depot,n\nHull,1\n"):
        self.keys, self.content = sorted(keys), content.encode()
        # SeaweedFS 4.18 takes a `start-after` that names a folder for the end of that folder.
        self.skips_the_named_folder = False
        self.end_of_last_page = ""

    def __call__(self, request, root="/lake"):
        url = urllib.parse.urlsplit(request.path)
        query, key = dict(urllib.parse.parse_qsl(url.query)), urllib.parse.unquote(url.path).removeprefix(root).strip("/")
        if "list-type" in query:
            return 200, {}, f"<ListBucketResult>{self.page(query)}</ListBucketResult>"
        if self.keys[(at := bisect.bisect_left(self.keys, key)):at + 1] != [key]:
            return error(404, "NoSuchKey")
        headers = {"etag": '"1"', "last-modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        if "Range" not in request.headers:
            return 200, headers, self.content
        first, last = map(int, re.findall(r"\d+", request.headers["Range"]))
        return 206, headers | {"content-range": f"bytes {first}-{last}/{len(self.content)}"}, self.content[first:last + 1]

    def page(self, query):
        prefix, after = query.get("prefix", ""), query.get("continuation-token") or query.get("start-after", "")
        keys = [key for key in self.keys[bisect.bisect_right(self.keys, after):] if key.startswith(prefix)]
        if self.skips_the_named_folder and after:
            keys = [key for key in keys if not key.startswith(f"{after}/")]
        folders = sorted({key[:key.index("/", len(prefix)) + 1] for key in keys if "delimiter" in query and "/" in key[len(prefix):]})
        keys = [key for key in keys if "delimiter" not in query or "/" not in key[len(prefix):]]
        rest = f'<Size>{len(self.content)}</Size><ETag>"1"</ETag><LastModified>2027-01-01T00:00:00Z</LastModified>'
        page = "".join(f"<Contents><Key>{key}</Key>{rest}</Contents>" for key in keys[:1000])
        page += "".join(f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>" for name in folders)
        if len(keys) <= 1000:
            return f"{page}<IsTruncated>false</IsTruncated>{self.end_of_last_page}"
        return f"{page}<IsTruncated>true</IsTruncated><NextContinuationToken>{keys[999]}</NextContinuationToken>"


def query(url, sql, table, **variables):
    """The rows of a query of the table `t`, or else its exit code and its error."""
    words = ("run", sql, "--table", f"t={table}", "--format", "csv", "--workers", 1, "--cores", 2, "--memory", "512MiB")
    done = tidewater(*words, timeout=300, env=os.environ | KEYS | {"AWS_ENDPOINT_URL": url} | variables)
    return done.stdout.splitlines()[1:] if done.returncode == 0 else said(done)


@contextlib.contextmanager
def front(folder, fault):
    """Serves the bucket `lake` to all later processes. `fault(request)` may reply instead. As Amazon's S3 does, the store
    refuses a body that does not have the hash which its request has signed."""
    with s3(folder) as proxy:
        def reply_to(request):
            if reply := fault(request):
                return reply
            signed = request.headers.get("x-amz-content-sha256", "UNSIGNED-PAYLOAD")
            if signed not in ("UNSIGNED-PAYLOAD", hashlib.sha256(request.body).hexdigest()):
                return error(400, "XAmzContentSHA256Mismatch")
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", proxy.server.server_port)) as connection:
                connection.request(request.command, request.path, request.body, dict(request.headers))
                reply = connection.getresponse()
                return reply.status, {name.lower(): value for name, value in reply.getheaders()}, reply.read()

        with served(reply_to) as url:
            os.environ.update(KEYS, AWS_ENDPOINT_URL=url)
            yield


def in_ireland(request):
    """Redirects each request that is signed for another region than the bucket's."""
    if "eu-west-1" not in request.headers.get("Authorization", "") + request.path:
        return error(301, "PermanentRedirect", {"x-amz-bucket-region": "eu-west-1"})


def failed_deletions(request, code, spelled=str):
    """The reply to DeleteObjects in which every key has this error."""
    if request.path.endswith("?delete"):
        keys = re.findall("<Key>(.*?)</Key>", request.body.decode())
        errors = (f"<Error><Key>{spelled(key)}</Key><Code>{code}</Code><Message>Not deleted.</Message></Error>" for key in keys)
        return 200, {}, f"<DeleteResult>{''.join(errors)}</DeleteResult>"


@contextlib.contextmanager
def expiring_keys(folder):
    """Gives a function that exports with a role's keys. They expire at the first request that matches."""
    state = {"token": 0}

    def role(request):
        keys = {"AccessKeyId": "key", "SecretAccessKey": "secret", "Token": f"token{state['token']}", "Expiration": "2099-01-01T00:00:00Z"}
        return 200, {}, json.dumps(keys) if request.path.endswith("/night") else "night"

    def check(request):
        if state["expire_at"](request):
            state.update(token=state["token"] + 1, expire_at=lambda _: False)
        if not re.search(rf"token{state['token']}\b", request.headers.get("x-amz-security-token", request.path)):
            return error(400, "ExpiredToken")

    def export(name, matches):
        state["expire_at"] = matches
        variables = {key: value for key, value in os.environ.items() if key not in KEYS} | {"AWS_METADATA_ENDPOINT": url}
        return tidewater("run", "SELECT count(*) AS n FROM range(9)", "--output", f"s3://lake/{name}", *ONE_WORKER, env=variables)

    with served(role) as url, front(folder, check):
        yield export


def lake(sql, **variables):
    return tidewater("run", sql, "--catalog", "lake=s3://lake/tables", "--format", "csv", *ONE_WORKER, timeout=300, env=os.environ | variables)


def worker(folder, seconds=10, **variables):
    """Starts a worker with a spill store. The return code is None if it still runs after these seconds."""
    words = ("node", "--listen", f"127.0.0.1:{free_port()}", "--data", folder, "--memory", "128MiB", "--cores", 1, "--open")
    return tidewater(*words, "--spill-store", "s3://lake/spill", timeout=seconds, env=os.environ | variables)


@case
def a_long_listing_has_every_partition_in_seaweedfs(folder):
    """A table of over 8,000 objects has all its partitions, although `start-after` skips the folder that it names.

    Bug: 2410
    """
    bucket = Bucket(f"scans/day={day}/part-{n:05}.csv" for day in range(1, 10) for n in range(1500))
    sql, expected = "SELECT day, count(*) FROM t GROUP BY day ORDER BY day", [f"{day},1500" for day in range(1, 10)]
    with served(bucket) as url:
        assert query(url, sql, "s3://lake/scans") == expected, "the control"
        bucket.skips_the_named_folder = True
        got = query(url, sql, "s3://lake/scans")
    expect(got == expected, f"expected 1,500 rows for each of nine days, got {got}")


@case
def a_catalog_in_another_region_can_be_written(folder):
    """A statement commits to a Delta table whose bucket is not in the region of AWS_REGION.

    Bug: 2411
    """
    with front(folder, in_ireland):
        ok(lake("CREATE SCHEMA lake.db; CREATE TABLE lake.db.t (n BIGINT); INSERT INTO lake.db.t VALUES (1)", AWS_REGION="eu-west-1"))
        assert ok(lake("SELECT n FROM lake.db.t", AWS_REGION="us-east-1")).stdout.split() == ["n", "1"], "the control"
        done = [lake(sql, AWS_REGION="us-east-1") for sql in ("CREATE TABLE lake.db.u (n BIGINT)", "ALTER TABLE lake.db.t ADD COLUMN m BIGINT")]
    expect(all(it.returncode == 0 for it in done), f"expected two commits, got {' and '.join(map(said, done))}")


@case
def an_export_goes_on_if_the_keys_expire_at_a_write(folder):
    """A write that meets a role's expired keys is repeated with new ones, as a read is.

    Bug: 2411
    """
    with expiring_keys(folder) as export:
        ok(export("control", lambda request: request.command == "POST"))
        done = export("totals", lambda request: request.command == "PUT")
    expect(done.returncode == 0, f"expected the export to succeed with the new keys, got {said(done)}")


@case
def a_bucket_is_not_taken_for_the_one_in_the_endpoint(folder):
    """A location in one bucket never gives the objects of another, also where the bucket's name is part of the host's.

    Bug: 2412
    """
    buckets = {"lake": Bucket(["scans/a.csv"], "year,n\n2027,1\n"), "archive": Bucket(["scans/a.csv"], "year,n\n2019,7\n")}

    def by_host(request):
        name = request.headers["Host"].partition(".")[0]
        return buckets[name](request, "") if name in buckets else error(404, "NoSuchBucket")

    (hosts := folder / "hosts").write_text("127.0.0.1 localhost store.test lake.store.test archive.store.test\n")
    assert "BUGS_OWN_NETWORK" in os.environ, "this case needs root, for a mount of its own"
    sh(f"mount --bind {hosts} /etc/hosts")
    try:
        with served(by_host) as url:
            def year(bucket):
                endpoint = url.replace("127.0.0.1", "lake.store.test")
                return query(endpoint, "SELECT year FROM t", f"s3://{bucket}/scans", AWS_VIRTUAL_HOSTED_STYLE_REQUEST="true")

            assert year("lake") == ["2027"], "the control"
            got = year("archive")
    finally:
        sh("umount /etc/hosts")
    expect(got == ["2019"] or got[:6] == "exit 2", f"expected the archive's year 2019 or a refusal, got {got}")


@case
def a_worker_exits_if_it_may_not_delete_in_its_spill_store(folder):
    """A worker whose keys may not delete exits at its start, as one does whose keys may not write.

    Bug: 2413
    """
    fault = [lambda request: request.command == "PUT" and error(403, "AccessDenied")]
    with front(folder, lambda request: fault[0](request)):
        assert worker(folder / "first").returncode in (1, 2), "the control"
        fault[0] = lambda request: error(403, "AccessDenied") if request.command == "DELETE" else failed_deletions(request, "AccessDenied")
        done = worker(folder / "second")
    expect(done.returncode in (1, 2), f"expected the worker to exit, but it runs, and says: {re.findall('ERROR.*', done.stderr)}")


@case
def an_error_for_an_unknown_key_does_not_abort_a_worker(folder):
    """A reply to DeleteObjects is at worst an error, even if it spells a key otherwise than the request did.

    Bug: 2414
    """
    spelled = [str]
    with front(folder, lambda request: failed_deletions(request, "InternalError", spelled[0])):
        assert worker(folder / "first", 5).returncode in (None, 1, 2), "the control"
        spelled[0] = lambda _: ""
        done = worker(folder / "second", 5)
    expect(done.returncode in (None, 1, 2), f"the worker ended with {done.returncode}: {re.findall('panicked.*', done.stderr)}")


@case
def an_empty_token_on_the_last_page_ends_a_listing(folder):
    """A page that says that it is the last one ends the listing, although it has an empty NextContinuationToken.

    Bug: 2415
    """
    with served(bucket := Bucket(["scans/a.csv", "scans/b.csv"])) as url:
        assert query(url, "SELECT sum(n) FROM t", "s3://lake/scans") == ["2"], "the control"
        bucket.end_of_last_page = "<NextContinuationToken></NextContinuationToken>"
        got = query(url, "SELECT sum(n) FROM t", "s3://lake/scans")
    expect(got == ["2"], f"expected 2, got {got}")


@case
def vacuum_repeats_a_deletion_that_one_key_has_failed(folder):
    """VACUUM retries a server error or throttling, also if S3 reports it for one key of DeleteObjects.

    Bug: 2416
    """
    faults = []

    def once(request):
        if faults and request.path.endswith("?delete") and b".parquet" in request.body:
            return faults.pop()(request)

    def vacuum(fault):
        ok(lake("INSERT INTO lake.db.t VALUES (1); DELETE FROM lake.db.t"))
        time.sleep(1.5)
        faults.append(fault)
        return lake("VACUUM lake.db.t")

    with front(folder, once):
        ok(lake(f"CREATE SCHEMA lake.db; CREATE TABLE lake.db.t (n BIGINT) {KEEPS_NOTHING}"))
        ok(vacuum(lambda _: error(503, "SlowDown")))
        assert not faults, "the control"
        done = vacuum(lambda request: failed_deletions(request, "SlowDown"))
        after_cut = vacuum(lambda request: setattr(request, "close_connection", True) or (200, {"content-length": 99}, "<DeleteResult>"))
    expect(after_cut.returncode == 0, f"expected VACUUM to repeat a deletion whose reply is cut, got {said(after_cut)}")
    expect(done.returncode == 0, f"expected VACUUM to repeat the deletion, got {said(done)}")


@case
def an_export_goes_on_if_the_keys_expire_as_it_lists_uploads(folder):
    """The listing of open uploads renews a role's keys, as every other request does.

    Bug: 2417
    """
    with expiring_keys(folder) as export:
        ok(export("control", lambda request: "list-type" in request.path))
        done = export("totals", lambda request: request.command == "GET" and "uploads" in request.path)
    expect(done.returncode == 0, f"expected the export to succeed with the new keys, got {said(done)}")


@case
def a_bucket_is_not_taken_for_one_whose_name_begins_with_it(folder):
    """A location in the bucket `scans` never gives the objects of the bucket `scans.archive`, which the endpoint names.

    Bug: 2701
    """
    buckets = {"scans.archive": Bucket(["t/a.csv"], "year,n\n2019,1\n"), "scans": Bucket(["t/a.csv"], "year,n\n2027,7\n")}

    def by_host(request):
        name = request.headers["Host"].partition(".store.test")[0]
        status, headers, body = buckets[name](request, "")
        return status, headers, body.replace("<ListBucketResult>", f"<ListBucketResult><Name>{name}</Name>") if isinstance(body, str) else body

    (hosts := folder / "hosts").write_text("127.0.0.1 localhost scans.store.test scans.archive.store.test\n")
    assert "BUGS_OWN_NETWORK" in os.environ, "this case needs root, for a mount of its own"
    sh(f"mount --bind {hosts} /etc/hosts")
    try:
        with served(by_host) as url:
            def year(bucket):
                endpoint = url.replace("127.0.0.1", "scans.archive.store.test")
                return query(endpoint, "SELECT year FROM t", f"s3://{bucket}/t", AWS_VIRTUAL_HOSTED_STYLE_REQUEST="true")

            assert year("scans.archive") == ["2019"] and year("other")[:6] == "exit 2", "the control"
            got = year("scans")
    finally:
        sh("umount /etc/hosts")
    expect(got == ["2027"] or got[:6] == "exit 2", f"expected the year 2027 or a refusal, got {got}")


@case
def an_export_whose_folder_is_removed_meanwhile_leaves_no_part_readable(folder):
    """The folder is removed while the client completes its uploads. A paused client stops, and one that was not marks what it has added.

    Bug: 3034
    """
    def check(name, pause):
        completions, lock = [], threading.Lock()

        def remove(method, path, _):
            if method == "POST" and "uploadId=" in path and ".parquet" in path:
                with lock:
                    completions.append(path)
                    if len(completions) == 80:
                        client.send_signal(signal.SIGSTOP)
                        time.sleep(pause)
                        for file in [it for it in (folder / "s3/lake" / name).rglob("*") if it.is_file()]:
                            file.unlink(missing_ok=True)
                        client.send_signal(signal.SIGCONT)

        proxy.before = remove
        words = "run", "SELECT range AS n, range AS depot FROM range(400)", "--output", f"s3://lake/{name}", "--partition-by", "depot"
        with subprocess.Popen([options.binary, *words], stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as client:
            code = client.wait()
        read = tidewater("run", f"SELECT count(*) FROM 's3://lake/{name}'")
        expect(code == 4 and "not whole" in read.stderr, f"{name}: exit code {code}, and a query gave {read.stdout}{read.stderr}")
        expect(not pause or len(completions) < 400, "the client has completed all its uploads after its pause")

    with s3(folder) as proxy:
        check("paused", 2)
        check("running", 0)


@open_bug
def a_killed_export_whose_folder_is_removed_at_once_leaves_no_part_readable(folder):
    """A query never takes some files of an export for all of it.

    Bug: 3034
    Cause: A completion that is on its way lands after the removal, and no client is left to mark it.
    Fix: None is known, since S3 cannot make a completion depend on `_STARTED`.
    """
    out = folder / "s3/lake/out"

    def kill_and_remove():
        client.kill()
        (out / "_STARTED").unlink()

    with s3(folder) as proxy:
        proxy.once(lambda method, path, _: method == "POST" and "uploadId=" in path and ".parquet" in path, kill_and_remove)
        with subprocess.Popen([options.binary, "run", "SELECT 1 AS n", "--output", "s3://lake/out"], stdin=subprocess.DEVNULL) as client:
            assert client.wait() == -signal.SIGKILL
        wait(lambda: list(out.glob("*.parquet")), "the completion")
        read = tidewater("run", "SELECT count(*) FROM 's3://lake/out'")
        expect(read.returncode != 0, f"a query gave {read.stdout}")


@case
def a_spill_store_may_answer_403_for_an_absent_object(folder):
    """Amazon's S3 does so if the keys may list only below a prefix. The store is then still used."""
    def hide(request):
        key = urllib.parse.urlsplit(request.path).path
        if request.command == "GET" and "list-type" not in request.path and not (folder / "s3" / key.lstrip("/")).exists():
            hidden.append(key)
            return error(403, "AccessDenied")

    hidden = []
    ok(tidewater("scans", "write", folder / "scans", "--rows=6000000", "--rows-per-file=500000"))
    flags = ["--memory=192MiB", "--cores=1", "--network-rate=2MiB", "--spill-store=s3://lake/spill", "--write-through"]
    with front(folder, hide), Fleet(options.binary, folder, flags) as fleet:
        words = "run", ok(tidewater("scans", "sql")).stdout, f"--table=scans={folder / 'scans'}", "--split-size=4MiB", "--save=totals"
        while len(hidden) < 3:
            fleet.call(*words)
        expect("the spill store is failing" not in fleet.logs(), "an absent object began an outage")


if __name__ == "__main__":
    main()
