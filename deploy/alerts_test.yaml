# Run with: promtool test rules deploy/alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'evpn_up{node="switch-0"}', values: 1 1 0x20}
      - {series: 'evpn_address_convergence_seconds_bucket{le="1"}', values: 0+90x20}
      - {series: 'evpn_address_convergence_seconds_bucket{le="2.5"}', values: 0+100x20}
      - {series: 'evpn_address_convergence_seconds_bucket{le="+Inf"}', values: 0+100x20}
      - {series: 'evpn_withdrawal_convergence_seconds_bucket{le="0.5"}', values: 0+100x20}
      - {series: 'evpn_withdrawal_convergence_seconds_bucket{le="+Inf"}', values: 0+100x20}
      - {series: 'evpn_switch_duplicate_addresses{node="switch-1"}', values: 0 0 1x20}
    alert_rule_test:
      - {eval_time: 1m, alertname: EVPNDuplicateAddress}
      - eval_time: 2m
        alertname: EVPNDuplicateAddress
        exp_alerts:
          - exp_labels: {node: switch-1, severity: warning}
            exp_annotations: {summary: "switch-1 has a MAC that is alive in two racks. Run 'evpn duplicates'."}
      - {eval_time: 1m, alertname: EVPNNodeDown}
      - eval_time: 3m
        alertname: EVPNNodeDown
        exp_alerts:
          - exp_labels: {node: switch-0, severity: critical}
            exp_annotations: {summary: switch-0 does not answer on its admin API.}
      - eval_time: 10m
        alertname: EVPNSlowMoves
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: More than 1% of address changes take over 1 s to reach a switch.}
      - {eval_time: 10m, alertname: EVPNSlowWithdrawals}
