# Reflectors declared tables complete without acknowledged addresses after a partition had ended.
seed: 910003794
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 4
    links_per_rack: [2, 4]
    segments: 8
    vms: 40
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 10}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 20ms
load:
    duration: 5s
    moves_per_second: 21
    move_zipf: 0.8
    racing_moves: 0.05
    churn_per_second: 1
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 2.372s
      action: kill
      target: {role: any, rack: 0}
      for: 637ms
      disk: empty
    - at: 3.126s
      action: partition
      target: {role: reflector, rack: 0}
      for: 1.973s
      repeat: 1
      every: 5.842s
      plane: control
    - at: 3.997s
      action: pause
      target: {role: reflector, count: 2}
      for: 616ms
