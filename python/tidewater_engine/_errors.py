"""One exception for each kind of failure that the command reports."""

from __future__ import annotations


class Error(Exception):
    """A query failed. `retryable` says whether running it again, unchanged, can help."""

    retryable = False


class InvalidQueryError(Error):
    """The SQL or an option is invalid. The statement did not run."""


class IncompatibleClusterError(InvalidQueryError):
    """The cluster runs a version of Tidewater that this package cannot talk to."""


class DataError(Error):
    """The input is corrupt, has changed, or holds a value that the query cannot process."""


class RefusedError(Error):
    """The cluster lacks a resource, such as disk space. A retry helps once that has been freed."""

    retryable = True


class FaultError(Error):
    """Machines, disks or the network failed more often than the job could tolerate."""

    retryable = True


class OutcomeUnknownError(Error):
    """Contact with the cluster was lost, so the query may have succeeded. Retry a write with the same `request_id`."""


class CancelledError(Error):
    """Someone else cancelled the job, for example with `tidewater job cancel`."""


class InternalError(Error):
    """One of Tidewater's own checks failed. This is a bug."""


_BY_KIND: dict[str | None, type[Error]] = {
    "invalid": InvalidQueryError,
    "data": DataError,
    "refused": RefusedError,
    "faults": FaultError,
    "cancelled": CancelledError,
    None: OutcomeUnknownError,
}


def from_event(kind: str | None, message: str) -> Error:
    if kind == "invalid" and message.startswith("cannot talk to") and "speaks version" in message:
        return IncompatibleClusterError(f"{message}. Install the version of tidewater-engine that the cluster runs.")
    return _BY_KIND.get(kind, InternalError)(message)


def after_change(error: Error) -> Error:
    """Amends the error of a script whose earlier statements have changed a table, which a retry would do again."""
    amended = type(error)(f"{error}\nEarlier statements of the script have changed a table, and those changes remain.")
    amended.retryable = False
    return amended


def from_exit(code: int, stderr: str) -> Error:
    """Explains an exit without an error event: the command refused its arguments, could not start, or was killed.

    The code 0 means that the real one is not known.
    """
    if code == 2 or (code == 0 and stderr.startswith("error: ")):
        return InvalidQueryError(stderr.removeprefix("error: ").split("\n\n")[0])
    if code == 0:
        return OutcomeUnknownError(f"the tidewater command ended without reporting its outcome\n{stderr}".strip())
    if code < 0:
        return OutcomeUnknownError(f"the tidewater command was ended by signal {-code}\n{stderr}".strip())
    return InternalError(f"the tidewater command exited with code {code}\n{stderr}".strip())
