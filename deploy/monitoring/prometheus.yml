global:
  scrape_interval: 30s
  evaluation_interval: 30s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: replayhub
    scheme: https
    tls_config: {ca_file: ca.pem}  # A copy from any node's directory.
    authorization: {credentials_file: metrics.token}  # The same file is in each hub's directory.
    static_configs:
      - targets: ["north.example.org:7400", "south.example.org:443"]
