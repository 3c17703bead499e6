"""Draws two bar charts in one SVG: the rollup's seconds for each engine, and the other workloads against DuckDB."""

from dataclasses import dataclass

import cases
from figures import Scores, binaries
from shapes import FAINT, INK, MARGIN, OLDER, OURS, PEER, document, text, title

LEFT, PLOT, ROW = 270, 420, 24
PEER_LABELS = {
    cases.SCAN_ONLY: "Scan only: read every column",
    cases.DUCKDB: "DuckDB, all memory",
    cases.DUCKDB_EQUAL: "DuckDB, 512 MiB",
    cases.SPARK: "Spark, tuned",
    cases.CLICKHOUSE: "ClickHouse",
    cases.DATAFUSION: "DataFusion",
}


@dataclass(frozen=True)
class Bar:
    label: str
    length: float | None
    caption: str
    colour: str


def svg(results):
    names = binaries(results)
    scores = Scores(results, names[-1] if names else None)
    panels = [
        ("The rollup on 8 cores, from a cold cache: seconds", rollup_bars(scores, names), {}),
        ("Other workloads: time against DuckDB with all memory", workload_bars(scores), {1: "stretch", 1.5: "required"}),
    ]
    shapes, top = [], MARGIN
    for heading, bars, marks in panels:
        if any(bar.length for bar in bars):
            shapes += panel(top, heading, bars, marks)
            top += (len(bars) + 2) * ROW + MARGIN
    shapes.append(text(MARGIN, top, "Shorter is better. Tidewater's worst run, and each peer's median.", FAINT))
    return document(shapes, top + MARGIN)


def rollup_bars(scores, names):
    bars = []
    for engine in [cases.SCAN_ONLY, *reversed(names), *(peer for peer in cases.PEERS if peer != cases.SCAN_ONLY)]:
        runs = scores.runs(cases.ROLLUP, engine)
        if not runs:
            continue
        is_peer = engine in PEER_LABELS
        label = PEER_LABELS.get(engine) or f"Tidewater{f' ({engine})' if len(names) > 1 else ''}, 8 × 64 MiB"
        colour = PEER if is_peer else OURS if engine == names[-1] else OLDER
        failures = [run.outcome.replace("-", " ") for run in runs if run.failed]
        if len(failures) == len(runs) or (failures and not is_peer):
            bars.append(Bar(label, None, failures[0], colour))
            continue
        seconds = scores.median(cases.ROLLUP, engine) if is_peer else max(run.seconds for run in runs)
        memory = f" in {max(run.peak_mib or 0 for run in runs) / 1024:.1f} GiB"
        bars.append(
            Bar(label, seconds, f"{seconds:.1f} s{memory if is_peer and engine != cases.FLOOR else ''}", colour)
        )
    return bars


def workload_bars(scores):
    bars = []
    for case in cases.WORKLOADS:
        times = scores.against(case, cases.DUCKDB)
        if any(run.failed for run in scores.runs(case)):
            bars.append(Bar(case.title, None, "failed", OURS))
        elif times:
            bars.append(Bar(case.title, times, f"{times:.2f}", OURS))
    return sorted(bars, key=lambda bar: bar.length or float("inf"))


def panel(top, heading, bars, marks):
    scale = PLOT / max([bar.length or 0 for bar in bars] + list(marks))
    first, bottom = top + ROW, top + (len(bars) + 1) * ROW
    yield title(MARGIN, top, heading)
    for value, name in marks.items():
        x = LEFT + value * scale
        yield f'<path d="M{x:.0f} {first}V{bottom}" stroke="{PEER}" stroke-dasharray="3 3"/>'
        yield text(x, bottom + 14, name, FAINT, 'text-anchor="middle"')
    for number, bar in enumerate(bars):
        y, length = first + number * ROW, (bar.length or 0) * scale
        yield text(LEFT - 10, y + 16, bar.label, INK, 'text-anchor="end"')
        yield f'<rect x="{LEFT}" y="{y + 4}" width="{length:.1f}" height="16" fill="{bar.colour}"/>'
        yield text(LEFT + length + 6, y + 16, bar.caption, INK, 'stroke="white" stroke-width="4" paint-order="stroke"')
