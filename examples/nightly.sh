#!/usr/bin/env bash
# Rolls up one day's scans, saves the totals in the cluster, and exports them.
#
# Run it as often as you like, and kill it whenever you like. Each run follows the day's latest job if that is
# running or has succeeded. It starts another if that job failed, or if the day's files or the query have changed,
# and then replaces the saved and the exported totals. Do not run it twice at once for one day.
#
# It exits as `tidewater run` does. After 1, 3 or 4, run it again later. Scans that have not come yet give 4. After 2, fix
# the request first.
set -euo pipefail

day=${1:?"usage: nightly.sh YYYY-MM-DD"}
sql=${ROLLUP_SQL:-/etc/tidewater/rollup.sql}
scans=${ROLLUP_SCANS:-/data/scans}/day=$day
totals_root=${ROLLUP_TOTALS:-/data/totals}
totals=$totals_root/day=$day

# A request id names one request permanently, even a failed one. The tries are therefore numbered, and the cluster
# itself records how many there have been.
request_id() {
    echo "rollup-$day-try-$1"
}

# Prints "failed" if a try has failed for good, and otherwise the state of its job, or nothing if it has none.
state_of() {
    local shown code=0
    shown=$(tidewater job show --request-id "$(request_id "$1")" --json 2>&1) || code=$?
    case $code in
        0) python3 -c 'import json, sys
shown = json.load(sys.stdin)
print("failed" if shown["state"] == "failed" else shown["job_state"] or "")' <<<"$shown" ;;
        2) ;;
        *) echo "$shown" >&2; return "$code" ;;
    esac
}

# `job show` does not know a try that the cluster has forgotten, but `run` still refuses its id. A try that had succeeded
# cannot go on if its totals must be exported again and its table has changed. The script then starts again after that try.
rollup() {
    local said code=0
    {
        said=$(tidewater run --request-id "$(request_id "$1")" --deadline 06:00 \
            --file "$sql" --table "scans=$scans" --save "totals_${day//-/_}" "${@:2}" 2>&1 >&3 | tee >(cat >&2)) || code=$?
    } 3>&1
    if [[ $code == 2 && $said == *"has almost certainly saved a table"* || $code == 1 && $1 == "${succeeded_try:-}" ||
        $code == 4 && $1 == "${succeeded_try:-}" && $said == *"has been fetched or replaced"* ]]; then
        tidewater job dismiss --request-id "$(request_id "$1")" 2>/dev/null || true
        ROLLUP_FORGOTTEN_TRIES=$1 exec "$BASH" "$0" "$day"
    fi
    return "$code"
}

# Exchanges two folders in one step. From coreutils 9.5 on, `mv --exchange -T` does the same.
exchange() {
    python3 - "$@" <<'END'
import ctypes, os, sys
AT_FDCWD, RENAME_EXCHANGE = -100, 2
one, other = map(os.fsencode, sys.argv[1:])
if ctypes.CDLL(None, use_errno=True).renameat2(AT_FDCWD, one, AT_FDCWD, other, RENAME_EXCHANGE):
    sys.exit(f"cannot replace {sys.argv[2]}: {os.strerror(ctypes.get_errno())}")
END
}

forgotten_tries=${ROLLUP_FORGOTTEN_TRIES:-0}
try=$forgotten_tries
state=none
while true; do
    next_state=$(state_of $((try + 1)))
    [[ -n $next_state ]] || break
    try=$((try + 1))
    state=$next_state
done

[[ $state != succeeded ]] || succeeded_try=$try

is_new=true
if [[ $state != none && $state != failed ]]; then
    # The cluster refuses a request id, with exit code 2, if its input or its query has changed.
    code=0
    rollup "$try" --detach >/dev/null || code=$?
    case $code in
        0) is_new=false ;;
        # The outdated job must end first, or it could save its totals over the new ones.
        # `job wait` also fails if only the job's export is missing.
        2) tidewater job wait --request-id "$(request_id "$try")" ||
            [[ $(state_of "$try") =~ ^(succeeded|failed)$ ]] || exit 4 ;;
        *) exit "$code" ;;
    esac
fi
if $is_new; then
    try=$((try + 1))
fi

# S3 cannot replace a folder. `run` finishes its own job's export there, and refuses another's with exit code 4 until that is removed.
if [[ $totals == s3://* ]]; then
    rollup "$try" --output "$totals"
    exit
fi

# The new totals are exported beside the old, and then take their place. Readers skip the hidden folder, and
# the marker that says which try the totals are from.
staged=$totals_root/.day=$day-try-$try
marker=_$(request_id "$try")
if $is_new; then
    # These would be left from a try of the same number that the cluster has forgotten.
    rm -rf "$staged" "${totals:?}/$marker"
    for folder in "$totals_root" "$totals"; do
        [[ ! -e $folder ]] || sync "$folder"
    done
fi
if [[ -e $totals/$marker || -e $staged/$marker ]]; then
    rollup "$try"
else
    # If a killed run has left its export, this writes nothing, and tells the cluster that the statement has succeeded.
    rollup "$try" --output "$staged"
fi
if [[ ! -e $totals/$marker ]]; then
    touch "$staged/$marker"
    sync "$staged/$marker" "$staged"
    if [[ -e $totals ]]; then
        exchange "$staged" "$totals"
    else
        mv "$staged" "$totals"
    fi
fi
# The rename must survive a power cut, even if it is that of an earlier run that was killed here.
sync "$totals_root"
rm -rf "$totals_root/.day=$day"-*
# Nothing will write the folders of the tries that failed, so their alerts would stay.
for ((failed = forgotten_tries + 1; failed < try; failed++)); do
    tidewater job dismiss --request-id "$(request_id "$failed")" 2>/dev/null || break
done
