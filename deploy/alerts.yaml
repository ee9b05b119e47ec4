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
      - alert: EVPNVMsWithoutTraffic
        expr: evpn_unsettled_reasons{kind=~"vms_refused|devices_failed"} > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} hosts VMs that get no traffic ({{ $labels.kind }}). Run 'evpn vm list'."}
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
      - alert: EVPNCertificateExpiring
        expr: (evpn_certificate_expiry_timestamp_seconds or evpn_client_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ or $labels.node \"evpn web\" }} expires within 14 days. Renew it with 'evpn cert'."}
      - alert: EVPNCertificateExpiring
        expr: (evpn_certificate_expiry_timestamp_seconds or evpn_client_certificate_expiry_timestamp_seconds) - time() < 2 * 86400
        labels: {severity: critical}
        annotations: {summary: "The certificate of {{ or $labels.node \"evpn web\" }} expires within 2 days. Renew it with 'evpn cert'."}
      - alert: EVPNAuthorityExpiring
        expr: min(evpn_authority_expiry_timestamp_seconds) - time() < 60 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate authority expires within 60 days. Replace it, and every certificate."}
      - alert: EVPNAuthorityExpiring
        expr: min(evpn_authority_expiry_timestamp_seconds) - time() < 7 * 86400
        labels: {severity: critical}
        annotations: {summary: "The certificate authority expires within 7 days. Replace it, and every certificate."}
      - alert: EVPNCertificateNotReloaded
        expr: evpn_certificate_reload_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} refuses its new certificate files, and would not start with them. See 'evpn show status --node'."}
      - alert: EVPNDatagramsUnsealed
        expr: evpn_unsealed == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} accepts forged datagrams beyond loopback. Turn on sealing with 'evpn cert --new-secret'."}
      - alert: EVPNTombstonesNotCollected
        expr: evpn_reflector_tombstones > 0 and evpn_reflector_collection_lag_seconds > 2 * evpn_reflector_tombstone_retention_seconds
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} keeps {{ $value }} tombstones, because a reflector is away or cannot write. Repair or retire that one."}
      - alert: EVPNSegmentQuarantined
        expr: evpn_unsettled_reasons{kind="segment_quarantined"} > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} has crashed twice on one input, and ignores a tenant segment of a peer."}
      - alert: EVPNDiskFailing
        expr: evpn_unsettled_reasons{kind="disk_failing"} > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The store of {{ $labels.node }} has failed, so it acknowledges nothing."}
      - alert: EVPNDiskStalled
        expr: >-
          min_over_time(evpn_reflector_unsaved_addresses[2m]) > 0
          and increase(evpn_reflector_commits_total[2m]) + increase(evpn_reflector_commit_failures_total[2m]) == 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} has records to write, and no commit has ended for 2 minutes."}
      - alert: EVPNDiskNearlyFull
        expr: evpn_disk_available_bytes / evpn_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The data directory of {{ $labels.node }} has {{ $value | humanizePercentage }} of its file system left."}
      - alert: EVPNNetworkConflict
        expr: max(evpn_reflector_routing_conflicts) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} VNIs are not routed, because their definitions conflict. Run 'evpn network list', and remove one of each pair."}
