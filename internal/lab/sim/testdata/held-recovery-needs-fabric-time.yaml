# Reflectors waited for the racks of discarded records, and gave the restarted switches no fabric time to raise their links with.
seed: 7000597
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 6
    links_per_rack: [1, 4]
    segments: 6
    vms: 60
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 15}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 1.968s
    tombstone_retention: 2.952s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 16s
    moves_per_second: 24
    move_zipf: 1.2
    cross_site_moves: 0.1
    racing_moves: 0.3
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 214ms
      action: kill
      target: {role: switch, count: 2}
      for: 953ms
      disk: keep
    - at: 1.624s
      action: kill
      target: {role: switch, rack: 3, count: 1}
      for: 52ms
      disk: empty
    - at: 2.371s
      action: link_blackhole
      target: {role: switch, site: 0, count: 1}
      for: 5.036s
      direction: to_rack
    - at: 4.473s
      action: link_down
      target: {role: rack, site: 0, count: 1}
      for: 946ms
    - at: 4.647s
      action: pause
      target: {role: any, rack: 1}
      for: 6.794s
    - at: 5.189s
      action: kill
      target: {role: any, count: 2}
      for: 519ms
      disk: keep
    - at: 7.845s
      action: kill
      target: {role: switch, rack: 2}
      for: 1.734s
      disk: old
    - at: 7.944s
      action: kill
      target: {role: reflector}
      for: 4.241s
      disk: keep
    - at: 10.607s
      action: kill
      target: {role: switch, rack: 0}
      disk: keep
    - at: 11.315s
      action: kill
      target: {role: any, index: [0, 1]}
      for: 534ms
      repeat: 1
      every: 445ms
      disk: empty
    - at: 13.828s
      action: kill
      target: {role: reflector, site: 0}
      for: 201ms
      disk: old
