"""Starts clusters for the tests, checkers and benchmarks that are written in Python. It needs only the standard library.

A `LocalCluster` is what `tidewater cluster up` starts. `Machines` are workers that are started one by one, as an operator
would, each with a network of its own that can be cut. A script with other needs starts each worker with `start_worker`.
"""

import json
import os
import signal
import subprocess
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Self

CLIENTS_HOST = "10.9.0.254"
PORT = 9000

Environment = Mapping[str, str] | None


def sh(command: str) -> None:
    subprocess.run(command, shell=True, check=True, capture_output=True)


def start_worker(
    binary: object,
    flags: Iterable[object],
    log: Path,
    prefix: Iterable[object] = (),
    env: Environment = None,
    process_group: int | None = 0,
) -> "subprocess.Popen[bytes]":
    """Starts `tidewater node`, by default in a new process group. `env` adds to this process's variables."""
    words, env = list(map(str, [*prefix, binary, "node", *flags])), {**os.environ, **(env or {})}
    with open(log, "ab") as file:
        return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=file, stderr=file, process_group=process_group, env=env)


class LocalCluster:
    """The local cluster in a folder, with these flags of `cluster up`. A `with` block starts and stops it."""

    def __init__(
        self, binary: object, path: Path, *flags: object, env: Environment = None, timeout_s: float | None = None
    ) -> None:
        self.binary, self.path, self.flags, self.env, self.timeout_s = binary, path, flags, env or {}, timeout_s

    def __enter__(self) -> Self:
        try:
            self.up()
        except BaseException:
            self.down()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.down()

    def up(self) -> None:
        """Starts the workers that are not running."""
        self.call("cluster", "up", *self.flags)

    def down(self) -> None:
        self.attempt("cluster", "down")

    def command(self, *words: object) -> list[str]:
        return list(map(str, [self.binary, *words, "--cluster", self.path]))

    def attempt(self, *words: object) -> "subprocess.CompletedProcess[str]":
        """Runs a command that may fail."""
        env = {**os.environ, **self.env}
        return subprocess.run(
            self.command(*words), env=env, timeout=self.timeout_s, capture_output=True, text=True, errors="replace"
        )

    def call(self, *words: object) -> str:
        """Runs a command that must succeed, and returns its output."""
        done = self.attempt(*words)
        if done.returncode != 0:
            raise RuntimeError(f"`{' '.join(done.args[1:])[:200]}` exited with {done.returncode}: {done.stderr[-2000:]}")
        return done.stdout.strip()

    def ask(self, *words: object) -> Any:
        return json.loads(self.call(*words, "--json"))

    def workers(self) -> list[dict[str, Any]]:
        return self.ask("cluster", "status")["workers"]


class Machines:
    """One worker for each failure domain that is listed, each in a network namespace. Clients reach all of them.

    The caller must be root, in a network namespace of its own. A `with` block makes the network, and kills the workers.
    A change to `addresses`, `domains`, `peers` or `flags` applies from a worker's next start.
    """

    def __init__(self, binary: Path, folder: Path, domains: list[str], flags: Sequence[object]) -> None:
        self.binary, self.folder, self.domains, self.flags = binary, folder, domains, list(map(str, flags))
        self.addresses = [f"{self.host(n)}:{PORT}" for n in range(len(domains))]
        self.peers = [self.addresses] * len(domains)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.spaces: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> Self:
        sh(f"ip link add hub type bridge && ip address add {CLIENTS_HOST}/24 dev hub && ip link set hub up")
        for n in range(len(self.addresses)):
            self.spaces.append(space := subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; cat"], stdin=-1, stdout=-1))
            assert space.stdout
            space.stdout.readline()
            sh(f"ip link add m{n} type veth peer name eth0 netns {space.pid} && ip link set m{n} master hub up")
            self.inside(n, f"ip address add {self.host(n)}/24 dev eth0 && ip link set eth0 up && ip link set lo up")
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.processes)
        for n, space in enumerate(self.spaces):
            sh(f"ip link delete m{n}")
            space.communicate()
        sh("ip link delete hub")

    @staticmethod
    def host(n: int) -> str:
        return f"10.9.0.{n + 1}"

    def data(self, n: int) -> Path:
        return self.folder / f"n{n}"

    def launch(self, n: int, flags: Iterable[object] = (), binary: object = None, env: Environment = None) -> None:
        own = ["--data", self.data(n), "--failure-domain", self.domains[n], "--listen", self.addresses[n]]
        flags = [*own, "--peers", ",".join(self.peers[n]), *self.flags, *flags]
        prefix = ["nsenter", "-n", "-t", self.spaces[n].pid]
        self.processes[n] = start_worker(binary or self.binary, flags, self.folder / f"n{n}.log", prefix, env)

    def found(self, *founders: int) -> None:
        """Runs `cluster init`. Its outcome is not checked, because workers of release 0.2 found a cluster by themselves."""
        keys = self.flags[self.flags.index("--credentials") :][:2] if "--credentials" in self.flags else []
        cluster = ",".join(self.addresses[n] for n in founders)
        # Release 0.3.0 has no such option, so it is given only if it is needed.
        later = [f"--without={address}" for address in set().union(*self.peers) - set(cluster.split(","))]
        subprocess.run([self.binary, "cluster", "init", "--cluster", cluster, *later, *keys], capture_output=True)

    def signal(self, how: int, *workers: int) -> None:
        for n in workers:
            if self.processes[n].poll() is None:
                os.killpg(self.processes[n].pid, how)

    def kill(self, *workers: int) -> None:
        self.signal(signal.SIGKILL, *workers)
        for n in workers:
            self.processes.pop(n).wait()

    def inside(self, n: int, command: str) -> None:
        sh(f"nsenter -n -t {self.spaces[n].pid} sh -c '{command}'")
