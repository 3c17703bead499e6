"""Tests what a team does on the page: finding a statement, reading its graph, cancelling it, and looking up columns."""

import os
from concurrent.futures import ThreadPoolExecutor

from adbc_driver_flightsql import dbapi
from browser import Browser
from fixture import TOKEN, URL, trips
from harness import ask, eventually, tidewater

ENDLESS = "SELECT misbehave(max(CASE WHEN fare > 0 THEN 'loop' END)) AS n FROM trips"
JOINED = """SELECT city, n, total FROM (SELECT city, count(*) AS n FROM trips GROUP BY city) AS counts
    FULL JOIN (SELECT city, sum(fare) AS total FROM trips WHERE fare > 1 GROUP BY city) AS totals USING (city)"""
ODD_NAME = "a&b=<i>/#"


def tables_show_their_columns(page):
    for table in [ODD_NAME, "trips"]:
        page.click(f'.tables button[value="{table}"]')
        page.wait_for(".fields", "city")
        assert [line.split() for line in page.texts(".fields li")] == [
            ["city", "STRING"],
            ["fare", "BIGINT"],
        ]
        page.click(f'.tables button[value="{table}"]')
        eventually("the columns to fold", lambda: not page.texts(".fields"))
    page.click(".tables button[value=gone]")
    page.wait_for(".tables .error", "gone.csv")


def a_job_is_found_and_its_graph_is_drawn(page):
    tidewater("run", "SELECT sum(fare) FROM trips", TRIPS)
    tidewater("run", JOINED, TRIPS, "--priority=low")
    page.wait_for(".jobs .row", "low priority")
    page.type(".search", "LOW total")
    eventually("the search to leave one job", lambda: len(page.texts(".jobs .row")) == 1)
    page.wait_for(".jobs .row", "low priority")
    page.click(".jobs .row")
    page.wait_for(".headline .badge", "succeeded")
    page.wait_for(".node", "40 rows in")
    stages = ask("job", "show", ask("job", "list")[-1]["id"])["stages"]
    assert page.texts(".node b") == [stage["name"] for stage in stages]
    assert max(len(stage["inputs"]) for stage in stages) == 2
    assert len(page.texts(".canvas path")) == sum(
        len(stage["inputs"]) for stage in stages
    )
    boxes = page.execute_script("return [...document.querySelectorAll('.node')].map(it => it.getBoundingClientRect().toJSON())")
    assert len({(box["x"], box["y"]) for box in boxes}) == len(stages)
    assert all(
        boxes[source]["y"] < boxes[at]["y"]
        for at, stage in enumerate(stages)
        for source in stage["inputs"]
    )
    assert all("spilled" in text and "skew" in text for text in page.texts(".node"))
    page.emulate(360, 800, "dark")
    assert page.execute_script("return document.documentElement.scrollWidth") <= 360
    page.emulate(1280, 1400, "light")


def cancel(page, job):
    eventually("the job to start", lambda: ask("job", "show", job)["state"] == "running")
    page.get(f"{URL}/#job/{job}")
    page.click(f'.cancel button[value="{job}"]')
    assert ask("job", "show", job)["state"] == "running"
    page.click(".cancel button.bad")


def a_reader_cancels_only_her_own_jobs(page):
    def ask_as_ann():
        bearer = {"adbc.flight.sql.authorization_header": "Bearer token-of-ann"}
        with (
            dbapi.connect(os.environ["FLIGHT_URL"], bearer, autocommit=True) as ann,
            ann.cursor() as cursor,
        ):
            cursor.execute(ENDLESS)

    others = tidewater("run", ENDLESS, TRIPS, "--detach")
    query = ThreadPoolExecutor().submit(ask_as_ann)
    [own] = eventually(
        "her job",
        lambda: [job["id"] for job in ask("job", "list") if job["user"] == "<b>ann"],
    )
    cancel(page, own)
    page.wait_for(".headline .badge", "cancelled")
    page.wait_for(".headline", "<b>ann")
    assert "cancelled" in str(query.exception())
    cancel(page, others)
    page.wait_for(".cancel [role=alert]", "only its own")
    page.click("header button")
    page.sign_in(TOKEN)
    page.wait_for(".banner")
    cancel(page, others)
    page.wait_for(".headline .badge", "cancelled")
    eventually("the button to go", lambda: not page.texts(".cancel"))


TRIPS = trips()
tidewater("table", "put", ODD_NAME, "trips.csv")
with Browser() as page:
    page.emulate(1280, 1400, "light")
    page.get(URL)
    page.sign_in("token-of-ann")
    tables_show_their_columns(page)
    a_job_is_found_and_its_graph_is_drawn(page)
    a_reader_cancels_only_her_own_jobs(page)
    assert all("status of 4" in line for line in page.console_messages())
