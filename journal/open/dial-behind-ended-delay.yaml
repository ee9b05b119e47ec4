# After a delay on all reflectors had ended, their dials still waited for it.
seed: 15
topology:
    sites: 6
    reflectors_per_site: 1
    switches: 50
    racks: 66
    links_per_rack: [2, 4]
    segments: 89
    vms: 600
    segment_size_zipf: 1
    large_racks: {count: 1, vms: 100}
    unmanaged_vms: 1
    import: all
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 74
    move_zipf: 0.8
    churn_per_second: 10
    unicast_pps: 42
    broadcast_pps: 20
faults:
    - at: 1.285s
      action: pause
      target: {role: reflector, count: 1}
      for: 4.402s
    - at: 1.376s
      action: impair
      target: {role: reflector}
      delay: 451ms
      jitter: 4ms
    - at: 1.377s
      action: link_blackhole
      target: {role: rack, rack: 46, count: 1}
      for: 7.958s
      direction: to_rack
    - at: 1.451s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 1.534s
      plane: control
