"""Installs the wheel and unpacks the tarball as a user would, with no Rust and no source in reach."""

import os
import platform
import subprocess
import sys
from pathlib import Path

import pyarrow
import pytest

QUERY = "SELECT count(DISTINCT city) AS cities FROM trips"
# Programs are started by their full paths.
CLEAN = {"PATH": "/nonexistent"}


@pytest.fixture
def artifact(request):
    def find(pattern):
        [path] = request.config.getoption("--dist-folder").resolve().glob(pattern)
        return path

    return find


def check_command(binary, trips):
    command = [binary, "run", QUERY, f"--table=trips={trips['trips']}", "--format=csv"]
    assert subprocess.check_output(command, env=CLEAN, text=True) == "cities\n2\n"


def test_the_wheel_gives_the_command_and_the_api(artifact, trips, tmp_path):
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", tmp_path], check=True)
    python = tmp_path / "bin/python"
    # The one dependency is linked in, so that the test needs no network. Pip fails if the wheel wants another.
    [packages] = tmp_path.glob("lib/*/site-packages")
    for folder in Path(pyarrow.__file__).parents[1].glob("pyarrow*"):
        os.symlink(folder, packages / folder.name)
    pip = [sys.executable, "-m", "pip", "--python", python]
    subprocess.run([*pip, "install", "--no-index", artifact("tidewater_engine-*.whl")], env=CLEAN, check=True)

    assert (packages / "tidewater_engine/py.typed").exists()
    check_command(tmp_path / "bin/tidewater", trips)
    program = f"import sys, tidewater_engine as tw; print(tw.sql({QUERY!r}, dict(trips=sys.argv[1])).to_arrow()[0][0])"
    assert subprocess.check_output([python, "-c", program, trips["trips"]], env=CLEAN, cwd=tmp_path, text=True) == "2\n"


def test_the_tarball_gives_the_command(artifact, trips, tmp_path):
    subprocess.run(["tar", "-xf", artifact("tidewater-*.tar.gz"), "-C", tmp_path, "--strip-components=1"], check=True)
    check_command(tmp_path / "tidewater", trips)
    assert (tmp_path / "CHANGELOG.md").exists(), "the guide to upgrades begins with the changelog"


@pytest.mark.skipif(platform.libc_ver()[1] not in ["2.34", "2.35", "2.36"], reason="releases are built on glibc 2.34 to 2.36")
def test_the_binary_needs_no_newer_glibc_than_rhel_9_has(artifact):
    assert "-manylinux_2_34_" in artifact("tidewater_engine-*.whl").name
