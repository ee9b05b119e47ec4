# Delayed BFD packets suspended a working session for 2 s.
seed: 1
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 6
    racks: 12
    links_per_rack: [2, 2]
    segments: 6
    vms: 96
    segment_size_zipf: 1
    site_affinity: 0.5
    large_racks: {count: 1, vms: 24}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 1.068s
    segment_hold_down: 204ms
load:
    duration: 4s
    moves_per_second: 2
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 701ms
      action: partition
      target: {role: reflector, rack: 4, count: 1}
      for: 1s
      plane: control
    - at: 1.264s
      action: impair
      target: {role: any, rack: 4}
      for: 564ms
      delay: 139ms
      reorder: 0.05
