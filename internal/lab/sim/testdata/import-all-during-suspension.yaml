# With import: all, a switch without a table dropped what a suspended session delivered.
seed: 2211911
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 5
    racks: 4
    links_per_rack: [2, 4]
    segments: 22
    vms: 90
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: all
    site_rtt: 2ms
    address_timeout: 7.754s
    tombstone_retention: 10m0s
    segment_hold_down: 40ms
load:
    duration: 6s
    move_zipf: 0.8
    unicast_pps: 17
    broadcast_pps: 20
faults:
    - at: 1.27s
      action: kill
      target: {role: any, site: 0}
      for: 2.971s
      disk: corrupt
    - at: 4.561s
      action: partition
      target: {role: reflector, index: [0]}
      for: 732ms
      from: {role: switch, index: [1]}
      plane: all
      one_way: true
