# A switch numbered an attachment from its skewed wall clock, and could not go above it after the reflectors lost the record.
seed: 121094
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 4
    racks: 4
    links_per_rack: [2, 4]
    segments: 7
    vms: 32
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 8}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 1.009s
    segment_hold_down: 30s
load:
    duration: 5s
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.05
    unicast_pps: 4
    broadcast_pps: 5
faults:
    - at: 1.421s
      action: clock_skew
      target: {role: switch, rack: 2}
      for: 1.449s
      offset: 21m0.995s
    - at: 1.908s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 11ms
      disk: old
    - at: 2.459s
      action: impair
      target: {role: rack, site: 0, count: 1}
      jitter: 3ms
      loss: 1
    - at: 2.885s
      action: kill
      target: {role: any, index: [0, 1]}
      for: 609ms
      disk: keep
