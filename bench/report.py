"""Formats results as a short summary, and as Markdown for docs/reference/benchmarks.md."""

import cases
from figures import MIN_BALANCE_MIB, Scores, binaries

SECTIONS = [
    ("The rollup", "", Scores.main),
    ("From S3 and to S3", "Time against local files and a local output folder.", Scores.s3),
    ("Other workloads", "Time against DuckDB with all the memory it wants.", Scores.workloads),
    ("Wide files from Spark", "Time against DuckDB with all the memory it wants.", Scores.wide),
    (
        "Balance",
        f"Bytes received, busiest worker against median, where the median is over {MIN_BALANCE_MIB} MiB.",
        Scores.balance,
    ),
    ("One large worker", "Time against 8 workers of 64 MiB on 8 cores.", Scores.large),
    (
        "A bad night",
        "Seconds. Required: 1.15 times a clean night, plus 5 s. Stretch: 1.05 times, plus 3 s."
        " The first run loses the leader.",
        Scores.bad_nights,
    ),
]


def summary(results, chosen):
    """Returns a line for each case, with the seconds of every run of each engine."""
    scores, lines = Scores(results, None), []
    for case in chosen:
        series = {engine: scores.runs(case, engine) for engine in [*binaries(results), *case.peers]}
        cells = [f"{engine} {seconds(runs, '/')}" for engine, runs in series.items() if runs]
        lines += [f"{case.name}: {', '.join(cells)}"] if cells else []
    return "\n".join(lines)


def seconds(runs, separator):
    if len({run.outcome for run in runs}) == 1 and not runs[0].counts:
        return runs[0].outcome
    return separator.join(number(run.seconds) if run.counts else run.outcome for run in runs)


def markdown(results):
    names = binaries(results)
    scores = [Scores(results, name) for name in names]
    blocks = [
        "Each figure takes Tidewater's worst run, and the median run of what it is compared with.",
        "\n".join(f"- {note}" for note in results.notes),
    ]
    if any(run.outcome == "exact-unconfined" for run in results.runs):
        blocks.append("**Some runs had no cgroups, so their page cache did not count against the cap.**")
    for title, caption, section in SECTIONS:
        rows = [figure_row(figures) for figures in zip(*map(section, scores)) if any(map(is_known, figures))]
        if rows:
            blocks += [f"### {title}", caption, table(["", *names, "Required", "Stretch", "Verdict"], rows)]
    blocks += ["### Every run", every_run(results)]
    return "\n\n".join(filter(None, blocks))


def is_known(figure):
    return figure.failed or figure.value is not None


def figure_row(figures):
    judged = figures[-1]
    values = ["failed" if figure.failed else number(figure.value) for figure in figures]
    return [judged.title, *values, number(judged.required, "g"), number(judged.stretch, "g"), judged.verdict()]


def every_run(results):
    header = ["Case", "Engine", "Million rows", "Seed", "Seconds", "CPU seconds", "Peak MiB a worker or peer"]
    header += ["Median MiB received", "Busiest to median", "Bytes a row, by hop", "Input read again, %"]
    rows, order = [], list(cases.CASES)
    for (case, engine, size, seed), runs in sorted(results.series().items(), key=lambda item: order.index(item[0][0])):
        cpu = ", ".join(number(run.cpu_seconds, ".1f") for run in runs if run.cpu_seconds is not None)
        hops = max((run.hop_bytes_per_row for run in runs), key=sum)
        rows.append([
            case, engine, f"{size / 1e6:g}", str(seed), seconds(runs, ", "), cpu, largest(runs, "peak_mib", ".0f"),
            largest(runs, "median_received_mib", ".1f"), largest(runs, "busiest_to_median", ".2f"),
            " + ".join(map(number, hops)), largest(runs, "reread_percent", ".1f"),
        ])  # fmt: skip
    return f"Times are in the order of the runs. The other columns give the largest.\n\n{table(header, rows)}"


def largest(runs, name, form):
    return number(max((getattr(run, name) for run in runs if getattr(run, name) is not None), default=None), form)


def number(value, form=".2f"):
    return "" if value is None else format(round(value, 2), form)


def table(header, rows):
    return "\n".join(f"| {' | '.join(row)} |" for row in [header, ["---"] * len(header), *rows])
