"""Checks the records of one cluster's machines and clients against the promises. Exits with 1 if one was broken.

A failure that enough simultaneous faults could explain is listed as excused, with its message, for a person to read.
"""

import argparse
import collections
import json
import re
import sys
from pathlib import Path

from common import Layout, host_of

TICK_S = 0.5
# A fault still counts for this long after it was undone, since the worker has to catch up.
RECOVERY_S = 4
CATCH_UP_S = 15
DEATH_BOUND_S = 5
SLACK_S = 2
REPLICAS = 3
LATE_S = 150
SILENCING = {"kill", "restart", "pause", "stop", "upgrade", "roll back", "flip marker", "flip small files", "flip log", "empty disk",
             "old disk", "delete the folder", "remove", "drain", "hang the disk"}
DESTRUCTIVE = {"flip log", "empty disk", "old disk", "delete the folder", "remove", "drain", "flip replicas", "fill the disk"}
GENERAL_PROMISES = re.compile(r"BROKEN (?!Available|Deaths|Ends at \d+: it did not end in time)(\w+) at (\d+): (.*)")
JOB_ID = re.compile(r"\b[0-9a-f]{16}\b")
ALARMING_LOG_LINES = re.compile("panicked|worker crashed|it crashed")


def read(paths):
    return sorted((json.loads(line) for path in paths for line in path.read_text().splitlines()), key=lambda it: it.get("at", 0))


def ticks(began, ended):
    return range(int(began / TICK_S), int(ended / TICK_S) + 1)


def pattern_of(message):
    lines = [line for line in message.splitlines() if "rror" in line] or message.splitlines() or [""]
    return re.sub(r"[0-9a-f]{16}|\d+", "N", lines[0])[:170]


class Checker:
    def __init__(self, layout, folders):
        self.layout = layout
        self.files = [path for folder in folders for path in folder.rglob("*")]
        self.events = collections.defaultdict(list)
        for event in read(path for path in self.files if path.suffix == ".jsonl" and not path.name.startswith("history")):
            self.events[event["what"]].append(event)
        self.counts = collections.Counter()
        self.worst = collections.Counter()
        self.excused = collections.defaultdict(list)
        self.violations = collections.defaultdict(list)
        # These hold, for each tick, the workers that could not take part, and those whose replicas could not be relied on.
        self.silent = collections.defaultdict(set)
        self.impaired = collections.defaultdict(set)
        self.network_faults = set()
        self.hostile_jobs = set()

    def violation(self, promise, summary, at, details=""):
        self.violations[f"{promise}: {summary}"].append(f"at {at:.1f} {str(details)[:700]}")

    def measure(self, name, value):
        self.worst[name] = max(self.worst[name], value)

    def mark(self, workers, began, ended, is_silent=True):
        for tick in ticks(began, ended + RECOVERY_S):
            self.impaired[tick].update(workers)
            self.silent[tick].update(workers if is_silent else [])

    def on(self, host):
        return [it for it in self.layout.addresses if host_of(it) == host]

    def read_faults(self):
        for fault in self.events["fault"]:
            ends = [it["at"] for it in self.events["healed"] if it["worker"] == fault["worker"] and it["at"] >= fault["at"]][:1]
            boots = [it["at"] for it in self.events["booted"] if it["host"] == host_of(fault["worker"]) and it["at"] > fault["at"]][:1]
            fault["until"] = min(ends + boots, default=fault["at"])
            kind = fault["kind"]
            self.counts[f"fault: {kind}" + " (the leader)" * fault["on_leader"]] += 1
            workers = self.on(host_of(fault["worker"])) if kind in ("fill the disk", "hang the disk") else [fault["worker"]]
            if kind in SILENCING | DESTRUCTIVE:
                self.mark(workers, fault["at"], fault["until"] + CATCH_UP_S * (kind in DESTRUCTIVE), kind != "flip replicas")
        for event in self.events["exited"]:
            self.mark([event["worker"]], event["at"] - 1, event["at"] + CATCH_UP_S)
        self.read_machine_faults()

    def read_machine_faults(self):
        cuts = []
        for host in self.layout.hosts:
            life = sorted((it["at"], it["what"]) for it in self.events["booted"] + self.events["shut down"] if it["host"] == host)
            for (_, before), (at, what) in zip([(0, "shut down"), *life], life):
                self.mark(self.on(host), at - 1, at + 8)
                cuts += [at] * (what == before == "booted")
        cuts.sort()
        self.counts["fault: power cut"] = sum(at - before > 1.5 for before, at in zip([0, *cuts], cuts))
        self.counts["machines that lost power"] = len(cuts)
        broken = collections.defaultdict(set)
        partitioned = set()
        for silence in self.events["silence"]:
            span = ticks(silence["began"], silence["at"])
            self.network_faults.update(ticks(silence["began"], silence["at"] + RECOVERY_S))
            if not any(it["host"] == silence["peer"] and silence["began"] < it["at"] < silence["at"] + 1 for it in self.events["booted"]):
                partitioned.update(span[1:-1])
            for tick in span:
                broken[tick, silence["host"]].add(silence["peer"])
                broken[tick, silence["peer"]].add(silence["host"])
        self.counts["fault: partition"] = sum(tick - 1 not in partitioned for tick in partitioned)
        for (tick, host), peers in broken.items():
            if len(peers) >= len(self.layout.hosts) // 2:
                self.mark(self.on(host), tick * TICK_S, tick * TICK_S)

    def lacks_majority(self, began, ended):
        return any(len(self.silent[tick]) * 2 >= len(self.layout.addresses) for tick in ticks(began, ended))

    def could_lack_replicas(self, began, ended):
        return any(len(set(map(host_of, self.impaired[tick]))) >= REPLICAS for tick in ticks(began, ended))

    def check_failure(self, client, code, began, ended, message, details):
        summary = f"{client} gave {code}: {pattern_of(message) if code != 'hung' else ''}"
        if code not in (1, 2, 3, 4):
            self.violation("Ends", summary, ended, details)
        elif code != 2 and self.lacks_majority(began, ended):
            self.excused[f"no majority: {summary}"].append(ended)
        elif code in (1, 3) and "replica" in message and self.could_lack_replicas(began, ended):
            self.excused[f"three machines impaired: {summary}"].append(ended)
        else:
            self.violation("Available", summary, ended, details)

    def measure_call(self, client, code, began, ended):
        """Reports late calls, and measures how long they went on once no fault was in force."""
        self.measure(f"seconds of a call: {client}", ended - began)
        if ended - began > LATE_S:
            self.violation("Ends", f"a call took over {LATE_S} s: {client}, {code}", ended, f"{ended - began:.0f} s")
            faulty = [tick * TICK_S for tick in ticks(began, ended) if self.impaired[tick] or tick in self.network_faults]
            self.measure(f"seconds of a late call after its last fault: {client}", ended - max(faulty, default=began))

    def check_calls(self):
        for call in self.events["call"]:
            client, code = call["client"], call["code"]
            self.counts[f"calls: {client}, {code}"] += 1
            self.measure_call(client, code, call["began"], call["at"])
            if client == "mistakes" and code == 0:
                self.violation("Mistakes", f"{call['mistake']} was accepted", call["at"], call)
            elif client == "hostile" and code in (1, 2, 3):
                self.excused[f"hostile query {call['query']} gave {code}: {pattern_of(call['message'])}"].append(call["at"])
            elif code not in (0, "killed", *call.get("refusals", [])):
                details = f"query {call.get('query')}: {call['message'][-500:]!r}"
                self.check_failure(client, code, call["began"], call["at"], call["message"], details)
        for answer in self.events["answer"]:
            self.counts["answers compared: queries"] += 1
            if answer["got"] != answer["expected"]:
                self.violation("Exact", f"query {answer['query']} by {answer['client']}", answer["at"], answer)
        for job in self.events["job"]:
            self.counts["jobs that recomputed tasks"] += job["redone"] > 0
            self.counts["jobs that split tasks"] += job["split"] > 0
        for event in self.events["unreadable"]:
            self.violation("Saved", f"{event['target']} was unreadable after the faults", event["at"])
        for event in self.events["settled"]:
            if not event["is_whole"]:
                self.violation("Available", "not every worker came back", event["at"])

    def check_general_workload(self):
        """Judges the availability of `tidewater-audit clients` again, since its own checker knows of no faults."""
        for history in (path for path in self.files if path.match("history-*.jsonl")):
            report = history.with_suffix(".txt").read_text()
            if not (compared := re.search(r"(\d+)  answers compared", report)):
                self.violation("Audit", "the general workload did not finish", 0, report[-600:])
            self.counts["answers compared: general workload"] += int(compared[1]) if compared else 0
            for promise, at, what in GENERAL_PROMISES.findall(report):
                self.violation(promise, pattern_of(what)[:60], int(at) / 1000, what)
            first_calls = {}
            for call in (it["call"] for it in read([history]) if "call" in it and it["call"]["operation"] != "status"):
                [(name, operation)] = call["operation"].items()
                code = call["exit"]["code"] if isinstance(call["exit"], dict) else call["exit"]
                request = operation.get("request") or operation.get("write_id", {}).get("request") or -call["began"]
                began = first_calls.setdefault(request, call["began"]) if code == 1 else call["began"]
                first_calls.setdefault(request, call["began"])
                self.counts[f"calls: general workload, {code}"] += 1
                self.measure_call("general workload", code, call["began"] / 1000, call["ended"] / 1000)
                self.hostile_jobs.update(JOB_ID.findall(call["message"]) if name == "hostile" else [])
                is_expected = ((call["job"] or {}).get("cause") == "cancelled" or (code == 2 and name not in ("run", "put"))
                               or (name == "hostile" and (operation["cause"] or "\0") in call["message"]))
                if code not in (0, "killed") and not is_expected:
                    self.check_failure(f"{name} by {call['interface']}", code, began / 1000, call["ended"] / 1000, call["message"], repr(call["message"][-500:]))

    def check_target(self, name, replaces, expected):
        writes = {it["version"]: it for it in self.events["write"] if it["target"] == name}
        tries = collections.defaultdict(list)
        for call in (it for it in self.events["call"] if it.get("target") == name):
            tries[call["version"]].append(call)
        # This is the earliest time at which each version was known to be committed.
        known = {version: min(ends) for version, calls in tries.items() if (ends := [it["at"] for it in calls if it["code"] == 0])}
        self.counts[f"confirmed writes: {name.split('-')[0]}"] += len(known)
        for event in (it for it in self.events["read"] if it["target"] == name):
            self.counts["answers compared: " + ("recovered tables" if event.get("is_recovered") else "tables")] += 1
            seen = {(version, day) for version, day, *_ in event["rows"]}
            versions = {version for version, _ in seen}
            if any(totals != expected[str(day)] or day not in writes.get(version, {}).get("days", []) for version, day, *totals in event["rows"]):
                self.violation("Exact", f"{name} has wrong or repeated rows", event["at"], event)
                continue
            required = versions | {version for version, at in known.items() if at < event["began"]}
            due = {(version, day) for version in required for day in writes[version]["days"]}
            if replaces:
                due = {max(it for it in due if it[1] == day) for _, day in due}
            if due != seen:
                self.violation("Saved", f"{name} lacks a committed write", event["at"], f"missing {due - seen}, extra {seen - due}")
            for version in versions:
                known[version] = min(known.get(version, event["at"]), event["at"])
                if tries[version] and all(it["code"] in (1, 2, 3) for it in tries[version]):
                    self.violation("At most once", f"{name} has a write that was said to have failed", event["at"], tries[version][-1])

    def check_workers(self):
        for sample in self.events["memory"]:
            self.measure("MiB of a worker with its descendants", sample["mib"])
            if sample["mib"] > self.layout.memory_mib:
                self.violation("Bounded", sample["worker"], sample["at"], sample["mib"])
        for event in self.events["stopped"]:
            self.measure("seconds to stop", event["seconds"])
            if event["seconds"] > event["grace"] + 1 + SLACK_S or event["code"] not in (0, -15):
                self.violation("Ends", "a worker did not stop as promised", event["at"], event)
        for event in (it for it in self.events["exited"] if it["code"] != 0 or "has been drained" not in it["log"]):
            self.violation("Available", f"a worker exited with {event['code']}: {pattern_of(event['log'].strip().splitlines()[-1])}", event["at"], event)
        for event in self.events["started twice"]:
            self.counts["second workers on one folder"] += 1
            if event["code"] not in (1, 2):
                self.violation("Mistakes", "a second worker ran on one folder", event["at"], event)
        self.counts["floods of garbage"] = len(self.events["sent garbage"])
        for log in (path for path in self.files if path.suffix == ".log"):
            for line in log.read_text(errors="replace").splitlines():
                self.counts["log lines about a checksum or corruption"] += bool(re.search("checksum|corrupt|damaged", line))
                if ALARMING_LOG_LINES.search(line) and not self.hostile_jobs.intersection(JOB_ID.findall(line)):
                    self.violation("Available", f"logged {pattern_of(line.split(' ', 1)[-1])}", 0, f"{log.name}: {line}")

    def check_deaths(self):
        statuses = [it for it in self.events["status"] if it["code"] == 0]
        for status in statuses:
            span = ticks(status["began"] - DEATH_BOUND_S, status["at"])
            is_quiet = not any(tick in self.network_faults or set(status["leader"]) & self.silent[tick] for tick in span)
            for worker in status["down"] if is_quiet else []:
                if not any(worker in self.impaired[tick] for tick in span):
                    self.violation("Deaths", "a worker with no fault was shown as down", status["at"], worker)
        for fault in (it for it in self.events["fault"] if it["kind"] in ("kill", "pause")):
            alive = [it["began"] for it in statuses if fault["at"] < it["began"] and it["at"] < fault["until"] and fault["worker"] not in it["down"]]
            seconds = max(alive, default=0) - fault["at"]
            self.measure("seconds for which a silent worker was not down", seconds)
            if seconds > DEATH_BOUND_S:
                self.violation("Deaths", "a silent worker was declared dead late", fault["at"], f"{fault['worker']}, {seconds:.1f} s")
        for fault in (it for it in self.events["fault"] if it["kind"] == "slow processor" and it["until"] - it["at"] > 15):
            during = [it for it in statuses if fault["at"] < it["at"] < fault["until"]]
            marked = [it["at"] - fault["at"] for it in during if fault["worker"] in it["slow"]]
            replaced = [it["at"] - fault["at"] for it in during if it["leader"] and it["leader"] != [fault["worker"]]]
            who = "leaders" if fault["on_leader"] else "workers"
            self.counts[f"long slowed {who}: " + ("marked slow" if marked else "never marked slow")] += 1
            self.measure(f"seconds to mark slow {who}", min(marked, default=0))
            if fault["on_leader"]:
                self.counts["long slowed leaders: " + ("replaced" if replaced else "never replaced")] += 1
        self.counts["terms of leadership"] = len({it["term"] for it in statuses})

    def check_upgrade(self):
        # An upgrade that was rolled back is not meant to be finalized.
        rolled_back = max((it["at"] for it in self.events["fault"] if it["kind"] == "roll back"), default=0)
        upgrades = [it["at"] for it in self.events["fault"] if it["kind"] == "upgrade" and it["at"] > rolled_back]
        formats = [it for it in self.events["format"] if it["version"]]
        raised = [it["at"] for it in formats if it["version"] > formats[0]["version"]]
        self.counts["upgrades finalized"] = len(raised[:1])
        if upgrades and not (raised and raised[0] > max(upgrades)):
            self.violation("Upgrade", "it was finalized too early, or never", max(upgrades), raised[:1])

    def check(self):
        self.read_faults()
        self.check_calls()
        self.check_general_workload()
        for name, target in {it["target"]: it for it in self.events["target"]}.items():
            self.check_target(name, target["replaces"], target["expected"])
        self.check_workers()
        self.check_deaths()
        self.check_upgrade()

    def print(self, examples):
        self.counts["faults in all"] = sum(count for name, count in self.counts.items() if name.startswith("fault:"))
        for name, count in sorted(self.counts.items()):
            print(f"{count:8}  {name}")
        for name, value in sorted(self.worst.items()):
            print(f"{value:8.1f}  at worst, {name}")
        for summary, times in sorted(self.excused.items()):
            print(f"{len(times):8}  excused, first at {times[0]:.0f}, {summary}")
        for summary, cases in sorted(self.violations.items()):
            print(f"{len(cases):8}  BROKEN {summary}", *cases[:examples], sep="\n" + " " * 12)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layout", type=Layout)
    parser.add_argument("folders", type=Path, nargs="+", help="the records of every machine and of the clients")
    parser.add_argument("--examples", type=int, default=2, help="the number of cases to print of each violation")
    options = parser.parse_args()
    checker = Checker(options.layout, options.folders)
    checker.check()
    checker.print(options.examples)
    return 1 if checker.violations else 0


if __name__ == "__main__":
    sys.exit(main())
