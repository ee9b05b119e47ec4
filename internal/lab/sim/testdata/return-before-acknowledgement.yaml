# An unacknowledged advertisement hid the return of its VM to the rack.
seed: 81
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 9
    links_per_rack: [1, 4]
    segments: 29
    vms: 120
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 2.044s
    segment_hold_down: 30s
load:
    duration: 4s
    moves_per_second: 26
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 445ms
      action: slow_disk
      target: {role: reflector, rack: 0, count: 1}
      delay: 1.206s
    - at: 955ms
      action: slow_disk
      target: {role: reflector, rack: 2}
      for: 1.222s
      delay: 532ms
    - at: 964ms
      action: evacuate
      target: {role: rack, rack: 2}
      for: 638ms
      moves_per_second: 1000
    - at: 964ms
      action: kill
      target: {role: switch, count: 2}
      for: 271ms
      repeat: 2
      every: 234ms
      disk: old
