global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  # List every node: whichever leads the control group reports the cluster and its generations.
  - job_name: genswitch
    static_configs:
      - targets: ["node-a:7711", "node-b:7711", "node-c:7711", "node-a:7701", "node-b:7701"]
