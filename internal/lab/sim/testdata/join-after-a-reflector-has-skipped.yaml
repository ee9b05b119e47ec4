# A join waited for the switch's own timeout of a reflector that the answering one had skipped in its recovery.
seed: 1000147
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 5
    links_per_rack: [1, 2]
    segments: 8
    vms: 32
    segment_size_zipf: 1
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 6s
    moves_per_second: 6
    move_zipf: 0.8
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 1.149s
      action: kill
      target: {role: any, index: [1, 0]}
      for: 2.154s
      disk: old
    - at: 1.521s
      action: pause
      target: {role: switch, rack: 4, count: 1}
      for: 4.954s
    - at: 5.671s
      action: kill
      target: {role: reflector, rack: 2, count: 1}
      for: 4.595s
      disk: old
