# A restarted switch took an incomplete table 100 ms before its own reflector had caught up.
seed: 11703176
topology:
    sites: 5
    reflectors_per_site: 1
    switches: 5
    racks: 20
    links_per_rack: [1, 1]
    segments: 15
    vms: 85
    segment_size_zipf: 0.8
    site_affinity: 0.8
    import: local
    site_rtt: 150ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 4s
    move_zipf: 2
    racing_moves: 1
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 1.733s
      action: pause
      target: {role: reflector, index: [3, 1]}
    - at: 1.775s
      action: kill
      target: {role: any, site: 2}
      disk: empty
    - at: 1.78s
      action: kill
      target: {role: reflector}
      for: 14ms
      repeat: 1
      every: 32ms
      disk: old
    - at: 1.989s
      action: kill
      target: {role: any, site: 4}
      for: 1.081s
      disk: keep
