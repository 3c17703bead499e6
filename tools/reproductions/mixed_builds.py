"""Exports beside workers of an earlier release."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import duckdb
from harness import Cluster, case, expect, main, ok, options, released, wait


def traced_old_release(folder):
    """Release 0.4.0 converts these times rightly, so only a trace of the files that it creates shows whether it took part."""
    trace = f"strace -f --seccomp-bpf -y -e trace=open,openat,openat2 -A -o {folder}/old.trace"
    (program := folder / "old").write_text(f'#!/bin/sh\nexec {trace} {released("0.4.0")} "$@"\n')
    program.chmod(0o755)
    return program


def old_cluster(cluster, members):
    cluster.peers, cluster.binary = [cluster.addresses[:members]] * len(cluster.addresses), traced_old_release(cluster.folder)
    cluster.start(*range(members))
    cluster.found(*range(members))
    for n in range(members, len(cluster.addresses)):
        cluster.start(n, flags=["--elastic"])
    cluster.ready()


def upgrade(cluster, *workers):
    for n in workers:
        cluster.kill(n)
        wait(lambda n=n: (shown := cluster.status()) and shown.get(n, {}).get("state") != "up", "the worker to be missed")
        cluster.start(n, binary=options.binary)
        cluster.ready()


def expect_exact_export(folder, cluster, *flags, files=12, fault=lambda: None):
    """Appends local times of 12:00 in Tokyo, plain and in a struct, to a Delta table of instants. Each must be 03:00 UTC, and written by this build."""
    db = duckdb.connect(config={"threads": 2})
    (folder / "in").mkdir()
    for n in range(files):
        db.sql(f"""COPY (SELECT i, md5(i::VARCHAR) || md5((-i)::VARCHAR) s, t plain, {{'seen': t}} scan
                   FROM range({n * 200000}, {n * 200000 + 200000}) r(i), (SELECT TIMESTAMP '2027-01-01 12:00:00' t)) TO '{folder}/in/{n}.parquet'""")
    ok(cluster.call("run", "CREATE TABLE d (i BIGINT, s STRING, plain TIMESTAMP, scan STRUCT<seen: TIMESTAMP>)", "--table", f"d={folder}/d#format=delta"))
    slow = "SELECT * FROM t WHERE length(reverse(repeat(s, 20))) > 0", "--table", f"t={folder}/in"
    with ThreadPoolExecutor() as pool:
        client = pool.submit(cluster.call, "run", *slow, "--time-zone", "Asia/Tokyo", "--output", folder / "d", *flags, timeout=300)
        wait(lambda: any("reverse" in job["sql"] for job in json.loads(ok(cluster.call("job", "list", "--json")).stdout)), "the job")
        fault()
        ok(client.result())
    got = db.sql(f"""SELECT epoch_ms(plain) // 3600000 % 24, epoch_ms(scan.seen) // 3600000 % 24, count(*)
                     FROM '{folder}/d/tidewater-*/*.parquet' GROUP BY ALL ORDER BY ALL""").fetchall()
    expect(got == [(3, 3, files * 200000)], f"exit 0; expected (plain hour, nested hour, rows) = [(3, 3, {files * 200000})], got {got}")
    created = [line for line in (folder / "old.trace").read_text().splitlines() if "O_CREAT" in line]
    assert created, "the trace lacks even the workers' own files"
    exported = [line for line in created if re.search(rf"{re.escape(str(folder))}/(d/|\.tidewater)", line)]
    expect(not exported, f"0.4.0 has written a part of the export: {exported[:1]}")


@case
def an_export_does_not_mix_two_builds(folder):
    """One export converts all its rows alike, although one member of three still runs 0.4.0.

    Bug: 1420
    """
    with Cluster(folder, 3, memory="128MiB") as cluster:
        old_cluster(cluster, 3)
        upgrade(cluster, 0, 1)
        expect_exact_export(folder, cluster, "--request-id", "night")


@case
def an_old_elastic_worker_writes_no_export_after_finalize(folder):
    """Once `cluster finalize` has succeeded, no worker of 0.4.0 stores wrong values.

    Bug: 1420
    """
    with Cluster(folder, 4, memory="128MiB") as cluster:
        old_cluster(cluster, 3)
        upgrade(cluster, 0, 1, 2)
        ok(cluster.call("cluster", "finalize"))
        # Tasks of 64 MiB go to the three holders first.
        expect_exact_export(folder, cluster, "--request-id", "night", files=16)


@case
def a_large_export_is_exact_across_a_rollback(folder):
    """An export that could be direct is exact, although a rollback starts its job again on 0.4.0.

    Bug: 1421
    """
    with Cluster(folder, 3, memory="128MiB") as cluster:
        old_cluster(cluster, 3)
        upgrade(cluster, 0, 1)
        wait(lambda: cluster.leader() < 2, "a leader of the new build")
        expect_exact_export(folder, cluster, fault=lambda: (cluster.kill(1), cluster.start(1)))


if __name__ == "__main__":
    main()
