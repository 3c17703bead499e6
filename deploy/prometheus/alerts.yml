# Example alerts. `page` is for a lost nightly job or lost data. `ticket` can wait for the morning: the cluster
# tolerates lost workers, so a few dead ones should wake nobody.

groups:
  - name: tidewater
    rules:
      - alert: TidewaterGatewayDown
        expr: up{job="tidewater"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The gateway at {{ $labels.instance }} does not answer. Jobs go on, but no other alert can fire."

      - alert: TidewaterNoLeader
        expr: tidewater_leader_answers == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No leader answers, so no job can start or finish. The page says how many workers are left."

      # The leader removes such members after a minute, so this must fire sooner.
      - alert: TidewaterMajorityAtRisk
        expr: >
          sum without (state) (tidewater_workers{state="down"}) / sum without (state) (tidewater_workers) > 0.34
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the members are down. At half, the cluster stops."

      # A job that is queued has no estimate, and is late once its deadline has passed.
      - alert: TidewaterJobLate
        expr: >
          time() + (tidewater_job_remaining_seconds or 0 * tidewater_job_age_seconds)
          - tidewater_job_deadline_timestamp_seconds > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Job {{ $labels.job_id }} is set to miss its deadline by {{ $value | humanizeDuration }}."

      # This leaves out `data` and `cancelled`, which an analyst's query can cause. The next rule covers the nightly
      # job.
      - alert: TidewaterJobFailed
        expr: increase(tidewater_jobs_ended_total{outcome=~"faults|internal|refused"}[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: "A job has failed ({{ $labels.outcome }}). The page gives the cause."

      - alert: TidewaterDestinationNotWritten
        expr: tidewater_unwritten_destinations > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Statements have failed to write {{ $value }} tables or outputs. The page names them."

      # Name your own table. This fires whether the job failed or was never started.
      - alert: TidewaterTableNotSaved
        expr: time() - max_over_time(tidewater_table_saved_timestamp_seconds{table="totals"}[7d]) > 25 * 3600
        labels: {severity: page}
        annotations:
          summary: "Table {{ $labels.table }} was last saved {{ $value | humanizeDuration }} ago."

      - alert: TidewaterTableShortOfCopies
        expr: tidewater_table_copies < 2
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "Part of table {{ $labels.table }} has {{ $value }} live replicas."

      - alert: TidewaterWorkerDown
        expr: tidewater_worker_up{role="member"} == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.worker }} at {{ $labels.address }} is not up. Restart it, or remove it."

      # The leader removes a dead member within minutes, which ends its series. A new worker at its address ends this alert.
      - alert: TidewaterWorkerRemoved
        expr: >
          (last_over_time(tidewater_worker_up{role="member"}[12h]) == 0
          unless on (instance, address) last_over_time(tidewater_worker_up[12h]) == 1
          unless on (instance, address) tidewater_worker_up)
          and on (instance) tidewater_leader_answers == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.worker }} at {{ $labels.address }} was down, and is no longer a member. Replace it."

      - alert: TidewaterWorkersSlow
        expr: tidewater_workers{state="slow"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} workers are slow, and get no tasks. `cluster status` names them and the slow resource."

      - alert: TidewaterWorkersExcluded
        expr: tidewater_workers{state="excluded"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} workers are alive, but jobs have excluded them. `cluster status` names them and says why."

      - alert: TidewaterDiskNearlyFull
        expr: tidewater_worker_disk_free_bytes / tidewater_worker_disk_size_bytes < 0.1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.worker }} at {{ $labels.address }} has {{ $value | humanizePercentage }} of its disk free."
