# A reflector echoed a stamp from before its pause, and a switch that was cut off took that for an exchange.
seed: 1056080
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 10
    links_per_rack: [2, 4]
    segments: 26
    vms: 132
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 33}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 3s
    move_zipf: 1.2
    cross_site_moves: 0.1
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 1.165s
      action: impair
      target: {role: switch, site: 0, count: 1}
      for: 848ms
      repeat: 2
      every: 1.036s
      loss: 1
      reorder: 0.5
    - at: 1.992s
      action: pause
      target: {role: reflector, index: [0]}
      for: 697ms
      repeat: 1
      every: 1.452s
