"""Shows a job's progress on one line of a terminal, or as a bar in a notebook."""

from __future__ import annotations

import html
import shutil
import sys
from dataclasses import dataclass
from datetime import timedelta
from typing import Any

_BAR_WIDTH = 20


@dataclass(frozen=True)
class Progress:
    """The state of a job. A statement may run several jobs, one after another."""

    job: str
    state: str
    """This is `queued`, `running`, `succeeded` or `failed`."""
    fraction: float
    """This goes from 0 to 1, roughly in step with time."""
    seconds: float
    seconds_left: float | None
    input_rows: int

    def __str__(self) -> str:
        parts = [f"{int(self.fraction * 100)}%", f"{self.input_rows:,} rows read"]
        if self.state == "queued":
            parts = ["queued"]
        if self.seconds_left is not None:
            parts.append(f"{timedelta(seconds=round(self.seconds_left))} left")
        return ", ".join([*parts, f"job {self.job}"])


class Display:
    """The base class shows nothing, which suits a log or a pipe."""

    def show(self, progress: Progress) -> None:
        pass

    def clear(self) -> None:
        pass


class TerminalDisplay(Display):
    def __init__(self) -> None:
        self._is_drawn = False

    def show(self, progress: Progress) -> None:
        bar = ("━" * int(progress.fraction * _BAR_WIDTH)).ljust(_BAR_WIDTH, "─")
        # A line that wrapped could not be erased.
        self._draw(f"{bar} {progress}"[: shutil.get_terminal_size().columns - 1])

    def clear(self) -> None:
        if self._is_drawn:
            self._draw("")

    def _draw(self, line: str) -> None:
        print(f"\r{line}\x1b[K", end="", file=sys.stderr, flush=True)
        self._is_drawn = bool(line)


class NotebookDisplay(Display):
    """Updates one output of the cell in place, which needs no widget extension."""

    def __init__(self) -> None:
        self._handle: Any = None

    def show(self, progress: Progress) -> None:
        bar = f'<progress value="{progress.fraction:.3f}"></progress> {html.escape(str(progress))}'
        self._draw({"text/html": bar, "text/plain": str(progress)})

    def clear(self) -> None:
        if self._handle is not None:
            self._draw({"text/html": "", "text/plain": ""})

    def _draw(self, content: dict[str, str]) -> None:
        from IPython.display import display

        if self._handle is None:
            self._handle = display(content, raw=True, display_id=True)
        else:
            self._handle.update(content, raw=True)


def detect_display() -> Display:
    ipython = sys.modules.get("IPython")
    if ipython is not None and hasattr(ipython.get_ipython(), "kernel"):
        return NotebookDisplay()
    return TerminalDisplay() if sys.stderr is not None and sys.stderr.isatty() else Display()
