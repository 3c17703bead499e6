"""Runs one round with all of its machines on this one, and checks the records. It needs root, `nftables` and `iproute2`.

Each machine is a network namespace and a process namespace. This script adds the faults that must come from outside:
power cuts, partitions and slow links. No fault touches this machine's clock or disk.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import schedule
from common import Layout, Records, host_of
from cluster import children

HERE = Path(__file__).resolve().parent
CLIENT_HOST = "10.8.0.254"
NEW_PROCESS_NAMESPACE = ["unshare", "--pid", "--kill-child", "--mount-proc"]
# The shell is the namespace's first process, and reaps the orphans.
SHELL = ["sh", "-c", '"$@"; exit $?', "-"]
SETUP_S = 30
# The audit on separate machines had these intervals in its storms.
POWER_CUT_INTERVAL_S = 28
PARTITION_INTERVAL_S = 20
SLOW_LINK_S = 30


def sh(*words):
    subprocess.run(list(map(str, words)), check=True)


class Machine:
    def __init__(self, number, host, command):
        self.host = host
        self.link = f"m{number}"
        self.command = command
        self.namespace = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.namespace.stdout.readline()
        self.enter = ["nsenter", "--net", f"--target={self.namespace.pid}"]
        sh("ip", "link", "add", self.link, "type", "veth", "peer", "name", "eth0", "netns", self.namespace.pid)
        sh("ip", "link", "set", self.link, "master", "hub", "up")
        sh(*self.enter, "sh", "-c", f"ip address add {host}/24 dev eth0 && ip link set eth0 up && ip link set lo up")

    def boot(self):
        self.process = subprocess.Popen([*self.enter, *NEW_PROCESS_NAMESPACE, *SHELL, *self.command])

    def cut_power(self):
        self.process.kill()
        self.process.wait()

    def shut_down(self):
        for shell in children(self.process.pid):
            os.kill(children(shell)[0], signal.SIGTERM)
        self.process.wait()

    @contextlib.contextmanager
    def deaf_to(self, others):
        sources = ", ".join(it.host for it in others)
        sh(*self.enter, "nft", f"table ip fault {{ chain input {{ type filter hook input priority 0; ip saddr {{ {sources} }} drop; }}; }}")
        yield
        sh(*self.enter, "nft", "delete table ip fault")

    @contextlib.contextmanager
    def limited_to(self, mbit_per_s):
        ends = [(self.enter, "eth0"), ([], self.link)]
        for enter, link in ends:
            sh(*enter, "tc", "qdisc", "add", "dev", link, "root", "tbf", "rate", f"{mbit_per_s}mbit", "burst", "128kb", "latency", "400ms")
        yield
        for enter, link in ends:
            sh(*enter, "tc", "qdisc", "delete", "dev", link, "root")


class OutsideFaults:
    """Each public method injects one kind of fault until the round ends. `check.py` infers them without `outside.jsonl`."""

    def __init__(self, options, layout, machines, start):
        self.options = options
        self.layout = layout
        self.machines = machines
        self.start = start
        self.records = Records(options.folder / "records/outside.jsonl")

    def _times(self, interval_s):
        """Waits for the time of each fault, and yields its random generator. The end of each wave has no new faults."""
        for due_s in range(0, self.options.seconds - schedule.CALM_S, interval_s):
            at_s = min(due_s % schedule.WAVE_S, schedule.WAVE_S - schedule.CALM_S - 1) + due_s // schedule.WAVE_S * schedule.WAVE_S
            time.sleep(max(0, self.start + at_s - time.time()))
            yield random.Random(f"{self.options.seed} {interval_s} {due_s}")

    def _minority(self, draw):
        return draw.sample(self.machines, draw.randint(1, min(2, (len(self.machines) - 1) // 2)))

    def _hold(self, kind, victims, seconds, **details):
        self.records.add("outside fault", kind=kind, hosts=[it.host for it in victims], seconds=seconds, **details)
        time.sleep(seconds)

    def cut_power(self):
        for draw in self._times(POWER_CUT_INTERVAL_S):
            victims = self.machines if draw.random() < 0.1 else [draw.choice(self.machines)]
            for machine in victims:
                machine.cut_power()
            self._hold("power cut", victims, draw.uniform(2, 6))
            for machine in victims:
                machine.boot()

    def partition(self):
        for draw in self._times(PARTITION_INTERVAL_S):
            victims = self._minority(draw)
            others = [it for it in self.machines if it not in victims]
            sides = draw.choice([[(victims, others)], [(others, victims)], [(victims, others), (others, victims)]])
            with contextlib.ExitStack() as stack:
                for listeners, speakers in sides:
                    for machine in listeners:
                        stack.enter_context(machine.deaf_to(speakers))
                self._hold("partition", victims, draw.uniform(2, 9), is_one_way=len(sides) == 1)

    def slow_links(self):
        """Slows the leader's machine in every other wave, and other machines in the rest."""
        for wave, draw in enumerate(self._times(schedule.WAVE_S)):
            command = [self.layout.program, "cluster", "status", "--json", f"--cluster={self.layout.founders}"]
            workers = json.loads(subprocess.run(command, capture_output=True).stdout or "{}").get("workers", [])
            leading = [it for it in self.machines if any(worker["leader"] and host_of(worker["address"]) == it.host for worker in workers)]
            victims = self._minority(draw) if wave % 2 else leading
            rate = draw.choice([8, 30])
            with contextlib.ExitStack() as stack:
                for machine in victims:
                    stack.enter_context(machine.limited_to(rate))
                self._hold("slow link", victims, SLOW_LINK_S, mbit_per_s=rate)


OUTSIDE_FAULTS = {"storm": [OutsideFaults.cut_power, OutsideFaults.partition], "slow-links": [OutsideFaults.slow_links]}


def write_layout(options):
    for name in ("keys", "other-keys"):
        subprocess.run([options.program, "credentials", "new", options.folder / name], check=True, capture_output=True)
    fields = {"hosts": [f"10.8.0.{number + 1}" for number in range(options.machines)], "client_host": CLIENT_HOST, "port": 7500,
              "credentials": options.folder / "keys", "other_credentials": options.folder / "other-keys", "cores": 1,
              "python": sys.executable, "audit_flags": ["--pipelines", "--exports"]}
    names = ["workers_per_host", "memory_mib", "faults_per_s", "inputs", "program", "upgraded_program", "audit_program", "s3_server"]
    path = options.folder / "layout.json"
    path.write_text(json.dumps(fields | {name: getattr(options, name) for name in names}, default=str))
    return path


def run_round(options):
    folder, path = options.folder, write_layout(options)
    layout = Layout(path)
    layout.export()
    sh("sh", "-c", f"ip link set lo up && ip link add hub type bridge && ip address add {CLIENT_HOST}/24 dev hub && ip link set hub up")
    for name in ("records", "runtime"):
        (folder / name).mkdir()
    sh("mount", "-t", "tmpfs", "tmpfs", folder / "runtime")
    start = time.time() + SETUP_S
    shared = [f"--records={folder}/records", f"--seed={options.seed}"]
    flags = [f"--runtime={folder}/runtime", f"--round={options.round if options.round in schedule.ROUNDS else 'calm'}", f"--start={start}",
             f"--seconds={options.seconds}", *shared]
    machines = [Machine(number, host, [sys.executable, "-B", HERE / "machine.py", path, host, f"--data={folder}/data/{host}", *flags])
                for number, host in enumerate(layout.hosts)]
    for machine in machines:
        machine.boot()
    # This fails with release 0.2, whose workers found a cluster by themselves.
    subprocess.run([layout.program, "cluster", "init", f"--cluster={layout.founders}"])
    faults = OutsideFaults(options, layout, machines, start)
    threads = [threading.Thread(target=inject, args=[faults], daemon=True) for inject in OUTSIDE_FAULTS.get(options.round, [])]
    for thread in threads:
        thread.start()
    sh(sys.executable, "-B", HERE / "clients.py", path, f"--answers={options.answers}", f"--scratch={folder}/scratch", *shared,
       f"--end={start + options.seconds}", f"--crowd={options.crowd}", *[f"--{options.round}"] * (options.round in ("upgrade", "rollback")))
    for thread in threads:
        thread.join()
    for machine in machines:
        machine.shut_down()


def main():
    def path(text):
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=path, help="a new folder, for the records and the workers' data")
    parser.add_argument("--round", choices=["storm", "slow", "slow-links", "upgrade", "rollback", "calm"], required=True)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--inputs", type=path, required=True, help="the folder that catalog.py and `tidewater-audit share` wrote")
    parser.add_argument("--answers", type=path, required=True)
    parser.add_argument("--machines", type=int, default=5)
    parser.add_argument("--workers-per-host", type=int, default=4)
    parser.add_argument("--memory-mib", type=int, default=64)
    parser.add_argument("--faults-per-s", type=float, default=0.5)
    parser.add_argument("--crowd", type=int, default=0, help="the number of extra clients that arrive at once")
    parser.add_argument("--program", type=path, default="target/release/tidewater")
    parser.add_argument("--upgraded-program", type=path, default="target/release/tidewater-next")
    parser.add_argument("--audit-program", type=path, default="target/release/tidewater-audit")
    parser.add_argument("--s3-server", type=path, default="target/tools/bin/s3s-fs")
    options = parser.parse_args()
    if "AUDIT_OWN_NETWORK" in os.environ:
        return run_round(options)
    options.folder.mkdir(parents=True)
    # The round has namespaces of its own, so that no process, link or mount can outlive it.
    command = ["setpriv", "--pdeathsig", "KILL", *NEW_PROCESS_NAMESPACE, "--net", *SHELL, sys.executable, "-B", *sys.argv]
    code = subprocess.run(command, env={**os.environ, "AUDIT_OWN_NETWORK": "1"}).returncode
    shutil.rmtree(options.folder / "data", ignore_errors=True)
    if code != 0:
        print("The round did not finish, so it proves nothing.")
        return 2
    return subprocess.run([sys.executable, "-B", HERE / "check.py", options.folder / "layout.json", options.folder / "records"]).returncode


if __name__ == "__main__":
    sys.exit(main())
