sources:
  - name: raw
    schema: public
    tables:
      - name: scans

models:
  - name: depot_totals
    columns:
      - name: depot
        data_tests: [unique, not_null]
