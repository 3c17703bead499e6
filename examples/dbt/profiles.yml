larkspur:
  target: night
  outputs:
    night:
      type: tidewater
      cluster: "{{ env_var('TIDEWATER_CLUSTER') }}"
      schema: reports
      threads: 4
