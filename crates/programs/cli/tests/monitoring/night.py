"""A bad night, as the page shows it: from signing in to the loss of the majority, and of the gateway."""

import os
import signal

from browser import Browser
from harness import ask, tidewater
from rig import GATEWAY_PID, TOKEN, URL, kill_workers, start_rollup, trips


def signs_in(page):
    page.get(URL)
    page.sign_in(TOKEN)
    page.see(".verdict", "All is well")
    page.see(".verdict", "5 of 5 workers up")
    assert all("status of 401" in line for line in page.complaints())


def shows_what_users_wrote_as_text(page):
    sql = "SELECT city, sum(fare) FROM trips /* </pre><script>alert(1)</script> */ GROUP BY city"
    tidewater("run", sql, trips(), "--save=fares", "--request-id=<b>fares</b>", "--deadline=1h")
    page.see(".tables", "3 copies")
    page.see(".jobs .row", "<b>fares</b>")
    page.click(".jobs .row")
    page.see(".sql", sql)
    page.see(".keys li", "<img src=x onerror=alert(1)>")
    page.see(".keys li", "75%")
    page.see(".headline", "to spare")
    page.see(".receipt", "40 rows × 1 grouping set = 40 counted")
    assert not page.texts("main img, main script")
    page.click(".back")


def says_that_a_save_failed(page):
    tidewater("run", "SELECT sum(1 / (fare - 1)) FROM trips", trips(), "--save=fares", code=1)
    page.see(".verdict", "fares failed at")
    page.see(".verdict", "Divide by zero")
    tidewater("run", "SELECT sum(fare) FROM trips", trips(), "--save=fares")
    page.see(".verdict", "All is well")


def follows_a_job_that_loses_a_worker(page):
    job = start_rollup("--request-id=tonight", "--deadline=1s")
    page.see(".verdict", "tonight has missed its deadline")
    page.click("a.job")
    page.see(".headline", "late by")
    page.see(".keys li", "depot=HUB")
    page.see(".names .running", "distinct")
    assert page.texts(".tree path") and page.texts(".tree i.done") and page.texts(".lane i.running")

    [victim] = kill_workers(1)
    page.see(".map .down", victim)
    page.see(".losses li", victim)
    page.see(".timeline .loss", "1 worker")
    page.see(".caption", "redone")
    for scale in ["Memory", "Disk", "Tasks"]:
        page.click(f"button[value={scale}]")
        page.see(".map .scaled", "%")
    page.click("button[value=Health]")
    fits_a_phone(page)
    return job


def follows_it_to_a_new_leader(page, job):
    [leader] = kill_workers(1, leader=True)
    page.see(".losses li", leader)
    page.see(".losses", "lost together with a leader is not counted")
    page.see(".timeline .unseen", "earlier leader")
    report = ask("job", "show", job)
    assert report["timed_from_s"] + report["stages"][0]["started_s"] < report["taken_over_at_s"], report
    page.see(".headline", "late by")

    tidewater("job", "cancel", job)
    page.see(".headline", "cancelled")
    page.click(".back")
    page.see(".verdict", "2 workers are down")
    page.see(".jobs .row b.warn", "lost")
    fits_a_phone(page)


def fits_a_phone(page):
    page.imitate(360, 740, "dark")
    assert page.execute_script("return document.documentElement.scrollWidth") <= 360
    page.imitate(1280, 1400, "light")


def says_that_there_is_no_majority(page):
    kill_workers(1)
    page.see(".verdict", "The cluster has no majority")
    page.see(".verdict", "2 of 5 workers answer, and it needs 3")
    page.see("#pulse", "Stale")
    assert len(page.texts(".map .down")) == 3
    tidewater("cluster", "up")
    page.see(".verdict", "All is well")
    page.see("#pulse", "Live")


def says_that_the_gateway_has_gone(page):
    os.kill(int(GATEWAY_PID), signal.SIGKILL)
    page.see(".verdict", "The gateway does not answer")
    page.see(".stale .jobs", "tonight")


with Browser() as page:
    page.imitate(1280, 1400, "light")
    signs_in(page)
    shows_what_users_wrote_as_text(page)
    says_that_a_save_failed(page)
    job = follows_a_job_that_loses_a_worker(page)
    follows_it_to_a_new_leader(page, job)
    says_that_there_is_no_majority(page)
    assert not (complaints := page.complaints()), complaints
    says_that_the_gateway_has_gone(page)
    asked = {url for url in page.requests() if not url.startswith("data:")}
    assert f"{URL}/api/overview" in asked and all(url.startswith(f"{URL}/") and TOKEN not in url for url in asked), asked
