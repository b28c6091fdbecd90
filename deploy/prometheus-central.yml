# Takes the metrics that prometheus-agent.yml sends from each machine, and raises the alerts:
#
#   prometheus --config.file prometheus-central.yml --web.enable-remote-write-receiver
#
# Put it behind TLS and a password, with --web.config.file or a proxy.
global:
  evaluation_interval: 15s
rule_files: [alerts.yml]
alerting:
  alertmanagers:
    - static_configs: [{targets: ["127.0.0.1:9093"]}]
