"""A loopback S3 with the timing of the real one: latency, slow outliers, a rate for each connection and SlowDown.

    python bench/s3_server.py FOLDER        prints its endpoint, and serves until its standard input is closed

Each folder in FOLDER is a bucket. The server has only the calls that Tidewater makes, and checks no signatures. All its
state is in files, so several processes share the work, and objects are sent with `sendfile`. Keep FOLDER in memory, or
its disk will be what is measured.
"""

import argparse
import contextlib
import fcntl
import os
import random
import re
import shutil
import socket
import ssl
import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from email.utils import formatdate
from pathlib import Path
from typing import BinaryIO
from urllib.parse import parse_qsl, unquote
from xml.sax.saxutils import escape

PROCESSES = 4
CHUNK_BYTES = 256 << 10
PAGE_KEYS = 1000
SLOW_S = 0.3
MEAN_EXTRA_SLOW_S = 0.1


@dataclass
class Request:
    method: str
    bucket: str
    key: str
    query: dict[str, str]
    headers: dict[str, str]
    body: bytes


@dataclass
class Response:
    status: int = 200
    text: str = ""
    headers: dict[str, str] = field(default_factory=dict)
    # An open object, and the range of it that is the body.
    file: BinaryIO | None = None
    span: range = range(0)


def xml(tag: str, *children: str, **fields: object) -> str:
    inner = "".join(f"<{name}>{escape(str(value))}</{name}>" for name, value in fields.items())
    return f"<{tag}>{inner}{''.join(children)}</{tag}>"


def error(status: int, code: str) -> Response:
    return Response(status, xml("Error", Code=code))


def etag(stat: os.stat_result) -> str:
    return f'"{stat.st_size:x}{stat.st_mtime_ns:x}"'


class Store:
    """The calls of S3, without its timing. An upload is a folder with a file for each part, and one for its key."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self.uploads = root / ".uploads"
        self.uploads.mkdir(exist_ok=True)

    def answer(self, request: Request) -> Response:
        path = self.root / request.bucket / request.key
        upload = self.uploads / request.query.get("uploadId", "")
        if ".." in (*path.parts, *upload.parts) or not all(it.is_relative_to(self.root) for it in (path, upload)):
            return error(400, "InvalidArgument")
        try:
            match request.method, "uploads" in request.query, "uploadId" in request.query:
                case "GET", True, _:
                    return self.list_uploads(request.query["prefix"])
                case "GET", _, _ if not request.key:
                    return self.list_objects(path, request.query)
                case (("GET" | "HEAD"), _, _):
                    return self.get(path, request.headers.get("range"))
                case "POST", _, _ if "delete" in request.query:
                    return self.delete_objects(path, re.findall("<Key>(.*?)</Key>", request.body.decode()))
                case "POST", True, _:
                    return Response(text=xml("InitiateMultipartUploadResult", UploadId=self.start(request.key).name))
                case "PUT", _, True:
                    part = upload / request.query["partNumber"].zfill(5)
                    part.write_bytes(request.body)
                    return Response(headers={"ETag": etag(part.stat())})
                case "POST", _, True:
                    return self.complete(upload, path, request.headers)
                case "PUT", _, _:
                    upload = self.start("")
                    (upload / "00001").write_bytes(request.body)
                    return self.complete(upload, path, request.headers)
                case "DELETE", _, True:
                    shutil.rmtree(upload)
                    return Response(204)
        except (FileNotFoundError, IsADirectoryError, NotADirectoryError):
            return error(404, "NoSuchKey")
        return error(501, "NotImplemented")

    def get(self, path: Path, wanted: str | None) -> Response:
        file = path.open("rb", buffering=0)
        stat = os.fstat(file.fileno())
        headers = {"ETag": etag(stat), "Last-Modified": formatdate(stat.st_mtime, usegmt=True)}
        if not wanted:
            return Response(200, headers=headers, file=file, span=range(stat.st_size))
        first, last = map(int, wanted.removeprefix("bytes=").split("-"))
        span = range(first, min(last + 1, stat.st_size))
        headers["Content-Range"] = f"bytes {first}-{span.stop - 1}/{stat.st_size}"
        return Response(206, headers=headers, file=file, span=span)

    def list_objects(self, bucket: Path, query: dict[str, str]) -> Response:
        prefix = query.get("prefix", "")
        after = query.get("continuation-token") or query.get("start-after", "")
        entries = {}
        for folder, _, names in os.walk(bucket / prefix.rpartition("/")[0], followlinks=True):
            for path in (Path(folder, name) for name in names):
                key = str(path.relative_to(bucket))
                if "delimiter" in query and "/" in key[len(prefix) :]:
                    key = key[: key.index("/", len(prefix)) + 1]
                    entries[key] = xml("CommonPrefixes", Prefix=key)
                    break
                stat = path.stat()
                modified = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(stat.st_mtime))
                entries[key] = xml("Contents", Key=key, Size=stat.st_size, ETag=etag(stat), LastModified=modified)
        keys = sorted(key for key in entries if key.startswith(prefix) and key > after)
        count = min(PAGE_KEYS, int(query.get("max-keys", PAGE_KEYS)))
        more = {"NextContinuationToken": keys[count - 1]} if len(keys) > count else {}
        page = (entries[key] for key in keys[:count])
        return Response(text=xml("ListBucketResult", *page, IsTruncated=str(bool(more)).lower(), **more))

    def delete_objects(self, bucket: Path, keys: list[str]) -> Response:
        for key in (key for key in keys if (bucket / key).resolve().is_relative_to(bucket.resolve())):
            (bucket / key).unlink(missing_ok=True)
        return Response(text=xml("DeleteResult", *(xml("Deleted", Key=key) for key in keys)))

    def list_uploads(self, prefix: str) -> Response:
        keys = {file.parent.name: file.read_text() for file in self.uploads.glob("*/key")}
        uploads = (xml("Upload", Key=key, UploadId=name) for name, key in keys.items() if key.startswith(prefix))
        return Response(text=xml("ListMultipartUploadsResult", *uploads, IsTruncated="false"))

    def start(self, key: str) -> Path:
        upload = self.uploads / uuid.uuid4().hex
        upload.mkdir()
        (upload / "key").write_text(key)
        return upload

    def complete(self, upload: Path, path: Path, headers: dict[str, str]) -> Response:
        first, *others, _key = sorted(upload.iterdir())
        with first.open("r+b", buffering=0) as whole:
            whole.seek(0, os.SEEK_END)
            for part in others:
                with part.open("rb") as source:
                    os.sendfile(whole.fileno(), source.fileno(), 0, part.stat().st_size)
        with (self.uploads / "lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            current = etag(path.stat()) if path.exists() else None
            if ("if-none-match" in headers and current) or headers.get("if-match", current) != current:
                return error(412, "PreconditionFailed")
            path.parent.mkdir(parents=True, exist_ok=True)
            tag = etag(first.rename(path).stat())
        shutil.rmtree(upload)
        return Response(text=xml("CompleteMultipartUploadResult", ETag=tag), headers={"ETag": tag})


class Server:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.store = Store(options.folder.resolve())
        self.log = options.log and options.log.open("ab", buffering=0)
        self.tls = None
        if options.certificate:
            self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            self.tls.load_cert_chain(options.certificate)

    def accept(self, listener: socket.socket) -> None:
        while True:
            threading.Thread(target=self.serve, args=[listener.accept()[0]], daemon=True).start()

    def serve(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            connection = self.tls.wrap_socket(connection, server_side=True) if self.tls else connection
            with connection, connection.makefile("rb") as stream:
                port = connection.getpeername()[1]
                while line := stream.readline().decode().strip():
                    began = time.time()
                    request = read_request(line, stream)
                    self.pace(began, len(request.body))
                    response = self.answer(request)
                    size = len(request.body) + self.send(connection, response, request.method != "HEAD")
                    if self.log:
                        took = time.time() - began
                        self.log.write(f"{began:.3f} {took:.3f} {port} {response.status} {size} {line}\n".encode())

    def answer(self, request: Request) -> Response:
        is_slow = random.random() < self.options.slow
        due = time.time() + (SLOW_S + random.expovariate(1 / MEAN_EXTRA_SLOW_S) if is_slow else self.options.latency)
        is_throttled = random.random() < self.options.throttled
        response = error(503, "SlowDown") if is_throttled else self.store.answer(request)
        self.pace(due, 0)
        return response

    def pace(self, began: float, size: int) -> None:
        """Waits until a transfer that began then could have moved this many bytes."""
        if (left := began + size / self.options.rate - time.time()) > 0:
            time.sleep(left)

    def send(self, connection: socket.socket, response: Response, has_body: bool) -> int:
        text, span = response.text.encode(), response.span
        headers = response.headers | {"Content-Length": str(len(text) + len(span))}
        lines = [f"HTTP/1.1 {response.status} -", *(f"{name}: {value}" for name, value in headers.items()), "", ""]
        with response.file or contextlib.nullcontext():
            connection.sendall("\r\n".join(lines).encode() + (text if has_body else b""))
            began, offset = time.time(), span.start
            while response.file and has_body and offset < span.stop:
                size = min(CHUNK_BYTES, span.stop - offset)
                self.pace(began, offset + size - span.start)
                if self.tls:
                    offset += connection.send(os.pread(response.file.fileno(), size, offset))
                else:
                    offset += os.sendfile(connection.fileno(), response.file.fileno(), offset, size)
        return offset - span.start


def read_request(line: str, stream: BinaryIO) -> Request:
    method, target, _ = line.split()
    headers = {}
    while header := stream.readline().decode().strip():
        name, _, value = header.partition(":")
        headers[name.lower()] = value.strip()
    path, _, query = target.partition("?")
    bucket, _, key = unquote(path[1:]).partition("/")
    body = stream.read(int(headers.get("content-length", 0)))
    return Request(method, bucket, key, dict(parse_qsl(query, keep_blank_values=True)), headers, body)


def environment_for(endpoint: str) -> dict[str, str]:
    keys = dict.fromkeys(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"], "unchecked")
    return keys | {"AWS_ENDPOINT_URL": endpoint, "AWS_ENDPOINT_URL_S3": endpoint, "NO_PROXY": "127.0.0.1"}


@contextlib.contextmanager
def running(folder: Path, *flags: str, cores: Sequence[int] = ()) -> Iterator[dict[str, str]]:
    """Serves the folder until the block ends, and gives the environment that its clients need."""
    pinning = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
    command = [*pinning, sys.executable, __file__, str(folder), *flags]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as server:
        endpoint = server.stdout.readline().strip() if server.stdout else ""
        if not endpoint:
            raise RuntimeError("the S3 server did not start")
        yield environment_for(endpoint)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("folder", type=Path)
    add("--latency", type=float, default=0.03, help="seconds to the first byte (%(default)s)")
    add("--slow", type=float, default=0.01, help=f"the share of requests that take over {SLOW_S} s (%(default)s)")
    add("--throttled", type=float, default=0.005, help="the share of requests that get SlowDown (%(default)s)")
    add("--rate", type=float, default=90e6, help="bytes a second for each connection (%(default)d)")
    add("--certificate", type=Path, help="serve HTTPS, with the key and the certificate in this PEM file")
    add("--log", type=Path, help="append each request's start, seconds, client port, status, bytes and first line")
    add("--host", default="127.0.0.1", help="another address to listen on, inside a network namespace")
    add("--segment", type=int, default=0, help="the largest TCP segment in bytes, on a network of larger packets than S3 sends")
    add("--port", type=int, default=0, help="a fixed port")
    server = Server(parser.parse_args())
    listener = socket.create_server((server.options.host, server.options.port), backlog=4096)
    # BBR would pace each packet with a timer, which takes more processor time than sending it.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, server.options.segment)
    print(f"{'https' if server.tls else 'http'}://{server.options.host}:{listener.getsockname()[1]}", flush=True)
    for _ in range(PROCESSES):
        if os.fork() == 0:
            threading.Thread(target=server.accept, args=[listener], daemon=True).start()
            sys.stdin.read()
            os._exit(0)
    for _ in range(PROCESSES):
        os.wait()


if __name__ == "__main__":
    main()
