"""Gives dbt's own adapter tests the cluster that TIDEWATER_CLUSTER names, and the dialect of TIDEWATER_DIALECT."""

import os

import pytest

pytest_plugins = ["dbt.tests.fixtures.project"]


@pytest.fixture(scope="class")
def dbt_profile_target():
    return {"type": "tidewater", "threads": 4, "cluster": os.environ["TIDEWATER_CLUSTER"], "dialect": os.environ.get("TIDEWATER_DIALECT", "tidewater")}


@pytest.fixture(scope="module")
def test_data_dir(tmp_path_factory):
    """dbt's own is beside this file. A test makes and removes it, which fails if the other dialect's run has it just then."""
    return str(tmp_path_factory.mktemp("module") / "data")
