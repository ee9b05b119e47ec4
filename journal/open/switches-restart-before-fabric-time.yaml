# Switches restarted after their first flush, and got no further marker. The reflectors waited for one before they took fabric time.
seed: 33000248
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 7
    links_per_rack: [2, 4]
    segments: 9
    vms: 52
    segment_size_zipf: 0.8
    site_affinity: 1
    import: all
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 1.034s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 16s
    move_zipf: 0.8
    racing_moves: 0.3
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 7.209s
      action: kill
      target: {role: reflector, index: [0, 1]}
      for: 2.49s
      repeat: 3
      every: 3.065s
      disk: empty
    - at: 7.232s
      action: partition
      target: {role: switch, rack: 6, count: 1}
      for: 6.221s
      from: {role: switch, index: [2, 1]}
      plane: data
    - at: 8.815s
      action: clock_skew
      target: {role: switch, index: [2, 1]}
      for: 11ms
      offset: 63ms
    - at: 8.821s
      action: kill
      target: {role: switch, site: 0}
      for: 3.377s
      disk: keep
    - at: 14.056s
      action: kill
      target: {role: switch, rack: 5, count: 1}
      disk: old
    - at: 15.985s
      action: kill
      target: {role: switch, rack: 0}
      for: 1.021s
      disk: keep
