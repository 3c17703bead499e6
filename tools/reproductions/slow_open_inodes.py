"""Open bugs of disks that run out of inodes."""

import os

from harness import expect, main, ok, open_bug, sh
from steps import last_line, machines, start


@open_bug
def a_cluster_whose_tables_have_taken_every_inode_can_drop_one(folder):
    """A cluster whose tables' files have used up its disks' inodes still answers a small query, and can drop a table.

    Bug: 2665
    Class: HANG
    Promise: 4.6, 28.14
    Trigger: small inserts on ext4, and nothing else on the disks. Each takes an inode and about 8 KiB, so even the default of one inode
        for 16 KiB runs out before the bytes. The case uses `-T largefile` to need only 233 inserts, and long views to reach the log's
        next compaction soon.
    Symptom: with 97% of the bytes free, so that no alert warns, every query fails after 20 s. At the next compaction no worker can write
        its log, the cluster has no leader, and `table drop` exits with 4. No inode can then be freed.
    Cause: `SpaceGuard::check_on` in crates/data/storage/src/reserve.rs reserves only bytes. `LogFile::replace` needs two new inodes,
        for log.new and an origin marker, and the ballast frees one.
    Fix: reserve inodes too, and count them in the free disk that workers report.
    """
    mounted = []
    try:
        for n in range(3):
            sh(f"cd {folder} && truncate -s 256M disk{n} && mkfs.ext4 -q -m0 -b 4096 -T largefile disk{n} && mkdir n{n} && mount -o loop disk{n} n{n}")
            mounted.append(n)
        with machines(folder, 3, memory="128MiB") as cluster:
            start(cluster)
            cluster.ready()
            ok(cluster.call("run", "CREATE TABLE t (k INT); CREATE TABLE u AS SELECT 1 AS k"))
            for _ in range(int(os.environ.get("INSERTS", 300))):
                if cluster.call("run", "INSERT INTO t VALUES (1)").returncode != 0:
                    break
            query = cluster.call("run", "SELECT count(*) FROM u")
            for _ in range(40):
                if cluster.call("run", f"CREATE OR REPLACE VIEW v AS SELECT '{'x' * 40000}' AS s", "--leader-timeout", "8s").returncode != 0:
                    break
            drop = cluster.call("table", "drop", "t")
            expect((query.returncode, drop.returncode) == (0, 0), f"the query: {last_line(query)}. The drop: {last_line(drop)}")
    finally:
        for n in mounted:
            sh(f"umount -l {folder}/n{n}")


if __name__ == "__main__":
    main()
