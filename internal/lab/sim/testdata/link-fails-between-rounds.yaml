# A lossy link failed between a new VM's rounds, which were not restarted, and all were lost.
seed: 420776
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 8
    racks: 9
    links_per_rack: [2, 2]
    segments: 43
    vms: 216
    site_affinity: 0.8
    large_racks: {count: 1, vms: 54}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 2ms
    address_timeout: 3.289s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 3s
    moves_per_second: 8
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 5
faults:
    - at: 729ms
      action: impair
      target: {role: rack, count: 3}
      for: 2.158s
      jitter: 33ms
      loss: 0.5
    - at: 1.653s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 44ms
    - at: 2.832s
      action: link_down
      target: {role: switch, index: [0]}
      for: 845ms
