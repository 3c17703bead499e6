"""Planted errors for the episodes of `lakes.py` and `shuffles.py`. Each changes what a real run has recorded."""

from collections.abc import Callable

import lakes
from linearizable import Call

History = list[Call]
Error = Callable[[History], None]


def last(events: History, **wanted: object) -> Call:
    """The last event whose fields begin with these values."""
    return [it for it in events if all(key in it and str(it[key]).startswith(str(value)) for key, value in wanted.items())][-1]


def late_change(events: History, table: str, change: str, shown: Callable[[lakes.State, lakes.State], lakes.State], **more: object) -> None:
    """Adds a change after a table's last read, and another read. `shown` gets the states before and after the change."""
    read = last(events, type="call", lake=table, rows="", is_alone=True)
    at, before = read["end"], tuple(row[1] for row in sorted(read["rows"]))
    call = {key: value for key, value in read.items() if key != "rows"} | {"change": change, "tag": 10**6, "day": 1, "state": [7, 8, 9], **more}
    rows = lakes.rows_of(shown(before, lakes.apply(before, call)))
    events += [{**call, "start": at + 1, "end": at + 2}, {**read, "start": at + 3, "end": at + 4, "rows": rows}]


def vacuum_brings_a_version_back(events: History) -> None:
    late_change(events, "delta", "vacuum", lambda *_: lakes.FIRST)


def vacuum_deletes_a_live_file(events: History) -> None:
    (read := last(events, type="call", deleted_by="vacuum", rows="")).update(exit=1, outcome="nothing")
    del read["rows"]


def vacuum_deletes_a_version_within_the_retention(events: History) -> None:
    last(events, type="call", deleted_by="nothing", change="restore").update(exit=2, outcome="nothing")


def vacuum_keeps_erased_rows(events: History) -> None:
    last(events, what="after VACUUM", expected=False)["got"] = True


def vacuum_deletes_a_strangers_file(events: History) -> None:
    last(events, what="missing files", lake="")["names"] = ["planted"]


def restore_does_nothing(events: History) -> None:
    late_change(events, "iceberg", "restore", lambda before, _: before)


def restore_misses_a_partition(events: History) -> None:
    late_change(events, "delta", "restore", lambda before, after: (*after[:-1], before[-1]))


def version_has_other_rows(events: History) -> None:
    last(events, type="call", current_until="", rows="")["rows"] = lakes.rows_of(lakes.FIRST)


def catalog_loses_a_replacement(events: History) -> None:
    late_change(events, "iceberg", "replace", lambda before, _: before)


def catalog_takes_a_refused_replacement(events: History) -> None:
    late_change(events, "delta", "replace", lambda _, after: after, exit=2, outcome="nothing")


def static_overwrite_replaces_every_day(events: History) -> None:
    late_change(events, "delta", "static", lambda _, after: (after[1],) * lakes.DAYS)


def killed_dynamic_overwrite_is_half_done(events: History) -> None:
    late_change(events, "folder", "dynamic", lambda before, after: (after[0], *before[1:]), exit=-9, outcome="unknown", disturbed="SIGKILL")


def overwrite_loses_a_file(events: History) -> None:
    last(events, type="call", lake="folder", rows="")["rows"][0][2:] = [1, 1]


def shuffle_changes_an_answer(events: History, episode: str) -> None:
    ended = last(events, type="calm", episode=episode)["at"]
    last([it for it in events if it.get("at", 0) < ended], what="the answer to")["got"] = "planted"


def compact_shuffle_changes_an_answer(events: History) -> None:
    shuffle_changes_an_answer(events, "compact-shuffle")


def shuffle_is_not_compact(events: History) -> None:
    last(events, what="the shuffle is compact")["got"] = False


def damaged_object_changes_an_answer(events: History) -> None:
    shuffle_changes_an_answer(events, "spill-store")


def store_is_not_used(events: History) -> None:
    last(events, what="runs were saved")["got"] = False


def store_keeps_an_object(events: History) -> None:
    last(events, what="objects in the spill store")["names"] = ["planted"]


def store_loses_a_strangers_object(events: History) -> None:
    last(events, what="missing files", store=True)["names"] = ["planted"]


# For each episode, its errors and a promise that each breaks.
ERRORS: dict[str, list[tuple[Error, str]]] = {
    "lakes": [
        (vacuum_brings_a_version_back, "2.11"),
        (vacuum_deletes_a_live_file, "4.1"),
        (vacuum_deletes_a_version_within_the_retention, "4.1"),
        (vacuum_keeps_erased_rows, "2.4"),
        (vacuum_deletes_a_strangers_file, "2.4"),
        (restore_does_nothing, "2.11"),
        (restore_misses_a_partition, "2.11"),
        (version_has_other_rows, "2.6"),
        (catalog_loses_a_replacement, "2.11"),
        (catalog_takes_a_refused_replacement, "5.3"),
        (static_overwrite_replaces_every_day, "2.11"),
        (killed_dynamic_overwrite_is_half_done, "2.6"),
        (overwrite_loses_a_file, "2.6"),
    ],
    "compact-shuffle": [(compact_shuffle_changes_an_answer, "1.1"), (shuffle_is_not_compact, "1.1")],
    "spill-store": [
        (damaged_object_changes_an_answer, "1.1"),
        (store_is_not_used, "4.6"),
        (store_keeps_an_object, "4.22"),
        (store_loses_a_strangers_object, "2.4"),
    ],
}
