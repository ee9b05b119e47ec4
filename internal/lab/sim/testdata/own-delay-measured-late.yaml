# A reflector first measured its own delay just after it had ended, and took the midpoint of samples that included it.
seed: 11301328
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 6
    racks: 6
    links_per_rack: [2, 4]
    segments: 24
    vms: 102
    segment_size_zipf: 1
    large_racks: {count: 1, vms: 25}
    unmanaged_vms: 1
    import: all
    site_rtt: 68ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 1.197s
load:
    duration: 4s
    moves_per_second: 100
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.5
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 1.096s
      action: impair
      target: {role: any, site: 1}
      for: 1.16s
      delay: 278ms
      jitter: 2ms
    - at: 104ms
      action: kill
      target: {role: reflector, count: 2}
      for: 480ms
      disk: keep
    - at: 1.331s
      action: kill
      target: {role: switch, count: 2}
      for: 42ms
      disk: keep
