# A rise of the delay fails the link's BFD, which discarded the outstanding probes.
seed: 12000008
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 8
    racks: 12
    links_per_rack: [1, 2]
    segments: 25
    vms: 256
    segment_size_zipf: 1
    site_affinity: 0.5
    large_racks: {count: 1, vms: 64}
    unmanaged_vms: 1
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 3s
    moves_per_second: 40
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 156ms
      action: impair
      target: {role: link, count: 12}
      delay: 118ms
      loss: 0.05
