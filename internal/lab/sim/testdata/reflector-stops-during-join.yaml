# A switch skipped a reflector at its first refusal, although the switches behind it had a deletion.
seed: 1003395
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 4
    links_per_rack: [1, 2]
    segments: 10
    vms: 40
    site_affinity: 0.5
    large_racks: {count: 1, vms: 10}
    import: local
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 31s
    moves_per_second: 21
    racing_moves: 0.3
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 863ms
      action: partition
      target: {role: any, site: 0}
      for: 3.663s
      repeat: 2
      every: 2.512s
      from: {role: reflector, rack: 0, count: 1}
      plane: all
    - at: 1.814s
      action: kill
      target: {role: switch, rack: 1}
      for: 2.71s
      disk: keep
    - at: 4.48s
      action: impair
      target: {role: any, rack: 3, count: 1}
      for: 5.04s
      delay: 584ms
      loss: 0.05
      reorder: 0.05
    - at: 4.783s
      action: kill
      target: {role: reflector, index: [0]}
      for: 2.835s
      repeat: 1
      every: 7.725s
      disk: keep
