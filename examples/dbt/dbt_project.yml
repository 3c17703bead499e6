name: larkspur
profile: larkspur
flags:
  send_anonymous_usage_stats: false
on-run-start:
  - CREATE OR REPLACE TABLE scans LOCATION '{{ env_var("SCANS") | replace("'", "''") }}'
  - CREATE OR REPLACE MACRO kilograms(grams) AS grams / 1000
