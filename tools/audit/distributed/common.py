"""What the parts of the distributed audit share: the cluster's layout, and the format of their records."""

import json
import os
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "scenarios"))

S3_PORT = 7444


class Layout:
    """Describes one cluster. Every machine reads the same JSON file, whose fields README.md lists."""

    def __init__(self, path):
        self.__dict__.update(json.loads(Path(path).read_text()))
        self.inputs = Path(self.inputs)
        self.addresses = [f"{host}:{self.port + slot}" for slot in range(self.workers_per_host) for host in self.hosts]
        self.founders = ",".join(self.addresses[: len(self.hosts)])

    def export(self):
        """Sets the environment of the workers and clients that this process starts."""
        os.environ.update(TIDEWATER_CREDENTIALS=self.credentials, AWS_ENDPOINT_URL=f"http://{self.client_host}:{S3_PORT}",
                          AWS_ACCESS_KEY_ID="audit", AWS_SECRET_ACCESS_KEY="audit")


def host_of(address):
    return address.rsplit(":", 1)[0]


class Records:
    """Appends events to a file of JSON lines. Each line is one write, so threads may share it."""

    def __init__(self, path, clock=time.time):
        self.file = open(path, "ab", buffering=0)
        self.clock = clock

    def add(self, what, **details):
        self.file.write(json.dumps({"what": what, "at": self.clock(), **details}, default=str).encode() + b"\n")
