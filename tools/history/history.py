#!/usr/bin/env python3
"""Records what concurrent clients send and get back while workers fail, and checks that record against the promises.

README.md, beside this file, describes the requests, the faults and the exit codes.
"""

import argparse
import contextlib
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import accounts
import aimed
import commits
import damage
import durability
import elastic
import hostile
import lakes
import limits
import mounts
import races
import removal
import scenarios
import services
import shuffles
from checker import Checker, load, shortfalls
from client import Client
from lab import CALM_LIMIT_S, CLIENTS_HOST, GRACE_S, S3_KEY, S3_PORT, Lab, Machines, listing, until
from nemesis import LASTING, Nemesis
from plant import plant
from workload import TABLES, Reference

EPISODES = [
    "storm",
    "chaos",
    "slow-links",
    "lasting",
    "rolling",
    "upgrade",
    "crowd",
    "power-cut",
    "outage",
    "bare-restart",
    "bare-reboot",
]
SCRIPTS = scenarios.EPISODES | limits.EPISODES | mounts.EPISODES | hostile.EPISODES | races.EPISODES | elastic.EPISODES
SCRIPTS |= removal.EPISODES | aimed.EPISODES | damage.EPISODES | durability.EPISODES | services.EPISODES | commits.EPISODES
SCRIPTS |= lakes.EPISODES | shuffles.EPISODES
EPISODES += SCRIPTS
SHORT = {"rows": 100_000, "episodes": ["short-night"], "once": True}
# In the short run these follow, in this order.
SHORT_SEQUEL = [*lakes.EPISODES, *shuffles.EPISODES]
SHORT_LIMIT_S = 900
# These episodes were made for a cluster of this size, which they get if they run alone.
OWN_WORKERS = {"splits": 6, "evictions": 3, "crowding": 3, "outliers": 4, "overload": 40, "unsuitable": 7, "rebalancing": 7}


def record(args):
    reference = Reference(args.keep / "scans", args.rows, args.seed, copies=args.workers - 1)
    for name in [name for name in os.environ if re.match("TIDEWATER_|AWS_|.*_proxy$", name, re.I)]:
        del os.environ[name]
    os.environ.update(AWS_ENDPOINT_URL=f"http://{CLIENTS_HOST}:{S3_PORT}", AWS_ACCESS_KEY_ID=S3_KEY, AWS_SECRET_ACCESS_KEY=S3_KEY)
    for name in ("keys", "other-keys"):
        subprocess.run([args.binary, "credentials", "new", args.keep / name, "--host", "localhost"], check=True, capture_output=True)
    if args.tls:
        os.environ["TIDEWATER_CREDENTIALS"] = str(args.keep / "keys")
    flags = ["--grace", f"{GRACE_S}s", "--allow-path", args.keep, "--allow-path", "s3://out"]
    if args.spill_store:
        (args.keep / "spill-store").mkdir()
        flags += ["--spill-store", args.keep / "spill-store", "--write-through"]
    domains = [f"machine{n % args.machines}" for n in range(args.workers)]
    # The machines end with this process's namespaces.
    cluster = Machines(args.binary, args.keep, domains, flags + ["--open"] * (not args.tls)).__enter__()
    lab = Lab(args, cluster)
    os.environ["TMPDIR"] = tempfile.tempdir = str(args.keep / "tmp")
    lab.record(
        "setup",
        seed=args.seed,
        workers=args.workers,
        cap=args.memory_mib,
        epoch=time.time() - lab.now(),
        digests=reference.digests,
        has_accounts=not args.old,
    )
    for n in range(args.workers):
        lab.start(n)
    first = Client(lab, reference, "first", is_rough=False)
    if not args.old:
        first.call({"exits": [3, 4], "promises": "2.3"}, "table", "list", "--leader-timeout", "2s")
    cluster.found(*range(args.workers))
    if not until(lambda: [worker["state"] for worker in lab.status()] == ["up"] * args.workers, 60):
        raise RuntimeError("the workers did not start")
    results = [lab.call("table", "put", "scans", args.keep / "scans")[0]]
    results += [first.write(table, "replace") for table in TABLES]
    results += [first.export("delta-ledger"), first.export("delta-days", ["days-all"]), first.export("days", ["days-all"])]
    changed_tables = [] if args.old else accounts.TABLES
    lab.start_catalog()
    results += [first.call({}, "run", *first.on_accounts(text, table)) for table in changed_tables for text in (accounts.CREATE, accounts.VIEW)]
    if failed := [result for result in results if result["exit"] != 0]:
        raise RuntimeError(f"a write failed before any fault: {failed[0]}")
    bystanders = [args.keep / "out" / name for name in ("notes.txt", ".hidden", "days/_notes.txt", "delta-days/_notes.txt")]
    for path in bystanders:
        path.write_text("This file is not Tidewater's.")

    roles = [
        ["query"],
        ["save", "save", "repeat"],
        ["save", "insert", "churn"],
        ["insert", "churn", "compact", "repeat"],
        ["insert", "churn", "compact"],
        ["read"],
        ["read", "read", "read_export"],
        ["export", "export", "repeat", "read_export"],
        ["export", "query", "read_export"],
    ]
    roles += [["roll_up", "revisit", "compact_with_mark"], ["interrupt", "break_output", "reuse_in_delta", "replace_partitions"]]
    roles += [["abandon_export", "abandon_export", "rewrite_plain_folder"]]
    roles += [["change"], ["change", "change", "read_accounts"], ["change", "read_accounts"], ["read_accounts", "make_a_mistake"]] * (not args.old)
    roles += [["change", "read_accounts"], ["change_name"], ["change_name"], ["change_name"]] * (not args.old)
    with contextlib.suppress(ImportError):
        import adbc_driver_flightsql  # noqa: F401

        lab.start_gateway()
        time.sleep(2)
        roles += [["flight"], ["flight"] if args.old else ["flight", "flight", "overstep", "batch_insert"]]
    may_run, must_end = threading.Event(), threading.Event()
    may_run.set()
    lab.record("begun")
    for watcher in (lab.watch_status, lab.watch_processes, lab.watch_host):
        lab.thread(watcher)
    clients = [
        lab.thread(Client(lab, reference, f"client-{n}").loop, actions, may_run, must_end) for n, actions in enumerate(roles)
    ]

    nemesis = Nemesis(lab, reference, may_run)
    deadline = math.inf if args.once else lab.now() + args.seconds
    is_usable, episodes, episodes_run = True, [], 0
    if args.old:
        is_usable = scenarios.upgrade_from_old_release(nemesis)
    while is_usable and lab.now() < deadline and not (args.once and episodes_run == len(args.episodes)):
        episodes = episodes or nemesis.random.sample(args.episodes, len(args.episodes))
        time.sleep(2)
        name = episodes.pop()
        is_usable = scenarios.run(nemesis, name, SCRIPTS[name]) if name in SCRIPTS else nemesis.episode(name)
        episodes_run += 1
    for name in SHORT_SEQUEL * args.short:
        is_usable = is_usable and scenarios.run(nemesis, name, SCRIPTS[name])
    if is_usable:
        until(lambda: not shortfalls(load(args.keep / "history.jsonl")), CALM_LIMIT_S, 1)
    must_end.set()
    if not until(lambda: not any(client.is_alive() for client in clients), CALM_LIMIT_S):
        for call in lab.running.copy().values():
            lab.record("hang", **call)
    elif is_usable:
        finish(lab, nemesis, first, bystanders)
        for table in changed_tables:
            first.read_accounts(table)
    lab.is_over.set()
    spares = [folder.name for folder in lab.spare_folders]
    for name in [f"n{n}" for n in range(args.workers)] + spares + ["gateway"] * bool(lab.gateway):
        lines = (args.keep / f"{name}.log").read_text(errors="replace").splitlines()
        lab.look_for_secrets(f"{name}.log", "\n".join(lines))
        lab.record("log", name=name, crashes=[line[:500] for line in lines if re.search(r"panicked|\bcrashed\b", line)][:5])
    lab.record("end")
    os._exit(0)  # The other processes end with this one's namespace.


def finish(lab, nemesis, client, bystanders):
    """Settles what is unknown, reads everything once more, and looks for what was left behind."""
    until(
        lambda: (jobs := lab.ask("job", "list")[1]) is not None and all(job["state"] in ("succeeded", "failed", "unknown") for job in jobs),
        CALM_LIMIT_S,
    )
    jobs = lab.ask("job", "list", timeout="30s")[1] or []
    lab.record("leftovers", what="open jobs", names=[job for job in jobs if job["state"] not in ("succeeded", "failed", "unknown")])
    calls = [
        event
        for event in load(lab.folder / "history.jsonl")
        if event["type"] == "call" and "request" in event and event.get("table") in TABLES
    ]
    for call in {call["tag"]: call for call in calls if call["outcome"] != "ok"}.values():
        result, job = lab.ask("job", "show", "--request-id", call["request"], timeout="30s")
        lab.record("settled", tag=call["tag"], state=job and job.get("job_state", job["state"]), exit=result["exit"], error=job and job["error"])
    # A staging folder is taken for abandoned only once it is a minute old.
    abandoned = [path for path in (lab.folder / "out").glob(".tidewater-*") if time.time() - path.stat().st_mtime > 65]
    client.export("delta-ledger")
    client.compact_with_mark(alone=True)
    if lab.gateway and not lab.args.old:
        client.batch_insert(exits=[2])
    client.call({"reads": "totals"}, "table", "get", "totals", folder := lab.folder / "out" / "last", folder=folder)
    for table in ["delta-ledger", "delta-days", *(f"days/day={day}" for day in range(4))]:
        client.read_export(table)

    def runs():
        return [
            f"n{n}/runs{name}"
            for n in nemesis.everyone
            for name in listing(lab.cluster.data(n) / "runs")
            if os.path.exists(path := f"{lab.cluster.data(n)}/runs{name}") and os.path.getsize(path)
        ]

    until(lambda: not runs(), 60)
    lab.record("leftovers", what="runs", names=runs())
    # That of a client which had begun to publish stays for a week, with only an empty folder in it.
    left = {path.name: sorted(str(it.relative_to(path)) for it in path.rglob("*")) for path in abandoned if path.exists()}
    lab.record("leftovers", what="staging folders", names=[(name, has[:3]) for name, has in left.items() if has != ["revoked"]])
    lab.record("leftovers", what="missing files", names=[path.name for path in bystanders if not path.exists()])
    nemesis.episode("power-cut")
    for table in TABLES:
        client.read(table, "get")
        client.read(table, "job")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--project", type=Path, default=Path(), help="the checkout")
    parser.add_argument("--binary", type=Path, help="default: target/release/tidewater in the checkout")
    parser.add_argument(
        "--next", type=Path, help="the release to upgrade to. Default: target/release/tidewater-next in the checkout"
    )
    parser.add_argument("--old", type=Path, help="start with this older release, and upgrade to --binary before the episodes")
    parser.add_argument(
        "--once", action="store_true", help="run each episode once, however long that takes, in place of --seconds"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=480, help="no episode starts after this time")
    parser.add_argument("--workers", type=int, default=5, help="at least 3. Default: 5, unless the only episode has a size of its own")
    parser.add_argument("--machines", type=int, help="the number of failure domains, at least 3. Default: one for each worker")
    parser.add_argument("--memory-mib", type=int, default=64, help="each worker's cap")
    parser.add_argument("--cores", type=int, default=1, help="each worker's cores")
    parser.add_argument("--tls", action="store_true", help="use credentials in place of --open")
    parser.add_argument("--spill-store", action="store_true", help="save every run in a shared folder. It needs --memory-mib 128 or more")
    parser.add_argument("--spark-jar", help="the plug-in for this Python's Spark. Without it, the episode spark does nothing")
    parser.add_argument("--rows", type=int, default=1_000_000, help="the number of scans")
    parser.add_argument("--crowd", type=int, default=120, help="the number of jobs that a crowd submits")
    parser.add_argument(
        "--episodes",
        type=lambda text: text.split(","),
        default=EPISODES,
        help=f"shuffled, and repeated. Default: {','.join(EPISODES)}",
    )
    parser.add_argument(
        "--lasting",
        type=lambda text: text.split(","),
        default=LASTING,
        help=f"that episode's faults. Default: {','.join(LASTING)}",
    )
    parser.add_argument(
        "--keep", type=Path, help="a new folder for the history and the logs. Without it, they are kept only after a violation"
    )
    parser.add_argument("--keep-data", action="store_true", help="also keep the workers' data folders and the outputs")
    parser.add_argument("--check", type=Path, metavar="HISTORY", help="only check a history")
    parser.add_argument("--plant", action="store_true", help="test the checker on the history")
    parser.add_argument("--short", action="store_true", help="CI's run of about two minutes, which only prints a missed bound of a few seconds")
    if parser.parse_args().short:
        parser.set_defaults(**SHORT)
    if workers := OWN_WORKERS.get(",".join(parser.parse_args().episodes)):
        parser.set_defaults(workers=workers)
    args = parser.parse_args()
    args.binary = (args.binary or args.project / "target/release/tidewater").resolve()
    args.next = (args.next or args.project / "target/release/tidewater-next").resolve()
    if args.old:
        args.binary, args.next = args.old.resolve(), args.binary
    args.machines = args.machines or args.workers
    if set(args.episodes) - set(EPISODES) or set(args.lasting) - set(LASTING):
        parser.error("there is no such episode or fault")
    if not 3 <= args.machines <= args.workers or math.ceil(args.workers / args.machines) > (args.workers - 1) // 2:
        parser.error("there must be at least three machines, each with fewer than half of the workers")
    is_kept = bool(args.keep)
    if "HISTORY_OWN_NETWORK" in os.environ:
        args.episodes = [name for name in args.episodes if name != "upgrade" or args.next.exists() and not args.old] or ["storm"]
        record(args)
    if not args.check:
        if os.geteuid() != 0 or not args.binary.exists():
            parser.error(f"this needs root, and {args.binary}")
        if args.old and not args.next.exists():
            parser.error(f"there is no {args.next}")
        if set(args.episodes) & set(mounts.EPISODES) and not shutil.which("bindfs"):
            parser.error(f"the episodes {' and '.join(mounts.EPISODES)} need bindfs")
        if "upgrade" in args.episodes and not args.next.exists():
            print(f"There is no {args.next.name}, so nothing is upgraded. `cargo xtask next-release` builds it.")
        folder = args.keep.resolve() if is_kept else Path(tempfile.mkdtemp(prefix="history-"))
        folder.mkdir(parents=True, exist_ok=not is_kept)
        args.check = folder / "history.jsonl"
        # The recorder has namespaces of its own, so that no process, link or mount can outlive it.
        words = [
            "setpriv",
            "--pdeathsig",
            "KILL",
            "unshare",
            "--net",
            "--mount",
            "--pid",
            "--kill-child",
            "--mount-proc",
            "sh",
            "-c",
            'ip link set lo up && "$@"; exit $?',
            "-",
            sys.executable,
            *sys.argv,
            "--keep",
            folder,
        ]
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        try:
            limit = SHORT_LIMIT_S if args.short else args.seconds + 2400 + 3600 * args.once
            subprocess.run(words, env={**os.environ, "HISTORY_OWN_NETWORK": "1"}, timeout=limit)
        except (KeyboardInterrupt, subprocess.TimeoutExpired):
            time.sleep(1)
        for path in folder.iterdir():
            if path.is_dir() and not args.keep_data:
                shutil.rmtree(path, ignore_errors=True)
    history = load(args.check) if args.check.exists() else []
    if not history:
        parser.exit(2, f"Nothing was recorded in {args.check.parent}.\n")
    checker = Checker(history, is_timed=not args.short)
    checker.report()
    gaps = [event["trace"] for event in history if event["type"] == "error"][:3] + shortfalls(history)
    if not checker.events["end"]:
        gaps.append("the recorder did not reach its end")
    if gaps:
        print(f"The history is incomplete. See {args.check.parent}.", *gaps, sep="\n")
        sys.exit(1 if checker.violations else 2)
    if args.plant:
        sys.exit(0 if plant(history, checker.is_timed) else 1)
    if is_kept or checker.violations or "--check" in sys.argv:
        print(f"The history and the workers' logs are in {args.check.parent}.")
    else:
        shutil.rmtree(args.check.parent)
    sys.exit(1 if checker.violations else 0)


if __name__ == "__main__":
    main()
