# A switch kept a session whose BFD never came up, and its copy of an isolated route arrived at the heal.
seed: 422514
topology:
    sites: 1
    reflectors_per_site: 3
    switches: 4
    racks: 6
    links_per_rack: [2, 2]
    segments: 15
    vms: 60
    segment_size_zipf: 0.8
    site_affinity: 0.5
    large_racks: {count: 1, vms: 15}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 2.169s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 21
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 1
    unicast_pps: 4
    broadcast_pps: 20
faults:
    - at: 655ms
      action: pause
      target: {role: reflector, count: 2}
      for: 867ms
    - at: 1.524s
      action: partition
      target: {role: switch, site: 0, count: 2}
      for: 747ms
      plane: control
      one_way: true
    - at: 1.881s
      action: link_down
      target: {role: link, rack: 0}
      for: 1.085s
      repeat: 4
      every: 784ms
    - at: 1.905s
      action: pause
      target: {role: reflector, rack: 5, count: 1}
      for: 1.286s
    - at: 4.4s
      action: impair
      target: {role: reflector, index: [0]}
      delay: 378ms
      jitter: 59ms
      reorder: 0.05
    - at: 4.404s
      action: pause
      target: {role: reflector, site: 0, count: 1}
    - at: 4.421s
      action: pause
      target: {role: switch, count: 1}
