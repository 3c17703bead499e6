"""Gives dbt's own adapter tests the cluster that TIDEWATER_CLUSTER names, and the dialect of TIDEWATER_DIALECT."""

import os

import pytest

pytest_plugins = ["dbt.tests.fixtures.project"]


@pytest.fixture(scope="class")
def dbt_profile_target():
    return {"type": "tidewater", "threads": 4, "cluster": os.environ["TIDEWATER_CLUSTER"], "dialect": os.environ.get("TIDEWATER_DIALECT", "tidewater")}
