"""dbt's own adapter tests, as dbt-adapter/tests selects them."""

import subprocess

from fixtures.connecting import package_variables
from harness import case, expect, local_cluster, main, options


def run_suite(folder, dialect):
    with local_cluster(folder, memory="256MiB") as cluster:
        words = ["-m", "pytest", "--quiet", "--tb=line", "--show-capture=no", "-p", "no:cacheprovider", f"--basetemp={folder}/tests"]
        done = subprocess.run([options.project / "target/dbt-venv/bin/python", *words, options.project / "dbt-adapter/tests"], cwd=folder, text=True,
                              env=package_variables(folder) | {"TIDEWATER_CLUSTER": str(cluster[1]), "TIDEWATER_DIALECT": dialect}, capture_output=True)
    expect(done.returncode == 0, done.stdout[-3000:] + done.stderr[-500:])


@case
def dbts_adapter_tests_pass_in_the_default_dialect(folder):
    """Each test that applies passes."""
    run_suite(folder, "tidewater")


@case
def dbts_adapter_tests_pass_in_the_spark_dialect(folder):
    """Each test that applies passes."""
    run_suite(folder, "spark")


if __name__ == "__main__":
    main()
