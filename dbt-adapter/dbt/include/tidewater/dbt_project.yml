name: dbt_tidewater
config-version: 2
macro-paths: [macros]
