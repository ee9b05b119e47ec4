# Prometheus alert rules for the metrics of 'evpn web'.
groups:
  - name: evpn
    rules:
      - alert: EVPNNodeDown
        expr: evpn_up == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} does not answer on its admin API."}
      - alert: EVPNNodeNotServing
        expr: evpn_serving == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} is cut off from the reflectors, catching up, or has a rack without a link."}
      - alert: EVPNPartition
        expr: evpn_partitions > 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The reflectors form {{ $value }} groups that do not reach each other. Run 'evpn show status'."}
      - alert: EVPNRackUnattached
        expr: evpn_racks{state="down"} > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} racks have no usable link. Run 'evpn show es'."}
      - alert: EVPNRackDegraded
        expr: evpn_racks{state="degraded"} > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} racks have a link that is down or standby. Run 'evpn show es'."}
      - alert: EVPNDuplicateAddress
        expr: evpn_switch_duplicate_addresses > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has a MAC that is alive in two racks. Run 'evpn duplicates'."}
      - alert: EVPNSlowMoves
        expr: histogram_quantile(0.99, rate(evpn_address_convergence_seconds_bucket[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "More than 1% of address changes take over 1 s to reach a switch."}
      - alert: EVPNSlowWithdrawals
        expr: histogram_quantile(0.99, rate(evpn_withdrawal_convergence_seconds_bucket[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "More than 1% of link withdrawals take over 500 ms to reach a switch."}
      - alert: EVPNCommitFailures
        expr: increase(evpn_reflector_commit_failures_total[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} cannot write to its data directory."}
      - alert: EVPNUnicastDrops
        expr: rate(evpn_switch_drops_total{reason=~"no_next_hop|already_redirected"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} keeps dropping packets ({{ $labels.reason }}). Run 'evpn trace'."}
