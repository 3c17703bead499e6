"""Tables that clients change with UPDATE, DELETE and MERGE, and the model that says what they may then hold.

Each table has a few *accounts*, which are rows of a key `k` and a value `v`. The changes do not commute, and none gives the same
values if it runs twice. So a read shows whether the changes took effect once each, one after another, in an order that respects real time.
"""

import collections
import math
from collections.abc import Iterator
from typing import Any

Call = dict[str, Any]
State = frozenset[tuple[int, int]]

TABLES = ["accounts", "delta_accounts"]
KEYS = 12
MODULUS = 1_000_003
# No change matches the rows after the accounts, but every change must copy those that share its files. They are read as one sum.
ROWS = 20_000
CREATE = f"CREATE TABLE {{table}} AS SELECT i AS k, i AS v FROM range({ROWS}) AS numbers(i)"
READ = f"SELECT least(k, {KEYS}), sum(v) FROM {{table}} GROUP BY 1"
FIRST: State = frozenset([*((k, k) for k in range(KEYS)), (KEYS, sum(range(KEYS, ROWS)))])
IS_ACCOUNT = f"k >= 0 AND k < {KEYS}"
CHANGES = {
    "update": f"UPDATE {{table}} SET v = (v * 31 + {{tag}}) % {MODULUS} WHERE {IS_ACCOUNT} AND (k = 0 OR k % 3 = {{key}} % 3)",
    "total": f"UPDATE {{table}} SET v = ((SELECT sum(v) FROM {{table}} WHERE {IS_ACCOUNT}) + {{tag}}) % {MODULUS} WHERE k = {{key}}",
    "delete": "DELETE FROM {table} WHERE k = {key}",
    "merge": f"MERGE INTO {{table}} a USING (SELECT i AS k, i + {{tag}} AS v FROM range({{key}}, {KEYS}) AS numbers(i)) b ON a.k = b.k "
    "WHEN MATCHED AND a.v % 4 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET v = a.v + b.v WHEN NOT MATCHED THEN INSERT *",
    "insert": "INSERT INTO {table} VALUES (-{tag}, {tag})",
    "revise": f"UPDATE {{table}} SET v = (v * 31 + {{tag}}) % {MODULUS} WHERE k = {{key}}",
    "retract": "DELETE FROM {table} WHERE k = {key} AND v % 2 = {tag} % 2",
    "optimize": "OPTIMIZE {table}",
}
# A change may overlook the row of a concurrent insert, so these get the key of one that was confirmed.
OF_INSERTS = ["revise", "retract"]


def apply(state: State, change: Call) -> State:
    rows, key, tag = dict(state), change["key"], change["tag"]
    accounts = {k: v for k, v in state if 0 <= k < KEYS}
    match change["change"]:
        case "update":
            rows |= {k: (v * 31 + tag) % MODULUS for k, v in accounts.items() if k == 0 or k % 3 == key % 3}
        case "total" if key in rows:
            rows[key] = (sum(accounts.values()) + tag) % MODULUS
        case "delete":
            rows.pop(key, None)
        case "merge":
            for k in range(key, KEYS):
                if (v := rows.pop(k, None)) is None or v % 4:
                    rows[k] = (v or 0) + k + tag
        case "insert":
            rows[-tag] = tag
        case "revise" if key in rows:
            rows[key] = (rows[key] * 31 + tag) % MODULUS
        case "retract" if key in rows and rows[key] % 2 == tag % 2:
            del rows[key]
    return frozenset(rows.items())


def operations(calls: list[Call]) -> list[Call]:
    """Returns the reads that succeeded, and one operation for all the tries of each change that may have taken effect."""
    found = [{**call, "state": frozenset(map(tuple, call["rows"]))} for call in calls if "rows" in call]
    requests = collections.defaultdict(list)
    for call in calls:
        if "change" in call:
            requests[call["tag"]].append(call)
    for tries in requests.values():
        change = {**tries[0], "start": min(call["start"] for call in tries)}
        last = max(tries, key=lambda call: call["start"])
        if confirmed := [call["end"] for call in tries if call["outcome"] == "ok"]:
            found.append({**change, "end": min(confirmed)})
        elif any(call["outcome"] == "unknown" for call in tries):
            is_settled = last["outcome"] == "nothing" and "disturbed" not in last
            found.append({**change, "optional": True, "end": max(call["end"] for call in tries) if is_settled else math.inf})
    return found


def check(calls: list[Call]) -> Iterator[tuple[Call, bool]]:
    """Takes the calls to one table, and yields each read with whether some order explains it. It stops at the first that none does.

    A configuration is a state, and the running operations that have taken effect.
    """
    found = operations(calls)
    edges = sorted((it[edge], edge == "end", index) for index, it in enumerate(found) for edge in ("start", "end"))
    running: set[int] = set()
    configurations: set[tuple[State, frozenset[int]]] = {(FIRST, frozenset())}
    for _, is_end, index in edges:
        if not is_end:
            running.add(index)
            continue
        reached, stack = set(), list(configurations)
        while stack:
            state, done = stack.pop()
            done |= {other for other in running if found[other].get("state") == state}
            if (state, done) not in reached:
                reached.add((state, done))
                changes = [other for other in running - done if "change" in found[other] and index not in done]
                stack += [(apply(state, found[other]), done | {other}) for other in changes]
        running.remove(index)
        configurations = {(state, done - {index}) for state, done in reached if index in done or "optional" in found[index]}
        if "state" in found[index]:
            yield found[index], bool(configurations)
        if not configurations:
            return
