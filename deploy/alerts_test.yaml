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

  - name: certificates
    interval: 1m
    input_series:
      # The times count from 0. These expire after 30 days, 14 days and 10 minutes, and 2 days and 20 minutes.
      - {series: 'evpn_certificate_expiry_timestamp_seconds{node="leaf-1"}', values: 2592000x30}
      - {series: 'evpn_certificate_expiry_timestamp_seconds{node="leaf-2"}', values: 1210200x15 2592000x15}
      - {series: 'evpn_client_certificate_expiry_timestamp_seconds', values: _x17 174000x15}
      - {series: 'evpn_certificate_reload_failed{node="leaf-1"}', values: 0 1 0x30}
      - {series: 'evpn_certificate_reload_failed{node="leaf-2"}', values: 0 1x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: EVPNCertificateExpiring}
      - eval_time: 11m
        alertname: EVPNCertificateExpiring
        exp_alerts:
          - exp_labels: {node: leaf-2, severity: warning}
            exp_annotations: {summary: The certificate of leaf-2 expires within 14 days. Renew it with 'evpn cert'.}
      - eval_time: 21m
        alertname: EVPNCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: The certificate of evpn web expires within 14 days. Renew it with 'evpn cert'.}
          - exp_labels: {severity: critical}
            exp_annotations: {summary: The certificate of evpn web expires within 2 days. Renew it with 'evpn cert'.}
      - eval_time: 7m
        alertname: EVPNCertificateNotReloaded
        exp_alerts:
          - exp_labels: {node: leaf-2, severity: warning}
            exp_annotations: {summary: "leaf-2 refuses its new certificate files, and would not start with them. See 'evpn show status --node'."}

  - name: sealing
    interval: 1m
    input_series:
      - {series: 'evpn_unsealed{node="leaf-1"}', values: 1 1 0x20}
      - {series: 'evpn_unsealed{node="leaf-2"}', values: 1x22}
    alert_rule_test:
      - eval_time: 11m
        alertname: EVPNDatagramsUnsealed
        exp_alerts:
          - exp_labels: {node: leaf-2, severity: warning}
            exp_annotations: {summary: "leaf-2 accepts forged datagrams beyond loopback. Turn on sealing with 'evpn cert --new-secret'."}

  - name: authority
    interval: 1m
    input_series:
      # These expire after 60 days and 10 minutes, and then after 7 days; and after 100 days.
      - {series: 'evpn_authority_expiry_timestamp_seconds{node="leaf-1"}', values: 5184600x15 604800x15}
      - {series: 'evpn_authority_expiry_timestamp_seconds{node="leaf-2"}', values: 8640000x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: EVPNAuthorityExpiring}
      - eval_time: 11m
        alertname: EVPNAuthorityExpiring
        exp_alerts:
          - &authority_warning
            exp_labels: {severity: warning}
            exp_annotations: {summary: "The certificate authority expires within 60 days. Replace it, and every certificate."}
      - eval_time: 20m
        alertname: EVPNAuthorityExpiring
        exp_alerts:
          - *authority_warning
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The certificate authority expires within 7 days. Replace it, and every certificate."}

  - name: VMs
    interval: 1m
    input_series:
      - {series: 'evpn_unsettled_reasons{node="racks-1", kind="devices_failed"}', values: 1x10}
      - {series: 'evpn_unsettled_reasons{node="racks-2", kind="link_down"}', values: 1x10}
    alert_rule_test:
      - eval_time: 6m
        alertname: EVPNVMsWithoutTraffic
        exp_alerts:
          - exp_labels: {node: racks-1, kind: devices_failed, severity: warning}
            exp_annotations: {summary: "racks-1 hosts VMs that get no traffic (devices_failed). Run 'evpn vm list'."}

  - name: tombstones
    interval: 1m
    input_series:
      # rr-1 collects, rr-2 has stopped, and rr-3 has nothing to collect.
      - {series: 'evpn_reflector_tombstones{node="rr-1"}', values: 900x60}
      - {series: 'evpn_reflector_tombstones{node="rr-2"}', values: 900x60}
      - {series: 'evpn_reflector_tombstones{node="rr-3"}', values: 0x60}
      - {series: 'evpn_reflector_collection_lag_seconds{node="rr-1"}', values: 750x60}
      - {series: 'evpn_reflector_collection_lag_seconds{node="rr-2"}', values: 600+60x60}
      - {series: 'evpn_reflector_collection_lag_seconds{node="rr-3"}', values: 600+60x60}
      - {series: 'evpn_reflector_tombstone_retention_seconds{node="rr-1"}', values: 600x60}
      - {series: 'evpn_reflector_tombstone_retention_seconds{node="rr-2"}', values: 600x60}
      - {series: 'evpn_reflector_tombstone_retention_seconds{node="rr-3"}', values: 600x60}
    alert_rule_test:
      - {eval_time: 39m, alertname: EVPNTombstonesNotCollected}
      - eval_time: 42m
        alertname: EVPNTombstonesNotCollected
        exp_alerts:
          - exp_labels: {node: rr-2, severity: warning}
            exp_annotations: {summary: "rr-2 keeps 900 tombstones, because a reflector is away or cannot write. Repair or retire that one."}

  - name: disks
    interval: 30s
    input_series:
      # rr-1 is busy, rr-2 hangs, rr-3 is idle, and rr-4 fails.
      - {series: 'evpn_reflector_unsaved_addresses{node="rr-1"}', values: 50x20}
      - {series: 'evpn_reflector_unsaved_addresses{node="rr-2"}', values: 50+50x20}
      - {series: 'evpn_reflector_unsaved_addresses{node="rr-3"}', values: 0x11 1 0x8}
      - {series: 'evpn_reflector_commits_total{node="rr-1"}', values: 0+60x20}
      - {series: 'evpn_reflector_commits_total{node="rr-2"}', values: 7x20}
      - {series: 'evpn_reflector_commits_total{node="rr-3"}', values: 7x20}
      - {series: 'evpn_reflector_commit_failures_total{node="rr-1"}', values: 0x20}
      - {series: 'evpn_reflector_commit_failures_total{node="rr-2"}', values: 0x20}
      - {series: 'evpn_reflector_commit_failures_total{node="rr-3"}', values: 0x20}
      - {series: 'evpn_reflector_commit_failures_total{node="rr-4"}', values: 0+60x20}
      - {series: 'evpn_unsettled_reasons{node="rr-1", kind="session_down"}', values: 1x20}
      - {series: 'evpn_unsettled_reasons{node="rr-4", kind="disk_failing"}', values: 1x20}
      - {series: 'evpn_unsettled_reasons{node="rr-3", kind="segment_quarantined"}', values: 1x20}
      - {series: 'evpn_disk_size_bytes{node="rr-1"}', values: 1000x20}
      - {series: 'evpn_disk_size_bytes{node="rr-2"}', values: 1000x20}
      - {series: 'evpn_disk_available_bytes{node="rr-1"}', values: 50x20}
      - {series: 'evpn_disk_available_bytes{node="rr-2"}', values: 500x20}
    alert_rule_test:
      - eval_time: 6m
        alertname: EVPNDiskStalled
        exp_alerts:
          - exp_labels: {node: rr-2, severity: critical}
            exp_annotations: {summary: "rr-2 has records to write, and no commit has ended for 2 minutes."}
      - eval_time: 6m
        alertname: EVPNSegmentQuarantined
        exp_alerts:
          - exp_labels: {node: rr-3, kind: segment_quarantined, severity: critical}
            exp_annotations: {summary: "rr-3 has crashed twice on one input, and ignores a tenant segment of a peer."}
      - eval_time: 6m
        alertname: EVPNDiskFailing
        exp_alerts:
          - exp_labels: {node: rr-4, kind: disk_failing, severity: critical}
            exp_annotations: {summary: "The store of rr-4 has failed, so it acknowledges nothing."}
      - eval_time: 6m
        alertname: EVPNCommitFailures
        exp_alerts:
          - exp_labels: {node: rr-4, severity: critical}
            exp_annotations: {summary: rr-4 cannot write to its data directory.}
      - eval_time: 6m
        alertname: EVPNDiskNearlyFull
        exp_alerts:
          - exp_labels: {node: rr-1, severity: warning}
            exp_annotations: {summary: The data directory of rr-1 has 5% of its file system left.}

  - name: partition
    interval: 1m
    input_series:
      - {series: evpn_partitions, values: 1 1 2x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: EVPNPartition}
      - eval_time: 3m
        alertname: EVPNPartition
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: The reflectors form 2 groups that do not reach each other. Run 'evpn show status'.}

  - name: network conflict
    interval: 1m
    input_series:
      - {series: 'evpn_reflector_routing_conflicts{node="rr-1"}', values: 0 0 2x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: EVPNNetworkConflict}
      - eval_time: 4m
        alertname: EVPNNetworkConflict
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "2 VNIs are not routed, because their definitions conflict. Run 'evpn network list', and remove one of each pair."}
