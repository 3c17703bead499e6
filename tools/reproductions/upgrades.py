"""Workers of different builds in one cluster."""

import os
import re
import signal
import subprocess
import time

from harness import case, expect, main, ok, options, tidewater, wait
from steps import counts_its_rows, machines, small_table, start


def another_build(folder):
    """A stand-in for a rebuild after a change to the routing hash: one multiplier differs, and so do the program's identities."""
    if "SECOND_BUILD" in os.environ:
        return os.environ["SECOND_BUILD"]
    source = (options.project / "crates/data/vector/src/hash.rs").read_text()
    assert "bf58476d1ce4e5b9" in source.replace("_", "").lower(), "the routing hash has changed, so name a real second build in SECOND_BUILD"
    program = bytearray(options.binary.read_bytes())
    old, new = (number.to_bytes(8, "little") for number in (0xBF58476D1CE4E5B9, 0xD6E8FEB86659FD93))
    assert old in program, "the program no longer has the constant that this case changes"
    program = program.replace(old, new)
    if (note := program.find(b"\x03\0\0\0GNU\0", 0, 1 << 16)) > 0:
        build_id = slice(note + 8, note + 8 + int.from_bytes(program[note - 4:note], "little"))
        program[build_id] = bytes(byte ^ 0xFF for byte in program[build_id])
    shown = re.findall("[0-9a-f]{12,}", ok(tidewater("--version")).stdout)
    for text in shown:
        other = text.translate(str.maketrans("0123456789abcdef", "fedcba9876543210"))
        program = program.replace(text.encode(), other.encode())
        if len(text) >= 16 and len(text) % 2 == 0:
            old, new = bytes.fromhex(text), bytes.fromhex(other)
            program = program.replace(old, new).replace(old[::-1], new[::-1])
    (path := folder / "tidewater-rebuilt").write_bytes(program)
    path.chmod(0o755)
    version = subprocess.run([path, "--version"], capture_output=True, text=True, check=True).stdout
    assert not any(text in version for text in shown), "the identity could not be changed, so name a real second build in SECOND_BUILD"
    return path


@case
def two_builds_with_one_version_number_give_no_wrong_answer(folder):
    """A rolling restart onto a rebuilt program whose version number is unchanged must not give a wrong answer.

    See journal/bugs/builds-of-one-release-mixed.md.
    """
    rebuilt = another_build(folder)
    (folder / "t").mkdir()
    for part in range(12):
        (folder / "t" / f"{part}.csv").write_text("k,v\n" + "".join(f"{n * 7919 % 400_009},1\n" for n in range(300_000)))
    sql = "SELECT k, sum(v) AS total FROM t GROUP BY k"
    with machines(folder, 4) as cluster:
        def wrong_rows():
            done = cluster.call("run", sql, "--table", f"t={folder / 't'}", "--format", "csv", "--split-size", "2MB")
            rows = done.stdout.split()[1:]
            return done.returncode, len(rows), sum(not row.endswith(",12") for row in rows)

        start(cluster, binary=rebuilt)
        cluster.ready()
        assert (alone := wrong_rows()) == (0, 300_000, 0), f"the second build is wrong by itself: {alone}"
        for n in (0, 1):
            cluster.signal(signal.SIGTERM, n)
            cluster.processes.pop(n).wait()
            start(cluster, n)
            def is_refused():
                return cluster.processes[n].poll() in (1, 2, 3)  # noqa: B023
            wait(lambda: is_refused() or cluster.status().get(n, {}).get("state") == "up", "the worker to rejoin or to be refused")  # noqa: B023
            if is_refused():
                break
            cluster.ready()
        time.sleep(2)
        code, rows, wrong = wrong_rows()
        expect(code in (1, 2, 3) or (code, rows, wrong) == (0, 300_000, 0), f"exit code {code} with {rows} rows in place of 300000, of which {wrong} have a wrong sum")


@case
def restarts_of_processes_during_an_upgrade_do_not_stop_a_majority(folder):
    """Two workers of three must go on if only their processes restarted, even if one of them changed its release or its memory.

    See journal/bugs/new-details-voided-restart-markers.md.
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        small_table(cluster)

        def stop_first_restart_second_and_lose_third(memory):
            cluster.kill(0)
            cluster.kill(1)
            start(cluster, 1, memory=memory)
            time.sleep(1)
            cluster.ready(1, 2)
            assert counts_its_rows(cluster, 30)[0], "two workers of three do not answer"
            cluster.kill(2)
            start(cluster, 0)
            return counts_its_rows(cluster, 30)

        holds, detail = stop_first_restart_second_and_lose_third("64MiB")
        assert holds, f"the control, in which the second worker restarts as it was, ended with {detail}"
        start(cluster, 2)
        cluster.ready()
        time.sleep(1)
        holds, detail = stop_first_restart_second_and_lose_third("96MiB")
        expect(holds, f"two of three workers run, and no machine has rebooted, but a query ended with {detail}")


@case
def a_worker_that_restarts_with_another_release_rejoins_at_once(folder):
    """While one worker of five is down, another that restarts with new details must rejoin as fast as one that does not.

    See journal/bugs/new-details-voided-restart-markers.md.
    """
    with machines(folder, 5) as cluster:
        start(cluster)
        cluster.ready()
        leader = cluster.leader()
        dead, restarted = (leader + 1) % 5, (leader + 2) % 5
        cluster.kill(dead)

        def seconds_to_rejoin(memory):
            cluster.kill(restarted)
            wait(lambda: cluster.status().get(restarted, {}).get("state") == "down", "the worker to be missed")
            began = time.monotonic()
            start(cluster, restarted, memory=memory)
            cluster.ready(restarted)
            return time.monotonic() - began

        same, changed = seconds_to_rejoin("64MiB"), seconds_to_rejoin("96MiB")
        assert same < 3, f"the control took {same:.1f} s, which is too long for a comparison"
        expect(changed < same + 5, f"it rejoined after {same:.1f} s as it was, and after {changed:.1f} s with another memory cap")


if __name__ == "__main__":
    main()
