#!/usr/bin/env bash
# Runs one night: the steps in night/, and then the totals of the month so far.
#
# Each step has a request id, so after a kill or a failure, run the script again. Further arguments go to `tidewater run`.
set -euo pipefail

usage="usage: night.sh LAKE DAY"
lake=${1:?$usage}
# The date becomes part of the SQL, so `date` checks it first.
day=$(date --date "${2:?$usage}" +%F)
here=$(dirname "$0")

for step in "$here"/night/*.sql; do
    tidewater run --request-id "$day $(basename "$step")" \
        --table "scans=$lake/scans" --table "journeys=$lake/journeys#format=delta" \
        --table "uploads=$lake/uploads/$day.jsonl" --table "erasures=$lake/erasures/$day.csv" \
        "${@:3}" -- "$(sed "s/{day}/$day/g" "$step")"
done
exec "$here/pipeline.sh" "$lake" "${day%-*}-01" "$day" "${@:3}"
