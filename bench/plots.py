#!/usr/bin/env python3
"""Draws nights on many machines, from the lines that `night.py run` prints. Only the standard library is needed.

  bench/plots.py journal/nights.jsonl journal/nights.svg

Each line also says which `plots` it is in, its `series` or `night` there, and how many `workers` it had.
"""

import json
import math
import statistics
import sys
from itertools import groupby
from pathlib import Path

from shapes import FAINT, INK, MARGIN, OLDER, OURS, PEER, WIDTH, document, text, title

PLOT_WIDTH, PLOT_HEIGHT, ROW = 330, 190, 15
ALARM = "#c4401f"


def scatter(left, top, heading, runs, across):
    """Plots seconds against one field on a logarithmic axis, with a dot for each run and a line through the medians."""
    places = sorted({run[across] for run in runs})
    largest = 10 * math.ceil(max(run["seconds"] for run in runs) / 10)

    def x(place):
        return left + 15 + (PLOT_WIDTH - 30) * math.log(place / places[0]) / math.log(places[-1] / places[0])

    def y(seconds):
        return round(top + 30 + PLOT_HEIGHT * (1 - seconds / largest))

    yield title(left - 30, top, heading)
    for seconds in range(0, largest + 1, 10):
        yield f'<path d="M{left} {y(seconds)}h{PLOT_WIDTH}" stroke="{PEER}" stroke-width="0.5"/>'
        yield text(left - 6, y(seconds) + 4, str(seconds), FAINT, 'text-anchor="end"')
    yield from (text(x(place), y(0) + 18, str(place), FAINT, 'text-anchor="middle"') for place in places)
    for colour, series in zip([OURS, FAINT], dict.fromkeys(run["series"] for run in runs)):
        own = sorted((run[across], run["seconds"]) for run in runs if run["series"] == series)
        medians = [(at, statistics.median(s for _, s in same)) for at, same in groupby(own, lambda run: run[0])]
        points = " ".join(f"{x(at):.0f},{y(seconds)}" for at, seconds in medians)
        yield f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/>'
        yield from (f'<circle cx="{x(at):.0f}" cy="{y(s)}" r="3" fill="{colour}"/>' for at, s in own)
        yield text(x(medians[-1][0]), y(medians[-1][1]) + 22, series, colour, 'text-anchor="end"')


def timelines(top, runs):
    """Draws each stage from the start of its first task to the end of its last, including recomputed tasks."""
    left, scale = 250, 520 / max(run["seconds"] for run in runs)
    yield title(MARGIN, top, "A clean night and a bad one, on 100 machines")
    top += 28
    for run in runs:
        yield text(MARGIN, top + 11, run["night"], INK)
        first = top
        for name, (start, end) in run["stages"].items():
            yield text(left - 8, top + 11, name, FAINT, 'text-anchor="end"')
            box = f'x="{left + start * scale:.0f}" y="{top + 2}" width="{(end - start) * scale:.0f}" height="11"'
            yield f'<rect {box} fill="{OLDER if "merge" in name else OURS}"/>'
            top += ROW
        yield text(left + end * scale + 6, top - 4, f"{run['seconds']:.1f} s", INK)
        if lost_at := run.get("lost_at_s"):
            yield f'<path d="M{left + lost_at * scale:.0f} {first - 3}V{top + 3}" stroke="{ALARM}" stroke-width="2"/>'
            yield text(left + lost_at * scale, first - 6, "a machine is lost", ALARM, 'text-anchor="middle"')
        top += 22


def main(source, target):
    runs = [json.loads(line) for line in Path(source).read_text().splitlines()]
    workers, fan_in, nights = ([run for run in runs if plot in run["plots"]] for plot in ["workers", "fan-in", "timeline"])
    top = MARGIN + PLOT_HEIGHT + 80
    shapes = [
        *scatter(MARGIN + 30, MARGIN, "Seconds against machines, 48M rows each", workers, "workers"),
        *scatter(WIDTH // 2 + 50, MARGIN, "Seconds against fan-in, on 61 machines", fan_in, "fan_in"),
        *timelines(top, nights),
    ]
    Path(target).write_text(document(shapes, top + 28 + sum(22 + ROW * len(run["stages"]) for run in nights)))


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) == 3 else sys.exit(__doc__)
