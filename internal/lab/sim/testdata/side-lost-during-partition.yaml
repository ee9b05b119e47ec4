# A move survived only on switches that bridged a partition, and a restarted switch got the older location.
seed: 2016437
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 11
    links_per_rack: [1, 4]
    segments: 3
    vms: 72
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 4s
    moves_per_second: 7
    move_zipf: 0.8
    churn_per_second: 1
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 728ms
      action: partition
      target: {role: reflector, rack: 2, count: 1}
      for: 2.012s
      repeat: 1
      every: 4.203s
      from: {role: any, index: [1, 0]}
      plane: control
    - at: 1.267s
      action: kill
      target: {role: switch, index: [4, 2]}
      for: 1.142s
      disk: keep
    - at: 1.366s
      action: pause
      target: {role: reflector, rack: 2, count: 1}
      for: 1.863s
