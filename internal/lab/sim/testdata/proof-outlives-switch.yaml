# An old echo reply kept a dead switch in use past the deadline of a withdrawal.
seed: 2512
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 8
    racks: 14
    links_per_rack: [2, 2]
    segments: 14
    vms: 208
    site_affinity: 0.5
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 1.073s
    tombstone_retention: 1.147s
    segment_hold_down: 877ms
load:
    duration: 3s
    moves_per_second: 8
    move_zipf: 1.2
    cross_site_moves: 0.1
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 1.057s
      action: kill
      target: {role: switch, rack: 4}
      for: 1.29s
      disk: empty
    - at: 1.115s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 903ms
      plane: control
