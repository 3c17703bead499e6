"""Tests progress and cancelling in a real terminal and a real notebook kernel."""

import os
import pty
import re
import signal
import subprocess
import sys
import time

import pytest
from jupyter_client.manager import run_kernel

import tidewater_engine as tw

# This tests 90 billion pairs of rows, so it runs until it is cancelled.
ENDLESS = "SELECT count(*) FROM numbers a JOIN numbers b ON (a.n * b.n) % 1000 = 7"
JOB = re.compile(r"rows read.*?job ([0-9a-z-]+)(?:\x1b|$)")
TIMEOUT_S = 60


@pytest.fixture
def program(cluster, numbers):
    tables = {name: str(path) for name, path in numbers.items()}
    return f"import tidewater_engine as tw; tw.connect({str(cluster.path)!r}).sql({ENDLESS!r}, {tables!r})"


@pytest.fixture
def in_terminal(program, tmp_path):
    """Starts the endless query, and returns its process and its job's id, as the progress line shows it."""
    screen, terminal = pty.openpty()
    environment = {**os.environ, "COLUMNS": "200", "TMPDIR": str(tmp_path)}
    # A shell starts background commands with SIGINT ignored, and Python then does not install its handler.
    program = f"import signal; signal.signal(signal.SIGINT, signal.default_int_handler); {program}"
    with subprocess.Popen([sys.executable, "-c", program], stderr=terminal, env=environment, start_new_session=True) as child:
        os.close(terminal)
        shown = b""
        while not (job := JOB.search(shown.decode(errors="ignore").rpartition("[K")[0])):
            shown += os.read(screen, 4096)
        yield child, job[1]
        child.kill()
    os.close(screen)


def is_cancelled(cluster, job):
    return (cluster.ask("job", "show", job).get("error") or {}).get("kind") == "cancelled"


def test_ctrl_c_cancels_the_job_before_python_goes_on(cluster, in_terminal):
    child, job = in_terminal
    os.killpg(child.pid, signal.SIGINT)
    assert child.wait(TIMEOUT_S) == -signal.SIGINT
    assert is_cancelled(cluster, job)


def test_killing_python_cancels_the_job_and_leaves_no_files(cluster, in_terminal, tmp_path):
    child, job = in_terminal
    child.kill()
    deadline = time.monotonic() + TIMEOUT_S
    while not is_cancelled(cluster, job):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    assert list(tmp_path.iterdir()) == []


def test_a_notebook_shows_a_bar_and_its_stop_button_cancels(cluster, program):
    with run_kernel() as kernel:
        jobs = []

        def stop_when_running(message):
            data = message["content"].get("data", {})
            if not jobs and (job := JOB.search(data.get("text/plain", ""))):
                assert "<progress" in data["text/html"]
                jobs.append(job[1])
                kernel.parent.interrupt_kernel()

        reply = kernel.execute_interactive(program, output_hook=stop_when_running, timeout=TIMEOUT_S)
    assert reply["content"]["ename"] == "KeyboardInterrupt"
    assert is_cancelled(cluster, jobs[0])


def test_a_job_that_someone_else_cancels_raises(cluster, numbers):
    def cancel(progress):
        if progress.state == "running":
            subprocess.run(["tidewater", "job", "cancel", progress.job, "--cluster", cluster.path])

    with pytest.raises(tw.CancelledError):
        tw.connect(cluster.path).sql(ENDLESS, numbers, progress=cancel)


def test_progress_goes_to_a_function_and_not_to_a_log(trips, capfd):
    seen = []
    for progress in [True, seen.append]:
        tw.sql("SELECT DISTINCT city FROM trips", trips, progress=progress)
    assert (seen[-1].state, seen[-1].fraction, seen[-1].input_rows) == ("succeeded", 1, 3)
    assert capfd.readouterr() == ("", "")
