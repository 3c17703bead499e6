"""Saves that fit on the disks, although those are full for a moment."""

import concurrent.futures
import contextlib
import json
import shutil
import time

import duckdb
from fixtures.filling import noise
from fixtures.services import tmpfs
from harness import Cluster, case, expect, main, ok, tidewater, wait
from steps import machines, rollup, start


@contextlib.contextmanager
def small_disks(folder, size, *flags, **more):
    with contextlib.ExitStack() as stack:
        for n in range(3):
            stack.enter_context(tmpfs(folder / f"n{n}", size))
        cluster = stack.enter_context(Cluster(folder, 3, *flags, **more))
        cluster.start()
        cluster.ready()
        yield cluster, lambda: sum(shutil.disk_usage(cluster.data(n)).used for n in range(3)) >> 20


def wide_save(folder, rows, percent):
    duckdb.sql(f"COPY (SELECT i, (hash(i) >> 2)::BIGINT s FROM range({rows}) r(i)) TO '{folder}/t.parquet' (ROW_GROUP_SIZE 20000)")
    columns = ", ".join(f"md5(concat(CAST(s AS STRING), '{n}')) c{n}" for n in range(12))
    sql = f"SELECT s, count(*) n, {columns} FROM t GROUP BY s HAVING sum(i) % 100 < {percent}"
    return "run", sql, "--table", f"t={folder}/t.parquet", "--task-memory", "2MiB", "--replicas", 2, "--save", "a"


@case
def a_save_may_use_the_room_of_a_table_that_was_just_dropped(folder):
    """Dropping a table that takes 58% of the disks and saving it again at once succeeds.

    Bug: 1278
    """
    save, failures = wide_save(folder, 8_000_000, 8), []
    with small_disks(folder, "300m", cores=4, memory="256MiB") as (cluster, used_mib):
        ok(cluster.call(*save))
        for _ in range(4):
            ok(cluster.call("table", "drop", "a"))
            if (done := cluster.call(*save)).returncode:
                failures.append(done.stderr.splitlines()[-1])
                wait(lambda: used_mib() < 20, "empty disks")
                ok(cluster.call(*save))
    expect(not failures, f"{len(failures)} of 4 saves failed: {failures[:1]}")


@case
def a_save_of_half_the_disks_survives_a_restart(folder):
    """A save of 295 MiB on 600 MiB of disks succeeds, although the leader is killed near its end and is back 9 s later.

    Bug: 1279
    """
    save = wide_save(folder, 4_000_000, 9)
    with small_disks(folder, "200m", "--network-rate", "12MB") as (cluster, used_mib), concurrent.futures.ThreadPoolExecutor() as pool:
        leader = cluster.leader()
        job = pool.submit(cluster.call, *save)
        wait(lambda: used_mib() > 275 or job.done(), "most of the files", 150)
        cluster.kill(leader)
        time.sleep(9)
        cluster.start(leader)
        expect(job.result().returncode == 0, job.result().stderr.splitlines()[-1])


@case
def a_save_that_fits_on_the_survivors_outlives_a_loss(folder):
    """A save of 295 MiB succeeds on two disks of 200 MiB, although the third worker was lost near its end.

    Bug: 1279
    """
    save = wide_save(folder, 4_000_000, 9)
    with small_disks(folder, "200m", "--network-rate", "12MB") as (cluster, used_mib), concurrent.futures.ThreadPoolExecutor() as pool:
        leader = cluster.leader()
        job = pool.submit(cluster.call, *save, timeout=300)
        wait(lambda: used_mib() > 250 or job.done(), "most of the files", 150)
        cluster.kill(leader)
        expect(job.result().returncode == 0, job.result().stderr.splitlines()[-1])


@case
def a_job_does_not_wait_for_the_space_of_a_table_that_it_reads(folder):
    """A job that is short of room goes on in passes if its input is dropped, since that space is free only after the job.

    Bug: 3301
    """
    (folder / "in").mkdir()
    for number in range(30):
        noise(folder / "in" / f"{number}.parquet", 1 << 18)
    sql = "SELECT count(*) FROM (SELECT md5(CAST(v AS STRING)), md5(CAST(v // 2 AS STRING)), count(*) n FROM t GROUP BY 1, 2) WHERE n = 1"
    with small_disks(folder, "130m") as (cluster, _), concurrent.futures.ThreadPoolExecutor() as pool:
        def logs():
            return "".join((folder / f"n{n}.log").read_text() for n in range(3))

        ok(cluster.call("table", "put", "t", folder / "in"))
        job = pool.submit(cluster.call, "run", sql, "--report", folder / "report.json", timeout=300)
        wait(lambda: "job accepted" in logs(), "the job")
        ok(cluster.call("table", "drop", "t"))
        ok(job.result())
        assert max(stage["passes"] for stage in json.loads((folder / "report.json").read_text())["stages"]) > 1
        expect("disk space that is away" not in logs(), "the job waited for disk space")


@case
def an_owner_gets_no_part_that_its_disk_cannot_hold(folder):
    """A reduce-side merge fills no disk, if one worker has had little room from the start and the others have plenty.

    Bug: 1924
    """
    ok(tidewater("scans", "write", folder / "scans", "--rows", 12_000_000, "--rows-per-file", 250_000, timeout=300))
    table = "--table", f"scans={folder / 'scans'}"

    def troubles(name, sizes):
        (place := folder / name).mkdir()
        with contextlib.ExitStack() as stack:
            for n, size in enumerate(sizes):
                stack.enter_context(tmpfs(place / f"n{n}", size))
            start(cluster := stack.enter_context(machines(place, len(sizes))))
            cluster.ready()
            ok(cluster.call("run", rollup(), *table, "--save", "totals", "--merge-on-reducers", "true", "--report", place / "report.json", timeout=300))
        report = json.loads((place / "report.json").read_text())
        full = sum("the disk is full" in line for n in range(len(sizes)) for line in (place / f"n{n}.log").read_text().splitlines())
        return full, [it["id"] for it in report["excluded_workers"] if "disk is full" in it["reason"]]

    assert troubles("equal", ["500m"] * 4) == (0, [])
    for attempt in range(2):
        full, excluded = troubles(f"unequal{attempt}", ["60m", "500m", "500m", "500m"])
        expect(not full and not excluded, f"expected no disk to fill, but the logs have {full} lines about a full one, and {excluded} were excluded")


if __name__ == "__main__":
    main()
