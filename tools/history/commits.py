"""An episode that kills a client, or loses a reply to it, at each step of a statement in turn. `step_fault.c` defines a step."""

import functools
import itertools
from collections.abc import Callable
from typing import Any

import accounts
import names
from client import Client
from lab import STEP_FAULTS
from linearizable import Call
from scenarios import pause_clients

# A table is left after this many steps, because each change without a request id may stay unknown, which lengthens the search.
STEPS_PER_TABLE = 8
# Statements differ in length, so a sweep ends only when this many in a row were over before their fault.
MAX_MISSES = 4


def sweep(attempt: Callable[[int], Call]) -> int:
    """Returns how many faults were injected."""
    hits: list[bool] = []
    while len(hits) < MAX_MISSES or any(hits[-MAX_MISSES:]):
        hits.append("disturbed" in attempt(len(hits) + 1))
    return sum(hits)


def change_accounts(client: Any, kind: str, fault: str) -> int:
    """Half of the changes have a request id, and their retry must then succeed."""
    lab, tables = client.lab, []
    changes = itertools.cycle(client.random.sample(choices := [*accounts.CHANGES, *accounts.ALONE], len(choices)))

    def attempt(step: int) -> Call:
        if step % STEPS_PER_TABLE == 1:
            tables.append(f"{kind}_{next(lab.serials)}")
            client.call({}, "run", *client.on_accounts(accounts.CREATE, tables[-1]))
        fields, words = client.new_change(tables[-1], next(changes))
        if has_id := fields["change"] != "staged" and client.random.random() < 0.5:
            words += ["--request-id", f"request-{fields['tag']}"]
        result: Call = client.call(fields, "run", *words, fault=(fault, step))
        client.read_accounts(tables[-1])
        if has_id:
            client.call(fields, "run", *words)
            client.read_accounts(tables[-1])
        return result

    return sweep(attempt)


def change_names(client: Any, fault: str) -> int:
    """Each statement meets the fault at each step, on names of its own."""

    def attempt(kind: str, change: str, step: int) -> Call:
        group = f"names{next(client.lab.serials)}"
        name, other = names.NAMES[kind]
        if change != "create":
            client.send_name_change(group, kind, "create", name, other)
        result: Call = client.send_name_change(group, kind, change, name, other, fault=(fault, step))
        for letter in names.NAMES[kind]:
            client.read_name(group, letter)
        return result

    statements = [("TABLE", "rename"), ("TABLE", "drop"), ("VIEW", "replace"), ("VIEW", "rename")]
    return sum(sweep(functools.partial(attempt, kind, change)) for kind, change in statements)


def commit_steps(nemesis: Any, _client: Any) -> None:
    lab = nemesis.lab

    def run(what: str, fault: str) -> None:
        client = Client(lab, nemesis.reference, f"{what}-{fault}-{next(lab.serials)}", is_rough=False)
        count = change_names(client, fault) if what == "names" else change_accounts(client, what, fault)
        lab.observe("5.3", f"at least five steps of {what} met a fault ({fault}, {count} did)", count >= 5, True)

    pause_clients(nemesis)
    for thread in [lab.thread(run, what, fault) for what in [*accounts.TABLES, "names"] for fault in STEP_FAULTS]:
        thread.join()


EPISODES = {"commit-steps": commit_steps}
