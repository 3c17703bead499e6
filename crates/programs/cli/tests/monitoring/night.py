"""Tests what the page shows on a bad night, from signing in to the loss of the majority and then of the gateway."""

import os
import signal

from browser import Browser
from harness import ask, tidewater
from fixture import GATEWAY_PID, TOKEN, URL, kill_workers, start_rollup, trips


def signs_in(page):
    page.get(URL)
    page.sign_in(TOKEN)
    page.wait_for(".banner", "All is well")
    page.wait_for(".banner", "5 of 5 workers up")
    assert all("status of 401" in line for line in page.console_messages())


def shows_what_users_wrote_as_text(page):
    sql = "SELECT city, sum(fare) FROM trips /* </pre><script>alert(1)</script> */ GROUP BY city"
    tidewater("run", sql, trips(), "--save=fares", "--request-id=<b>fares</b>", "--deadline=1h")
    page.wait_for(".tables", "3 copies")
    page.wait_for(".jobs .row", "<b>fares</b>")
    page.click(".jobs .row")
    page.wait_for(".sql", sql)
    page.wait_for(".keys li", "<img src=x onerror=alert(1)>")
    page.wait_for(".keys li", "75%")
    page.wait_for(".headline", "to spare")
    page.wait_for(".receipt", "40 rows kept, 40 sent to groups, 40 counted")
    assert not page.texts("main img, main script")
    page.click(".back")


def says_that_a_save_failed(page):
    tidewater("run", "SELECT sum(1 / (fare - 1)) FROM trips", trips(), "--save=fares", code=1)
    page.wait_for(".banner", "fares failed at")
    page.wait_for(".banner", "Divide by zero")
    tidewater("run", "SELECT sum(fare) FROM trips", trips(), "--save=fares")
    page.wait_for(".banner", "All is well")


def follows_a_job_that_loses_a_worker(page):
    job = start_rollup("--request-id=tonight", "--deadline=1s")
    page.wait_for(".banner", "tonight has missed its deadline")
    page.click("a.job")
    page.wait_for(".headline", "late by")
    page.wait_for(".keys li", "depot=HUB")
    page.wait_for(".names .running", "distinct")
    assert page.texts(".tree path") and page.texts(".tree i.done") and page.texts(".lane i.running")

    [victim] = kill_workers(1)
    page.wait_for(".map .down", victim)
    page.wait_for(".losses li", victim)
    page.wait_for(".timeline .loss", "1 worker")
    page.wait_for(".caption", "redone")
    for scale in ["Memory", "Disk", "Tasks"]:
        page.click(f"button[value={scale}]")
        page.wait_for(".map .scaled", "%")
    page.click("button[value=Health]")
    fits_a_phone(page)
    return job


def follows_it_to_a_new_leader(page, job):
    [leader] = kill_workers(1, leader=True)
    page.wait_for(".losses li", leader)
    page.wait_for(".losses", "lost together with a leader is not counted")
    page.wait_for(".timeline .unseen", "earlier leader")
    report = ask("job", "show", job)
    assert report["timed_from_s"] + report["stages"][0]["started_s"] < report["taken_over_at_s"], report
    page.wait_for(".headline", "late by")

    tidewater("job", "cancel", job)
    page.wait_for(".headline", "cancelled")
    page.click(".back")
    page.wait_for(".banner", "2 workers are down")
    page.wait_for(".jobs .row b.warn", "lost")
    page.click(".map .up")
    page.click(".banner a")
    page.wait_for(".advice", "tidewater cluster remove")
    fits_a_phone(page)


def fits_a_phone(page):
    page.emulate(360, 740, "dark")
    assert page.execute_script("return document.documentElement.scrollWidth") <= 360
    # Text at twice its size leaves half the width.
    page.emulate(180, 370, "dark", scale=2)
    assert page.execute_script("return document.querySelector('header button').getBoundingClientRect().right") <= 180
    page.emulate(1280, 1400, "light")


def says_that_there_is_no_majority(page):
    kill_workers(1)
    page.wait_for(".banner", "The cluster has no majority")
    page.wait_for(".banner", "2 of 5 workers answer, and it needs 3")
    page.wait_for("#freshness", "Stale")
    assert len(page.texts(".map .down")) == 3
    tidewater("cluster", "up")
    page.wait_for(".banner", "All is well")
    page.wait_for("#freshness", "Live")


def says_that_the_gateway_has_gone(page):
    os.kill(int(GATEWAY_PID), signal.SIGKILL)
    page.wait_for(".banner", "The gateway does not answer")
    page.wait_for(".stale .jobs", "tonight")


with Browser() as page:
    page.emulate(1280, 1400, "light")
    signs_in(page)
    shows_what_users_wrote_as_text(page)
    says_that_a_save_failed(page)
    job = follows_a_job_that_loses_a_worker(page)
    follows_it_to_a_new_leader(page, job)
    says_that_there_is_no_majority(page)
    assert not (console_messages := page.console_messages()), console_messages
    says_that_the_gateway_has_gone(page)
    asked = {url for url in page.requests() if not url.startswith("data:")}
    assert f"{URL}/api/overview" in asked and all(url.startswith(f"{URL}/") and TOKEN not in url for url in asked), asked
