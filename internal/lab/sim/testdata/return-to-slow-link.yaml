# A VM returned to a slow link after two other racks, and answered a probe of its first visit.
seed: 541
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 6
    racks: 8
    links_per_rack: [2, 4]
    segments: 6
    vms: 24
    unmanaged_vms: 1
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 3s
    moves_per_second: 60
    move_zipf: 1.2
    cross_site_moves: 0.3
    racing_moves: 1
    unicast_pps: 5
    broadcast_pps: 1
faults:
    - at: 100ms
      action: impair
      target: {role: link, count: 12}
      for: 2.8s
      delay: 110ms
