"""The dbt adapter for Tidewater. docs/guide/dbt.md describes it."""

from pathlib import Path

from dbt.adapters.base import AdapterPlugin

from .adapter import TidewaterAdapter
from .connections import TidewaterCredentials

Plugin = AdapterPlugin(TidewaterAdapter, TidewaterCredentials, str(Path(__file__).parents[2] / "include/tidewater"))
