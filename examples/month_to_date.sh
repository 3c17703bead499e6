#!/usr/bin/env bash
# Counts each depot's scans and distinct shipments over a range of days, exactly. It keeps a state for each day, and reads
# only the days that are new or have changed. See docs/guide/month-to-date.md.
#
# Each state appears whole or not at all, so the script may be killed or run again at any time. Further arguments go to the
# `tidewater run` that gives the result. Set TIDEWATER_CLUSTER to use a standing cluster.
set -euo pipefail

usage="usage: month_to_date.sh SCANS STATE_FOLDER FIRST_DAY LAST_DAY"
scans=${1:?$usage}
key=${ROLLUP_KEY:-depot}
id=${ROLLUP_ID:-shipment_id}
# Set this to true if the ids are integers from a counter. Any others are given such numbers first.
are_sequential=${ROLLUP_SEQUENTIAL_IDS:-false}
# States that another version of this script made, or other settings or types, must not be merged with these.
types=$(tidewater run --table "scans=$scans" --format csv "DESCRIBE SELECT $key AS rollup_key, $id AS id FROM scans" </dev/null)
folder=${2:?$usage}/$(cat "$0" - <<<"$key $id $are_sequential $types" | sha256sum | cut -c 1-16)
in_range="day BETWEEN DATE '$(date --date "${3:?$usage}" +%F)' AND DATE '$(date --date "${4:?$usage}" +%F)'"

mkdir -p "$folder/ids"
exec 9>"$folder/lock"
flock 9

run() {
    tidewater run --table "scans=$scans" "$@" </dev/null 9>&-
}

# Adds a part to the dictionary, with the number of each id of a day. An id keeps its number for good.
number_ids() {
    local day=$1 part=$2
    run --table "ids=$folder/ids" --output "$folder/ids/part=$part" --partition-by is_new "
        SELECT id, CAST(n IS NULL AS INT) AS is_new,
               coalesce(n, (SELECT count(*) FROM ids WHERE is_new = 1) + row_number() OVER (ORDER BY n NULLS FIRST, low, high, id)) AS n
        FROM (SELECT $id AS id, min($key) AS low, max($key) AS high FROM scans WHERE day = DATE '$day' GROUP BY 1)
        LEFT JOIN (SELECT id, n FROM ids WHERE is_new = 1) USING (id)"
}

save_state() {
    local day=$1 version=$2 rows="SELECT scans.$key AS rollup_key, day, $id AS n FROM scans" parts
    echo "Reading the scans of $day"
    if [[ $are_sequential != true ]]; then
        [[ -e $folder/ids/part=0/is_new=1 ]] ||
            run --output "$folder/ids/part=0/is_new=1" "SELECT $id AS id, 0 AS n FROM scans LIMIT 0"
        parts=("$folder"/ids/part=*)
        number_ids "$day" "${#parts[@]}"
        rows="SELECT scans.$key AS rollup_key, day, ids.n FROM scans LEFT JOIN ids ON ids.id = scans.$id AND ids.part = ${#parts[@]}"
    fi
    # A state that is half deleted must not be taken for a whole one.
    rm -rf "$folder/outdated"
    [[ ! -e $folder/states/day=$day ]] || mv "$folder/states/day=$day" "$folder/outdated"
    run --table "ids=$folder/ids" --output "$folder/states/day=$day/version=$version" "
        SELECT rollup_key, bitmap_bucket_number(n) AS bucket, sparse_bitmap_agg(bitmap_bit_position(n)) AS bitmap, count(*) AS scans
        FROM ($rows)
        WHERE day = DATE '$day'
          AND assert_true('$version' IN (SELECT _version FROM partitions(scans)), '$day has just changed: run this again') IS NULL
        GROUP BY ALL"
}

days=$(run --format csv "SELECT day, _version FROM partitions(scans) WHERE $in_range
    QUALIFY assert_true(count(*) OVER (PARTITION BY day) = 1, 'the scans must be partitioned only by day') IS NULL ORDER BY day")
while IFS=, read -r day version; do
    [[ -e $folder/states/day=$day/version=$version ]] || save_state "$day" "$version" >&2
done < <(tail -n +2 <<<"$days")

run --table "states=$folder/states" "${@:5}" -- "
    SELECT rollup_key AS $key, CAST(sum(scans) AS BIGINT) AS scans, CAST(sum(ids) AS BIGINT) AS shipments
    FROM (SELECT rollup_key, sum(scans) AS scans, sparse_bitmap_or_count(bitmap) AS ids FROM states WHERE $in_range GROUP BY rollup_key, bucket)
    GROUP BY rollup_key
    HAVING assert_true(
        (SELECT list(_version) FROM partitions(scans) WHERE $in_range) = (SELECT list(version) FROM partitions(states) WHERE $in_range),
        'a day has just changed, or is gone but still has a state') IS NULL"
