"""Tests authentication over TLS, for programs with the token and for a browser that has signed in."""

from browser import Browser
from harness import eventually, tidewater
from fixture import TOKEN, URL, fetch, trips

job = tidewater("run", "SELECT sum(fare) FROM trips", trips(), "--detach")
eventually("the gateway to hear of the job", lambda: fetch(f"{URL}/api/jobs/{job}")[0] == 200)

for path in ["/healthz", "/readyz"]:
    eventually(path, lambda: fetch(URL + path, {})[0] == 200)

BAD_CREDENTIALS = [{}, {"Authorization": "Bearer wrong"}, {"Cookie": f"tidewater_session={TOKEN}"}]
for path in ["/", "/main.js", "/page.css", "/api/overview", f"/api/jobs/{job}", "/metrics", "/nothing"]:
    status, headers, _ = fetch(URL + path)
    assert status == (404 if path == "/nothing" else 200), (path, status)
    assert "default-src 'none'" in headers["Content-Security-Policy"]
    for unauthorized in BAD_CREDENTIALS:
        assert fetch(f"{URL}{path}?token={TOKEN}", unauthorized)[0] == 401, (path, unauthorized)
        assert fetch(URL + path, unauthorized, b"\xff\x00")[0] == 401, (path, unauthorized)
assert fetch(URL + "/", {}, b"token=" + b"x" * 10_000)[0] == 413

with Browser() as page:
    page.get(f"{URL}/#job/{job}")
    page.sign_in("wrong")
    page.wait_for("[role=alert]", "not this gateway’s token")
    assert not page.get_cookies()
    page.sign_in(TOKEN)
    page.wait_for(".headline", job)
    [cookie] = page.get_cookies()
    assert cookie["httpOnly"] and cookie["secure"] and cookie["sameSite"] == "Lax" and TOKEN not in cookie["value"], cookie

    page.click("header button")
    page.wait_for("form", "Sign in")
    assert not page.get_cookies()
    assert fetch(f"{URL}/api/overview", {"Cookie": f"tidewater_session={cookie['value']}"})[0] == 401

    page.get(f"{URL}/sign-out")
    page.sign_in(TOKEN)
    page.wait_for(".banner")
    assert all("status of 401" in line for line in page.console_messages())
