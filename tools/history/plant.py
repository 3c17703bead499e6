"""Tests the checker, by planting errors in a history."""

import copy

import accounts
import plant_in_episodes
from checker import Checker
from workload import TABLES


def plant(history, is_timed):
    """Plants each error in a copy of the history, and returns whether the checker found them all."""
    before = Checker(history, is_timed)

    def last(events, condition):
        return [event for event in events if event["type"] == "call" and condition(event)][-1]

    def read_of(events, table):
        return last(events, lambda call: call.get("reads") == table and call.get("seen") and not call.get("view"))

    def wrong_answer(events):
        last(events, lambda call: "seen" in call and "query" in call)["seen"][0][1] += "1"

    def insert_counted_twice(events):
        seen = read_of(events, "ledger")["seen"]
        rows, total = seen[-1][1].split(":")
        seen.append(["", f"{2 * int(rows)}:{2 * int(total)}", [seen[-1][2].pop()]])

    def lost_insert(events, table="ledger"):
        read_of(events, table)["seen"][0][2].pop(0)

    def lost_delta_commit(events):
        lost_insert(events, "delta-ledger")

    def stale_read(events, table="totals"):
        write = next(call for call in events if call["type"] == "call" and call.get("table") == table)
        read_of(events, table)["seen"] = [
            [part, digest, [write["tag"]]] for part, digest in before.digests[write["query"]].items()
        ]

    def stale_delta_partitions(events):
        stale_read(events, "delta-days")

    def dropped_table_returns(events):
        stale_read(events, "churn")

    def mixed_versions(events):
        write = next(call for call in events if call.get("table") == "shipments")
        read_of(events, "shipments")["seen"].append(["", before.digests[write["query"]][""], [write["tag"]]])

    def refused_write_is_published(events):
        tag = read_of(events, "ledger")["seen"][0][2][-1]
        events[:] = [
            {**event, "exit": 3, "outcome": "nothing"} if event.get("tag") == tag else event
            for event in events
            if event["type"] != "settled" or event["tag"] != tag
        ]

    def outcome_changes(events):
        events.append(
            {
                **last(events, lambda call: "request" in call and call.get("table") in TABLES and call["outcome"] == "ok"),
                "exit": 1,
                "outcome": "failed",
            }
        )

    def partial_export(events):
        last(events, lambda call: "grew" in call and "query" in call and call["seen"])["seen"].pop()

    def recover_loses_an_insert(events):
        [event for event in events if event["type"] == "recover"][-1]["tables"]["ledger"][0][2].pop(0)

    def failure_without_a_fault(events):
        next(event for event in events if event["type"] == "call" and event.get("table") == "days")["exit"] = 1

    def refused_replacement(events, earlier, rivals, exit=1):
        """Adds a request whose attempt from -8 to -4 s is refused for changed partitions. A call is an exit code, a start and an end."""
        call = {"type": "call", "at": 0, "words": ["run"], "table": "days", "effect": "partitions", "query": "days-23", "tag": 10**6}
        outcomes = {0: {"outcome": "ok"}, -9: {"outcome": "unknown", "disturbed": "SIGKILL"}}
        for n, (code, start, end) in [*((0, it) for it in earlier), *enumerate(rivals, 1)]:
            events.append({**call, "tag": 10**6 + n, "start": start, "end": end, "exit": code, **outcomes[code]})
        outcome = "nothing" if exit == 1 else "unknown"
        events.append({**call, "start": -8, "end": -4, "exit": exit, "outcome": outcome, "message": "has changed since this request began"})

    def first_attempt_is_refused_for_a_change(events):
        refused_replacement(events, [], [(0, -7, -6)])

    def retry_is_refused_without_a_change(events):
        refused_replacement(events, [(-9, -10, -9)], [])

    def retry_is_refused_for_a_write_killed_long_ago(events):
        refused_replacement(events, [(-9, -10, -9)], [(-9, -20, -19), (0, -18, -17)])

    def published_request_is_called_failed(events):
        refused_replacement(events, [(0, -10, -5)], [(0, -7, -6)])

    def request_whose_rows_are_read_is_called_failed(events):
        refused_replacement(events, [(-9, -10, -9)], [(0, -7, -6)])
        seen = [["2", before.digests["days-23"]["2"], [10**6]]]
        events.append({"type": "call", "at": 0, "start": -9, "end": -8, "reads": "days/day=2", "exit": 0, "outcome": "ok", "seen": seen})

    def retry_of_a_confirmed_request_is_refused(events):
        refused_replacement(events, [(0, -10, -9)], [(0, -7, -6)], exit=4)

    def memory_over_the_cap(events):
        events.append({"type": "memory", "at": 1, "worker": 0, "mib": before.cap + 0.1})

    def call_that_hangs(events):
        last(events, lambda call: "words" in call)["end"] += 3600

    def conflict_is_published(events):
        tag = max(tag for _, _, tags in read_of(events, "compacted_ledger")["seen"] for tag in tags)
        events[:] = [
            {**event, "exit": 1, "outcome": "nothing", "message": "changed"} if event.get("tag") == tag else event
            for event in events
        ]

    def compaction_loses_an_insert(events):
        read_of(events, "compacted_ledger")["seen"] = []

    def reused_id_is_accepted(events):
        events.append(
            {"type": "call", "at": 1, "start": 1, "end": 1, "words": ["run"], "reuses": True, "exit": 0, "outcome": "ok"}
        )

    def crash_loop_stalls_a_job(events):
        events.append({"type": "crash-loop", "start": 1, "end": 3600, "alone": 10, "limit": 55})

    def second_cluster(events):
        events.append({"type": "founders", "at": 1, "cluster": "a", "clusters": ["b"]})

    def replicas_share_a_domain(events):
        events.append({"type": "moved-domain", "at": 1, "domains": 1})

    def retry_brings_old_rows_back(events):
        old, new = ([[part, digest, [tag]] for part, digest in sorted(before.digests["days-23"].items())] for tag in (1, 2))
        call = {"at": 1, "start": 1, "end": 1, "exit": 0, "outcome": "ok", "tag": 1, "query": "days-23"}
        events.append({"type": "rerun", **call, "is_first": False, "before": new, "after": old})

    def refused_table_is_listed(events):
        events.append({"type": "full-catalog", "at": 1, "confirmed": ["a"], "listed": ["a", "b"]})

    def hung_mount_holds_up_a_call(events):
        last(events, lambda call: "words" in call and not before.stalled(call["start"], call["end"])).update(
            within=0, promises="4.19"
        )

    def undelivered_result_is_a_success(events):
        states = {"state": "succeeded", "job_state": "succeeded"}
        events.append({"type": "shown", "at": 1, "tag": 1, "query": "entry", **states, "seen": []})

    def secret_is_shown(events):
        events.append({"type": "secrets", "at": 1, "place": "a log", "found": ["a key"]})

    def gateway_ends(events):
        events.append({"type": "hostile", "at": 1, "request": "a planted request", "exit": -6, "mib": 0})

    def last_accounts(events, table="accounts"):
        return last(events, lambda call: call.get("accounts") == table and "rows" in call)

    def late_change(events, table, change, times, exit=0, outcome="ok"):
        """Adds a change after everything else, and then a read in which it has taken effect this many times."""
        read = last_accounts(events, table)
        at, state = read["end"], frozenset(map(tuple, read["rows"]))
        key = min((k for k, _ in state if 0 < k < accounts.KEYS), default=1)
        call = {"type": "call", "at": at, "accounts": table, "change": change, "tag": 10**6, "key": key, "exit": exit, "outcome": outcome}
        for _ in range(times):
            state = accounts.apply(state, call)
        events += [{**call, "start": at + 1, "end": at + 2}, {**read, "start": at + 3, "end": at + 4, "rows": sorted(state)}]

    def lost_update(events):
        late_change(events, "accounts", "update", 0)

    def merge_runs_twice(events):
        late_change(events, "delta_accounts", "merge", 2)

    def failed_delete_is_published(events):
        late_change(events, "accounts", "delete", 1, exit=1, outcome="nothing")

    def changes_are_rolled_back(events):
        last_accounts(events)["rows"] = sorted(accounts.FIRST)

    def delete_after_its_confirmation(events):
        read = last_accounts(events)
        late_change(events, "accounts", "delete", 0)
        events.append({**events[-2], "end": read["end"] + 9})
        events.append({**read, "start": read["end"] + 10, "end": read["end"] + 11, "rows": sorted(accounts.apply(map_of(read), events[-1]))})

    def map_of(read):
        return frozenset(map(tuple, read["rows"]))

    def batch_is_accepted(events):
        last(events, lambda call: call.get("flight") and call.get("exits") == [2]).update(exit=0, outcome="ok")

    def worker_panics(events):
        events.append({"type": "log", "at": 1, "name": "n0", "crashes": ["thread 'main' panicked"]})

    def client_crashes(events):
        last(events, lambda call: "words" in call and "disturbed" not in call)["exit"] = -6

    def save_is_on_one_disk(events):
        first = next(call for call in events if "disks" in call)
        for call in events:
            if call.get("tag") == first["tag"] and "disks" in call:
                call["disks"] = 1

    def runs_are_left(events):
        events.append({"type": "leftovers", "at": 1, "what": "runs", "names": ["n0/runs/1"]})

    def wrong_answer_beside_a_hang(events):
        wrong_answer(events)
        events.remove(last(events, lambda call: call.get("table") == "ledger" and call["outcome"] == "ok"))

    def iceberg_overwrite_runs_twice(events):
        late_change(events, "iceberg_accounts", "overwrite", 2)

    def rename(events, exit, outcome, old_rows, new_rows):
        start = {"type": "call", "at": 1, "names": "planted", "exit": 0, "outcome": "ok"}
        calls = [
            {"change": "create", "tag": 10**6, "name": "a"},
            {"change": "rename", "tag": 10**6 + 1, "name": "a", "other": "b", "exit": exit, "outcome": outcome},
            {"name": "b", "rows": new_rows},
            {"name": "a", "rows": old_rows},
        ]
        events += [{**start, "start": 2 * at, "end": 2 * at + 1, **call} for at, call in enumerate(calls)]

    def rename_keeps_the_old_name(events):
        rename(events, -9, "unknown", [[10**6]], [[10**6]])

    def rename_loses_the_table(events):
        rename(events, 0, "ok", [], [])

    def refused_rename_takes_effect(events):
        rename(events, 2, "nothing", [], [[10**6]])

    def read_only_token_writes(events):
        last(events, lambda call: call.get("promises") == "6.5").update(exit=0, outcome="ok")

    def init_founds_a_second_cluster(events):
        next(event for event in events if event["type"] == "status")["cluster"] = "another"

    def drain(events, code):
        events.append({"type": "drained", "at": 1, "worker": 0, "member": "w999", "exit": code})

    def leave(events, member="w999", code=0, words="this worker has been drained, and has left the cluster"):
        log = f"this worker is a member worker={member} cluster=0\n{words}\n"
        events.append({"type": "died", "at": 2, "worker": 0, "exit": code, "log": log})

    def worker_leaves_unasked(events):
        leave(events)

    def draining_worker_aborts(events):
        drain(events, -6)

    def worker_that_has_left_leaves_again(events):
        drain(events, 0)
        leave(events)

    def killed_drain_ends_twice(events):
        drain(events, -9)
        leave(events)
        leave(events)

    def killed_drain_ends_a_new_member(events):
        drain(events, -9)
        leave(events, member="w1000")

    def killed_drain_ends_with_an_error(events):
        drain(events, -9)
        leave(events, code=1)

    def killed_drain_ends_for_another_reason(events):
        drain(events, -9)
        leave(events, words="stopping")

    errors = [
        (wrong_answer, "1"),
        (insert_counted_twice, "2"),
        (lost_insert, "2.11"),
        (lost_delta_commit, "2.7"),
        (stale_read, "2.6"),
        (stale_delta_partitions, "2.7"),
        (dropped_table_returns, "2.11"),
        (mixed_versions, "2.6"),
        (refused_write_is_published, "5.3"),
        (outcome_changes, "5.1"),
        (partial_export, "2.7"),
        (recover_loses_an_insert, "2.2"),
        (conflict_is_published, "5.3"),
        (compaction_loses_an_insert, "2.11"),
        (reused_id_is_accepted, "5.2"),
        (second_cluster, "2.3"),
        (retry_brings_old_rows_back, "5.1"),
        (undelivered_result_is_a_success, "5.4"),
        (secret_is_shown, "6"),
        (lost_update, "2.11"),
        (merge_runs_twice, "5.1"),
        (failed_delete_is_published, "5.3"),
        (changes_are_rolled_back, "2.6"),
        (read_only_token_writes, "6.5"),
        (init_founds_a_second_cluster, "2.3"),
        (delete_after_its_confirmation, "5.1"),
        (iceberg_overwrite_runs_twice, "5.1"),
        (rename_keeps_the_old_name, "2.6"),
        (rename_loses_the_table, "2.6"),
        (refused_rename_takes_effect, "5.3"),
        (batch_is_accepted, "5.3"),
        (worker_panics, "4.7"),
        (client_crashes, "4.3"),
        (save_is_on_one_disk, "2.1"),
        (runs_are_left, "4.22"),
        (wrong_answer_beside_a_hang, "1"),
        (failure_without_a_fault, "4.1"),
        (first_attempt_is_refused_for_a_change, "4.1"),
        (retry_is_refused_without_a_change, "4.1"),
        (retry_is_refused_for_a_write_killed_long_ago, "4.1"),
        (published_request_is_called_failed, "4.1"),
        (request_whose_rows_are_read_is_called_failed, "4.1"),
        (retry_of_a_confirmed_request_is_refused, "4.1"),
        (memory_over_the_cap, "3"),
        (call_that_hangs, "4"),
        (replicas_share_a_domain, "2.1"),
        (refused_table_is_listed, "2.11"),
        (gateway_ends, "4.10"),
        (worker_leaves_unasked, "4.7"),
        (draining_worker_aborts, "4.7"),
        (worker_that_has_left_leaves_again, "4.7"),
        (killed_drain_ends_twice, "4.7"),
        (killed_drain_ends_a_new_member, "4.7"),
        (killed_drain_ends_with_an_error, "4.7"),
        (killed_drain_ends_for_another_reason, "4.7"),
    ]
    episodes = {event["episode"] for event in before.events["calm"]}
    errors += [error for episode, its in plant_in_episodes.ERRORS.items() if episode in episodes for error in its]
    timed_errors = [(crash_loop_stalls_a_job, "4.14"), (hung_mount_holds_up_a_call, "4.19")]
    is_every_error_found = True
    for error, promise in errors + timed_errors * is_timed:
        error(events := copy.deepcopy(history))
        new = [detail for detail in Checker(events, is_timed).violations[promise] if detail not in before.violations[promise]]
        print(f"{'found ' if new else 'MISSED'} {error.__name__} ({promise}){': ' + new[0][:200] if new else ''}")
        is_every_error_found &= bool(new)
    return is_every_error_found
