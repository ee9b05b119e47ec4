# Baseline

The tag `baseline` is commit a5a5452, the first on which `evpn lab run scenarios/bilvane.yaml` exited 0. It ran once, on a 32-core AMD EPYC VM with
128 GB. It passed narrowly: the slowest move took 972 ms and the longest outage 470 ms. `overload.md` has what came before and after.

The report follows, without its examples and resource samples.

```json
{
  "processes": {"switch": 1500, "reflector": 24, "rack": 24},
  "addresses": 1800000,
  "startup_s": 73.081137,
  "move_ms": {"count": 25252, "p50": 68.463, "p99": 495.267, "max": 972.456},
  "move_during_resync_ms": {"count": 4561, "p50": 101.604, "p99": 721.711, "max": 972.456},
  "move_with_join_ms": {"count": 12706, "p50": 66.609, "p99": 459.146, "max": 841.261},
  "withdrawal_ms": {"count": 6, "p50": 171.333, "p99": 424.815, "max": 424.815},
  "outage_ms": {"count": 7, "p50": 264.208, "p99": 470.019, "max": 470.019},
  "broadcast_gap_ms": {"count": 7, "p50": 284.143, "p99": 383.632, "max": 383.632},
  "resync_s": {"count": 2, "p50": 3.088, "p99": 10.857, "max": 10.857},
  "faults": [
    {"action": "link_down", "targets": ["rack 1 via switch-672"], "time_s": 5.000949, "undone_s": 9.002757, "detection_ms": 1.349, "withdrawal_ms": 112.085, "outage_ms": 57.089, "broadcast_gap_ms": 34.62},
    {"action": "link_blackhole", "targets": ["rack 2 via switch-361"], "time_s": 12.001738, "undone_s": 16.000618, "detection_ms": 260.84, "withdrawal_ms": 311.808, "outage_ms": 312.877, "broadcast_gap_ms": 344.707},
    {"action": "kill", "targets": ["reflector-0"], "time_s": 20.00114, "undone_s": 22.001173, "resync_s": 10.856819393},
    {"action": "link_down", "targets": ["rack 3 via switch-1370"], "time_s": 22.300989, "undone_s": 26.301151, "detection_ms": 0.51, "withdrawal_ms": 176.741, "outage_ms": 173.541, "broadcast_gap_ms": 383.632},
    {"action": "kill", "targets": ["switch-36"], "time_s": 23.000218, "undone_s": 28.000869, "detection_ms": 68.439, "withdrawal_ms": 424.815, "outage_ms": 470.019, "broadcast_gap_ms": 383.632, "resync_s": 3.087615316},
    {"action": "pause", "targets": ["switch-361"], "time_s": 35.001489, "undone_s": 37.001165, "detection_ms": 189.765, "withdrawal_ms": 171.333, "outage_ms": 284.645, "broadcast_gap_ms": 239.861},
    {"action": "pause", "targets": ["switch-361"], "time_s": 40.001171, "undone_s": 42.001128, "detection_ms": 198.978, "withdrawal_ms": 101.755, "outage_ms": 264.208, "broadcast_gap_ms": 250.464},
    {"action": "partition", "targets": ["switch-672"], "time_s": 46.003448, "undone_s": 52.000253, "outage_ms": 248.541, "broadcast_gap_ms": 284.143}
  ],
  "exempted": {"deleted_unmanaged_vm_aging": 830901, "move_switch_unreachable": 4284},
  "packets": {"unicast_sent": 508605, "unicast_delivered": 507894, "broadcast_sent": 10024, "broadcast_expected": 1138880, "broadcast_delivered": 1138735},
  "switch_rss_mb": {"count": 1500, "p50": 43.227, "p99": 45.965, "max": 77.129},
  "reflector_rss_mb": {"count": 24, "p50": 205.09, "p99": 220.93, "max": 220.93},
  "cpu_cores": 23.8,
  "false_detections": 483,
  "violations": {"duplicates": 0, "echoes": 0, "final_mismatches": 0, "isolated_advertisements": 0, "isolated_drops": 0, "late_broadcasts": 0, "late_failovers": 0, "late_moves": 0, "late_withdrawals": 0, "loops": 0, "lost_addresses": 0, "stale_overrides": 0, "tenant_leaks": 0}
}
```
