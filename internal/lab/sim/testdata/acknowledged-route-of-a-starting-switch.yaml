# The reflectors lost a route that they had acknowledged to a switch without a table, which did not advertise it again.
seed: 31001147
topology:
    sites: 1
    reflectors_per_site: 3
    switches: 5
    racks: 9
    links_per_rack: [1, 2]
    segments: 9
    vms: 90
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 22}
    unmanaged_vms: 0.5
    import: local
    address_timeout: 5m0s
    tombstone_retention: 2.224s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 35s
    moves_per_second: 6
    move_zipf: 0.8
    racing_moves: 0.3
    unicast_pps: 17
    broadcast_pps: 5
faults:
    - at: 1.216s
      action: partition
      target: {role: switch, site: 0}
      for: 3.259s
      from: {role: reflector, count: 1}
      plane: all
    - at: 2.502s
      action: link_down
      target: {role: link, count: 1}
      for: 55ms
    - at: 2.504s
      action: kill
      target: {role: reflector, rack: 1, count: 1}
      for: 2.331s
      repeat: 2
      every: 4.888s
      disk: old
    - at: 3.445s
      action: partition
      target: {role: switch, rack: 2, count: 1}
      for: 5.253s
      from: {role: any, rack: 2, count: 1}
      plane: control
    - at: 4.777s
      action: partition
      target: {role: any, site: 0}
      for: 7.043s
      plane: all
    - at: 4.778s
      action: kill
      target: {role: reflector, rack: 1, count: 1}
      for: 805ms
      disk: old
    - at: 5.265s
      action: partition
      target: {role: any, site: 0}
      for: 1.435s
      repeat: 3
      every: 3.827s
      plane: control
    - at: 5.362s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 30ms
    - at: 5.909s
      action: kill
      target: {role: switch, rack: 3, df: true}
      for: 17ms
      disk: old
    - at: 6.543s
      action: kill
      target: {role: switch, count: 2}
      for: 44ms
      disk: old
    - at: 9.331s
      action: kill
      target: {role: reflector, rack: 0}
      for: 594ms
      disk: old
    - at: 9.716s
      action: impair
      target: {role: switch, rack: 6, count: 1}
      for: 4.478s
      delay: 32ms
      jitter: 3ms
      loss: 1
      reorder: 0.5
    - at: 11.734s
      action: kill
      target: {role: switch, rack: 2, df: true}
      for: 1.295s
      disk: empty
    - at: 15.206s
      action: kill
      target: {role: reflector, site: 0, count: 2}
      for: 1.358s
      disk: keep
    - at: 16.848s
      action: impair
      target: {role: switch, site: 0, count: 2}
      for: 4.496s
      repeat: 1
      every: 12.941s
      delay: 444ms
      loss: 0.05
      reorder: 0.05
    - at: 18.635s
      action: link_down
      target: {role: link, rack: 0, df: true}
      for: 7.108s
    - at: 18.774s
      action: kill
      target: {role: reflector, rack: 5}
      for: 13ms
      disk: old
    - at: 25.596s
      action: kill
      target: {role: reflector, rack: 2, count: 1}
      for: 938ms
      disk: empty
    - at: 25.664s
      action: partition
      target: {role: switch, index: [2]}
      for: 5.456s
      plane: all
    - at: 27.675s
      action: kill
      target: {role: reflector}
      disk: old
    - at: 32.524s
      action: pause
      target: {role: any, site: 0}
      for: 6.534s
