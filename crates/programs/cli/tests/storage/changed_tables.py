"""Tables of each kind for the tests of changes, and the catalog server of those of Iceberg."""

import json
import os
import subprocess
import urllib.request
from pathlib import Path

import harness
import pyarrow as pa

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
os.environ["NO_PROXY"] = "127.0.0.1"
KINDS = ["cluster", "delta", "iceberg"]
servers = []


def start_catalog(warehouse=None, **properties):
    """Starts Iceberg's own server with the namespace `db`, and returns its URL. It ends with this process."""
    jars = Path(__file__).parents[5] / "target/tools/rest-catalog"
    assert jars.exists(), "the tests need an Iceberg catalog: run `cargo xtask setup`"
    properties |= {
        "type": "jdbc",
        "uri": f"jdbc:sqlite:served{len(servers)}.db",
        "clients": "1",
        "io-impl": "org.apache.iceberg.io.ResolvingFileIO",
        "warehouse": warehouse or os.path.abspath("warehouse"),
    }
    java = ["java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", f"{jars}/*"]
    arguments = [Path(__file__).with_name("CatalogServer.java"), *(f"{key}={value}" for key, value in properties.items())]
    servers.append(subprocess.Popen([*java, *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    url = f"http://127.0.0.1:{int(servers[-1].stdout.readline())}"
    namespace = json.dumps({"namespace": ["db"]}).encode()
    urllib.request.urlopen(urllib.request.Request(f"{url}/v1/namespaces", namespace, {"Content-Type": "application/json"}))
    return url


class Table:
    """In its statements, `{t}` stands for its name."""

    def __init__(self, kind, name, catalog=None, folder=None):
        self.kind = kind
        self.name = name
        self.path = f"{folder or os.getcwd()}/{name}"
        location = {"delta": f"{self.path}#format=delta", "iceberg": f"db.{name}#catalog={catalog}"}.get(kind)
        self.flags = ["--table", f"{name}={location}"] if location else []

    def command(self, sql, *flags):
        return [harness.BINARY, "run", sql.replace("{t}", self.name), *self.flags, *flags]

    def run(self, sql, *flags, code=0, says=""):
        done = subprocess.run(self.command(sql, *flags), capture_output=True, timeout=harness.HANG_TIMEOUT_S)
        assert done.returncode == code and says in " ".join(done.stderr.decode().split()), (self.kind, done)
        return done.stdout

    def rows(self, sql="SELECT * FROM {t}"):
        return rows_of(pa.ipc.open_stream(self.run(sql, "--format", "arrow")).read_all())


def rows_of(table):
    return sorted(zip(*(column.to_pylist() for column in table.columns), strict=True), key=repr)
