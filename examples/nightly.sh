#!/usr/bin/env bash
# Rolls up one day's scans, saves the totals in the cluster, and exports them.
#
# Run it as often as you like, and kill it whenever you like. Each run follows the day's job if there is one
# that is running or has succeeded, and starts another only if all before have failed.
#
# It exits as `tidewater run` does. After 1, 3 or 4, run it again later. After 2, somebody must look.
set -euo pipefail

day=${1:?"usage: nightly.sh YYYY-MM-DD"}
sql=${ROLLUP_SQL:-/etc/tidewater/rollup.sql}
scans=${ROLLUP_SCANS:-/data/scans}/day=$day
totals=${ROLLUP_TOTALS:-/data/totals}/day=$day

has_failed() {
    grep -Eq '"state": ?"failed"' < <(tidewater job show --request-id "$1" --json 2>/dev/null)
}

# A request id names one job for good, even a failed one. So the tries are numbered, and the cluster
# itself remembers how far they have come.
try=1
while has_failed "rollup-$day-try-$try"; do
    try=$((try + 1))
done

# A folder appears whole or not at all, so one that is there is done. For s3://, `run` can tell.
output=(--output "$totals")
if [[ -e $totals ]]; then
    output=()
fi

exec tidewater run --request-id "rollup-$day-try-$try" --deadline 06:00 \
    --file "$sql" --table "scans=$scans" --save "totals_${day//-/_}" "${output[@]}"
