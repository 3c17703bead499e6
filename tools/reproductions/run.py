#!/usr/bin/env python3
"""Runs the cases of the scripts in this folder, each in a process of its own, and compares their outcomes with their marks.

Run it as root from the project's root, after building the command and the Spark jars. A case that cannot be set up
always fails the run.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent
ALLOWED_OUTCOMES = {"case": {"holds"}, "open_bug": {"BUG"}, "racy_bug": {"holds", "BUG"}}
CASE_TIMEOUT_S = 1200
CORES_PER_CASE = 5
LONG_SUBJECTS = {"fleet", "hung_stores", "rollup_from_s3", "timed"}


class Case(NamedTuple):
    mark: str
    script: str
    name: str


def listed_cases(is_long):
    marked = re.compile(rf"^@({'|'.join(ALLOWED_OUTCOMES)})\ndef (\w+)", re.M)
    subjects = sorted(path for path in HERE.glob("*.py") if (path.stem in LONG_SUBJECTS or path.stem.startswith("slow_")) == is_long)
    return [Case(mark, path.stem, name) for path in subjects for mark, name in marked.findall(path.read_text())]


def run_case(case, script_arguments):
    """Returns whether the outcome is one that the case's mark allows."""
    words = [sys.executable, "-B", HERE / f"{case.script}.py", case.name, *script_arguments]
    # A file, unlike a pipe, cannot be held open by a process that the case leaves behind.
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        child = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True, preexec_fn=restore_ctrl_c)
        try:
            child.wait(CASE_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            os.killpg(child.pid, signal.SIGKILL)
            child.wait()
        log.seek(0)
        output = log.read()
    found = re.search(rf"^(holds|BUG|ERROR) +{case.name} (\(\d+ s\))", output, re.M)
    outcome, duration = found.groups() if found else ("ERROR", "(no outcome)")
    is_allowed = outcome in ALLOWED_OUTCOMES[case.mark]
    verdict = "FAILED" if not is_allowed else "ok" if case.mark == "case" else "known"
    details = "" if is_allowed else f", but it is marked as @{case.mark}\n{output}"
    print(f"{verdict:6} {case.script} {case.name} {duration}: {outcome}{details}\n", end="", flush=True)
    return is_allowed


def restore_ctrl_c():
    """A shell starts a background command with SIGINT ignored, and some cases send that signal."""
    signal.signal(signal.SIGINT, signal.SIG_DFL)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*", metavar="WORD", help="run only the cases that have one of these in their subject or name")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // CORES_PER_CASE), help="cases at a time")
    parser.add_argument("--long", action="store_true", help="run the cases that CI leaves out, and no others")
    parser.add_argument("--project", help="test the build in another checkout")
    parser.add_argument("--list", action="store_true", help="only print each case's script and name")
    parser.add_argument("--case", help="run only this case, named as --list prints it")
    asked = parser.parse_args()
    cases = [case for case in listed_cases(asked.long) if any(word in f"{case.script} {case.name}" for word in asked.words or [""])]
    cases = [case for case in cases if asked.case in (None, f"{case.script} {case.name}")]
    if not cases:
        parser.error("there is no such case")
    if asked.list:
        print(*(f"{case.script} {case.name}" for case in cases), sep="\n")
        return
    script_arguments = ["--project", asked.project] if asked.project else []
    with ThreadPoolExecutor(asked.jobs) as pool:
        results = list(pool.map(lambda case: run_case(case, script_arguments), (case for case in cases if case.script != "fleet")))
    # Each of these needs the machine to itself.
    results += [run_case(case, script_arguments) for case in cases if case.script == "fleet"]
    print(f"{sum(case.mark != 'case' for case in cases)} of these cases show open bugs, and are expected to fail.")
    print(f"reproductions: {results.count(True)} passed, {results.count(False)} failed")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
