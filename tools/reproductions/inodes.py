"""Disks that run out of inodes."""

import os

from harness import case, expect, main, ok, sh
from steps import last_line, machines, start


@case
def a_cluster_whose_tables_have_taken_every_inode_can_drop_one(folder):
    """A cluster whose tables' files have used up its disks' inodes still answers a small query, and can drop a table.

    Bug: 2665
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
