"""Checks a history against the promises, by their numbers in docs/reference/promises.md. It sees nothing but the history.

A check is *timed* if it has a bound of a few seconds, which a busy machine could miss.
"""

import collections
import itertools
import json
import math
import re
import signal
from pathlib import Path

import accounts
import lakes
import linearizable
import names
from lab import CALM_LIMIT_S, GRACE_S, RECOVERY_LIMITS_S
from nemesis import LASTING
from workload import COMPOUND, REPLACED_UNDER_INSERTS, TABLES

# This allows for three queries, and only one runs while it is measured.
GATEWAY_MIB = 150
# A history with fewer of these proves nothing. The short run has about four times as many.
MIN_CALLS = {"answers": 40, "writes": 40, "changes": 6, "reads of changes": 6}


def load(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines(keepends=True) if line.endswith("\n")]


def shortfalls(history):
    """Names the kinds of call of which too few have succeeded since the set-up."""
    since = itertools.dropwhile(lambda event: event["type"] != "begun", history)
    calls = [event for event in since if event["type"] == "call" and event["outcome"] == "ok"]
    fields = {"answers": "seen", "writes": "effect"}
    if history[0].get("has_accounts"):
        fields |= {"changes": "change", "reads of changes": "rows"}
    counts = {kind: sum(field in call for call in calls) for kind, field in fields.items()}
    return [f"only {count} {kind}, of {MIN_CALLS[kind]}" for kind, count in counts.items() if count < MIN_CALLS[kind]]


def brief(call):
    words = " ".join(call.get("words", [call.get("reads", "")]))
    words = re.sub(r"--cluster \S+", "", re.sub(r"AS tag,.*?FROM", "AS tag, ... FROM", words))
    notes = (f" ({call['release']} client)" if "release" in call else "") + (
        f" ({call['disturbed']})" if "disturbed" in call else ""
    )
    return f"{call['start']:.1f}-{call.get('end', call['at']):.1f} s: `{words[:130].strip()}` exit {call.get('exit')}{notes} {complaint(call)}".strip()


def complaint(call):
    message = call.get("message", "")
    return " ".join(message[max(message.find("error: "), 0) :].split())[:330]


def pairs(seen):
    return frozenset((part, tag) for part, _, tags in seen for tag in tags)


class Checker:
    def __init__(self, history, is_timed=True):
        self.is_timed, self.ignored = is_timed, []
        self.events = collections.defaultdict(list)
        for event in history:
            self.events[event["type"]].append(event)
        self.size, self.digests = self.events["setup"][0]["workers"], self.events["setup"][0]["digests"]
        ended = {call.get("serial") for call in self.events["call"]}
        # A call that never ended may have taken effect.
        unknown = {"end": history[-1]["at"], "exit": None, "outcome": "unknown", "disturbed": "unfinished"}
        unfinished = [{**sent, "start": sent["at"], **unknown} for sent in self.events["sent"] if sent["serial"] not in ended]
        self.calls, self.faults = self.events["call"] + unfinished, self.events["fault"]
        self.minority, self.cap = (self.size - 1) // 2, self.events["setup"][0].get("cap", 64)
        self.checks, self.violations, self.excused = collections.Counter(), collections.defaultdict(list), collections.Counter()
        self.writes = self.gather_writes()
        for check in (
            self.check_answers,
            self.check_tables,
            self.check_accounts,
            self.check_requests,
            self.check_failures,
            self.check_liveness,
            self.check_recoveries,
            self.check_processes,
            self.check_scenarios,
            self.check_reruns,
            self.check_privacy,
        ):
            check()

    def judge(self, promises, holds, detail):
        for promise in set(promises.split()):
            self.checks[promise] += 1
            if not holds:
                self.violations[promise].append(detail() if callable(detail) else detail)

    def judge_timed(self, promises, holds, detail):
        if self.is_timed:
            self.judge(promises, holds, detail)
        elif promises and not holds:
            self.ignored.append(detail() if callable(detail) else detail)

    def during(self, start, end, *kinds):
        return [
            fault
            for fault in self.faults
            if fault["start"] <= end and fault["end"] >= start and (not kinds or fault["kind"] in kinds)
        ]

    def most_impaired(self, start, end, ignoring=()):
        faults = [fault for fault in self.during(start, end) if fault["impairs"] and fault["kind"] not in ignoring]
        return max(
            (
                len({n for fault in faults if fault["start"] <= moment <= fault["end"] for n in fault["workers"]})
                for moment in (max(fault["start"], start) for fault in faults)
            ),
            default=0,
        )

    def stalled(self, start, end):
        return sum(
            min(end, stall["end"]) - max(start, stall["start"])
            for stall in self.events["stall"]
            if stall["start"] < end and stall["end"] > start
        )

    def gather_writes(self):
        """Joins the calls of each request into one write, which is "ok", "failed" or "unknown"."""
        groups, settled = collections.defaultdict(list), {event["tag"]: event for event in self.events["settled"]}
        for call in self.calls:
            if "effect" in call:
                groups[call["tag"]].append(call)
        writes = {}
        for tag, calls in groups.items():
            outcomes, state = {call["outcome"] for call in calls}, settled.get(tag, {}).get("state")
            write = writes[tag] = {
                **calls[0],
                "calls": calls,
                "settled": state,
                "start": min(call["start"] for call in calls),
                "end": math.inf,
            }
            if "ok" in outcomes:
                write.update(outcome="ok", end=min(call["end"] for call in calls if call["outcome"] == "ok"))
            elif state == "succeeded":
                write.update(outcome="ok", end=settled[tag]["at"])
            else:
                write["outcome"] = "failed" if outcomes == {"nothing"} or "failed" in outcomes or state == "failed" else "unknown"
        return writes

    def expected(self, query, view=None):
        return self.digests[f"{view}/{query}" if view else query]

    def wrong_rows(self, table, seen, view=None):
        """Says what is wrong with the rows that were read from a table, if anything is."""
        for part, digest, tags in seen:
            for tag in tags:
                write = self.writes.get(tag)
                if not write or write["table"] != table.split("/")[0]:
                    return f"rows with the tag {tag}, which nobody wrote there ({digest})"
                if self.expected(write["query"], view).get(part) != digest:
                    return (
                        f"the rows of tag {tag} have the digest {digest}, and not {self.expected(write['query'], view).get(part)}"
                    )

    def check_answers(self):
        for call in self.calls:
            to_folder = "grew" in call
            if "seen" not in call:
                continue
            if "reads" in call:
                wrong = self.wrong_rows(call["reads"], call["seen"], call.get("view")) if call["seen"] else "there are no rows"
            else:
                expected = sorted([part, digest, [call["tag"]]] for part, digest in self.expected(call["query"]).items())
                wrong = call["seen"] != expected and f"got {call['seen']}, and not {expected}"
            is_job = "reads" not in call or call.get("view")
            kinds = {fault["kind"] for fault in self.during(call["start"], call["end"])}
            promises = [
                "1 1.1" if is_job else "2 2.6",
                "2.7" * to_folder,
                "1.8" * call.get("flight", False),
                "1.9" * (call.get("view") in ("join", "twice", "median") or call.get("query") in COMPOUND),
                "1.11" * bool(call.get("view")),
                "1.2" * bool(kinds & {"pause", "isolate", "deaf", "mute", "partial"}),
                "1.3" * bool(kinds & {"flip-runs", "damaged"}),
                "1.4" * bool(is_job and kinds & {"kill", "restart", "reboot"}),
                "1.10" * bool(kinds & {"upgrade", "rollback"}),
            ]
            self.judge(" ".join(promises), not wrong, lambda: f"{brief(call)}: {wrong}")
            if to_folder:
                self.judge("2 2.7", not call["grew"], lambda: f"{brief(call)}: the folder changed after it had appeared")
                self.judge("5.3 2.7", call["outcome"] != "nothing", lambda: f"{brief(call)}: the output is there all the same")

    def check_tables(self):
        reads = collections.defaultdict(list)
        for call in self.calls:
            if "reads" in call and (call["outcome"] == "ok" or call["reads"] == "churn" and call["exit"] == 2):
                reads[call["reads"]].append(
                    {**call, "effect": "read", "state": pairs(call["seen"]) if call["outcome"] == "ok" else None}
                )
        first_seen = {}
        for read in sorted(itertools.chain(*reads.values()), key=lambda read: -read["end"]):
            first_seen.update(dict.fromkeys((tag for _, tag in read["state"] or ()), read["end"]))
        for tag, write in self.writes.items():
            if write["outcome"] == "failed":
                self.judge(
                    "5.3" + " 2.7" * (write["table"] not in TABLES),
                    tag not in first_seen,
                    lambda: f"{brief(write['calls'][-1])}: its rows, with the tag {tag}, were read at {first_seen[tag]} s",
                )
            if write["outcome"] == "ok" and "disks" in (
                call := min(write["calls"], key=lambda call: (call["outcome"] != "ok", call["end"]))
            ):
                holds = call["disks"] >= 2 or self.during(call["start"], call["at"], "damaged")
                self.judge("2 2.1", holds, lambda: f"{brief(call)}: its files are on {call['disks']} machines")
        for table, its_reads in reads.items():
            name, _, day = table.partition("/day=")
            writes = []
            for write in (write for write in self.writes.values() if write["table"] == name):
                rows = frozenset(
                    (part, write["tag"]) for part in self.digests.get(write.get("query"), ()) if not day or part == day
                )
                seen_at = (
                    min((read["end"] for read in its_reads if rows & read["state"]), default=math.inf)
                    if day
                    else first_seen.get(write["tag"], math.inf)
                )
                if rows or write["effect"] == "drop":
                    writes.append(
                        {**write, "rows": rows, "confirmed": write["end"], "end": max(write["start"], min(write["end"], seen_at))}
                    )
            promises = "2 2.1 2.5 2.6 2.8 2.11 5.1" if name in TABLES else "2.7 5.1"
            (self.check_ledger if name.endswith("ledger") else self.check_register)(table, promises, writes, its_reads)

    def check_ledger(self, table, promises, writes, reads):
        """A table that only grows. Every read must hold a prefix of one order of the inserts, which respects real time."""
        writes = {write["tag"]: write for write in writes}
        previous = frozenset()
        for read in sorted(reads, key=lambda read: len(read["state"])):
            tags = frozenset(tag for _, tag in read["state"] if tag in writes)
            latest = max([read["start"], *(writes[tag]["start"] for tag in tags)])
            missing = sorted(tag for tag, write in writes.items() if write["end"] < latest and tag not in tags)
            early = sorted(tag for tag in tags if writes[tag]["start"] > read["end"])
            self.judge(
                promises,
                not missing and not early and previous <= tags,
                lambda: (
                    f"{table}: {brief(read)} "
                    + (
                        f"has the inserts {early[:5]}, which had not begun"
                        if early
                        else f"lacks the inserts {(missing or sorted(previous - tags))[:5]}, which were confirmed or seen"
                    )
                ),
            )
            previous = previous if missing or early else tags

    def check_register(self, table, promises, writes, reads):
        """Follows every possible order of the calls. A configuration is a state, and the running calls that have taken effect."""
        # A write of unknown outcome that nobody saw matters only if it made the table, or dropped it.
        unseen = [write for write in writes if write["end"] == math.inf and write["outcome"] == "unknown"]
        drops = [write["start"] for write in unseen if write["effect"] == "drop"]
        made = min((write["start"] for write in unseen if write["effect"] in ("create", "replace")), default=math.inf)
        calls = [write for write in writes if write["end"] < math.inf] + reads

        def step(state, call, spare_drops, now):
            """Returns the next state and the number of unseen drops that it needs, or None if the call cannot come next."""
            effect = call["effect"]
            if effect == "create" or effect == "read" and call["state"] is None:
                return (call.get("rows"), int(state is not None)) if state is None or spare_drops else None
            if effect == "read":
                return (state, 0) if state == call["state"] else None
            if effect == "replace":
                return call["rows"], 0
            if effect == "partitions":
                parts = {part for part, _ in call["rows"]}
                return frozenset(pair for pair in state or () if pair[0] not in parts) | call["rows"], 0
            if state is None and made > now:
                return None
            return (None if effect == "drop" else (state or frozenset([("", "unseen")])) | call["rows"]), 0

        running, configurations = set(), {(None, frozenset()): 0}
        for now, is_end, index in sorted(
            (call[edge], edge == "end", index) for index, call in enumerate(calls) for edge in ("start", "end")
        ):
            if not is_end:
                running.add(index)
                continue
            available, reached, stack = sum(start <= now for start in drops), {}, list(configurations.items())
            while stack:
                (state, done), used = stack.pop()
                done |= {other for other in running if calls[other]["effect"] == "read" and calls[other]["state"] == state}
                if reached.get((state, done), math.inf) <= used:
                    continue
                reached[state, done] = used
                for other in running - done if index not in done else ():
                    if result := step(state, calls[other], available - used, now):
                        stack.append(((result[0], done | {other}), used + result[1]))
            running.remove(index)
            survivors = {(state, done - {index}): used for (state, done), used in reached.items() if index in done}
            call = calls[index]
            self.judge(
                promises,
                survivors,
                lambda: (
                    f"{table}: no order explains {brief(call)}, a {call['effect']} of {show(call.get('state', call.get('rows')))}. "
                    f"The table could only be {' or '.join(sorted({show(state) for state, _ in reached})[:4])}"
                ),
            )
            configurations = survivors or {
                **reached,
                **{(call.get("state", call.get("rows")), done): used for (_, done), used in reached.items()},
            }

    def check_accounts(self):
        for field, model in [("accounts", accounts), ("names", names), ("lake", lakes)]:
            for group in {call[field] for call in self.calls if field in call}:
                calls = [call for call in self.calls if call.get(field) == group]
                # A read of a version by its number stands for one at the time when that was the current version.
                calls = [{**call, "start": call["since"], "end": call["current_until"]} if "current_until" in call else call for call in calls]
                for call, is_explained in linearizable.check(calls, model.FIRST, model.apply, model.shows):
                    detail = lambda: f"no order of the changes to {group} explains {brief(call)}: {call.get('rows', '')}"
                    self.judge("2.6 2.11 5.1 5.3", is_explained, detail)

    def check_requests(self):
        for call in self.calls:
            if call.get("reuses") or 0 not in call.get("exits", [0]):
                self.judge(call.get("promises", "5.2"), call["exit"] != 0, lambda: f"{brief(call)}: it should have been refused")
            if call.get("reuses") and "disturbed" not in call and call["exit"] != 4:
                self.judge(
                    "5.2",
                    call["exit"] == 2 or call["exit"] == 1 and self.is_excused(call),
                    lambda: f"{brief(call)}: the request id was another request's",
                )
        for write in self.writes.values():
            calls = write["calls"]
            if "request" not in write:
                continue
            succeeded = write["settled"] == "succeeded" or any(call["outcome"] == "ok" for call in calls)
            failed = write["settled"] == "failed" or any(call["outcome"] == "failed" for call in calls)
            self.judge("5.1", not (succeeded and failed), lambda: f"{brief(calls[-1])}: the job both succeeded and failed")
            if write["table"] in TABLES:
                for call in calls:
                    # A later try may succeed. An interrupted one need not know of an earlier success.
                    if call["outcome"] == "nothing" and succeeded and (len(calls) == 1 or call.get("disturbed") != "SIGINT"):
                        is_retried = (
                            any(other["end"] > call["end"] and other["outcome"] != "nothing" for other in calls)
                            and call["end"] < write["end"]
                        )
                        self.judge(
                            "5.3" + " 5.1" * (len(calls) > 1),
                            is_retried,
                            lambda: f"{brief(call)}: but this request's job succeeded",
                        )

    def is_excused(self, call):
        start = (
            min(other["start"] for other in self.calls if other.get("tag") == call["tag"])
            if call.get("accepted")
            else call["start"]
        )
        impaired = self.most_impaired(start, call["end"])
        if call.get("flight") and self.during(start, call["end"], "gateway"):
            return "the gateway had a fault"
        if impaired > self.minority:
            return "no majority"
        if impaired >= 3 and call["exit"] == 1 and not call.get("needs_no_replica"):
            return "three workers were away, and may have held every replica of a file"
        is_upload = call["exit"] in (1, 4) and call.get("table") in TABLES and "upload" in call.get("message", "")
        if is_upload and (impaired >= 2 or self.during(start, call["end"], "partial")):
            return "an upload, which is not a job, lost two holders of a file"

    def latest_effect(self, write):
        """A killed replacement may be finished as late as by the next write of its folder, which must do that first."""
        left_at = max(call["end"] for call in write["calls"])
        later = (other["end"] for other in self.writes.values() if other["table"] == write["table"] and other["start"] > left_at)
        return min([write["end"], *later])

    def is_superseded(self, call):
        """Whether the call is a retry that 2.7 refuses, since another request may have replaced one of its partitions.

        A request's first attempt compares nothing. Of two attempts that overlap, either may be the retry.
        """
        write = self.writes.get(call.get("tag"))
        if not write or write["effect"] != "partitions" or "has changed since this request began" not in call.get("message", ""):
            return False
        is_retry = any(other is not call and other["start"] < call["end"] for other in write["calls"])
        has_rival = any(
            rival is not write
            and rival["table"] == write["table"]
            and rival["outcome"] != "failed"
            and rival["start"] < call["end"]
            and self.latest_effect(rival) > write["start"]
            and self.expected(rival["query"]).keys() & self.expected(write["query"]).keys()
            for rival in self.writes.values()
        )
        return is_retry and has_rival

    def follows_a_refused_retry(self, call):
        """That refusal also ends the request's other attempts, but not one that finds the receipt of a confirmed request."""
        write = self.writes.get(call.get("tag"))
        if not write or call["exit"] not in (1, 4) or call["start"] > write["end"]:
            return False
        # Exit code 1 says that no attempt has published.
        reads = (read for read in self.calls if "reads" in read and "seen" in read)
        if call["exit"] == 1 and (write["outcome"] == "ok" or any(write["tag"] in tags for read in reads for _, _, tags in read["seen"])):
            return False
        return any(other["start"] < call["end"] and self.is_superseded(other) for other in write["calls"])

    def check_failures(self):
        """While a majority is up, a call may fail only for a reason that its client gave it."""
        upset = {call.get("tag") for call in self.calls if call.get("cancels") or call.get("disturbed") == "SIGINT"} - {None}
        for call in self.calls:
            if "words" not in call:
                continue
            was_ended = "disturbed" in call and call["exit"] in (None, -signal.SIGKILL, -signal.SIGINT, -signal.SIGPIPE)
            self.judge("4.3", was_ended or call["exit"] in range(5), lambda: f"{brief(call)}: the client crashed")
            self.judge("4 4.3", call["end"] - call["start"] < 15 * 60, lambda: f"{brief(call)}: it took over 15 minutes")
            if call.get("accepted") and call["exit"] == 2:
                self.judge("5.1", False, lambda: f"{brief(call)}: the job had been accepted")
            if "within" in call:
                is_on_time = call["end"] - call["start"] < call["within"] + self.stalled(call["start"], call["end"])
                self.judge_timed(call["promises"], is_on_time, lambda: f"{brief(call)}: it was not over in {call['within']} s")
            if "exits" in call:
                # The script gave this call a reason to fail, and says how it may.
                holds = call["exit"] in call["exits"] or "disturbed" in call
                self.judge(call["promises"], holds, lambda: f"{brief(call)}: the exit code must be one of {call['exits']}")
                continue
            for outage in self.during(call["start"], call["start"], "outage"):
                if call.get("impatient") and "disturbed" not in call and outage["silent"] < call["start"] < outage["healed"] - 9:
                    holds = call["exit"] == 4 and call["end"] - call["start"] < 2 + 2 + 3 + self.stalled(
                        call["start"], call["end"]
                    )
                    self.judge_timed(
                        "4.5",
                        holds or call["exit"] != 4 and call["end"] < outage["silent"] + 4,
                        lambda: f"{brief(call)}: there was no majority",
                    )
            if (
                "disturbed" in call
                or call.get("reuses")
                or call.get("tag") in upset
                or call.get("impatient")
                and call["exit"] == 4
            ):
                continue
            # Exit code 4 can mean that a try got no answer, and that its retry met the other write.
            may_conflict = (
                call.get("table") in REPLACED_UNDER_INSERTS and call.get("effect") != "replace" and not call.get("alone")
            )
            is_conflict = may_conflict and re.search("replace|exist|no table|insert|change", call.get("message", ""))
            if is_conflict or (call.get("reads") == "churn" or "names" in call) and call["exit"] == 2:
                continue
            if self.follows_a_refused_retry(call):
                self.excused["another request replaced the partitions before a retry"] += 1
                continue
            if "lake" in call and call["exit"] != 0 and lakes.may_fail(call, self.calls):
                self.excused["another statement deleted old files"] += 1
                continue
            if excuse := call["exit"] not in (0, 2) and self.is_excused(call):
                self.excused[excuse] += 1
                continue
            kinds = {fault["kind"] for fault in self.during(call["start"], call["end"])}
            promises = (
                "4.1"
                + " 1.8" * call.get("flight", False)
                + " 1.10" * bool(kinds & {"upgrade", "rollback", "rolling"})
                + " 4.21" * ("drain" in kinds)
            )
            self.judge(promises, call["exit"] == 0, lambda: f"{brief(call)} [{', '.join(sorted(kinds))}]")
        for fault in self.faults:
            # One worker's lasting fault must not stop the others. It gets 30 s to be found out.
            if fault["kind"] in LASTING and fault["healed"] - fault["start"] > 50:
                jobs = [
                    call
                    for call in self.calls
                    if "job" in call
                    and call["outcome"] == "ok"
                    and fault["start"] + 30 < call["start"]
                    and call["end"] < fault["healed"]
                ]
                self.judge_timed(
                    "4.1",
                    jobs or self.stalled(fault["start"], fault["healed"]) > 10,
                    lambda: (
                        f"{fault['start']:.1f} s: no job ran in the second half of a minute in which worker {fault['workers'][0]} had the fault {fault['kind']}"
                        + " as the leader" * fault["was_leader"]
                    ),
                )
        for event in self.events["bare"]:
            self.judge("4 4.2", event["exit"] == 0, lambda: f"{event['kind']}: {brief(event)}")
        for event in self.events["hang"]:
            self.judge("4 4.3", False, lambda: f"{brief(event)}: it had not ended {CALM_LIMIT_S} s after the last fault")
        for event in self.events["calm"]:
            for what, seconds in event["took"].items():
                promises = {
                    "workers": "4 2.3 2.8" + " 2.5" * (event["episode"] == "power-cut"),
                    "calls": "",
                    "replicas": "2.9",
                }[what]
                self.judge(
                    promises,
                    seconds is not None,
                    f"{event['start']:.1f} s: the {what} were not all back {RECOVERY_LIMITS_S[what]} s after {event['episode']}",
                )
        for event in self.events["drain"]:
            self.judge(
                "4.21", event["done"], f"{event['start']:.1f} s: worker {event['worker']} was not drained in {CALM_LIMIT_S} s"
            )
        for event in self.events["finalize"]:
            self.judge(
                "1.10", not event["early"] or event["exit"] != 0, lambda: f"{brief(event)}: a member still ran the old release"
            )

    def check_liveness(self):
        """Compares `cluster status` with the faults, where its leader had a majority and this machine did not stall."""
        verdicts = {}
        for status in self.events["status"]:
            start, end = status["start"], status["end"]
            recent = [fault for fault in self.during(start - 8, end) if fault["impairs"] and fault["kind"] != "damaged"]
            if any(status["leader"] in fault["workers"] for fault in recent) or self.stalled(start - 8, end) > 1:
                continue
            if self.most_impaired(start - 8, end, ["damaged"]) > self.minority:
                continue
            shown = collections.defaultdict(set)
            for n, _, state, _ in status["states"]:
                shown[n].add(state)
            for fault in recent:
                if fault.get("silent", math.inf) + 5 + self.stalled(fault["start"], end) < start and end < fault["healed"]:
                    for n in fault["workers"]:
                        if verdicts.setdefault((n, fault["start"]), None) is None and shown[n] - {"down"}:
                            verdicts[n, fault["start"]] = (
                                f"{start:.1f} s: worker {n} is {min(shown[n] - {'down'})} after {start - fault['silent']:.1f} s of silence ({fault['kind']})"
                            )
            slow = self.during(start - 8, end, "slow-link")
            for n in set(shown) - {n for fault in recent for n in fault["workers"]}:
                if verdicts.setdefault(key := (n, "alive", start // 20), None) is None and shown[n] == {"down"}:
                    links = "".join(f"; worker {fault['workers'][0]} has {fault['shaper']}" for fault in slow)
                    verdicts[key] = (
                        f"{start:.1f} s: worker {n} is alive and reachable, and leader {status['leader']} shows it as down{links}"
                    )
        for wrong in verdicts.values():
            self.judge_timed("4.4", not wrong, wrong)

    def check_recoveries(self):
        """`recover` must export every save that was confirmed before the cut. It may lack one that was only seen."""
        for event in self.events["recover"]:
            where = f"{event['cut']:.1f} s: recover without machine {event['without']}"
            self.judge("2.2", not event["changed_folders"], f"{where} changed a data folder")
            self.judge(
                "2.2",
                event["exit"] == 0,
                lambda: f"{where}, with {event['quarantines']} old quarantines, exits with {event['exit']}: {complaint(event)}",
            )
            for table in TABLES:
                seen = event["tables"].get(table)
                tags = {tag for _, tag in pairs(seen or [])}
                wrong = self.wrong_rows(table, seen or [])
                confirmed = [write for write in self.writes.values() if write["table"] == table and write["end"] < event["cut"]]
                if not wrong and table.endswith("ledger"):
                    wrong = (
                        lost := sorted(write["tag"] for write in confirmed if write["tag"] not in tags)
                    ) and f"the inserts {lost[:5]} are missing"
                elif not wrong and table not in REPLACED_UNDER_INSERTS:
                    newer = [
                        write["tag"] for write in confirmed if len(tags) != 1 or write["start"] > self.writes[min(tags)]["end"]
                    ]
                    wrong = newer and f"it has the tags {sorted(tags)}, although {newer[-1]} was confirmed later"
                self.judge("2 2.1 2.2", not wrong, f"{where}: {table}: {wrong}")

    def check_processes(self):
        for event in self.events["memory"]:
            self.judge(
                "3 3.1",
                event["mib"] <= event.get("cap", self.cap),
                f"{event['at']:.1f} s: worker {event['worker']} holds {event['mib']} MiB",
            )
        for event in self.events["sigterm"]:
            took = event["end"] - event["start"]
            detail = f"{event['start']:.1f} s: worker {event['worker']} exits with {event['exit']}, {took:.1f} s after SIGTERM"
            self.judge("4.20", event["exit"] == 0, detail)
            self.judge_timed("4.20", took < GRACE_S + 1 + 1 + self.stalled(event["start"], event["end"]), detail)
        for event in self.events["drained"]:
            self.judge(
                "4.7",
                event["exit"] in (0, -signal.SIGKILL),
                f"{event['at']:.1f} s: worker {event['worker']} ended with {event['exit']} while it was drained",
            )
        # A drained member that was killed before it could leave has still been told to. It may do so once, after its restart.
        killed_at = {event["member"]: event["at"] for event in self.events["drained"] if event["exit"] == -signal.SIGKILL}
        for event in self.events["died"]:
            log = event["log"].rpartition("starting address=")[2].rpartition("this worker is a member ")[2]
            left = re.fullmatch(r"worker=(w\d+) .*has been drained, and has left the cluster\n", log, re.S)
            self.judge(
                "4.7",
                event["exit"] == 0 and left and killed_at.pop(left[1], math.inf) < event["at"],
                f"{event['at']:.1f} s: worker {event['worker']} ended by itself with {event['exit']}: {event['log'][-300:]}",
            )
        for event in self.events["log"]:
            self.judge("4.7", not event["crashes"], f"{event['name']}.log: {event['crashes'][:1]}")
        for event in self.events["leftovers"]:
            promises = {"open jobs": "4 4.3", "runs": "4.22", "staging folders": "2.7", "missing files": "2.4"}.get(event["what"])
            promises = promises or event["promises"]
            self.judge(promises, not event["names"], f"at the end there are {event['what']}: {event['names'][:3]}")

    def check_scenarios(self):
        for event in self.events["observation"]:
            detail = f"{event['at']:.1f} s: {event['what']}: {event['got']}, and not {event['expected']}"
            (self.judge_timed if event["timed"] else self.judge)(event["promises"], event["got"] == event["expected"], detail)
        clusters = {status["cluster"] for status in self.events["status"]}
        self.judge("1.7 2.3", len(clusters) <= 1, f"the workers answered for the clusters {sorted(clusters)}")
        for event in self.events["crash-loop"]:
            limit = event["limit"] + self.stalled(event["start"], event["end"])
            self.judge_timed(
                "4.1 4.14",
                event["end"] - event["start"] < limit,
                (
                    f"{event['start']:.1f} s: beside a worker that kept restarting, a job had not ended after {event['limit']:.0f} s. "
                    f"It takes {event['alone']:.0f} s without that worker"
                ),
            )
        for event in self.events["founders"]:
            others = set(event["clusters"]) - {event["cluster"], None}
            self.judge(
                "2.3 2.8",
                not others,
                f"{event['at']:.1f} s: replaced founders made the cluster {sorted(others)} beside {event['cluster']}",
            )
            self.judge("4.21 2.8", None not in event["clusters"], f"{event['at']:.1f} s: a replaced founder did not rejoin")
        for event in self.events["moved-domain"]:
            self.judge(
                "2 2.1",
                event["domains"] >= 2,
                f"{event['at']:.1f} s: after a worker moved, a file's replicas stayed in one failure domain",
            )
        for event in self.events["shown"]:
            # Release 0.2 has no `job_state`, and shows the job's state in place of the statement's.
            if event["job_state"]:
                own = sorted([part, digest, [event["tag"]]] for part, digest in self.expected(event["query"]).items())
                self.judge(
                    "5.4",
                    event["state"] != "succeeded" or event["seen"] == own,
                    f"{event['at']:.1f} s: request {event['tag']} is shown as succeeded, and its folder has {event['seen']}",
                )
        for event in self.events["moved-cluster"]:
            holds = event["exit"] == 0 or all(code in (1, 2) for code in event["workers"])
            self.judge("2.5 4.1", holds, lambda: f"after every worker had moved: {brief(event)}")
        for event in self.events["full-catalog"]:
            self.judge(
                "5.3 2.11",
                event["listed"] == event["confirmed"],
                f"{event['at']:.1f} s: a full catalog lists {event['listed'][-3:]}, and not {event['confirmed'][-3:]}",
            )
        for event in self.events["count"]:
            self.judge(
                event["promises"],
                event["rows"] == event["expected"],
                lambda: f"{brief(event)}: it gave {event['rows']} rows, and not {event['expected']}",
            )
        for event in self.events["start"]:
            self.judge(
                "2.5 4.2",
                event["is_ready"],
                f"{event['at']:.1f} s: worker {event['worker']} did not start while an allowed mount hung",
            )

    def check_reruns(self):
        """Only a request's first attempt may write, and the exit code must say what it did."""
        for event in self.events["rerun"]:
            own = sorted([part, digest, [event["tag"]]] for part, digest in self.expected(event["query"]).items())
            before, after = event["before"], event["after"]
            if not event["is_first"] or event["outcome"] == "nothing":
                allowed = [before]
            else:
                allowed = [own] if event["exit"] == 0 else [own, before]
            self.judge(
                "2.4 5.1 2.7",
                after in allowed,
                lambda: f"{brief(event)}: request {event['tag']} took its folder from {show(pairs(before))} to {show(pairs(after))}",
            )

    def check_privacy(self):
        for event in self.events["secrets"]:
            self.judge("6", not event["found"], f"{event['at']:.1f} s: {event['found']} can be read in {event['place']}")
        for event in self.events["mode"]:
            self.judge(
                "6.1",
                event["after"] & ~event["before"] == 0,
                f"{event['at']:.1f} s: an export changed its folder's mode from {event['before']:o} to {event['after']:o}",
            )
        for event in self.events["hostile"]:
            where = f"{event['at']:.1f} s: after {event['request']}, the gateway"
            self.judge("4.10 6.3", event["exit"] is None, f"{where} ended with {event['exit']}")
            self.judge("4.11", event["mib"] < GATEWAY_MIB, f"{where} had held {event['mib']} MiB")

    def report(self):
        outcomes = collections.Counter(call["outcome"] for call in self.calls)
        kinds = collections.Counter(fault["kind"] for fault in self.faults if fault["kind"] != "damaged")
        print(
            f"\nSeed {self.events['setup'][0]['seed']}, {self.size} workers. {len(self.calls)} calls: {dict(outcomes)}. "
            f"{sum('seen' in call or 'rows' in call for call in self.calls)} answers were compared, and {sum(write['outcome'] == 'ok' for write in self.writes.values())} writes confirmed."
        )
        print(
            f"{kinds.total()} faults: {dict(sorted(kinds.items()))}. Clients disturbed: {sum('disturbed' in call for call in self.calls)}."
        )
        compactions = collections.Counter(
            call["outcome"] for call in self.calls if call.get("rewrites") and call["table"] == "compacted_ledger"
        )
        print(
            f"Episodes: {', '.join(event['episode'] for event in self.events['calm'])}. Marked compactions: {dict(compactions)}."
        )
        for event in self.events["upgraded"]:
            print(
                f"Upgraded at {event['at']:.0f} s, from format version {event['before']} to {event['after']}. "
                f"Calls by release: {dict(collections.Counter(call['release'] for call in self.calls if 'release' in call))}."
            )
        peaks = [event["mib"] for event in self.events["memory"] if event.get("cap", self.cap) == self.cap]
        print(
            f"Peak memory: {max(peaks, default=0)} of {self.cap} MiB. "
            f"Longest call: {max((call['end'] - call['start'] for call in self.calls), default=0):.0f} s. This machine stalled for {self.stalled(0, math.inf):.0f} s, "
            f"and its load was up to {max((event['load'] for event in self.events['calm']), default=0):.0f}. Excused failures: {dict(self.excused)}.\n"
        )
        shown = set()
        for promise in sorted(self.checks, key=lambda name: [int(part) for part in name.split(".")]):
            found = self.violations.get(promise, [])
            print(f"{promise:5} {'BROKEN in ' + str(len(found)) + ' of' if found else 'held in'} {self.checks[promise]} checks")
            # Only the first of the details that differ just in their numbers is printed.
            kinds = {re.sub(r"[0-9a-f]{16}|[\d.]+|`.*`|\[.*\]", "", detail): detail for detail in reversed(found)}
            for detail in list(kinds.values())[::-1][:12]:
                print(f"        {'(as above) ' + detail[:60] if detail in shown else detail}")
                shown.add(detail)
        print("\nA promise that is not listed was not checked.")
        if self.ignored:
            print(f"{len(self.ignored)} timed checks did not hold, and do not count. The first were:", *self.ignored[:5], sep="\n        ")


def show(state):
    return "no table" if state is None else str(sorted(f"{tag}{part and '/' + part}" for part, tag in state))
