# Announcements that slow siblings relayed replaced each probe before its answer arrived.
seed: 1280
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 8
    racks: 14
    links_per_rack: [1, 2]
    segments: 20
    vms: 208
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 52}
    unmanaged_vms: 1
    import: all
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 1.961s
    segment_hold_down: 1.067s
load:
    duration: 3s
    moves_per_second: 60
    move_zipf: 0.8
    racing_moves: 0.3
    churn_per_second: 1
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 270ms
      action: impair
      target: {role: switch, count: 3}
      for: 1.5s
      delay: 103ms
      loss: 0.05
    - at: 356ms
      action: kill
      target: {role: reflector, count: 2}
      for: 2.817s
      disk: old
    - at: 797ms
      action: kill
      target: {role: switch, count: 3}
      for: 1.5s
      disk: keep
    - at: 2.001s
      action: kill
      target: {role: reflector}
      for: 23ms
      disk: keep
