# The timeout at a VM's interim rack removed its address just before the route of its return arrived.
seed: 40890
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 6
    racks: 9
    links_per_rack: [1, 2]
    segments: 16
    vms: 84
    site_affinity: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 1.167s
    tombstone_retention: 3.586s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 26
    move_zipf: 1.2
    cross_site_moves: 0.1
    churn_per_second: 1
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 862ms
      action: pause
      target: {role: any, rack: 5}
      for: 3.571s
    - at: 4.149s
      action: pause
      target: {role: reflector, index: [1, 0]}
      for: 2.878s
