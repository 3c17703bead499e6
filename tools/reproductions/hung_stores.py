"""Spill stores and outputs whose mounts hang."""

import contextlib
import os
import signal
import subprocess
import threading
import time

from fixtures.spilling import small_disks
from harness import Cluster, case, expect, main, ok, sh, tidewater, wait


class Mounts(contextlib.ExitStack):
    """Shows a folder at another path, through a FUSE server that can be stopped, as one of NFS can."""

    def mount(self, source, path):
        source.mkdir(parents=True, exist_ok=True)
        path.mkdir(parents=True, exist_ok=True)
        server = subprocess.Popen(["bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0", source, path], stderr=subprocess.DEVNULL)
        self.callback(lambda: (server.kill(), server.wait(), subprocess.run(["umount", "-lcq", path])))
        wait(lambda: os.path.ismount(path), "bindfs")
        return server


def last_line(done):
    return f"exit {done.returncode}: {(done.stderr.strip().splitlines() or [''])[-1][:250]}"


DEPOTS = "SELECT depot, count(*), count(DISTINCT shipment_id), sum(weight_g), sum(charge), min(scanned_at) FROM scans GROUP BY depot"


@case
def workers_run_tasks_after_a_hung_spill_folder_was_mounted_again(folder):
    """A spill folder that hangs, and is then mounted again, costs only time.

    Bug: 2600
    """
    ok(tidewater("scans", "write", folder / "scans", "--rows=12000000", "--rows-per-file=500000"))

    def nights(name, remounts):
        (home := folder / name).mkdir()
        real, store = home / "real", home / "store"
        def objects():
            return sum(len(names) for _, _, names in os.walk(real))
        with small_disks(home, 3, 40), Cluster(home, 3, f"--spill-store={store}", memory="128MiB") as cluster, Mounts() as mounts:
            servers = [mounts.mount(real, store)]
            cluster.start()
            cluster.ready()

            def fault():
                wait(lambda: objects() > 8, "the job to overflow")
                servers[-1].send_signal(signal.SIGSTOP)
                time.sleep(10)
                if remounts:
                    sh(f"umount -lc {store}")
                    servers.append(mounts.mount(real, store))
                else:
                    servers[-1].send_signal(signal.SIGCONT)

            for night in range(1, 7):
                wait(lambda: objects() < 3, "the last job's objects to go", 90)
                (thread := threading.Thread(target=fault)).start()
                done = cluster.call("run", DEPOTS, f"--table=scans={folder / 'scans'}", "--split-size=4MiB", "--time-limit=120s", timeout=300)
                thread.join()
                if done.returncode != 0:
                    small = cluster.call("run", "SELECT count(DISTINCT depot) FROM scans", f"--table=scans={folder / 'scans'}", "--time-limit=30s")
                    return f"night {night} gave {last_line(done)}. A small query then gave {last_line(small)}"

    failure = nights("remounted", True)
    assert not (control := nights("resumed", False)), control
    expect(not failure, failure)


if __name__ == "__main__":
    main()
