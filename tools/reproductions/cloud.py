"""Names, addresses and temporary keys, as in a cloud. The name server, the store and the metadata service are mocks on loopback."""

import bisect
import contextlib
import hashlib
import http.server
import json
import os
import re
import signal
import socket
import struct
import subprocess
import threading
import time
import urllib.parse
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import duckdb
from harness import case, expect, local_cluster, main, ok, options, sh, tidewater, wait
from launcher import LocalCluster, start_worker

ONE_WORKER = ("--workers", 1, "--cores", 1, "--memory", "256MiB")
SHIPMENTS = "SELECT depot, count(DISTINCT shipment) AS shipments FROM t GROUP BY depot"
KEYS = {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
PORT = 30440
Reply = tuple[int, dict, str | bytes]


def answer(sql: str, table: str | Path, *flags: object, **more: Any) -> list[str] | str:
    """The sorted rows of a query of the table `t`, or else the exit code and the start of the error."""
    done = tidewater("run", sql, "--table", f"t={table}", "--format", "csv", *(flags or ONE_WORKER), **more)
    if done.returncode == 0:
        return sorted(done.stdout.splitlines()[1:])
    return f"exit {done.returncode} ({' '.join(done.stderr.rpartition('error: ')[2].split())[:360]})"


def text(path: Path, *lines: str) -> Path:
    path.parent.mkdir(exist_ok=True)
    path.write_text("".join(f"{line}\n" for line in lines))
    return path


def scans(folder: Path, files: int = 2, rows: int = 20_000) -> list[str]:
    """Writes Parquet files, and returns DuckDB's answer to SHIPMENTS."""
    folder.mkdir(parents=True)
    db = duckdb.connect(config={"threads": 1, "memory_limit": "1GB"})
    for n in range(files):
        rows_of_file = f"SELECT i % 7 AS depot, hash(i // 3) AS shipment FROM range({n * rows}, {(n + 1) * rows}) r(i)"
        db.sql(f"COPY ({rows_of_file}) TO '{folder}/{n:03}.parquet'")
    db.sql(f"CREATE VIEW t AS FROM '{folder}/*.parquet'")
    return sorted(f"{depot},{shipments}" for depot, shipments in db.sql(SHIPMENTS).fetchall())


@contextlib.contextmanager
def served(reply_to: Callable[[Any], Reply]) -> Iterator[str]:
    """Serves HTTP on loopback. `reply_to(request)` gives the status, the headers and the body."""
    link = threading.Lock()

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def reply(self) -> None:
            self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, headers, body = reply_to(self)
            body = body.encode() if isinstance(body, str) else body
            self.send_response_only(status)
            for name, value in {"Content-Length": len(body), **headers}.items():
                self.send_header(name, value)
            self.end_headers()
            for start in range(0, 0 if self.command == "HEAD" else len(body), 16384):
                if rate := getattr(reply_to, "bytes_per_second", None):
                    with link:
                        time.sleep(min(16384, len(body) - start) / rate)
                self.wfile.write(body[start:start + 16384])

        do_GET = do_HEAD = do_POST = do_PUT = reply

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size, handle_error = 256, lambda *_: None

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    try:
        yield f"http://127.0.0.1:{server.server_port}"
    finally:
        server.shutdown()


def error(status: int, code: str) -> Reply:
    return status, {}, f"<Error><Code>{code}</Code></Error>"


class Store:
    """Serves each subfolder as a bucket that can be read. `fault(request)` may reply instead."""

    def __init__(self, root: Path) -> None:
        self.root, self.fault = root, lambda _: None

    def __call__(self, request: Any) -> Reply:
        url = urllib.parse.urlsplit(request.path)
        query, path = dict(urllib.parse.parse_qsl(url.query)), self.root / urllib.parse.unquote(url.path).strip("/")
        if reply := self.fault(request):
            return reply
        if "list-type" in query:
            return 200, {}, f"<ListBucketResult><IsTruncated>false</IsTruncated>{self.entries(path, query)}</ListBucketResult>"
        if not path.is_file():
            return error(404, "NoSuchKey")
        size, headers = path.stat().st_size, {"ETag": '"1"', "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        if "Range" not in request.headers:
            return 200, headers, path.read_bytes()
        first, last = map(int, re.findall(r"\d+", request.headers["Range"]))
        with open(path, "rb") as file:
            return 206, headers | {"Content-Range": f"bytes {first}-{last}/{size}"}, os.pread(file.fileno(), last + 1 - first, first)

    def entries(self, bucket: Path, query: dict) -> str:
        prefix, found = query.get("prefix", ""), {}
        for file in bucket.rglob("*"):
            key = str(file.relative_to(bucket))
            child, slash, _ = key[len(prefix):].partition("/")
            if not (file.is_file() and key.startswith(prefix) and key > query.get("start-after", "")):
                continue
            if slash and "delimiter" in query:
                found[f"{prefix}{child}/"] = f"<CommonPrefixes><Prefix>{prefix}{child}/</Prefix></CommonPrefixes>"
            else:
                found[key] = (f'<Contents><Key>{key}</Key><Size>{file.stat().st_size}</Size><ETag>"1"</ETag>'
                              "<LastModified>2027-01-01T00:00:00Z</LastModified></Contents>")
        return "".join(found[key] for key in sorted(found))


@contextlib.contextmanager
def s3(root: Path, **variables: str) -> Iterator[Store]:
    """Points all later processes at a Store. So is their metadata service, unless a variable names another."""
    with served(store := Store(root)) as url:
        before = dict(os.environ)
        os.environ.update({"AWS_ENDPOINT_URL": url, "AWS_METADATA_ENDPOINT": url, "AWS_REGION": "eu-north-1", **variables})
        try:
            yield store
        finally:
            os.environ.clear()
            os.environ.update(before)


@contextlib.contextmanager
def names(folder: Path) -> Iterator[dict]:
    """A DNS server on loopback, for this case's own mounts and network. It gives each of the yielded hosts its addresses."""
    if "BUGS_OWN_NETWORK" not in os.environ:
        raise RuntimeError("this case needs root, for its namespaces")
    hosts = {}

    def serve() -> None:
        while question := (asked := server.recvfrom(512))[0]:
            end = question.index(0, 12)
            addresses = hosts.get(question[13:13 + question[12]].decode(), [])
            records = [b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 1, 4) + socket.inet_aton(it) for it in addresses if question[end + 2] == 1]
            head = question[:2] + struct.pack(">5H", 0x8180 if addresses else 0x8183, 1, len(records), 0, 0)
            server.sendto(head + question[12:end + 5] + b"".join(records), asked[1])

    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 53))
        (thread := threading.Thread(target=serve)).start()
        sh(f"mount --bind {text(folder / 'resolv.conf', 'nameserver 127.0.0.1')} /etc/resolv.conf")
        try:
            yield hosts
        finally:
            server.sendto(b"", server.getsockname())
            thread.join()
            sh("umount /etc/resolv.conf")


@contextlib.contextmanager
def silenced(address: str) -> Iterator[None]:
    """Drops all that is sent to an address, as if its machine were off."""
    sh(f'nft "add table t; add chain t in {{ type filter hook input priority 0; }}; add rule t in ip daddr {address} drop"')
    try:
        yield
    finally:
        sh("nft delete table t")


class Pods:
    """Five members that know each other by name, as in deploy/kubernetes. `podN.test` starts at 127.0.1.N."""

    PEERS = ",".join(f"pod{n}.test:{PORT}" for n in (1, 2, 3))
    CLUSTER = ("--cluster", PEERS)

    def __init__(self, folder: Path, hosts: dict) -> None:
        self.folder, self.hosts, self.processes = folder, hosts, {}

    def __enter__(self) -> "Pods":
        try:
            for n in range(1, 6):
                self.hosts[f"pod{n}"] = [f"127.0.1.{n}"]
                self.start(n, f"127.0.1.{n}")
            ok(tidewater("cluster", "init", *self.CLUSTER))
            wait(lambda: len(self.up()) == 5, "five members")
            time.sleep(2)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.processes)

    def start(self, n: int, address: str, *flags: object, peers: str = PEERS) -> None:
        own = ["--data", self.folder / f"pod{n}", "--listen", f"{address}:{PORT}", "--advertise", f"pod{n}.test:{PORT}", "--failure-domain", n]
        shared = ["--peers", peers, "--open", "--allow-path", "/", "--allow-path", "s3://lake", "--memory", "128MiB", "--cores", 1]
        self.processes[n] = start_worker(options.binary, [*own, *shared, *flags], self.folder / f"pod{n}.log")

    def kill(self, *pods: int) -> None:
        for n in pods:
            os.killpg(self.processes[n].pid, signal.SIGKILL)
            self.processes.pop(n).wait()

    def move(self, addresses: dict) -> None:
        """Restarts pods at other addresses, which their names give 3 s later."""
        self.kill(*addresses)
        for n, address in addresses.items():
            self.start(n, address)
        time.sleep(3)
        self.hosts.update({f"pod{n}": [address] for n, address in addresses.items()})

    def up(self) -> dict[int, bool]:
        """Whether each pod that is up leads, by its number."""
        done = tidewater("cluster", "status", "--json", "--leader-timeout", "3s", *self.CLUSTER)
        workers = json.loads(done.stdout)["workers"] if done.returncode == 0 else []
        return {int(it["address"][3]): it["leader"] for it in workers if it["state"] == "up"}


class Keys:
    """A metadata service whose keys can be made to expire. `check` is the fault of a Store that honours only the newest."""

    def __init__(self) -> None:
        self.generation, self.fetches, self.refusals, self.down_until = 0, 0, 0, 0.0

    def __call__(self, request: Any) -> Reply:
        if time.monotonic() < self.down_until:
            return error(400, "Throttling") if self.generation % 2 else (404, {}, "")
        if not request.path.endswith("/night"):
            return 200, {}, "night"
        self.fetches += 1
        keys = {"AccessKeyId": f"role{self.generation}", "SecretAccessKey": "secret", "Token": f"token{self.generation}"}
        return 200, {}, json.dumps(keys | {"Expiration": "2099-01-01T00:00:00Z"})

    def expire(self, throttled_seconds: float = 0) -> None:
        self.down_until = time.monotonic() + throttled_seconds
        self.generation += 1

    def check(self, request: Any) -> Reply | None:
        is_signed = re.search(f"Credential=role{self.generation}/[0-9]+/eu-north-1/", request.headers["Authorization"])
        if is_signed and request.headers["x-amz-security-token"] == f"token{self.generation}":
            return None
        self.refusals += 1
        return error(400, "ExpiredToken")


@contextlib.contextmanager
def s3_with_role(root: Path) -> Iterator[tuple[Store, Keys]]:
    with served(keys := Keys()) as url, s3(root, AWS_METADATA_ENDPOINT=url) as store:
        store.fault = keys.check
        yield store, keys


@case
def the_rollup_is_exact_while_keys_expire_members_swap_and_the_client_is_retried(folder: Path) -> None:
    """The rollup from S3 is exact although keys expire, all members swap addresses, and its client is killed and repeated."""
    sql, db = (options.project / "tools/datagen/src/rollup.sql").read_text(), duckdb.connect(config={"threads": 1})
    (folder / "lake/scans").mkdir(parents=True)
    columns = ("i % 50 AS route_id, i % 7 AS depot, i * i % 997 AS customer_id, i % 9000 AS weight_g, "
               "(i % 5000 / 100)::DECIMAL(9, 2) AS charge, DATE '2027-01-01' + (i % 300)::INT AS scanned_at, hash(i // 3) AS shipment_id")
    for n in range(40):
        db.sql(f"COPY (SELECT {columns} FROM range({n * 50_000}, {(n + 1) * 50_000}) r(i)) TO '{folder}/lake/scans/{n}.parquet'")
    db.sql(f"CREATE VIEW scans AS FROM '{folder}/lake/scans/*.parquet'")
    with s3_with_role(folder) as (store, keys), names(folder) as hosts, Pods(folder, hosts) as pods:
        store.bytes_per_second = sum(file.stat().st_size for file in (folder / "lake/scans").iterdir()) / 20
        words = ["run", sql, "--table", "scans=s3://lake/scans", "--request-id", "night", "--output", str(folder / "out"), *pods.CLUSTER]
        with subprocess.Popen([options.binary, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as client:
            try:
                wait(lambda: keys.fetches >= 3, "workers to fetch keys")
                time.sleep(1)
                fetches = keys.fetches
                keys.expire(throttled_seconds=2)
                wait(lambda: keys.refusals and keys.fetches > fetches, "keys to be renewed")
                assert client.poll() is None, "the job ended before the faults"
                pods.move({n: f"127.0.1.{n % 5 + 1}" for n in range(1, 6)})
            finally:
                client.kill()
        fetches = keys.fetches
        wait(lambda: keys.fetches > fetches, "the job to resume")
        keys.expire(throttled_seconds=2)
        store.bytes_per_second = None
        done = tidewater(*words)
    expect(done.returncode == 0, f"expected the repeated client to succeed, got {done.returncode}: {done.stderr[-400:]}")
    got, expected = (Counter(db.sql(query).fetchall()) for query in (f"FROM '{folder}/out/*.parquet'", sql))
    expect(got == expected, f"expected DuckDB's {expected.total()} rows, got {got.total()}, of which {(got - expected).total()} differ")


@case
def keys_are_fetched_once_for_a_worker_and_renewed(folder: Path) -> None:
    """A worker's slots share one fetch, later jobs need none, and expired keys are replaced although the service fails at first."""
    expected = scans(folder / "lake/t", files=30, rows=100_000)
    with s3_with_role(folder) as (store, keys), LocalCluster(options.binary, folder / "c", "--workers", 1, "--cores", 4, "--memory", "1GiB"):
        store.fault = lambda request: "Credential=key/" not in request.headers["Authorization"] and keys.check(request)
        for fetches in 1, 2, 3:
            keys.expire(throttled_seconds=3)
            for _ in range(2):
                got = answer(SHIPMENTS, "s3://lake/t", "--cluster", folder / "c", env=os.environ | KEYS)
                expect((got, keys.fetches) == (expected, fetches), f"expected the answer and {fetches} fetches, got {keys.fetches}: {got}")


@case
def a_refusal_of_some_seconds_excludes_no_worker(folder: Path) -> None:
    """A job outlasts 10 s in which S3 refuses the workers' fixed keys, from its start or part of the way."""
    expected, times = scans(folder / "lake/t", files=60, rows=100_000), []

    def fault(request: Any) -> Reply | None:
        if "Credential=key/" not in request.headers["Authorization"]:
            return None
        times.append(time.monotonic())
        return refusal if len(times) > served_first and times[-1] < times[served_first] + 10 else None

    with s3(folder, **KEYS) as store, local_cluster(folder) as cluster:
        store.fault = fault
        for episode in (0, error(403, "AccessDenied")), (40, error(400, "ExpiredToken")):
            (served_first, refusal), times[:] = episode, []
            got = answer(SHIPMENTS, "s3://lake/t", *cluster, "--report", folder / "report", env=os.environ | {"AWS_ACCESS_KEY_ID": "client"})
            expect(got == expected, f"expected DuckDB's answer, got {got}")
            assert times[-1] >= times[served_first] + 10
            excluded = json.loads((folder / "report").read_text())["excluded_workers"]
            expect(not excluded, f"expected no exclusion, got {excluded}")


@case
def a_silent_name_server_stops_neither_an_election_nor_s3(folder: Path) -> None:
    """With the first of two name servers off, four members of five elect a leader, and read from a store that has a name."""
    expected = scans(folder / "lake/t")
    with s3(folder, **KEYS), names(folder) as hosts:
        hosts["store"], os.environ["AWS_ENDPOINT_URL"] = ["127.0.0.1"], os.environ["AWS_ENDPOINT_URL"].replace("127.0.0.1", "store.test")
        with Pods(folder, hosts) as pods, silenced("127.0.0.2"):
            leader = next(n for n, leads in pods.up().items() if leads)
            others = ",".join(f"127.0.1.{n}:{PORT}" for n in range(1, 6) if n != leader)
            text(folder / "resolv.conf", "nameserver 127.0.0.2", "nameserver 127.0.0.1")
            pods.kill(leader)
            got = answer(SHIPMENTS, "s3://lake/t", "--cluster", others, "--leader-timeout", "90s", timeout=300)
    expect(got == expected, f"expected DuckDB's answer from four live members, got {got}")


@case
def a_name_for_all_members_works_while_one_is_off(folder: Path) -> None:
    """A client whose `--cluster` is one name with every member's address reaches the four that are up."""
    expected = scans(folder / "t")
    with names(folder) as hosts, Pods(folder, hosts) as pods:
        hosts["members"] = [f"127.0.1.{n}" for n in range(1, 6)]
        first = socket.getaddrinfo("members.test", PORT)[0][4][0]
        pods.kill(int(first[-1]))
        with silenced(first):
            got = answer(SHIPMENTS, folder / "t", "--cluster", f"members.test:{PORT}")
    expect(got == expected, f"expected DuckDB's answer from four live members, got {got}")


@case
def empty_variables_count_as_unset(folder: Path) -> None:
    """A machine's role and the general endpoint are used if the variables that would override them are empty."""
    expected, empty = scans(folder / "lake/t"), dict.fromkeys([*KEYS, "AWS_SESSION_TOKEN", "AWS_ENDPOINT_URL_S3"], "")
    with s3_with_role(folder):
        got = answer(SHIPMENTS, "s3://lake/t", env=os.environ | empty)
    expect(got == expected, f"expected DuckDB's answer, got {got}")


@case
def a_slow_link_to_s3_is_not_wasted(folder: Path) -> None:
    """One task downloads for longer than a request or an attempt used to be given, and nothing is done twice.

    Bug: 1565
    """
    expected = scans(folder / "lake/t", files=1, rows=3_000_000)
    with s3(folder, **KEYS) as store:
        store.bytes_per_second = (folder / "lake/t/000.parquet").stat().st_size / 75
        got = answer(SHIPMENTS, "s3://lake/t", "--workers", 1, "--cores", 1, "--memory", "2GiB", "--split-size", "1GiB",
                     "--report", folder / "report", timeout=600)
    expect(got == expected, f"expected DuckDB's answer, got {got}")
    expect((redone := json.loads((folder / "report").read_text())["redone"]["tasks"]) == 0, f"{redone} tasks were run again")


@case
def a_long_listing_is_whole_and_takes_little_memory(folder: Path) -> None:
    """300,000 objects are planned in 160 MiB, in ranges of keys if the store honours `start-after`, and otherwise in sequence."""
    scans(folder / "lake/one", files=1, rows=10)
    size, starts = (folder / "lake/one/000.parquet").stat().st_size, []
    keys = sorted(f"t/day={n // 100}/{hashlib.md5(b'%d' % n).hexdigest()}.parquet" for n in range(300_000))
    entry = f'</Key><Size>{size}</Size><ETag>"1"</ETag><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>'

    def fault(request: Any) -> Reply | None:
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(request.path).query))
        if query.get("prefix") == "t/":
            starts.append(query.get("start-after"))
            first = bisect.bisect(keys, query.get("continuation-token") or (query.get("start-after", "") if honours_start else ""))
            end = first + min(1000, int(query.get("max-keys", 1000)))
            page = "".join(f"<Contents><Key>{key}{entry}" for key in keys[first:end])
            if end < len(keys):
                page += f"<IsTruncated>true</IsTruncated><NextContinuationToken>{keys[end - 1]}</NextContinuationToken>"
            return 200, {}, f"<ListBucketResult>{page}</ListBucketResult>"
        if request.path.startswith("/lake/t/"):
            request.path = "/lake/one/000.parquet"
            return store(request)
        return None

    with s3(folder, **KEYS) as store, local_cluster(folder) as cluster:
        store.fault = fault
        for honours_start in True, False:
            flags = "--table", "t=s3://lake/t", "--planning-memory", "160MiB", *cluster
            done = tidewater("run", f"EXPLAIN {SHIPMENTS}", *flags)
            expect(re.search("300,?000 files", done.stdout), f"expected 300,000 files, got {done.stdout[:300]} {done.stderr[-300:]}")
            expect(len(set(starts)) > 8 and len(starts) < 500 or not honours_start, f"the keys were not listed only in ranges: {len(starts)} requests")
            got = answer("SELECT count(*), count(DISTINCT day) FROM t WHERE day IN (0, 2, 1500, 2999, 999)", "s3://lake/t", *cluster)
            expect(got == ["5000,5"], f"expected the rows of five days, got {got}")


@case
def a_report_counts_the_requests_and_bytes_that_the_store_saw(folder: Path) -> None:
    """The report has what the workers read, and EXPLAIN an estimate of it. Only hedged requests are sent twice."""
    expected, ranges = scans(folder / "lake/t", files=12, rows=100_000), []

    def record(request: Any) -> None:
        if "Credential=key/" in request.headers["Authorization"] and "Range" in request.headers:
            ranges.append((request.path, *map(int, re.findall(r"\d+", request.headers["Range"]))))

    with s3(folder, **KEYS) as store, local_cluster(folder, workers=1, memory="256MiB") as cluster:
        store.fault, client = record, os.environ | {"AWS_ACCESS_KEY_ID": "client"}
        assert answer(SHIPMENTS, "s3://lake/t", *cluster, "--split-size", "1GiB", "--report", folder / "report", env=client) == expected
        plan = tidewater("run", f"EXPLAIN {SHIPMENTS}", "--table", "t=s3://lake/t", *cluster, env=client).stdout
    reported, size = json.loads((folder / "report").read_text())["input"]["object_store"], sum(last + 1 - first for _, first, last in set(ranges))
    is_right = len(set(ranges)) <= reported["requests"] <= 2 * len(set(ranges)) and reported["bytes"] == size
    expect(is_right, f"the store saw {len(ranges)} requests for {size} bytes, and the report has {reported}")
    expect("from S3 in at least" in plan, plan)


main()
