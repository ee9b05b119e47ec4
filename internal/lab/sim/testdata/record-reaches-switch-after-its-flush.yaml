# A recovering reflector served without a record that its switch had got from a skipped reflector after its flush.
seed: 7006090
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 4
    racks: 7
    links_per_rack: [1, 2]
    segments: 52
    vms: 52
    site_affinity: 0.8
    import: local
    site_rtt: 100ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 5s
    moves_per_second: 21
    cross_site_moves: 0.1
    racing_moves: 1
    churn_per_second: 10
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 1.155s
      action: link_blackhole
      target: {role: rack, rack: 1}
      for: 4.269s
      direction: both
    - at: 2.748s
      action: partition
      target: {role: any, site: 1}
      for: 1.917s
      plane: all
    - at: 2.749s
      action: kill
      target: {role: reflector, rack: 5, count: 1}
      for: 104ms
      disk: empty
    - at: 3.519s
      action: partition
      target: {role: any, site: 0}
      for: 4.167s
      from: {role: reflector, site: 1}
      plane: control
