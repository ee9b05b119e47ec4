# TCP's retransmission backoff delayed moves long after a loss had ended.
seed: 20
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 8
    racks: 7
    links_per_rack: [2, 4]
    segments: 25
    vms: 208
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 1.906s
    tombstone_retention: 10m0s
    segment_hold_down: 223ms
load:
    duration: 3s
    moves_per_second: 30
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.05
    unicast_pps: 7
    broadcast_pps: 20
faults:
    - at: 2.033s
      action: impair
      target: {role: reflector, count: 3}
      for: 639ms
      jitter: 46ms
      loss: 0.5
      reorder: 0.5
