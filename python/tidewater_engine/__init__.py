"""Runs SQL on Tidewater, on files or on a cluster, and returns Arrow, pandas or Polars.

    import tidewater_engine as tw

    tw.sql("SELECT depot, count(*) FROM scans GROUP BY 1", tables={"scans": "scans/"}).to_pandas()
    tw.connect("10.0.0.1:7440").sql("SELECT count(*) FROM totals").to_arrow()
"""

from ._api import ClusterOptions, Connection, LocalOptions, QueryOptions, connect, sql
from ._errors import (
    CancelledError,
    DataError,
    Error,
    FaultError,
    IncompatibleClusterError,
    InternalError,
    InvalidQueryError,
    OutcomeUnknownError,
    RefusedError,
)
from ._progress import Progress
from ._result import Result

__all__ = [
    "CancelledError",
    "ClusterOptions",
    "Connection",
    "DataError",
    "Error",
    "FaultError",
    "IncompatibleClusterError",
    "InternalError",
    "InvalidQueryError",
    "LocalOptions",
    "OutcomeUnknownError",
    "Progress",
    "QueryOptions",
    "RefusedError",
    "Result",
    "connect",
    "sql",
]
