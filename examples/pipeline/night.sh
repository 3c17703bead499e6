#!/usr/bin/env bash
# Runs one night: the steps in night/, and then the totals of the month so far.
#
# After a kill or a failure, or when more input has arrived, run the script again. Further arguments go to `tidewater run`.
set -euo pipefail

usage="usage: night.sh LAKE DAY"
lake=${1:?$usage}
# The date becomes part of the SQL, so `date` checks it first.
day=$(date --date "${2:?$usage}" +%F)
here=$(dirname "$0")
options=("${@:3}")

# A merge of old uploads may bring back shipments that another night has erased, so every night's erasures apply.
run() {
    tidewater run --table "scans=$lake/scans" --table "journeys=$lake/journeys#format=delta" \
        --table "uploads=$lake/uploads/$day.jsonl" --table "erasures=$lake/erasures/*.csv" "${options[@]}" "$@"
}

# Exit code 1 closes a request id for good. The lake notes such ids, so that a later run takes the next one on any cluster.
run_once() {
    local id=$1 code=0
    while grep -qsxF -- "$id" "$lake/failed-requests"; do
        id+=" again"
    done
    run --request-id "$id" "${@:2}" || code=$?
    if [[ $code == 1 ]]; then
        echo "$id" >>"$lake/failed-requests"
        sync "$lake/failed-requests" "$lake"
    fi
    return "$code"
}

# A cluster refuses one request id for two tables. So lakes that share a cluster each need this file from their start.
lake_id=
[[ ! -e $lake/id ]] || lake_id=" $(<"$lake/id")"
uploads_version=$(run --format csv "SELECT _version FROM partitions(uploads)" | tail -n 1)
for step in "$here"/night/*.sql; do
    # A request id is refused once its statement's input has changed, so the steps that may be repeated have none.
    case $step in
        # The lake has this id for earlier nights too. With another, a second run would refund them twice.
        *-refund-delays.sql) runner=(run_once "$day 3-refund-delays.sql$lake_id") ;;
        # Merging the same uploads again would undo later changes to their scans.
        *-merge-late-scans.sql) runner=(run_once "$day merge $uploads_version$lake_id") ;;
        *) runner=(run) ;;
    esac
    "${runner[@]}" -- "$(sed "s/{day}/$day/g" "$step")"
done
exec "$here/pipeline.sh" "$lake" "${day%-*}-01" "$day" "${@:3}"
