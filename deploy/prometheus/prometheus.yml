rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tollgate
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: /etc/tollgate/tls/ca.pem
    static_configs:
      - targets: ["gate1:7400", "gate2:7400", "gate3:7400"]
      # Repeat this for each gate under [[gates]], or no alert covers it.
      # - targets: ["gate1:7400", "gate2:7400", "gate3:7400"]
      #   labels: {gate: release-1, __metrics_path__: /gates/release-1/metrics}

  # A store member's /healthz is 200 only while it is part of a quorum. This needs a blackbox exporter
  # on the same host, whose module http_2xx trusts the CA above.
  - job_name: tollgate-health
    metrics_path: /probe
    params:
      module: [http_2xx]
    static_configs:
      - targets:
          - https://gate1:7420/healthz
          - https://gate2:7420/healthz
          - https://gate3:7420/healthz
    relabel_configs:
      - {source_labels: [__address__], target_label: __param_target}
      - {source_labels: [__param_target], target_label: instance}
      - {target_label: __address__, replacement: "127.0.0.1:9115"}
