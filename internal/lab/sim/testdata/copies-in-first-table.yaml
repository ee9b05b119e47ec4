# The only copies were on switches whose first table was incomplete, and they uploaded nothing.
seed: 34255
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 6
    racks: 8
    links_per_rack: [2, 2]
    segments: 20
    vms: 108
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 27}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 2.819s
    segment_hold_down: 30s
load:
    duration: 6s
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.3
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 3.702s
      action: kill
      target: {role: switch, count: 2}
      for: 1.093s
      disk: keep
    - at: 4.303s
      action: kill
      target: {role: switch}
      for: 952ms
      disk: old
    - at: 4.87s
      action: kill
      target: {role: reflector}
      for: 1.379s
      repeat: 1
      every: 1.611s
      disk: old
