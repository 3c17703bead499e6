#!/usr/bin/env bash
# Computes the totals of some days from a lake table of scans, and replaces those days in a Delta table.
#
# The days change in one commit, so the script may be killed or run again at any time. Further arguments go to
# `tidewater run`. Set TIDEWATER_CLUSTER to use a standing cluster. See README.md in this folder.
set -euo pipefail

usage="usage: pipeline.sh LAKE FIRST_DAY LAST_DAY"
lake=${1:?$usage}
# The dates become part of the SQL, so `date` checks them first.
first_day=$(date --date "${2:?$usage}" +%F)
last_day=$(date --date "${3:?$usage}" +%F)
days="(DATE '$first_day')"
day=$first_day
while [[ $day < $last_day ]]; do
    day=$(date --utc --date "$day + 1 day" +%F)
    days+=", (DATE '$day')"
done
if [[ $day != "$last_day" ]]; then
    echo "pipeline.sh: the first day is after the last" >&2
    exit 2
fi
sql=$(sed -e "s/{first_day}/$first_day/" -e "s/{last_day}/$last_day/" -e "s/{days}/$days/" "$(dirname "$0")/totals.sql")

exec tidewater run --table "scans=$lake/scans" --table "depots=$lake/depots.csv" \
    --output "$lake/totals" --output-format delta --partition-by day --replace-partitions \
    "${@:4}" -- "$sql"
