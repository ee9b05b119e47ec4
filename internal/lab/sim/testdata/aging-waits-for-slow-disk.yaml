# An advertisement that waited for a slow disk kept its address from aging.
seed: 2015
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 8
    racks: 13
    links_per_rack: [1, 2]
    segments: 14
    vms: 184
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 3.958s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 30
    move_zipf: 0.8
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 5
faults:
    - at: 1.508s
      action: partition
      target: {role: reflector}
      for: 1.396s
      from: {role: any, rack: 0}
      plane: all
    - at: 1.974s
      action: drain
      target: {role: switch, rack: 11, count: 1}
      for: 3.685s
      repeat: 1
      every: 2.957s
    - at: 3.756s
      action: slow_disk
      target: {role: reflector}
      for: 5.684s
      delay: 1.319s
