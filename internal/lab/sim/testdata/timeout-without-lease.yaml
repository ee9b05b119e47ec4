# A saturated switch timed out the addresses of an unattached rack after its lease had ended, and sent that after the heal.
seed: 5101947
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 6
    racks: 9
    links_per_rack: [2, 4]
    segments: 22
    vms: 90
    segment_size_zipf: 1
    unmanaged_vms: 1
    import: local
    site_rtt: 40ms
    address_timeout: 1.005s
    tombstone_retention: 3.442s
    segment_hold_down: 17ms
    recovery_timeout: 3s
load:
    duration: 6s
    move_zipf: 1.2
    cross_site_moves: 0.5
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 649ms
      action: link_blackhole
      target: {role: rack, site: 0, count: 1}
      for: 2.059s
      direction: to_switch
    - at: 1.933s
      action: pause
      target: {role: reflector, rack: 6, count: 1}
      for: 2.056s
saturation:
    - at: 911ms
      for: 3.559s
      run_queue: 20
