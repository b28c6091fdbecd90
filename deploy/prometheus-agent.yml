# Runs on each node's machine, since a node's metrics are on loopback only, and sends them to a central Prometheus:
#
#   prometheus --agent --config.file prometheus-agent.yml --web.listen-address 127.0.0.1:9091
#
# Before version 3, write --enable-feature=agent for --agent. It only dials out, so it works behind NAT.
global:
  scrape_interval: 15s
scrape_configs:
  - job_name: lanternet
    static_configs:
      - targets: ["127.0.0.1:7422"]
        labels: {instance: node.example.org} # a different name for each node
remote_write:
  - url: https://monitor.example.org/api/v1/write
    basic_auth: {username: lanternet, password: change-this}
