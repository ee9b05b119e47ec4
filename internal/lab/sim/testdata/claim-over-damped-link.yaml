# A sibling withdrew each new claim of a rack whose only link was damped.
seed: 2401966
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 4
    racks: 4
    links_per_rack: [1, 2]
    segments: 8
    vms: 32
    segment_size_zipf: 1
    site_affinity: 0.5
    large_racks: {count: 1, vms: 8}
    unmanaged_vms: 1
    import: local
    site_rtt: 40ms
    address_timeout: 1.009s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 12
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    unicast_pps: 4
    broadcast_pps: 5
faults:
    - at: 1.107s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 4.949s
    - at: 1.446s
      action: kill
      target: {role: switch, count: 1}
      for: 977ms
      disk: old
    - at: 2.103s
      action: kill
      target: {role: switch, rack: 1}
      for: 2.5s
      disk: keep
    - at: 2.859s
      action: link_blackhole
      target: {role: link, rack: 0, df: true}
      for: 2.162s
      direction: to_switch
