# A switch restarted beside an empty, cut-off reflector, knew no witness, and offered an active link.
seed: 31166
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 10
    links_per_rack: [1, 2]
    segments: 11
    vms: 75
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 18}
    unmanaged_vms: 1
    import: local
    site_rtt: 2ms
    address_timeout: 3.456s
    tombstone_retention: 3.908s
    segment_hold_down: 1.113s
load:
    duration: 5s
    moves_per_second: 24
    move_zipf: 1.2
    cross_site_moves: 0.1
    churn_per_second: 12
    unicast_pps: 17
    broadcast_pps: 20
faults:
    - at: 209ms
      action: kill
      target: {role: reflector, count: 2}
      for: 231ms
      disk: old
    - at: 443ms
      action: kill
      target: {role: any, index: [1]}
      for: 1.754s
      disk: empty
    - at: 828ms
      action: partition
      target: {role: any, site: 0}
      for: 4.181s
      repeat: 1
      every: 3.316s
      plane: all
    - at: 850ms
      action: partition
      target: {role: any, site: 0}
      for: 1.665s
      plane: data
    - at: 2.355s
      action: clock_skew
      target: {role: switch}
      for: 1.088s
      repeat: 2
      every: 891ms
      offset: -1m52.11s
