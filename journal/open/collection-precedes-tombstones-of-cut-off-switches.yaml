# The only reflector with a tombstone loses its disk, and every switch is cut off for longer than tombstone_retention. At the heal, a switch takes the deleted address back.
seed: 660004988
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 8
    racks: 9
    links_per_rack: [1, 4]
    segments: 14
    vms: 216
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 3.808s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 15s
    moves_per_second: 8
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 1
faults:
    - at: 4.171s
      action: full_disk
      target: {role: reflector, site: 0}
      for: 4.596s
    - at: 5.367s
      action: pause
      target: {role: reflector, rack: 6, count: 1}
      for: 4.407s
      repeat: 1
      every: 9.683s
    - at: 5.648s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 5.281s
      disk: keep
    - at: 6.694s
      action: link_down
      target: {role: link, count: 1}
      for: 4.408s
    - at: 6.858s
      action: link_blackhole
      target: {role: link, rack: 3, count: 1}
      for: 984ms
      direction: to_rack
    - at: 7.54s
      action: partition
      target: {role: reflector, index: [1, 0]}
      for: 6.434s
      plane: control
    - at: 7.64s
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 604ms
      disk: corrupt
