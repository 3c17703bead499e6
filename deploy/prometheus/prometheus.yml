# One scrape of the gateway covers the whole cluster. See docs/operations/monitoring.md.
# Copy ca.pem and token here from the folder that `tidewater credentials new` made.

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tidewater
    authorization:
      credentials_file: token
    # Leave these three lines out for a gateway without credentials.
    scheme: https
    tls_config:
      ca_file: ca.pem
    static_configs:
      - targets: ["127.0.0.1:7442"]
