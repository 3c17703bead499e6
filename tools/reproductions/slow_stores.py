"""Spill stores whose faults take minutes to show."""

import os
import re

from fixtures.services import s3
from full_stores import on_small_disks
from harness import CASES, case, expect, main

CASES.clear()  # Importing full_stores has registered its cases.


@case
def a_job_goes_on_in_passes_if_the_store_cannot_read_some_objects(folder):
    """A spill store that fails every read of one object in twenty, and serves the others, costs only time.

    Bug: 4000
    """
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    expected = on_small_disks(folder, "no-store", 240)
    assert isinstance(expected, list), expected
    with s3(folder) as proxy:
        def run(name, one_in):
            parts = []

            def before(method, path, _):
                if re.search(r"-\d+\.\d+$", path):
                    parts.extend([path] * (method == "PUT" and path not in parts))
                    if method == "GET" and parts.index(path) % one_in == one_in // 2:
                        raise ConnectionError

            proxy.before = before
            return on_small_disks(folder, name, 240, "--spill-store=s3://lake/spill")

        assert run("all", 1) == expected, "the control: if no object can be read, the store is given up after 30 s"
        got = run("some", 20)
    expect(got == expected, f"the job fits without the store, but gave: {str(got)[:500]}")


if __name__ == "__main__":
    main()
