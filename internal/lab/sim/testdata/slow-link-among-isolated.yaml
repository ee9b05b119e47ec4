# A rack chose the slow link although all of its switches were isolated.
seed: 8800114
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 6
    links_per_rack: [2, 4]
    segments: 10
    vms: 40
    segment_size_zipf: 1
    large_racks: {count: 1, vms: 10}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    move_zipf: 0.8
    racing_moves: 0.05
    unicast_pps: 4
    broadcast_pps: 20
faults:
    - at: 1.068s
      action: partition
      target: {role: any, site: 0}
      for: 2.932s
      from: {role: switch, rack: 4}
      plane: all
      one_way: true
    - at: 1.079s
      action: impair
      target: {role: link, rack: 4, count: 1}
      for: 2.888s
      delay: 145ms
      jitter: 3ms
