# The link became standby after the answer to a retry, and the VM was not learned.
seed: 2300266
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 6
    racks: 9
    links_per_rack: [2, 2]
    segments: 14
    vms: 90
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 22}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 17ms
load:
    duration: 5s
    moves_per_second: 52
    move_zipf: 1.2
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 609ms
      action: partition
      target: {role: any, index: [0]}
      for: 2.5s
      plane: all
    - at: 2.896s
      action: kill
      target: {role: switch, site: 0, count: 2}
      disk: keep
    - at: 3.882s
      action: clock_skew
      target: {role: switch, rack: 0, count: 1}
      for: 1.391s
      offset: -2m53.621s
    - at: 3.892s
      action: kill
      target: {role: switch, rack: 2, count: 1}
      for: 28ms
      disk: keep
    - at: 4.219s
      action: partition
      target: {role: switch, rack: 2}
      for: 2.382s
      from: {role: reflector, rack: 2, count: 1}
      plane: all
    - at: 4.223s
      action: full_disk
      target: {role: reflector}
      for: 14ms
