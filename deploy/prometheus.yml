# Scrapes the three nodes of `kestrel up`.
# A slow voter is named after three seconds. With these, its alert fires within ten.
global: {evaluation_interval: 2s}
rule_files: [alerts.yml]

scrape_configs:
  - job_name: kestrel
    scrape_interval: 4s
    static_configs:
      - targets: ["127.0.0.1:50052", "127.0.0.1:50055", "127.0.0.1:50058"]
    # Off because `kestrel up` has neither TLS nor tokens. Nodes that have them cannot be scraped without these lines,
    # so turn them on there. Their cost to a scrape was not measured. See journal/security.md in the sources.
    # scheme: https
    # tls_config: {ca_file: /etc/prometheus/kestrel-ca.pem}
    # authorization: {credentials_file: /etc/prometheus/kestrel-metrics-token}
