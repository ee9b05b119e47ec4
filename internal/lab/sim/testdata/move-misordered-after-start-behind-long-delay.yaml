# Fabric time steps back, and a sibling without a reflector relays a frame with a date by the former time.
seed: 92004218
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 8
    links_per_rack: [1, 4]
    segments: 3
    vms: 168
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 42}
    unmanaged_vms: 1
    import: local
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 3.121s
    segment_hold_down: 95ms
    recovery_timeout: 3s
load:
    duration: 5s
    moves_per_second: 56
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 24
    broadcast_pps: 20
faults:
    - at: 205ms
      action: impair
      target: {role: rack, index: [0]}
      for: 1.144s
      repeat: 1
      every: 3.091s
      jitter: 1ms
      reorder: 0.5
    - at: 918ms
      action: impair
      target: {role: switch, site: 0}
      for: 2.5s
      delay: 49ms
      jitter: 246ms
      loss: 0.5
      reorder: 0.5
    - at: 1.289s
      action: kill
      target: {role: any, rack: 6}
      for: 821ms
      disk: empty
    - at: 1.467s
      action: impair
      target: {role: link, rack: 6, count: 1}
      jitter: 6ms
    - at: 2.01s
      action: kill
      target: {role: switch, rack: 3, df: true}
      for: 2.5s
      disk: keep
    - at: 2.132s
      action: drain
      target: {role: switch, count: 2}
      for: 4.396s
