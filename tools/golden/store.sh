#!/usr/bin/env bash
# Stores tables and outputs with a released program, for the test that every later release opens them.
#
#     tools/golden/store.sh PROGRAM tools/golden/vN/stored
set -euo pipefail
program=$(realpath "$1")
stored=$(realpath -m "$2")
scratch=$(mktemp -d)
cd "$scratch"
export TIDEWATER_CLUSTER=night
trap '"$program" cluster down; rm -rf "$scratch"' EXIT

{ echo n; seq 100; } >numbers.csv
"$program" cluster up --workers 3 --memory 512MiB
"$program" table put numbers numbers.csv
"$program" table put dropped numbers.csv
"$program" table drop dropped
days='SELECT n % 2 AS day, sum(n) AS total FROM numbers GROUP BY day'
"$program" run "$days" --save totals --request-id totals
"$program" run "$days" --output outputs/plain --request-id plain
"$program" run "$days" --output outputs/days --partition-by day --request-id days
"$program" run 'SELECT n AS day, sum(n) AS total FROM numbers WHERE n = 1 GROUP BY day' \
    --output outputs/days --partition-by day --replace-partitions --request-id day-1
"$program" run "$days" --output outputs/delta --output-format delta --partition-by day --request-id delta
"$program" table put compacted numbers.csv
"$program" run 'INSERT INTO compacted SELECT max(n) + 1 FROM numbers'
"$program" run 'SELECT DISTINCT n FROM compacted' --save compacted

# This job is still open when the workers die.
"$program" run 'SELECT count(DISTINCT a.n * b.n + c.n * d.n + e.n) FROM numbers a JOIN numbers b ON a.n % 1 = b.n % 1
    JOIN numbers c ON a.n % 1 = c.n % 1 JOIN numbers d ON a.n % 1 = d.n % 1 JOIN numbers e ON a.n % 1 = e.n % 1' \
    --save totals --request-id open --detach
status=$("$program" cluster status --json)
field() { python3 -c "import json, sys; print(*(w['$1'] for w in json.load(sys.stdin)['workers']), sep='\n')" <<<"$status"; }
field pid | xargs kill -STOP
rm -rf "$stored"
mkdir -p "$stored"
field data_dir | nl -v0 | while read -r number folder; do cp -a "$folder" "data-$number"; done
field pid | xargs kill -CONT
rm data-*/log/ballast
tar --create --gzip --owner=0 --group=0 --file "$stored/folders.tar.gz" data-* outputs
