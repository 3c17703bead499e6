"""The faults, and the episodes that combine them at random."""

import contextlib
import itertools
import math
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from client import Client
from lab import CALM_LIMIT_S, CLIENTS_HOST, RECOVERY_LIMITS_S, children, listing, until
from workload import TABLES

LASTING = ["partial", "partial", "deaf", "mute", "isolate", "lossy", "black-hole"]


class Nemesis:
    """Injects faults. Each runs in a thread, has its workers to itself, and heals what it did."""

    def __init__(self, lab, reference, may_run):
        self.lab, self.reference, self.may_run, self.random = lab, reference, may_run, random.Random(f"{lab.args.seed}/faults")
        self.everyone, self.minority = list(range(lab.size)), (lab.size - 1) // 2
        self.busy, self.threads, self.limit, self.is_gateway_busy = set(), [], self.minority, False
        # Only one machine at a time loses data, and it is that machine until the cluster has repaired everything.
        self.damaged, self.flips, self.backups, self.is_finalized = None, [], {}, False

    @contextlib.contextmanager
    def fault(self, kind, workers, impairs=True, waits=True, **fields):
        """The workers count as impaired from just before the fault until they are ready again."""
        event = {
            "kind": kind,
            "workers": workers,
            "impairs": impairs,
            "was_leader": self.lab.leader in workers,
            "start": self.lab.now(),
            **fields,
        }
        try:
            yield event
            event.setdefault("healed", self.lab.now())
            if impairs and waits:
                until(lambda: all(map(self.lab.is_ready, workers)), 40)
        finally:
            self.lab.record("fault", end=self.lab.now(), **event)

    def launch(self, function, count=1, among=None, *arguments):
        with self.lab.lock:
            free = [n for n in among or self.everyone if n not in self.busy]
            count = min(count, len(free), self.limit - len(self.busy))
            if count <= 0:
                return None
            self.random.shuffle(free)
            if self.random.random() < 0.4:
                free.sort(key=lambda n: n != self.lab.leader)
            self.busy.update(victims := free[:count])
        rng = random.Random(self.random.random())

        def run():
            try:
                function(rng, victims, *arguments)
            finally:
                self.busy.difference_update(victims)

        self.threads.append(self.lab.thread(run))
        return self.threads[-1]

    def restart(self, rng, victims, kind):
        with self.fault(kind, victims) as event:
            for n in victims:
                self.lab.stop(n, signal.SIGTERM if kind in ("sigterm", "rolling") else signal.SIGKILL)
                if kind == "reboot":
                    self.lab.forget_marker(n)
            event["silent"] = self.lab.now()
            time.sleep(0 if kind in ("restart", "rolling") else rng.choice([0.3, 1.5, 4, 8, 14]))
            event["healed"] = self.lab.now()
            for n in victims:
                self.lab.start(n)

    def pause(self, rng, victims, seconds=None):
        with self.fault("pause", victims) as event:
            self.lab.cluster.signal(signal.SIGSTOP, *victims)
            event["silent"] = self.lab.now()
            time.sleep(seconds or rng.choice([0.7, 1.3, 3.2, 7, 11, 17]))
            event["healed"] = self.lab.now()
            self.lab.cluster.signal(signal.SIGCONT, *victims)

    def partition(self, rng, victims, kind, seconds=None):
        """The kind "lossy" drops a tenth of the packets, and "black-hole" drops only the large ones, as a wrong MTU does."""
        others = [n for n in self.everyone if n not in victims]
        if kind == "partial" and others:
            others = rng.sample(others, rng.randint(1, max(1, len(others) - 1)))
        # A leader that the clients alone cannot reach stays the leader, so a lasting fault leaves their links alone.
        cuts_clients = not others or rng.random() < 0.35 and (not seconds or kind == "isolate")
        addresses = [f"10.9.0.{n + 1}" for n in others] + [CLIENTS_HOST] * cuts_clients
        hooks = {"deaf": ["input"], "mute": ["output"]}.get(kind, ["input", "output"])
        only = {"lossy": "numgen random mod 10 0", "black-hole": "meta length 1200-1000000"}.get(kind, "")
        name = f"fault{next(self.lab.serials)}"
        chains = " ".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; ip {'saddr' if hook == 'input' else 'daddr'} "
            f"{{ {', '.join(addresses)} }} {only} drop; }};"
            for hook in hooks
        )
        with self.fault(kind, victims, cut_from=addresses) as event:
            for n in victims:
                self.lab.cluster.inside(n, f'nft "table ip {name} {{ {chains} }}"')
            if kind in ("isolate", "mute"):
                event["silent"] = self.lab.now()
            time.sleep(seconds or rng.choice([1.3, 3.2, 7, 11, 17]))
            event["healed"] = self.lab.now()
            for n in victims:
                self.lab.cluster.inside(n, f"nft delete table ip {name}")

    def slow_link(self, rng, victims, seconds):
        (n,) = victims
        shaper = f"root tbf rate {rng.choice([8, 15, 30])}mbit burst 128kb latency {rng.choice([100, 400, 1000])}ms"
        with self.fault("slow-link", victims, impairs=False, shaper=shaper):
            self.lab.cluster.inside(n, f"tc qdisc add dev eth0 {shaper}")
            subprocess.run(f"tc qdisc add dev m{n} {shaper}", shell=True, check=True)
            time.sleep(seconds)
            self.lab.cluster.inside(n, "tc qdisc delete dev eth0 root")
            subprocess.run(f"tc qdisc delete dev m{n} root", shell=True, check=True)

    def flip(self, rng, path):
        with contextlib.suppress(OSError, ValueError), open(path, "r+b", buffering=0) as file:
            at, bit = rng.randrange(os.fstat(file.fileno()).st_size), 1 << rng.randrange(8)
            byte = os.pread(file.fileno(), 1, at)[0]
            os.pwrite(file.fileno(), bytes([byte ^ bit]), at)
            os.fsync(file.fileno())
            return path, at, byte, byte ^ bit

    def back_up(self, n):
        """Copies a worker's folder, for the fault that brings back an old disk."""
        with self.fault("pause", [n]):
            self.lab.cluster.signal(signal.SIGSTOP, n)
            time.sleep(0.2)
            self.backups[n] = self.lab.scratch()
            shutil.copytree(
                self.lab.cluster.data(n),
                self.backups[n],
                ignore=shutil.ignore_patterns("runs"),
                copy_function=lambda source, target: (os.link if Path(source).parent.name == "files" else shutil.copy2)(
                    source, target
                ),
            )
            self.lab.cluster.signal(signal.SIGCONT, n)

    def damage(self, rng, victims, kind):
        (n,), lab = victims, self.lab
        data = lab.cluster.data(n)
        if kind == "old-disk" and n not in self.backups:
            return self.back_up(n)
        if kind == "flip-replicas":
            with self.fault(kind, victims, impairs=False):
                names = listing(data / "files")
                self.flips += filter(
                    None, (self.flip(rng, f"{data}/files{name}") for name in rng.sample(names, min(len(names), 12)))
                )
            return
        with self.fault(kind, victims) as event:
            if kind == "drain" and not self.drain(n):
                return
            lab.stop(n)
            event["silent"] = lab.now()
            if kind == "flip-log":
                self.flip(rng, data / "log" / "log")
            elif kind == "remove":
                time.sleep(4)
                for worker in lab.status():
                    if worker["n"] == n:
                        lab.call("cluster", "remove", worker["id"], "--leader-timeout", "5s")
            elif kind != "drain" or rng.random() < 0.5:
                shutil.rmtree(data)
                if backup := self.backups.pop(n, None):
                    backup.rename(data) if kind == "old-disk" else shutil.rmtree(backup)
            if rng.random() < 0.5:
                lab.forget_marker(n)
            time.sleep(rng.choice([0, 2, 6]))
            event["healed"] = lab.now()
            lab.start(n)

    def drain(self, n):
        lab, start = self.lab, self.lab.now()
        ids = [worker["id"] for worker in lab.status() if worker["n"] == n]
        if len(ids) != 1:
            return False
        lab.wanted.discard(n)
        process = lab.cluster.processes[n]

        def is_drained():
            lab.call("cluster", "drain", ids[0], disturb=(signal.SIGKILL, 20, 0))
            return (
                until(lambda: process.poll() is not None, 3)
                or (workers := lab.status())
                and ids[0] not in [it["id"] for it in workers]
            )

        lab.record("drain", worker=n, start=start, done=bool(done := until(is_drained, CALM_LIMIT_S)))
        if done:
            lab.drained[n] = ids[0]
        else:
            lab.wanted.add(n)
        return done

    def flip_runs(self, rng):
        """Runs and temporary files can be recomputed, so any number of workers may lose them."""
        n = rng.choice(self.everyone)
        with self.fault("flip-runs", [n], impairs=False) as event:
            pid, data = self.lab.cluster.processes[n].pid, self.lab.cluster.data(n)
            files = [f"{data}/runs{name}" for name in listing(data / "runs")]
            for process in [pid, *children(pid)]:
                with contextlib.suppress(OSError):
                    files += [
                        path for path in Path(f"/proc/{process}/fd").iterdir() if os.readlink(path).startswith(f"{data}/runs/")
                    ]
            event["flipped"] = sum(bool(self.flip(rng, path)) for path in rng.sample(files, min(len(files), 3)))

    def kill_executor(self, rng):
        n = rng.choice(self.everyone)
        with self.fault("kill-executor", [n], impairs=False), contextlib.suppress(ProcessLookupError):
            for child in children(self.lab.cluster.processes[n].pid):
                os.kill(child, signal.SIGKILL)

    def upset_gateway(self, rng):
        lab, how = self.lab, rng.choice([signal.SIGSTOP, signal.SIGSTOP, signal.SIGKILL, signal.SIGTERM])
        with self.fault("gateway", [], impairs=False, signal=how.name):
            lab.gateway.send_signal(how)
            if how == signal.SIGSTOP:
                time.sleep(rng.choice([1, 5, 18]))
                lab.gateway.send_signal(signal.SIGCONT)
            else:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    lab.gateway.wait(60)
                lab.gateway.kill()
                lab.gateway.wait()
                lab.start_gateway()
                until(
                    lambda: (
                        lab.gateway.poll() is not None
                        or subprocess.run(["bash", "-c", ": </dev/tcp/127.0.0.1/7441"], capture_output=True).returncode == 0
                    ),
                    20,
                )
        self.is_gateway_busy = False

    def inject(self, kinds):
        kind, count = self.random.choice(kinds), self.random.choice([1, 1, self.random.randint(1, max(1, self.minority))])
        rng = random.Random(self.random.random())
        if kind in ("kill", "restart", "reboot", "sigterm"):
            self.launch(self.restart, count, None, kind)
        elif kind in ("isolate", "deaf", "mute", "partial"):
            self.launch(self.partition, count, None, kind)
        elif kind == "pause":
            self.launch(self.pause, count)
        elif kind == "flip-runs":
            self.flip_runs(rng)
        elif kind == "kill-executor":
            self.kill_executor(rng)
        elif kind == "gateway":
            if self.lab.gateway and not self.is_gateway_busy:
                self.is_gateway_busy = True
                self.threads.append(self.lab.thread(self.upset_gateway, rng))
        elif kind not in ("drain", "remove") or self.lab.size > 3:
            n = self.random.choice([self.lab.leader, *self.everyone])
            self.damaged = self.damaged or (self.lab.machines[n % len(self.lab.machines)], self.lab.now())
            for _ in self.damaged[0] if kind == "empty-disk" else [None]:
                self.launch(self.damage, 1, self.damaged[0], kind)

    PASSING = [
        "kill",
        "restart",
        "restart",
        "reboot",
        "sigterm",
        "pause",
        "pause",
        "isolate",
        "deaf",
        "mute",
        "partial",
        "partial",
    ]
    ALL = PASSING + [
        "flip-runs",
        "flip-runs",
        "kill-executor",
        "gateway",
        "flip-replicas",
        "flip-log",
        "empty-disk",
        "old-disk",
        "old-disk",
        "drain",
        "remove",
    ]

    def rage(self, kinds, gap, is_over):
        while not is_over():
            self.inject(kinds)
            time.sleep(self.random.expovariate(1 / gap))

    def after(self, seconds):
        deadline = time.monotonic() + seconds
        return lambda: time.monotonic() > deadline

    def episode(self, name):
        lab, rng = self.lab, self.random
        self.limit = lab.size if name == "chaos" or name == "upgrade" and (lab.size < 5 or rng.random() < 0.4) else self.minority
        # With three workers away, a read may fail, so half of the storms stay below that.
        self.limit = min(2, self.limit) if name != "chaos" and self.limit == self.minority and rng.random() < 0.5 else self.limit
        if name in ("storm", "chaos"):
            self.rage(self.ALL, 0.5 if name == "storm" else 2, self.after(40))
        elif name == "slow-links":
            self.launch(self.slow_link, 1, [lab.leader] if rng.random() < 0.6 else None, 40)
            time.sleep(20)
            self.launch(self.slow_link, 1, None, 20)
            self.rage(self.PASSING, 4, self.after(15))
        elif name == "lasting":
            kind = rng.choice(lab.args.lasting)
            self.launch(self.partition, 1, [lab.leader] if rng.random() < 0.5 else None, kind, 60)
        elif name == "rolling":
            # This is the rolling restart of docs/operations/failures.md, again and again.
            is_over, order = self.after(25), itertools.cycle(self.everyone)
            while not is_over():
                self.launch(self.restart, 1, [next(order)], "rolling").join()
        elif name == "upgrade":
            self.rage(self.PASSING, 3, lambda thread=lab.thread(self.upgrade): not thread.is_alive())
        elif name == "crowd":
            clients = [
                Client(lab, self.reference, f"crowd-{next(lab.serials)}", is_rough=False) for _ in range(lab.args.crowd // 5)
            ]
            threads = [lab.thread(client.crowd, 5) for client in clients]
            self.rage(["restart", "pause", "kill"], 6, self.after(25))
            until(lambda: not any(thread.is_alive() for thread in threads), 900)
        elif name == "power-cut":
            with self.fault(name, self.everyone) as event:
                self.cut_power()
                event["healed"] = lab.now()
                for n in rng.sample(self.everyone, lab.size):
                    lab.start(n)
        else:
            self.bare_majority(name)
        self.await_faults()
        return self.calm(name)

    def await_faults(self):
        while self.threads:
            self.threads.pop().join()

    def upgrade(self, may_finalize=True):
        """Moves every worker to the other release, without waiting for the other faults to pass."""
        lab = self.lab
        target = lab.args.binary if lab.binaries[0] != lab.args.binary and not self.is_finalized else lab.args.next
        lab.client_binaries = [lab.args.binary, lab.args.next]

        def move(rng, victims):
            with self.fault("upgrade" if target == lab.args.next else "rollback", victims):
                for n in victims:
                    lab.stop(n, rng.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL]))
                    lab.binaries[n] = target
                    lab.start(n)

        waiting = random.Random(self.random.random()).sample(self.everyone, lab.size)
        while waiting:
            if thread := self.launch(move, 1, waiting[-1:]):
                waiting.pop()
                thread.join(None if lab.size < 8 else 2)
                if len(waiting) == 1 and target == lab.args.next and not self.is_finalized:
                    result, _ = lab.call("cluster", "finalize", "--leader-timeout", "5s", binary=lab.args.next)
                    lab.record("finalize", early=True, **result)
            time.sleep(0.05)
        if may_finalize and target == lab.args.next and not self.is_finalized and self.random.random() < 0.4:
            # Once it has been tried, a rollback is no longer promised.
            self.is_finalized = True
            lab.record("finalize", early=False, **lab.call("cluster", "finalize", binary=lab.args.next)[0])

    def bare_majority(self, name):
        """Leaves a bare majority, and then restarts or reboots one of its workers, or takes one more away."""
        lab = self.lab
        *dead, last = self.random.sample(self.everyone, self.minority + 1)
        with self.fault("kill", dead) as event:
            for n in dead:
                lab.stop(n)
            time.sleep(6)
            with self.fault(name, [last], waits=name == "outage") as inner:
                lab.stop(last)
                inner["silent"] = lab.now()
                if name == "bare-reboot":
                    lab.forget_marker(last)
                time.sleep(15 if name == "outage" else 0)
                inner["healed"] = lab.now()
                lab.start(last)
                if name != "outage":
                    result, _ = lab.call(
                        "run", "SELECT count(*) FROM files", "--table", f"files={lab.folder / 'scans'}", "--leader-timeout", "25s"
                    )
                    lab.record("bare", kind=name, **result)
            event["healed"] = lab.now()
            for n in dead:
                lab.start(n)

    def cut_power(self):
        """Stops every worker at one instant, and runs `recover` without each of several machines in turn."""
        lab, start = self.lab, self.lab.now()
        lab.cluster.signal(signal.SIGSTOP, *self.everyone)
        for n in self.everyone:
            lab.stop(n)
            lab.forget_marker(n)

        def state():
            return [
                (path, path.stat().st_size, path.stat().st_mtime_ns)
                for n in self.everyone
                for path in sorted(lab.cluster.data(n).rglob("*"))
            ]

        time.sleep(0.3)
        before = state()
        for lost in sorted({n % len(lab.machines) for n in [lab.leader, *self.random.sample(self.everyone, 2)]}):
            folders, output = [lab.cluster.data(n) for n in self.everyone if n not in lab.machines[lost]], lab.scratch()
            binary = lab.args.next if lab.args.next in lab.binaries else lab.args.binary
            result, _ = lab.call("recover", "--not-rolled-back", "--output", output, "--data", *folders, offline=True, binary=binary)
            tables = {
                name: self.reference.digest_folder(output / "tables" / name)
                for name in TABLES
                if (output / "tables" / name).exists()
            }
            lab.record(
                "recover",
                **result,
                cut=start,
                without=lost,
                tables=tables,
                changed_folders=state() != before,
                quarantines=sum((folder / "quarantine").exists() for folder in folders),
            )
            shutil.rmtree(output, ignore_errors=True)

    def calm(self, name):
        """Waits for the cluster to become whole, and for every call that met a fault to end. Returns whether it is usable."""
        lab, start, took = self.lab, self.lab.now(), {}

        def are_all_up():
            workers = lab.status()
            return (
                sorted(worker["n"] for worker in workers if worker["state"] == "up") == self.everyone and len(workers) == lab.size
            )

        def is_repaired():
            if lab.now() - began > 15:
                self.may_run.clear()  # Running jobs take priority over repair.
            return (tables := lab.ask("table", "list")[1]) and all(table["copies"] >= 3 for table in tables)

        def late():
            return {child: call for child, call in lab.running.copy().items() if call["start"] < start}

        for what, condition in [("workers", are_all_up), ("calls", lambda: not late()), ("replicas", is_repaired)]:
            began = lab.now()
            took[what] = round(lab.now() - start, 1) if until(condition, RECOVERY_LIMITS_S[what], 0.3) else math.inf
            if what == "calls":
                for child, call in late().items():
                    lab.record("hang", **call, jobs=lab.ask("job", "list")[1])
                    call["disturbed"] = "gave up"
                    child.kill() if isinstance(child, subprocess.Popen) else lab.running.pop(child, None)
            if took[what] == math.inf and what == "workers":
                break
        self.may_run.set()
        # The scrub may not have reached every flipped bit, and the next fault must not meet one.
        for path, at, byte, flipped in reversed(self.flips):
            with contextlib.suppress(OSError), open(path, "r+b", buffering=0) as file:
                if os.pread(file.fileno(), 1, at) == bytes([flipped]):
                    os.pwrite(file.fileno(), bytes([byte]), at)
        if self.flips:
            for backup in self.backups.values():
                shutil.rmtree(backup)
            self.backups = {}
        if self.damaged:
            lab.record("fault", kind="damaged", workers=self.damaged[0], impairs=True, start=self.damaged[1], end=lab.now())
        self.damaged, self.flips = None, []
        lab.record(
            "calm",
            episode=name,
            start=start,
            took={what: None if seconds == math.inf else seconds for what, seconds in took.items()},
            load=os.getloadavg()[0],
            tables=lab.ask("table", "list")[1],
        )
        print(f"{lab.now():6.0f} s  {name}: calm after {max(took.values())} s", flush=True)
        return took["workers"] != math.inf and took["replicas"] != math.inf
