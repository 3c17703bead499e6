"""`job cancel` of a request that has begun to commit to a lake table."""

import json
import threading

from fixtures.racing import message, rows, run, running_jobs, started
from fixtures.services import Proxy
from fixtures.sharing import rest_catalog
from harness import case, expect, local_cluster, main, ok, racy_bug, tidewater, wait

SLOW = "SELECT count(*) FROM lake.db.numbers WHERE length(reverse(repeat(CAST(n AS VARCHAR), 300))) > 0"


def cancelled(folder, has_twin, tries):
    with local_cluster(folder, workers=1, memory="256MiB") as cluster, rest_catalog(folder) as (url, _), \
            Proxy(int(url.rsplit(":", 1)[1])) as proxy:
        lake = "--catalog", f"lake={proxy.url}"
        ok(run(cluster, "CREATE TABLE lake.db.numbers AS SELECT n FROM range(1000000) AS r(n)", *lake))
        ok(run(cluster, "CREATE TABLE lake.db.t (n BIGINT)", *lake))

        def cancel_once(request_id):
            request = f"INSERT INTO lake.db.t {SLOW}", *lake, "--request-id", request_id
            is_committing, may_commit = threading.Event(), threading.Event()
            proxy.once(lambda method, path, _: method == "POST" and path.endswith("/tables/t"), lambda: (is_committing.set(), may_commit.wait(60)))

            def cancel():
                done = ok(tidewater("job", "cancel", "--request-id", request_id, "--json", *cluster))
                may_commit.set()
                return done

            with started(cluster, *request) as first:
                assert is_committing.wait(90)
                if has_twin:
                    with started(cluster, *request) as twin:
                        wait(lambda: running_jobs(cluster), "the twin's job", 20)
                        done = cancel()
                        twin.wait()
                else:
                    done = cancel()
                assert first.wait() == 0, first.stderr.read()
            return done

        # The cancel goes to the attempt with the lower id, which is a matter of chance.
        for n in range(1, tries + 1):
            done = cancel_once(f"r{n}")
            assert rows(cluster, "SELECT count(*) FROM lake.db.t", *lake) == [str(n)]
            expect(json.loads(done.stdout)["state"] != "failed", f"in try {n}, `job cancel` gave the state failed and said {message(done)!r}, and then the INSERT committed")


@racy_bug
def a_cancel_does_not_call_a_request_failed_while_another_attempt_commits(folder):
    """One attempt waits for the catalog's answer to its commit, and a second one runs a job.

    Bug: 4232
    """
    cancelled(folder, True, 10)


@case
def a_cancel_does_not_call_a_request_failed_while_its_only_attempt_commits(folder):
    """The cancel says that it came too late."""
    cancelled(folder, False, 3)


if __name__ == "__main__":
    main()
