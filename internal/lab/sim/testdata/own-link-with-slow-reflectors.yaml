# A switch whose reflectors were only slow sent on its own failed link, as if it were cut off.
seed: 3026947
topology:
    sites: 1
    reflectors_per_site: 3
    switches: 4
    racks: 5
    links_per_rack: [2, 4]
    segments: 10
    vms: 40
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 6s
    move_zipf: 0.8
    racing_moves: 0.05
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 424ms
      action: impair
      target: {role: reflector, rack: 1}
      for: 3.903s
      delay: 444ms
      reorder: 0.05
    - at: 574ms
      action: link_blackhole
      target: {role: rack, rack: 4, count: 1}
      for: 4.223s
      direction: to_rack
