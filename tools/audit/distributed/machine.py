"""Runs one machine's workers, injects its share of a round's faults, and records what happens. It ends on SIGTERM.

Starting it again counts as a reboot: it clears the restart markers, and continues with the faults that are still due.
"""

import argparse
import contextlib
import glob
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import schedule
from common import Layout, Records, host_of
from cluster import children, process_tree_mib
from damage import PAGE_BYTES, damage

HEARTBEAT_S = 0.2
SILENCE_S = 1.5
MEMORY_SAMPLE_S = 0.025
GRACE_S = 10
WAIT_FOR_FILES_S = 4
OLD_DISK_AGE_S = 8
CLOCK_JUMPS_S = [-86_400, -3_600, -20, 20, 3_600, 86_400]
NEED_OWN_MACHINE = ["clock jump", "fill the disk", "hang the disk"]


def spawn(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def files_under(folder):
    return [Path(parent, name) for parent, _, names in os.walk(folder) for name in names]


class Worker:
    def __init__(self, machine, address):
        self.machine = machine
        self.address = address
        name = address.replace(":", "-")
        self.data = machine.options.data / name
        self.runtime = machine.options.runtime / name
        self.log = machine.options.records / f"{name}.log"
        self.upgraded = machine.options.records / f"{name}.upgraded"
        # Whoever holds this may stop and start the process.
        self.lock = threading.Lock()
        self.peak_mib = 0
        shutil.rmtree(self.runtime, ignore_errors=True)
        self.runtime.mkdir(parents=True)
        self.start()

    def command(self, address):
        layout = self.machine.layout
        flags = {"listen": f"{socket.gethostbyname(host_of(address))}:{address.rsplit(':')[1]}", "advertise": address,
                 "peers": layout.founders, "failure-domain": host_of(address), "cores": layout.cores,
                 "memory": f"{layout.memory_mib}MiB", "data": self.data, "runtime-dir": self.runtime, "grace": f"{GRACE_S}s"}
        program = layout.upgraded_program if self.upgraded.exists() else layout.program
        allowed = [f"--allow-path={layout.inputs}", "--allow-path=s3://lake"]
        return [program, "node", *allowed, *(f"--{flag}={value}" for flag, value in flags.items())]

    def start(self):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(self.command(self.address), stderr=log, start_new_session=True)

    def signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)

    def kill(self):
        """Kills only the worker's own process, so its executors must end by themselves."""
        self.process.kill()
        self.process.wait()

    def stop(self):
        began = time.monotonic()
        self.process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(GRACE_S * 3)
        self.record("stopped", seconds=time.monotonic() - began, grace=GRACE_S, code=self.process.poll())
        self.kill()

    def record(self, what, **details):
        self.machine.records.add(what, worker=self.address, **details)

    def supervise(self):
        if self.process.poll() is not None:
            self.record("exited", code=self.process.returncode, log=self.log.read_text(errors="replace")[-600:])
            self.start()

    def sample_memory(self):
        if (mib := process_tree_mib(self.process.pid, self.peak_mib)) > self.peak_mib:
            self.peak_mib = mib
            self.record("memory", mib=mib)

    def temporary_files(self):
        for path in (it for pid in children(self.process.pid) for it in glob.glob(f"/proc/{pid}/fd/*")):
            with contextlib.suppress(OSError):
                if os.readlink(path).startswith(str(self.data)) and os.stat(path).st_nlink == 0:
                    yield Path(path)


class Injection:
    """One fault. Each method is named after a kind, and records the fault only if it took effect."""

    def __init__(self, worker, fault):
        self.worker = worker
        self.machine = worker.machine
        self.fault = fault
        self.random = random.Random(fault.at_s)

    @contextlib.contextmanager
    def recorded(self, **details):
        self.worker.record("fault", kind=self.fault.kind, on_leader=self.fault.address == schedule.LEADER, **details)
        yield
        self.worker.record("healed")

    @contextlib.contextmanager
    def killed(self, **details):
        with self.recorded(**details):
            self.worker.kill()
            yield
            time.sleep(self.fault.seconds)
            self.worker.start()

    def kill(self):
        with self.killed():
            pass

    restart = kill

    def pause(self):
        with self.recorded():
            self.worker.signal(signal.SIGSTOP)
            time.sleep(self.fault.seconds)
            self.worker.signal(signal.SIGCONT)

    def stop(self):
        with self.recorded():
            self.worker.stop()
            time.sleep(self.fault.seconds)
            self.worker.start()

    def upgrade(self):
        self.worker.upgraded.touch()
        self.stop()

    def roll_back(self):
        self.worker.upgraded.unlink(missing_ok=True)
        self.stop()

    def slow_processor(self):
        with self.recorded():
            for _ in range(int(self.fault.seconds * 10)):
                self.worker.signal(signal.SIGSTOP)
                time.sleep(0.092)
                self.worker.signal(signal.SIGCONT)
                time.sleep(0.008)

    def kill_executors(self):
        if executors := children(self.worker.process.pid):
            with self.recorded(), contextlib.suppress(ProcessLookupError):
                for executor in executors:
                    os.kill(executor, signal.SIGKILL)

    def damage_files(self, list_files, how, at_most=None):
        deadline = time.monotonic() + WAIT_FOR_FILES_S
        damaged = []
        while not damaged and time.monotonic() < deadline:
            paths = list(list_files())
            for path in self.random.sample(paths, min(len(paths), at_most or len(paths))):
                with contextlib.suppress(OSError):
                    if path.stat().st_size >= 2 * PAGE_BYTES:
                        damage(path, how, self.random)
                        damaged.append(path.name)
            time.sleep(0.01)
        if damaged:
            with self.recorded(files=len(damaged), evicted=sum("evicted" in name for name in damaged)):
                pass

    def flip_runs(self):
        how = "flip bits" if self.fault.kind == "flip runs" else self.fault.kind
        self.damage_files(lambda: files_under(self.worker.data / "runs"), how)

    delete_runs = truncate_runs = swap_pages = flip_runs

    def flip_temporary_files(self):
        self.damage_files(self.worker.temporary_files, "flip bits")

    def flip_replicas(self):
        self.damage_files(lambda: files_under(self.worker.data / "files"), "flip bits", at_most=4)

    def flip_and_restart(self, paths):
        """Flips a bit in the part of a file that has been written, while the worker is down."""
        if paths := [path for path in paths if path.is_file() and path.stat().st_size]:
            path = self.random.choice(paths)
            with self.killed(file=path.name), contextlib.suppress(FileNotFoundError):
                content = bytearray(path.read_bytes())
                content[self.random.randrange(len(content.rstrip(b"\0")) or len(content))] ^= 1 << self.random.randrange(8)
                with open(path, "r+b") as file:
                    file.write(content)

    def flip_log(self):
        self.flip_and_restart([self.worker.data / "log/log"])

    def flip_marker(self):
        self.flip_and_restart(files_under(self.worker.runtime))

    def flip_small_files(self):
        data = self.worker.data
        self.flip_and_restart(path for path in [*data.glob("*"), *data.glob("log/*")] if path != data / "log/log")

    def empty_disk(self):
        with self.killed():
            shutil.rmtree(self.worker.data, ignore_errors=True)

    def delete_the_folder(self):
        with self.recorded():
            shutil.rmtree(self.worker.data, ignore_errors=True)
            time.sleep(self.fault.seconds + 1)
            self.worker.kill()
            shutil.rmtree(self.worker.data, ignore_errors=True)
            self.worker.start()

    def old_disk(self):
        data = self.worker.data
        backup = data.with_name(data.name + ".backup")
        shutil.rmtree(backup, ignore_errors=True)
        self.worker.signal(signal.SIGSTOP)
        with contextlib.suppress(shutil.Error):
            shutil.copytree(data, backup, ignore=shutil.ignore_patterns("*.run"))
        self.worker.signal(signal.SIGCONT)
        time.sleep(OLD_DISK_AGE_S)
        with self.killed():
            shutil.rmtree(data, ignore_errors=True)
            backup.rename(data)

    def operate(self, verb):
        ids = [it["id"] for it in self.machine.status() if it["address"] == self.worker.address]
        result = self.machine.call("cluster", verb, *ids[:1])
        self.worker.record("operated", verb=verb, code=result.returncode, message=result.stderr[-300:])

    def remove(self):
        with self.killed():
            time.sleep(6)
            self.operate("remove")

    def drain(self):
        with self.recorded():
            self.operate("drain")
            self.worker.stop()
            self.worker.start()

    def start_twice(self):
        """An operator starts a second worker on the same folder, which must refuse."""
        command = self.worker.command(f"{host_of(self.worker.address)}:{self.machine.layout.port + 50}")
        result = subprocess.run(["timeout", "--signal=KILL", "20", *command], capture_output=True, text=True)
        self.worker.record("started twice", code=result.returncode, message=result.stderr[-300:])

    def send_garbage(self):
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            for _ in range(200):
                connection = stack.enter_context(socket.create_connection(self.worker.address.split(":"), 2))
                connection.send(self.random.choice([b"", b"\x16\x03\x01\x3f\xff"]) + self.random.randbytes(3000))
            time.sleep(2)
        self.worker.record("sent garbage")

    def clock_jump(self):
        jump_s = self.random.choice(CLOCK_JUMPS_S)
        with self.recorded(jump_s=jump_s):
            self.machine.set_clock(jump_s)
            time.sleep(self.fault.seconds)
            self.machine.set_clock(0)

    def fill_the_disk(self):
        filler = self.machine.filler
        with self.recorded():
            with open(filler, "ab") as file:
                for shift in range(30, 11, -3):
                    with contextlib.suppress(OSError):
                        while True:
                            os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, 1 << shift)
            time.sleep(self.fault.seconds)
            filler.unlink(missing_ok=True)

    def hang_the_disk(self):
        """Blocks every write to the data folders' file system, unless the records are on it too."""
        mount = next(it for it in self.worker.data.parents if it.is_mount())
        if mount.stat().st_dev != self.worker.log.stat().st_dev and subprocess.run(["fsfreeze", "--freeze", mount]).returncode == 0:
            with self.recorded():
                time.sleep(self.fault.seconds)
                subprocess.run(["fsfreeze", "--unfreeze", mount], check=True)


class Machine:
    def __init__(self, options):
        self.options = options
        self.layout = options.layout
        # The records must not follow the clock's jumps.
        self.records = Records(options.records / f"{options.host}.jsonl", lambda: options.epoch + time.monotonic())
        self.filler = options.data / "filler"
        self.filler.unlink(missing_ok=True)
        if options.own_machine and abs(time.time() - self.records.clock()) > 1:
            self.set_clock(0)
        self.records.add("booted", host=options.host, round=options.round, seed=options.seed, start=options.start)
        self.workers = {it: Worker(self, it) for it in self.layout.addresses if host_of(it) == options.host}

    def set_clock(self, offset_s):
        time.clock_settime(time.CLOCK_REALTIME, self.records.clock() + offset_s)

    def call(self, *words):
        command = ["timeout", "60", self.layout.program, *words, f"--cluster={self.layout.founders}", "--leader-timeout=5s"]
        return subprocess.run(command, capture_output=True, text=True)

    def status(self):
        return json.loads(self.call("cluster", "status", "--json").stdout or "{}").get("workers", [])

    def inject(self, fault):
        address = fault.address
        if address == schedule.LEADER:
            address = next((it["address"] for it in self.status() if it["leader"]), None)
            # The other machines must get their answers before this one removes the leader.
            time.sleep(0.5)
        worker = self.workers.get(address)
        if not worker or (fault.kind in NEED_OWN_MACHINE and not self.options.own_machine):
            return
        if worker.lock.acquire(timeout=60 if fault.kind in schedule.CHANGES_OF_RELEASE else 2):
            try:
                worker.supervise()
                getattr(Injection(worker, fault), fault.kind.replace(" ", "_"))()
            finally:
                worker.lock.release()

    def follow_schedule(self):
        options = self.options
        for fault in schedule.draw_faults(self.layout, options.round, options.seed, options.seconds):
            wait_s = options.start + fault.at_s - self.records.clock()
            if wait_s > -1 or fault.kind == "upgrade":
                time.sleep(max(wait_s, 0))
                spawn(self.inject, fault)

    def watch_links(self):
        """Records when another machine was silent, which shows the partitions and power cuts that really happened."""
        port = self.layout.port - 1
        link = socket.socket(type=socket.SOCK_DGRAM)
        link.bind((self.options.host, port))
        link.setblocking(False)
        heard = {}
        while True:
            for host in self.layout.hosts:
                with contextlib.suppress(OSError):
                    link.sendto(self.options.host.encode(), (host, port))
            with contextlib.suppress(OSError):
                while peer := link.recv(100).decode():
                    if self.records.clock() - heard.get(peer, float("inf")) > SILENCE_S:
                        self.records.add("silence", host=self.options.host, peer=peer, began=heard[peer])
                    heard[peer] = self.records.clock()
            time.sleep(HEARTBEAT_S)

    def watch_memory(self):
        while True:
            for worker in self.workers.values():
                worker.sample_memory()
            time.sleep(MEMORY_SAMPLE_S)

    def run(self):
        is_over = threading.Event()
        signal.signal(signal.SIGTERM, lambda *_: is_over.set())
        for task in (self.follow_schedule, self.watch_links, self.watch_memory):
            spawn(task)
        while not is_over.is_set():
            time.sleep(0.5)
            for worker in self.workers.values():
                if worker.lock.acquire(blocking=False):
                    worker.supervise()
                    worker.lock.release()
        for worker in self.workers.values():
            worker.signal(signal.SIGKILL)
        self.records.add("shut down", host=self.options.host)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layout", type=Layout)
    parser.add_argument("host", help="this machine, as the layout names it")
    parser.add_argument("--data", type=Path, required=True, help="a folder for the workers' data folders")
    parser.add_argument("--runtime", type=Path, required=True, help="a folder in tmpfs")
    parser.add_argument("--records", type=Path, required=True, help="a folder that a power cut does not affect")
    parser.add_argument("--round", choices=schedule.ROUNDS, required=True)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--start", type=float, required=True, help="the Unix time at which the faults begin")
    parser.add_argument("--seconds", type=int, required=True)
    parser.add_argument("--epoch", type=float, default=time.time() - time.monotonic(),
                        help="the Unix time at which the monotonic clock was 0, if the machine's clock may be wrong")
    parser.add_argument("--own-machine", action="store_true", help="also set this machine's clock, and fill and hang its disk")
    options = parser.parse_args()
    options.layout.export()
    for folder in (options.data, options.records):
        folder.mkdir(parents=True, exist_ok=True)
    Machine(options).run()


if __name__ == "__main__":
    main()
