"""One loopback endpoint for generated scans that several machines hold, each behind its own s3_server.py.

    tidewater scans write FOLDER/lake/scans-ROWS --rows ROWS --shards N --shard K       on each of N machines
    python bench/s3_server.py FOLDER --host 0.0.0.0 --port 9000

It only reads. A file's number says which machine has it, so each byte crosses the reader's link once, as it would from S3.
"""

import contextlib
import re
import socket
import threading
from collections.abc import Iterator
from http.client import HTTPConnection, HTTPException
from urllib.parse import urlencode

from s3_server import PAGE_KEYS, Request, environment_for, read_request, xml

CHUNK_BYTES = 256 << 10


def head(status: int, headers: list[tuple[str, str]]) -> bytes:
    return "\r\n".join([f"HTTP/1.1 {status} -", *(f"{name}: {value}" for name, value in headers), "", ""]).encode()


def listing(stores: list[HTTPConnection], request: Request) -> bytes:
    entries: dict[str, str] = {}
    for store in stores:
        store.request("GET", f"/{request.bucket}?{urlencode(request.query)}")
        page = store.getresponse()
        text = page.read().decode()
        if page.status != 200:
            return head(page.status, [("Content-Length", str(len(text)))]) + text.encode()
        entries |= {it[2]: it[0] for it in re.finditer(r"<(Contents|CommonPrefixes)><\w+>(.*?)</.*?</\1>", text)}
    keys = sorted(entries)
    more = {"NextContinuationToken": keys[PAGE_KEYS - 1]} if len(keys) >= PAGE_KEYS else {}
    text = xml("ListBucketResult", *(entries[key] for key in keys[:PAGE_KEYS]), IsTruncated=str(bool(more)).lower(), **more)
    return head(200, [("Content-Length", str(len(text)))]) + text.encode()


def serve(client: socket.socket, addresses: list[str]) -> None:
    stores = [HTTPConnection(address) for address in addresses]
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError, HTTPException), client, client.makefile("rb") as stream:
        while line := stream.readline().decode().strip():
            request = read_request(line, stream)
            if not request.key:
                client.sendall(listing(stores, request))
                continue
            number = re.search(r"(\d+)\.parquet$", request.key)
            store = stores[int(number[1]) % len(stores) if number else 0]
            store.request(request.method, line.split()[1], headers=request.headers)
            response = store.getresponse()
            client.sendall(head(response.status, response.getheaders()))
            while chunk := response.read(CHUNK_BYTES):
                client.sendall(chunk)
    for store in stores:
        store.close()


@contextlib.contextmanager
def running(addresses: list[str]) -> Iterator[dict[str, str]]:
    """Relays until the block ends, and gives the environment that its clients need."""

    def accept() -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=serve, args=[listener.accept()[0], addresses], daemon=True).start()

    with socket.create_server(("127.0.0.1", 0), backlog=4096) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield environment_for(f"http://127.0.0.1:{listener.getsockname()[1]}")
