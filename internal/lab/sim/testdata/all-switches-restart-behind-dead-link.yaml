# Every switch restarted while one link had failed unnoticed, so the rack never announced the VMs that the old disks lacked.
seed: 7069554
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 5
    links_per_rack: [2, 4]
    segments: 5
    vms: 60
    segment_size_zipf: 0.8
    site_affinity: 0.5
    large_racks: {count: 1, vms: 15}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 5s
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 3
    unicast_pps: 17
    broadcast_pps: 20
faults:
    - at: 495ms
      action: kill
      target: {role: any, site: 0}
      for: 69ms
      disk: old
    - at: 565ms
      action: link_blackhole
      target: {role: switch, index: [3, 2]}
      direction: both
