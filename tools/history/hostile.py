"""Episodes in which a caller attacks the gateway, or a service's replies hold secrets."""

import contextlib
import http.server
import json
import re
import threading
import time
from pathlib import Path

from lab import SECRET, read_proc, until
from scenarios import REJOIN_LIMIT_S, pause_clients

LARGE_PARAMETER_BYTES = 200 << 20


def encode_field(number, data):
    """Encodes a field of a Protobuf message, of under 128 bytes."""
    return bytes([number << 3 | 2, len(data)]) + data


def decode_field(data, number):
    while data[0] >> 3 != number:
        data = data[2 + data[1] :]
    return data[2 : 2 + data[1]]


def send_compressed_parameter(client, compression):
    import pyarrow
    import pyarrow.flight as flight

    def command(kind, data):
        return encode_field(1, b"type.googleapis.com/arrow.flight.protocol.sql." + kind) + encode_field(2, encode_field(1, data))

    address, settings = client.gateway_settings()
    headers = [(b"authorization", settings["adbc.flight.sql.authorization_header"].encode())]
    with flight.connect(address, tls_root_certs=settings.get("adbc.flight.sql.client_option.tls_root_certs")) as connection:
        action = "CreatePreparedStatement", command(b"ActionCreatePreparedStatementRequest", b"SELECT ?")
        [prepared] = connection.do_action(action, flight.FlightCallOptions(headers=headers, timeout=60))
        handle = decode_field(decode_field(prepared.body.to_pybytes(), 2), 1)
        row = pyarrow.record_batch([pyarrow.array(["x" * LARGE_PARAMETER_BYTES])], ["a"])
        writing = pyarrow.ipc.IpcWriteOptions(compression=compression)
        descriptor = flight.FlightDescriptor.for_command(command(b"CommandPreparedStatementQuery", handle))
        with contextlib.suppress(pyarrow.ArrowException):
            options = flight.FlightCallOptions(headers=headers, timeout=60, write_options=writing)
            writer, _ = connection.do_put(descriptor, row.schema, options)
            writer.write_batch(row)
            writer.close()


def send_statement(client, sql, parameter):
    import adbc_driver_flightsql
    import adbc_driver_manager as adbc
    import pyarrow

    with (
        contextlib.suppress(adbc.Error, pyarrow.ArrowException, OSError),
        adbc_driver_flightsql.connect(*client.gateway_settings()) as database,
        adbc.AdbcConnection(database) as connection,
        adbc.AdbcStatement(connection) as statement,
    ):
        statement.set_sql_query(sql)
        statement.prepare()
        statement.bind(pyarrow.record_batch([parameter], ["a"]))
        with pyarrow.RecordBatchReader.from_stream(statement.execute_query()[0]) as reader:
            reader.read_all()


def hostile_gateway(nemesis, client):
    """Each request may fail, but the gateway must neither end nor grow."""
    import pyarrow

    lab = nemesis.lab
    if not lab.gateway:
        return

    def bind(value, kind):
        return send_statement, "SELECT ?", pyarrow.array([value], kind)

    requests = {
        "a placeholder in a comment": (send_statement, "SELECT /*!'éé',?*/", pyarrow.array([1])),
        "a placeholder after a comment of several lines": (send_statement, "SELECT /*!\n'é'\r\n,*/ ?, 'é'", pyarrow.array([1])),
        "a late timestamp": bind(8210266876799, pyarrow.timestamp("s", "+14:00")),
        "an early timestamp": bind(-8334601228800, pyarrow.timestamp("s", "-12:00")),
        "the last timestamp": bind(2**63 - 1, pyarrow.timestamp("s")),
        "the first date": bind(-(2**31), pyarrow.date32()),
        "the last date": bind(2**63 - 1, pyarrow.date64()),
        "a negative time": bind(-1, pyarrow.time64("ns")),
        "the least duration": bind(-(2**63), pyarrow.duration("s")),
        "deep parentheses": (send_statement, f"SELECT {'(' * 100_000}?{')' * 100_000}", pyarrow.array([1])),
        "one large parameter in many places": (send_statement, "SELECT " + "$1," * 2000 + "1", pyarrow.array(["x" * 500_000])),
        "a parameter in zstd": (send_compressed_parameter, "zstd"),
        "a parameter in LZ4": (send_compressed_parameter, "lz4"),
    }
    pause_clients(nemesis)
    for name, (send, *arguments) in requests.items():
        Path(f"/proc/{lab.gateway.pid}/clear_refs").write_text("5")  # This resets the peak.
        send(client, *arguments)
        time.sleep(0.3)
        peak = re.search(r"VmHWM:\s+(\d+)", read_proc(lab.gateway.pid, "status"))
        lab.record("hostile", request=name, exit=lab.gateway.poll(), mib=int(peak[1]) // 1024 if peak else 0)
        if lab.gateway.poll() is not None:
            lab.start_gateway()
            until(lambda: ":1D11 00000000:0000 0A" in read_proc(lab.gateway.pid, "net/tcp"), REJOIN_LIMIT_S)  # It listens on 7441.
    client.flight()


class IndiscreetService(http.server.BaseHTTPRequestHandler):
    """An S3 whose errors quote the session token, and an Iceberg catalog whose replies hold keys and cannot be parsed.

    A bucket's name says which of its objects cannot be read.
    """

    LOGS = {"checkpoint": "00000000000000000010.checkpoint.parquet", "commit": "00000000000000000000.json"}

    def reply(self, status, body):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode() * (self.command != "HEAD"))

    def do_GET(self):
        bucket = re.match(r"/(\w*)", self.path)[1]
        if self.path.startswith("/v1/config"):
            self.reply(200, json.dumps({"defaults": {}, "overrides": {}}))
        elif bucket == "v1":
            self.reply(200, json.dumps({"metadata": {"format-version": 9}, "config": {"s3.secret-access-key": f"bucket-{SECRET}"}}))
        elif "list-type" in self.path and bucket != "listing":
            is_log = "_delta_log" in self.path
            key = f"t/_delta_log/{self.LOGS[bucket]}" if bucket in self.LOGS else "t/0.parquet"
            entry = f"<Key>{key}</Key><Size>9000</Size><ETag>1</ETag><LastModified>2027-01-01T00:00:00Z</LastModified>"
            self.reply(200, f"<ListBucketResult>{f'<Contents>{entry}</Contents>' * (is_log == (bucket in self.LOGS))}</ListBucketResult>")
        elif bucket == "listing" or self.path.endswith((".parquet", "0.json")):
            self.reply(400, f"<Error><Code>ExpiredToken</Code><Token-0>{self.headers['x-amz-security-token']}</Token-0></Error>")
        else:
            self.reply(404, "<Error><Code>NoSuchKey</Code></Error>")

    do_HEAD = do_GET

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.reply(200, json.dumps({"access_token": f"access-{SECRET}", "token_type": "bearer", "expires_in": "soon"}))

    def log_message(self, *_):
        pass


def secrets(nemesis, client):
    """Queries fail on replies that hold secrets, and an export goes to a private folder."""
    lab = nemesis.lab
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), IndiscreetService) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        address = f"127.0.0.1:{server.server_port}"
        keys = {
            "AWS_ENDPOINT_URL": f"http://{address}",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "key",
            "AWS_SECRET_ACCESS_KEY": f"key-{SECRET}",
            "AWS_SESSION_TOKEN": f"session-{SECRET}",
        }
        sources = [(f"s3://{bucket}/t", {}) for bucket in ("listing", "file", *IndiscreetService.LOGS)]
        sources += [
            (f"n.t#catalog=http://{address}", {}),
            (f"n.t#catalog=http://{address}", {"TIDEWATER_ICEBERG_CREDENTIAL": f"id:credential-{SECRET}"}),
            (f"n.t#catalog=http://user:password-{SECRET}@{address}", {}),
        ]
        for source, variables in sources:
            (report := lab.scratch()).touch()
            words = ["run", f"--table=t={source}", "SELECT count(*) FROM t", "--report", report]
            client.call({"exits": [1, 2, 3], "promises": "5.3"}, *words, variables=keys | variables)
            lab.look_for_secrets(f"the report on {source}", report.read_text())
        server.shutdown()
    (folder := lab.folder / "out" / client.name).mkdir(mode=0o700)
    fields, words = client.new(["entry"])
    client.call(fields, "run", *words, "--output", folder)
    lab.record("mode", before=0o700, after=folder.stat().st_mode & 0o777)


EPISODES = {"hostile-gateway": hostile_gateway, "secrets": secrets}
