# A new session waited for an OPEN that had been sent before the delay and the loss ended.
seed: 3115510
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 8
    racks: 16
    links_per_rack: [1, 2]
    segments: 10
    vms: 176
    segment_size_zipf: 1
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    move_zipf: 0.8
    racing_moves: 0.05
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 1.359s
      action: impair
      target: {role: reflector, rack: 0, count: 1}
      for: 3.291s
      delay: 563ms
      jitter: 61ms
      loss: 0.5
      reorder: 0.5
    - at: 4.303s
      action: link_blackhole
      target: {role: switch, rack: 3, count: 1}
      for: 4.073s
      repeat: 1
      every: 8.383s
      direction: both
