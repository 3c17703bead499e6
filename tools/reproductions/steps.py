"""Steps that the cases of several subjects take."""

import contextlib
import hashlib
import json
import os
import random
import signal
import subprocess

from harness import Cluster, ok, options, sh, tidewater, wait
from scans import write_file


@contextlib.contextmanager
def machines(folder, workers, *flags, **more):
    """A cluster whose restart markers are in a tmpfs of its own, with one folder for each worker."""
    (markers := folder / "markers").mkdir()
    sh(f"mount -t tmpfs -o mode=700 tmpfs {markers}")
    try:
        with Cluster(folder, workers, *flags, **more) as cluster:
            cluster.markers = markers
            yield cluster
    finally:
        sh(f"umount -l {markers}")


def start(cluster, *workers, memory=None, binary=None):
    usual = cluster.flags
    cluster.flags = ["--memory", memory, *usual[2:]] if memory else usual
    for n in workers or range(len(cluster.addresses)):
        (cluster.markers / str(n)).mkdir(exist_ok=True, mode=0o700)
        cluster.start(n, flags=["--runtime-dir", cluster.markers / str(n)], binary=binary)
    cluster.flags = usual


def scans(folder, rows):
    ok(tidewater("scans", "write", folder / "scans", "--rows", rows, "--rows-per-file", 250_000))
    return ["--table", f"scans={folder / 'scans'}"]


def rollup():
    return ok(tidewater("scans", "sql")).stdout


def show(cluster, job):
    done = cluster.call("job", "show", job, "--json", "--leader-timeout", "3s", timeout=15)
    with contextlib.suppress(ValueError):
        return json.loads(done.stdout)
    return {"state": "unknown", "progress": 0}


def submit(cluster, sql, *words):
    return ok(cluster.call("run", sql, *words, "--detach")).stdout.strip()


def spawn(cluster, *words):
    words = [options.binary, *words, "--cluster", ",".join(cluster.addresses)]
    return subprocess.Popen(list(map(str, words)), stdin=subprocess.DEVNULL, stdout=-1, stderr=-1, text=True, process_group=0)


def small_table(cluster, name="t"):
    (path := cluster.folder / "small.csv").write_text("k,v\n" + "".join(f"{n % 7},{n}\n" for n in range(1000)))
    ok(cluster.call("table", "put", name, path))
    return path


def counts_its_rows(cluster, seconds):
    done = cluster.call("run", "SELECT count(*) AS n FROM t", "--format", "csv", "--leader-timeout", f"{seconds}s", timeout=seconds + 30)
    return done.stdout.split() == ["n", "1000"], f"exit code {done.returncode}: {done.stderr.strip()[-300:]}"


def write_scans(folder, rows=1_000_000):
    folder.mkdir()
    for part in range(8):
        write_file(folder / f"{part}.parquet", part * rows // 8, (part + 1) * rows // 8, rows, 1, 0.3)
    return folder


def rows(cluster, sql, *more):
    return ok(cluster.call("run", sql, "--format", "csv", *more)).stdout.split()[1:]


def tables(cluster):
    return {table["name"]: table for table in json.loads(ok(cluster.call("table", "list", "--json")).stdout)}


def replicas(cluster, n):
    """The table files on a worker's disk, by their ids."""
    return {path.name.split("-")[0]: path for path in (cluster.data(n) / "files").iterdir() if path.name.count("-") == 3}


def holders(cluster, workers):
    """The workers that have each table file on their disks."""
    found = {}
    for n in workers:
        for file in replicas(cluster, n):
            found.setdefault(file, set()).add(n)
    return found


def numbers(path, count):
    """Writes a CSV file whose column k counts from 0, and whose column v does not compress."""
    draw = random.Random(count)
    path.write_text("k,v\n" + "".join(f"{k},{draw.getrandbits(60)}\n" for k in range(count)))
    return path


def last_line(done):
    return (done.stderr.strip().splitlines() or [""])[-1][:300]


def has_failed_cleanly(code):
    """Whether a process ended with an error of its own, and neither crashed nor still runs."""
    return code in (1, 2, 3, 4)


def eventually(condition, seconds):
    try:
        return wait(condition, "", seconds)
    except TimeoutError:
        return False


def wait_until_down(cluster, *workers):
    wait(lambda: set(workers) <= {n for n, worker in cluster.status().items() if worker["state"] == "down"}, "workers to be down")


@contextlib.contextmanager
def background(cluster, *words, **more):
    words = [str(options.binary), *map(str, words), "--cluster", ",".join(cluster.addresses)]
    more = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **more}
    with subprocess.Popen(words, text=True, process_group=0, **more) as client:
        try:
            yield client
        finally:
            if client.poll() is None:
                os.killpg(client.pid, signal.SIGKILL)


@contextlib.contextmanager
def disks(folder, workers, mib):
    """Gives each of these workers an ext4 file system of its own."""
    mounted = []
    try:
        for n in workers:
            sh(f"cd {folder} && truncate -s {mib}M disk{n} && mkfs.ext4 -q -m0 -b 4096 -N 4096 disk{n} && mkdir n{n}"
               f" && mount -o loop disk{n} n{n}")
            mounted.append(n)
        yield
    finally:
        for n in mounted:
            subprocess.run(["umount", "-l", folder / f"n{n}"], capture_output=True)


def slow_log(folder, seconds=1):
    """Returns an environment in which each fdatasync takes this much longer, while the file `slow` exists."""
    (folder / "slow.c").write_text("""
        #include <sys/syscall.h>
        #include <unistd.h>
        int fdatasync(int fd) {
            if (access(FLAG, F_OK) == 0) sleep(SECONDS);
            return syscall(SYS_fdatasync, fd);
        }""")
    sh(f"cc -shared -fPIC -DSECONDS={seconds} -DFLAG='\"{folder}/slow\"' -o {folder}/slow.so {folder}/slow.c")
    return {"LD_PRELOAD": str(folder / "slow.so")}


def long_names(count, digits=120):
    """Names of columns that fill the catalog, since only half of their bytes can be compressed away."""
    return ["c" + hashlib.shake_128(b"%d" % n).hexdigest(digits // 2) for n in range(count)]


def flip_a_bit(path, fraction):
    with open(path, "r+b", buffering=0) as file:
        offset = int(os.fstat(file.fileno()).st_size * fraction)
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 4]), offset)
        os.fsync(file.fileno())
