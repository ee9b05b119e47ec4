# A probe reply from before an outage matched the nonce of the probe after it, and took its number.
seed: 13707
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 4
    racks: 4
    links_per_rack: [1, 2]
    segments: 4
    vms: 52
    site_affinity: 1
    unmanaged_vms: 1
    import: local
    site_rtt: 20ms
    address_timeout: 4.575s
    tombstone_retention: 10m0s
    segment_hold_down: 31ms
load:
    duration: 6s
    moves_per_second: 21
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 3
    unicast_pps: 4
    broadcast_pps: 20
faults:
    - at: 2.52s
      action: partition
      target: {role: reflector, rack: 2}
      for: 2.325s
      repeat: 3
      every: 1.69s
      from: {role: switch, count: 1}
      plane: all
    - at: 2.522s
      action: pause
      target: {role: switch, rack: 0, df: true}
    - at: 3.502s
      action: link_down
      target: {role: link, count: 1}
      for: 3.992s
