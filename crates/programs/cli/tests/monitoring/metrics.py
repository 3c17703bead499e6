"""Tests the metrics and the examples in deploy/prometheus with promtool and a real Prometheus."""

import json
import re
import shutil
import subprocess
from pathlib import Path

from harness import eventually, tidewater
from fixture import KEYS, SCRATCH, TOKEN, URL, fetch, kill_workers, start_rollup, trips

ROOT = Path(__file__).parents[5]
PROGRAMS = ROOT / "target/prometheus/usr/bin"
FOLDER = SCRATCH / "prometheus"


def promtool(*arguments, text=""):
    done = subprocess.run([PROGRAMS / "promtool", *arguments], input=text, capture_output=True, text=True, cwd=FOLDER)
    assert done.returncode == 0, (done.stdout, done.stderr)


def scrape_until(*beginnings):
    def scrape():
        text = fetch(f"{URL}/metrics")[2]
        return all(f"\n{line}" in text for line in beginnings) and text

    text = eventually(beginnings, scrape)
    promtool("check", "metrics", text=text)
    return text


def start_prometheus():
    """Starts Prometheus with the example's settings, except for the port and the scrape interval."""
    example = (FOLDER / "prometheus.yml").read_text()
    (FOLDER / "prometheus.yml").write_text(example.replace("127.0.0.1:7442", URL.split("//")[1]).replace("15s", "1s"))
    with open(FOLDER / "log", "w") as log:
        return subprocess.Popen([PROGRAMS / "prometheus", "--config.file=prometheus.yml", "--web.listen-address=127.0.0.1:0",
                                 f"--storage.tsdb.path={FOLDER}/data"], cwd=FOLDER, stderr=log)


def alerts():
    """Returns the labels of the alerts whose condition holds, by alert name."""
    log = (FOLDER / "log").read_text()
    listening = re.search(r'"Listening on" address=(\S+)', log)
    if not listening or "Server is ready" not in log:
        return {}
    [group] = json.loads(fetch(f"http://{listening[1]}/api/v1/rules", {})[2])["data"]["groups"]
    assert all(rule["health"] != "err" for rule in group["rules"]), group
    return {rule["name"]: [alert["labels"] for alert in rule["alerts"]] for rule in group["rules"] if rule["alerts"]}


def has_alert(name, **labels):
    return any(labels.items() <= found.items() for found in alerts().get(name, []))


assert PROGRAMS.exists(), "the tests need Prometheus: run `cargo xtask setup`"
shutil.copytree(ROOT / "deploy/prometheus", FOLDER)
shutil.copy(f"{KEYS}/ca.pem", FOLDER)
(FOLDER / "token").write_text(TOKEN)
promtool("check", "rules", "alerts.yml")
promtool("check", "config", "prometheus.yml")

prometheus = start_prometheus()
try:
    scrape_until('tidewater_workers{state="up"} 5', "tidewater_elastic_workers_wanted 0")
    tidewater("run", "SELECT sum(fare) FROM trips", trips(), '--save=a "b"\\\nc')
    tidewater("run", "SELECT sum(1 / (fare - 1)) FROM trips", trips(), code=1)
    job = start_rollup("--deadline=1s")
    text = scrape_until(
        'tidewater_jobs{state="running"} 1',
        'tidewater_jobs_ended_total{outcome="succeeded"} 1',
        'tidewater_jobs_ended_total{outcome="data"} 1',
        "tidewater_input_rows_total 40",
        r'tidewater_table_copies{table="a \"b\"\\\nc"} 3',
        f'tidewater_job_remaining_seconds{{job_id="{job}",table="totals"}}',
    )
    for name in re.findall(r"tidewater_\w+", (FOLDER / "alerts.yml").read_text()):
        assert re.search(rf"^{name}\b", text, re.MULTILINE), f"an alert needs {name}"
    documented = (ROOT / "docs/operations/monitoring.md").read_text()
    for name in re.findall(r"^# TYPE tidewater_(\w+)", text, re.MULTILINE):
        assert f"`{name}`" in documented, f"docs/operations/monitoring.md lacks {name}"
    eventually("an alert for the late job", lambda: has_alert("TidewaterJobLate", job_id=job))
    eventually("a call for workers", lambda: re.search(r"^tidewater_elastic_workers_wanted [1-9]", fetch(f"{URL}/metrics")[2], re.M))

    victims = kill_workers(2)
    for victim in victims:
        eventually(f"an alert for {victim}", lambda: has_alert("TidewaterWorkerDown", worker=victim))
    eventually("an alert for the majority", lambda: has_alert("TidewaterMajorityAtRisk"))

    kill_workers(1)
    eventually("an alert for the leader", lambda: has_alert("TidewaterNoLeader"))
    assert "tidewater_worker_up" not in scrape_until("tidewater_leader_answers 0")
    assert [fetch(URL + path, {})[0] for path in ["/healthz", "/readyz"]] == [200, 503]
finally:
    prometheus.kill()
    prometheus.wait()
