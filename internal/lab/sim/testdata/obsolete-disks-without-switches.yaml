# Reflectors served disks from before a collection until the first switch told them of it.
seed: 50532
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 8
    racks: 7
    links_per_rack: [2, 4]
    segments: 31
    vms: 256
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 1
    import: local
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 1s
    segment_hold_down: 125ms
load:
    duration: 5s
    moves_per_second: 8
    move_zipf: 1.2
    cross_site_moves: 0.1
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 2.207s
      action: kill
      target: {role: reflector}
      for: 220ms
      disk: old
    - at: 2.261s
      action: kill
      target: {role: switch, rack: 0}
      for: 1.223s
      disk: keep
    - at: 2.198s
      action: partition
      target: {role: reflector}
      for: 2.122s
      plane: all
