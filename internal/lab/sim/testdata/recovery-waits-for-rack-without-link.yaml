# The only reflector has an old disk, and its recovery waits for a rack whose link fails and whose switch restarts.
seed: 72019750
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 7
    racks: 13
    links_per_rack: [1, 2]
    segments: 24
    vms: 98
    segment_size_zipf: 0.8
    site_affinity: 0.5
    large_racks: {count: 1, vms: 24}
    import: local
    site_rtt: 20ms
    address_timeout: 1.384s
    tombstone_retention: 1.051s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 27s
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 6
    broadcast_pps: 20
faults:
    - at: 7.896s
      action: kill
      target: {role: reflector}
      for: 4.04s
      disk: old
    - at: 12.922s
      action: impair
      target: {role: switch, index: [4]}
      for: 4.587s
      delay: 195ms
      loss: 0.01
      reorder: 0.5
    - at: 14.565s
      action: link_down
      target: {role: link, rack: 8, index: [0]}
      for: 6.959s
      repeat: 1
      every: 13.936s
    - at: 22.188s
      action: kill
      target: {role: switch, rack: 8}
      for: 1.671s
      disk: empty
