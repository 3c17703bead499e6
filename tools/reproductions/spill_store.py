"""Jobs whose runs go to a spill store.

The store is the mock S3, or SeaweedFS if the variable WEED has the path of its program.
"""

import contextlib
import os
import re
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb
from fixtures.services import free_port, s3
from fixtures.stores import Store, seaweed
from harness import case, expect, main, ok, options, tidewater, wait
from loopback import MEMBERS, Fleet
from pyarrow import fs

ROWS = ("--rows=6000000", "--rows-per-file=500000")
NO_DISK, SMALL_DISK = "2m", "90m"
# With this the distinct stage takes several seconds, so that a fault can be placed in it.
SLOW_LINKS = "--network-rate=3MiB"
LOG_ATTEMPTS = "--log-level=info,tidewater_worker::threads=debug,tidewater_control::leader::jobs::attempts=debug"


@contextlib.contextmanager
def bucket(folder: Path) -> Iterator[Store]:
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    if "WEED" in os.environ:
        with seaweed(folder) as (proxy, files):
            yield Store(files, "lake/spill", proxy)
    else:
        with s3(folder) as proxy:
            yield Store(fs.SubTreeFileSystem(str(folder / "s3"), fs.LocalFileSystem()), "lake/spill", proxy)


def shared_folder(folder: Path) -> Store:
    (folder / "shared").mkdir()
    return Store(fs.LocalFileSystem(), str(folder / "shared"))


@contextlib.contextmanager
def workers(folder: Path, *flags: str, elastic: int = 3, disk: str | None = None, memory_mib: int = 192,
            member_disk: str = SMALL_DISK) -> Iterator[Fleet]:
    with Fleet(options.binary, folder, [f"--memory={memory_mib}MiB", "--cores=1", *flags], disk and member_disk) as fleet:
        fleet.add(elastic, disk)
        fleet.wait_until_up()
        yield fleet


class Rollup:
    """The rollup, from its start."""

    def __init__(self, fleet: Fleet, memory_mib: int = 192, flags: Sequence[str] = ()) -> None:
        self.fleet, self.memory_mib, table = fleet, memory_mib, fleet.folder / "scans"
        if not table.exists():
            ok(tidewater("scans", "write", table, *ROWS))
        words = ["run", ok(tidewater("scans", "sql")).stdout, f"--table=scans={table}", "--split-size=4MiB", "--save=totals"]
        self.id = fleet.call(*words, *flags, "--detach", "--time-limit=10m")

    def stage(self, name: str) -> dict[str, Any]:
        stages = self.fleet.ask("job", "show", self.id)["stages"]
        return next((stage for stage in stages if stage["name"] == name), {"done": 0, "tasks": 1})

    def reach(self, name: str, share: float) -> None:
        wait(lambda: (stage := self.stage(name))["done"] >= share * stage["tasks"], f"{share:.0%} of {name}", 180)

    def finish(self) -> dict[str, Any]:
        done = subprocess.run(self.fleet.command("job", "wait", self.id), capture_output=True, text=True)
        expect(done.returncode == 0, f"the job failed: {done.stderr[-600:]}")
        is_exact = self.fleet.call("scans", "digest", "totals") == ok(tidewater("scans", "expect", *ROWS)).stdout.strip()
        expect(is_exact, "the result is wrong")
        report = self.fleet.ask("job", "show", self.id)
        peak_mib = max(worker["peak_rss_bytes"] for worker in report["workers"]) >> 20
        expect(peak_mib < self.memory_mib, f"a worker took {peak_mib} MiB")
        return report


def eventually(condition: Callable[[], object], message: str) -> None:
    with contextlib.suppress(TimeoutError):
        wait(condition, message)
    expect(condition(), message)


def succeeded(fleet: Fleet, stage: str) -> list[tuple[str, str]]:
    """The attempts of a stage that have succeeded, each with its task. It needs LOG_ATTEMPTS."""
    number = [it["name"] for it in fleet.ask("job", "show", fleet.ask("job", "list")[-1]["id"])["stages"]].index(stage)
    return re.findall(rf"an attempt succeeded \S+ attempt=(\S+) stage={number} position=(\d+)", fleet.logs())


def lose_saved_runs(fleet: Fleet, job: Rollup, stage: str, share: float) -> tuple[int, Callable[[], set[str]]]:
    """Replaces every elastic worker once the leader knows that a share of a stage is saved.

    Returns how many tasks were done but not saved, and a function that gives the saved ones which have run again since then.
    """
    def saved() -> set[str]:
        runs = set(re.findall(r"a copy of a run has ended \S+ run=(\S+) has_succeeded=true", fleet.logs()))
        return {task for attempt, task in succeeded(fleet, stage) if attempt in runs}

    job.reach(stage, share)
    eventually(lambda: len(saved()) >= share * job.stage(stage)["tasks"], "the runs were not saved")
    tasks, earlier = saved(), succeeded(fleet, stage)
    fleet.kill(lost := fleet.elastic())
    unsaved = job.stage(stage)["done"] - len(tasks)
    fleet.add(len(lost))
    return unsaved, lambda: {task for _, task in set(succeeded(fleet, stage)) - set(earlier)} & tasks


@case
def finished_ranges_outlast_every_elastic_worker(folder: Path) -> None:
    """The distinct stage's runs are saved, and no others. None of them is recomputed when all elastic workers are lost."""
    with bucket(folder) as store, workers(folder, store.flag, LOG_ATTEMPTS, SLOW_LINKS, elastic=6) as fleet:
        job = Rollup(fleet)
        job.reach("map", 1)
        expect(len(store.manifests()) <= job.stage("distinct")["done"] + 9, "the map's runs were saved on a clean night")
        unsaved, redone = lose_saved_runs(fleet, job, "distinct", 0.4)
        job.finish()
        expect(fleet.store_usage()["reads"] > 0, "no saved run was read")
        expect(not redone(), f"the saved ranges {redone()} were redone")
        count = job.stage("distinct")["redone"]
        expect(count <= unsaved + 2 * 9, f"{count} ranges were redone, although only {unsaved} were not saved")
        eventually(lambda: not store.names(), "objects outlast their job")


@case
def a_job_that_writes_through_maps_nothing_twice(folder: Path) -> None:
    """With --write-through, the loss of all elastic workers after the map stage costs none of its tasks."""
    with bucket(folder) as store, workers(folder, store.flag, "--write-through", LOG_ATTEMPTS, SLOW_LINKS) as fleet:
        job = Rollup(fleet)
        job.reach("map", 1)
        before = job.stage("map")["redone"]
        lose_saved_runs(fleet, job, "map", 1)
        job.finish()
        expect(job.stage("map")["redone"] == before, f"{job.stage('map')['redone'] - before} splits were mapped again")


def map_runs(log: str) -> set[str]:
    """Returns the names that the manifests of the map's runs would have."""
    return {f"run-{attempt}" for attempt in re.findall(r"an attempt succeeded \S+ attempt=(\S+) stage=0 ", log)}


@case
def notice_and_losses_make_a_job_save_its_runs(folder: Path) -> None:
    """A worker saves its runs after SIGTERM. After two losses, all workers do."""
    store = shared_folder(folder)
    with workers(folder, store.flag, LOG_ATTEMPTS, "--network-rate=2MiB", "--grace=5m", elastic=4) as fleet:
        def saved() -> set[str]:
            return {Path(name).name for name in store.manifests()} & map_runs(fleet.logs())

        # Only runs that are still to be read are saved. Without merges all of the map's are, until the distinct stage ends.
        job = Rollup(fleet, flags=["--merge-on-reducers=false"])
        job.reach("map", 1)
        made = {n: map_runs((folder / f"n{n}.log").read_text(errors="replace")) for n in fleet.elastic()}
        leaving, *others = sorted(made, key=lambda n: -len(made[n]))
        fleet.processes[leaving].send_signal(signal.SIGTERM)
        eventually(lambda: saved() & made[leaving], "it saved none of the map's runs")
        # The losses do not wait for it to leave, because it serves its readers, who may be the stage's last.
        fleet.kill(others[:2])
        eventually(lambda: len(saved()) >= job.stage("map")["tasks"], "the job does not write through")
        eventually(lambda: fleet.processes[leaving].poll() is not None, "the worker has not left")
        job.finish()


@case
def a_job_with_merges_outlasts_notice_and_losses(folder: Path) -> None:
    """The answer is exact if a worker leaves during the merges, and two more are lost once it has left."""
    with workers(folder, shared_folder(folder).flag, "--network-rate=2MiB", "--grace=5m", elastic=4) as fleet:
        job = Rollup(fleet)
        job.reach("map", 1)
        leaving, *others = fleet.elastic()
        fleet.processes[leaving].send_signal(signal.SIGTERM)
        eventually(lambda: fleet.processes[leaving].poll() is not None, "the worker has not left")
        fleet.kill(others[:2])
        job.finish()


@case
def workers_without_disks_take_a_share_and_need_no_pass(folder: Path) -> None:
    """Runs overflow to a bucket or a folder, whether the worker merges spills in memory (192 MiB) or not (128 MiB)."""
    with bucket(folder) as in_bucket:
        for memory_mib, store in [(192, in_bucket), (128, in_bucket), (128, shared_folder(folder))]:
            (own := folder / f"{memory_mib}-{bool(store.proxy)}").mkdir()
            with workers(own, store.flag, SLOW_LINKS, disk=NO_DISK, memory_mib=memory_mib) as fleet:
                report = Rollup(fleet, memory_mib).finish()
                expect(all(stage["passes"] <= 1 for stage in report["stages"]), "the job ran in passes")
                expect(not report["excluded_workers"], f"workers were excluded: {report['excluded_workers']}")
                received = [worker["received_bytes"] for worker in report["workers"] if worker["id"].startswith("e")]
                share = sum(received) / sum(worker["received_bytes"] for worker in report["workers"])
                expect(share > 0.25, f"the half of the workers that have no disk reduced {share:.0%} of the rows")
                eventually(lambda: fleet.store_usage()["reads"], "nothing was read from the store")
                eventually(lambda: not store.names(), "objects outlast their job")  # noqa: B023


@case
def joins_windows_and_sorts_overflow_too(folder: Path) -> None:
    """Their exchanges need no disk either."""
    path = folder / "t.parquet"
    duckdb.sql(f"COPY (SELECT i, (hash(i) >> 2)::BIGINT h, md5(i::TEXT) s FROM range(3000000) r(i)) TO '{path}' (ROW_GROUP_SIZE 50000)")
    queries = [
        "SELECT count(*), min(a.s || b.s), sum(b.i) FROM t a JOIN t b ON a.h = b.h",
        "SELECT sum(n * (i % 7)), max(p) FROM (SELECT i, row_number() OVER w n, lag(s) OVER w p FROM t WINDOW w AS (PARTITION BY h % 50000 ORDER BY s))",
        "SELECT sum(n * (i % 7)) FROM (SELECT i, row_number() OVER (ORDER BY s) n FROM t)",
    ]
    with bucket(folder) as store, workers(folder, store.flag, disk=NO_DISK, memory_mib=128) as fleet:
        for sql in queries:
            before = fleet.store_usage()["read_bytes"]
            answer = fleet.call("run", sql, f"--table=t={path}", "--format=csv", "--split-size=4MiB").splitlines()[1]
            expected = ",".join(map(str, duckdb.sql(f"WITH t AS (FROM '{path}') {sql}").fetchall()[0]))
            expect(answer == expected, f"{sql} gave {answer}, and not {expected}")
            eventually(lambda: fleet.store_usage()["read_bytes"] > before + 20e6, f"{sql} did not overflow")  # noqa: B023


@contextlib.contextmanager
def unread(store: Store) -> Iterator[None]:
    """Holds back the reads of runs, so that the job cannot use up what a fault is meant for."""
    has_ended = threading.Event()
    store.proxy.before = lambda method, path, _: None if method != "GET" or path.endswith("/absent") else has_ended.wait() and None
    try:
        yield
    finally:
        has_ended.set()


def damage(store: Store) -> None:
    """Deletes, cuts, changes or swaps four in seven of the objects."""
    names = store.names()

    def strike(number: int, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            content, others = store.read(name), [it for it in names if it != name]
            twins = [it for it in others if ("/run-" in it) == ("/run-" in name)] or others
            match number % 7:
                case 0:
                    store.files.delete_file(name)
                case 1:
                    store.write(name, content[: len(content) // 2])
                case 2:
                    changed = bytearray(content)
                    changed[20::4096] = bytes(byte ^ 1 for byte in changed[20::4096])
                    store.write(name, changed)
                case 3:
                    store.write(name, store.read(twins[number % len(twins)]))

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(strike, range(len(names)), names))


@case
def damaged_objects_of_runs_that_overflowed_are_recomputed(folder: Path) -> None:
    """Objects that are missing, short, corrupt or another's cost only time."""
    with bucket(folder) as store, workers(folder, store.flag, SLOW_LINKS, disk=NO_DISK) as fleet:
        job = Rollup(fleet)
        job.reach("map", 1)
        with unread(store):
            damage(store)
        job.finish()
        expect(job.stage("map")["redone"] > 0, "no damage was found")


@case
def damaged_objects_of_saved_runs_are_recomputed(folder: Path) -> None:
    """The same holds for the manifests and the parts of saved runs, once their workers are lost."""
    with bucket(folder) as store, workers(folder, store.flag, "--write-through", SLOW_LINKS) as fleet:
        job = Rollup(fleet)
        job.reach("map", 1)
        eventually(lambda: len(store.manifests()) >= job.stage("map")["tasks"], "the runs were not saved")
        with unread(store):
            fleet.kill(fleet.elastic())
            damage(store)
        fleet.add(3)
        job.finish()
        expect(job.stage("map")["redone"] > 0, "no damage was found")


@case
def short_outages_of_the_store_only_pause_the_job(folder: Path) -> None:
    """Workers without disks wait for a store that is down for 10 s, while they write to it and while they read."""
    with bucket(folder) as store, workers(folder, store.flag, SLOW_LINKS, disk=NO_DISK) as fleet:
        began: dict[str, float] = {}

        def fail(method: str, path: str, _: bytes) -> None:
            """One outage begins with the first write of a run, and another with the first read after it."""
            is_down = any(time.monotonic() < start + 10 for start in list(began.values()))
            if not is_down and method in ("PUT", "GET") and method not in began and re.search(r"\.\d+$", path):
                began[method], is_down = time.monotonic(), True
            if is_down:
                raise ConnectionError

        store.proxy.before = fail
        job = Rollup(fleet)
        job.finish()
        expect(len(began) == 2 and "the spill store answers again" in fleet.logs(), "no worker met an outage")
        expect("is lost" not in fleet.logs(), "runs were given up")


def passes_after_the_store_has_gone(folder: Path, member_disk: str) -> int:
    """The store fails for good after the map stage, and has runs then. The job must still end."""
    with bucket(folder) as store, workers(folder, store.flag, SLOW_LINKS, disk="12m", memory_mib=128, member_disk=member_disk) as fleet:
        job = Rollup(fleet, 128)
        job.reach("map", 1)
        expect(store.names(), "nothing overflowed")
        store.set_down(True)
        passes = max(stage["passes"] for stage in job.finish()["stages"])
        expect("the spill store is given up" in fleet.logs(), "the job did not need the store")
        store.set_down(False)
        eventually(lambda: not store.names(), "objects outlast the outage")
        return passes


@case
def a_job_that_barely_fits_ends_if_the_store_never_returns(folder: Path) -> None:
    """These disks hold the shuffle only if its runs are spread well, so the job may or may not need passes."""
    passes_after_the_store_has_gone(folder, SMALL_DISK)


@case
def a_job_ends_in_passes_if_the_store_never_returns(folder: Path) -> None:
    """Small disks suffice without the store, so they do when it fails for good after the map stage."""
    passes = passes_after_the_store_has_gone(folder, "55m")
    expect(passes > 1, f"the job took {passes} passes on disks that cannot hold its shuffle")


@case
def a_killed_cluster_cleans_up_only_its_own_objects(folder: Path) -> None:
    """What a job had saved when every worker was killed is deleted after it has ended. All else in the prefix stays."""
    with bucket(folder) as store, workers(folder, store.flag, "--write-through", SLOW_LINKS) as fleet:
        job = Rollup(fleet)
        job.reach("map", 1)
        own = Path(wait(store.manifests, "a saved run")[0])
        fleet.kill(fleet.live())
        expect(own.parent.name.startswith(job.id), f"an object is named {own}")
        strangers = [Path(store.prefix, "input"), own.parents[2] / ("0" * 16) / own.parent.name / own.name, own.parents[1] / "notes/a"]
        for path in strangers:
            store.files.create_dir(str(path.parent))
            store.write(str(path), b"kept")
        fleet.processes[:MEMBERS] = [fleet.start(n) for n in range(MEMBERS)]
        fleet.call("job", "cancel", job.id)
        eventually(lambda: set(store.names()) == set(map(str, strangers)), f"the store has {store.names()[:5]}")


@case
def jobs_cannot_read_the_store(folder: Path) -> None:
    """A path in the store is refused, although --allow-path covers it. Its neighbours can be read."""
    with bucket(folder) as in_bucket:
        for store, scheme in [(in_bucket, "s3://"), (shared_folder(folder), "")]:
            (own := folder / f"cluster-{bool(scheme)}").mkdir()
            with workers(own, store.flag, f"--allow-path={scheme}{store.prefix}", elastic=0) as fleet:
                for name, is_allowed in [("input", True), (f"tidewater-runs/{'0' * 16}/job", False)]:
                    store.files.create_dir(f"{store.prefix}/{name}")
                    store.write(path := f"{store.prefix}/{name}/t.csv", b"k\n" + b"1\n" * 9)
                    words = ["run", "SELECT k, count(*) n FROM t GROUP BY k", f"--table=t={scheme}{path}", "--save=t"]
                    done = subprocess.run(fleet.command(*words), capture_output=True, text=True)
                    expect(done.returncode == 0 if is_allowed else "may not be read" in done.stderr, f"{path}: {done.stderr[-300:]}")


@case
def a_store_that_cannot_be_written_is_reported_at_the_start(folder: Path) -> None:
    """A missing folder or wrong keys stop the worker. A store that only does not answer is logged, and the worker runs."""
    def start(flag: str, **environment: str) -> "subprocess.CompletedProcess[str]":
        words = ["node", "--open", f"--data={folder}/n", f"--listen=127.0.0.1:{free_port()}", "--memory=128MiB", flag]
        return tidewater(*words, f"--runtime-dir={folder}", env=os.environ | environment, timeout=25)

    with bucket(folder) as store:
        for done in [start(f"--spill-store={folder}/missing"), start(store.flag, AWS_SECRET_ACCESS_KEY="wrong")]:
            expect(done.returncode and "cannot be written" in done.stderr, f"exit {done.returncode}: {done.stderr[-300:]}")
        store.set_down(True)
        done = start(store.flag)
        expect(done.returncode is None and "cannot be written" in done.stderr, f"exit {done.returncode}: {done.stderr[-300:]}")


@case
def a_wrong_spill_store_setting_exits_with_2(folder: Path) -> None:
    """A worker whose `--spill-store` can never work exits with 2. A folder that is missing may yet be mounted, so that exits with 1.

    Bug: 2209
    """
    def code(*flags: object, timeout: int = 20, **environment: str) -> int | None:
        words = ["node", "--open", f"--data={folder}/n", f"--runtime-dir={folder}", f"--listen=127.0.0.1:{free_port()}"]
        return tidewater(*words, *flags, env=os.environ | environment, timeout=timeout).returncode

    assert code("--memory=20MiB") == 2
    with bucket(folder) as store:
        codes = [code("--memory=64MiB", "--spill-store", folder), code("--memory=128MiB", "--spill-store=s3a://scratch/night"),
                 code("--memory=128MiB", "--spill-store="), code("--memory=128MiB", "--write-through"),
                 code("--memory=128MiB", TIDEWATER_WRITE_THROUGH="true"), code("--memory=128MiB", store.flag, AWS_SECRET_ACCESS_KEY="wrong")]
        store.proxy.before = lambda method, *_: time.sleep(3 * (method == "PUT"))
        codes.append(code("--memory=128MiB", store.flag, AWS_SECRET_ACCESS_KEY="wrong"))
    expect(codes == [2] * 7, f"the exit codes are {codes}")
    expect(code("--memory=128MiB", f"--spill-store={folder}/missing") == 1, "a missing folder does not exit with 1")
    expect(code("--memory=128MiB", timeout=3, TIDEWATER_WRITE_THROUGH="false") is None, "a switch that is off needs a store")


@case
def a_leader_without_a_store_has_another_worker_empty_it(folder: Path) -> None:
    """Only the elastic workers were given the store. A job's objects are still deleted when it ends."""
    store = shared_folder(folder)
    with workers(folder, SLOW_LINKS, elastic=0) as fleet:
        fleet.flags = [*fleet.flags, store.flag, "--write-through"]
        fleet.add(3)
        fleet.wait_until_up()
        job = Rollup(fleet)
        wait(store.manifests, "a saved run")
        job.finish()
        eventually(lambda: not store.names(), "objects outlast their job")


@case
def the_objects_of_a_small_query_go_although_their_worker_was_killed(folder: Path) -> None:
    """A small query changes nothing in the catalog, so the sweep cannot tell by its version that it has ended."""
    store = shared_folder(folder)
    ok(tidewater("scans", "write", folder / "scans", *ROWS))
    with workers(folder, store.flag, disk="12m", memory_mib=128) as fleet:
        sql = "SELECT depot, count(DISTINCT shipment_id), count(DISTINCT scanned_at), sum(charge) FROM scans GROUP BY depot"
        with subprocess.Popen(fleet.command("run", sql, f"--table=scans={folder / 'scans'}", "--split-size=4MiB"), stdout=subprocess.DEVNULL) as query:
            wait(lambda: len(store.names()) > 5, "the query to overflow")
            fleet.kill(fleet.elastic())
        expect(query.returncode == 0, "the query failed")
        eventually(lambda: not store.names(), "objects outlast their query")


if __name__ == "__main__":
    main()
