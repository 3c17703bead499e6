"""Decides whether the calls to one object could have taken effect one after another, in an order that respects real time."""

import collections
import math
from collections.abc import Callable, Hashable, Iterator
from typing import Any, TypeVar

Call = dict[str, Any]
State = TypeVar("State", bound=Hashable)


def changes(calls: list[Call]) -> Iterator[Call]:
    """Yields one operation for all the tries of each change that may have taken effect."""
    requests = collections.defaultdict(list)
    for call in calls:
        if "change" in call:
            requests[call["tag"]].append(call)
    for tries in requests.values():
        change = {**tries[0], "start": min(call["start"] for call in tries)}
        last = max(tries, key=lambda call: call["start"])
        if confirmed := [call["end"] for call in tries if call["outcome"] == "ok"]:
            yield {**change, "end": min(confirmed)}
        elif any(call["outcome"] == "unknown" for call in tries):
            is_settled = last["outcome"] == "nothing" and "disturbed" not in last
            yield {**change, "optional": True, "end": max(call["end"] for call in tries) if is_settled else math.inf}


def check(
    calls: list[Call], first: State, apply: Callable[[State, Call], State | None], shows: Callable[[State, Call], bool]
) -> Iterator[tuple[Call, bool]]:
    """Yields each read and each confirmed change, with whether some order explains it. It stops at the first that none does.

    A read has `rows`. `apply` returns `None` if the change must fail in that state. A configuration is a state, and the
    running operations that have taken effect.
    """
    found = [call for call in calls if "rows" in call] + list(changes(calls))
    edges = sorted((it[edge], edge == "end", index) for index, it in enumerate(found) for edge in ("start", "end"))
    running: set[int] = set()
    configurations: set[tuple[State, frozenset[int]]] = {(first, frozenset())}
    for at, is_end, index in edges:
        if at == math.inf:
            return
        if not is_end:
            running.add(index)
            continue
        reached, stack = set(), list(configurations)
        while stack:
            state, done = stack.pop()
            done |= {other for other in running if "rows" in found[other] and shows(state, found[other])}
            if (state, done) not in reached:
                reached.add((state, done))
                for other in running - done if index not in done else ():
                    if "change" in found[other] and (after := apply(state, found[other])) is not None:
                        stack.append((after, done | {other}))
        running.remove(index)
        configurations = {(state, done - {index}) for state, done in reached if index in done or "optional" in found[index]}
        yield found[index], bool(configurations)
        if not configurations:
            return
