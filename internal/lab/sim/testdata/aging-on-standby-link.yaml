# A switch on a standby link aged an address whose replies went to a sibling beyond a partition.
seed: 11535
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 8
    racks: 14
    links_per_rack: [1, 4]
    segments: 48
    vms: 224
    segment_size_zipf: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 1.193s
    tombstone_retention: 1.094s
    segment_hold_down: 332ms
load:
    duration: 6s
    moves_per_second: 8
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 1.3s
      action: full_disk
      target: {role: reflector, index: [2]}
      for: 1.434s
    - at: 1.567s
      action: pause
      target: {role: any, count: 2}
      for: 74ms
    - at: 3.564s
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 4.85s
      plane: control
      one_way: true
    - at: 5.095s
      action: link_down
      target: {role: link, rack: 10}
    - at: 5.098s
      action: kill
      target: {role: switch, rack: 8}
      for: 20ms
      disk: keep
    - at: 5.606s
      action: drain
      target: {role: switch, count: 2}
      for: 699ms
    - at: 5.707s
      action: partition
      target: {role: any, rack: 0}
      for: 3.322s
      plane: all
