# Without a reflector, an ingress kept naming a forwarder whose link had failed.
seed: 50283
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 5
    racks: 3
    links_per_rack: [1, 4]
    segments: 16
    vms: 65
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 16}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 3.052s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 24
    move_zipf: 0.8
    churn_per_second: 3
    unicast_pps: 17
    broadcast_pps: 20
faults:
    - at: 1.257s
      action: partition
      target: {role: reflector, index: [0]}
      for: 11ms
      from: {role: switch, rack: 2, count: 1}
      plane: control
    - at: 1.257s
      action: pause
      target: {role: any, rack: 0, count: 1}
    - at: 1.482s
      action: link_down
      target: {role: link, rack: 2, count: 1}
      for: 3.274s
      repeat: 2
      every: 2.086s
    - at: 2.681s
      action: impair
      target: {role: any, rack: 2, count: 1}
      delay: 16ms
      loss: 0.05
