# A slow session stopped lagging while its old link-state record was still in flight.
seed: 6341
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 8
    racks: 7
    links_per_rack: [2, 4]
    segments: 21
    vms: 216
    segment_size_zipf: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 4s
    moves_per_second: 60
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 140ms
      action: impair
      target: {role: reflector, index: [1]}
      for: 2.364s
      delay: 358ms
      reorder: 0.05
    - at: 2.204s
      action: kill
      target: {role: switch, rack: 3}
      for: 1.454s
      disk: corrupt
