#!/usr/bin/env bash
# Runs one night: the steps in night/, and then the totals of the month so far.
#
# After a kill or a failure, or when more input has arrived, run the script again. Further arguments go to `tidewater run`.
set -euo pipefail
shopt -s inherit_errexit

usage="usage: night.sh LAKE DAY"
lake=${1:?$usage}
# The date becomes part of the SQL, so `date` checks it first.
day=$(date --date "${2:?$usage}" +%F)
here=$(dirname "$0")
options=("${@:3}")

refuse() {
    echo "night.sh: $*" >&2
    exit 2
}

[[ -d $lake ]] || refuse "$lake is no folder of this machine. The lake cannot be in S3, since the script keeps notes in it"
[[ ${UNDONE_STEPS:-none} =~ ^("refund merge"|merge|none)$ ]] || refuse "UNDONE_STEPS must be 'refund merge', 'merge' or 'none'"
mkdir -p "$lake/erasures" "$lake/steps"

# A merge of old uploads must not bring back shipments that another night has erased, so every night's erasures apply.
erasures="$lake/erasures/*.csv"
lists=$(find -L "$lake/erasures" -maxdepth 1 -name '[!._]*.csv' -size +0)
stray=$(find -L "$lake/erasures" -mindepth 1 -maxdepth 1 ! -name '.*' ! \( -type f -name '[!_]*.csv' \) -print -quit)
[[ -z $stray ]] || refuse "$stray would not be erased: each list must be a file whose name ends in .csv, and does not begin with _"
[[ -n $lists ]] || erasures="$lake/erasures#format=csv&schema=shipment_id:BIGINT"
uploads=$lake/uploads/$day.jsonl

run() {
    tidewater run --table "scans=$lake/scans" --table "journeys=$lake/journeys#format=delta" \
        --table "uploads=$uploads" --table "erasures=$erasures" "${options[@]}" "$@"
}

# Exit code 1 closes a request id for good. The lake notes such ids, so that a later run takes the next one on any cluster.
open_id() {
    local id=$1
    while grep -qsxF -- "$id" "$lake/failed-requests"; do
        id+=" again"
    done
    echo "$id"
}

close_id() {
    echo "$1" >>"$lake/failed-requests"
    sync "$lake/failed-requests" "$lake"
}

# Notes a version of the scans under which a step has begun. A later RESTORE may have undone that step.
note() {
    echo "$latest_version" >"$lake/steps/.new"
    sync "$lake/steps/.new"
    mv "$lake/steps/.new" "$lake/steps/$1"
    sync "$lake/steps" "$lake"
}

# Takes a step's name and its note. The history does not say which version was restored, so only the operator knows.
is_undone() {
    [[ -e $lake/steps/$2 ]] && ((latest_restore > $(<"$lake/steps/$2"))) || return 1
    [[ -n ${UNDONE_STEPS:-} ]] || refuse "version $latest_restore of the scans is a RESTORE, which may have undone the $1 of $day." \
        "Run the night with UNDONE_STEPS='refund merge', or 'merge', or 'none'"
    [[ " $UNDONE_STEPS " == *" $1 "* ]]
}

# A second refund would be wrong, so it has a request id.
refund() {
    # A cluster refuses one request id for two tables. So lakes that share a cluster each need the file `id` from their start.
    local id="$day 3-refund-delays.sql" code=0
    [[ ! -e $lake/id ]] || id+=" $(<"$lake/id")"
    id=$(open_id "$id")
    if is_undone refund "$day refund"; then
        close_id "$id"
        id=$(open_id "$id")
    fi
    note "$day refund"
    run --request-id "$id" "$@" || code=$?
    [[ $code != 1 ]] || close_id "$id"
    return "$code"
}

# The merge may be repeated until it is known to have ended. After that, it would undo later changes to its scans.
merge() {
    [[ -s $uploads ]] || return 0
    local name
    name="$day merge $(run --format csv "SELECT _version FROM partitions(uploads)" | tail -n 1)"
    if [[ ! -e $lake/steps/$name ]] || is_undone merge "$name"; then
        run "$@"
    fi
    note "$name"
}

# Beside the others, a list that calls its column something else would have NULLs, and erase nothing.
while IFS= read -r list; do
    [[ -z $list ]] || run --table "list=$list" "DESCRIBE SELECT list.shipment_id FROM list" </dev/null >/dev/null ||
        refuse "cannot read the column shipment_id of $list"
done <<<"$lists"

history=$(run --format csv "DESCRIBE HISTORY scans")
latest_version=$(awk -F, 'NR == 2 { print $1 }' <<<"$history")
latest_restore=$(awk -F, '$3 == "RESTORE" && !found { found = $1 } END { print found + 0 }' <<<"$history")

for step in "$here"/night/*.sql; do
    case $step in
        *-refund-delays.sql) runner=refund ;;
        *-merge-late-scans.sql) runner=merge ;;
        *) runner=run ;;
    esac
    "$runner" -- "$(sed "s/{day}/$day/g" "$step")"
done
exec "$here/pipeline.sh" "$lake" "${day%-*}-01" "$day" "${@:3}"
