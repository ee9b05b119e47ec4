# A restarted switch took its first table from a reflector that had been cut off, before a distant one had answered.
seed: 14030307
topology:
    sites: 6
    reflectors_per_site: 2
    switches: 6
    racks: 24
    links_per_rack: [1, 1]
    segments: 1
    vms: 102
    segment_size_zipf: 2
    site_affinity: 0.8
    unmanaged_vms: 1
    import: local
    site_rtt: 150ms
    address_timeout: 2.508s
    tombstone_retention: 3.242s
    segment_hold_down: 2.668s
load:
    duration: 6s
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.05
    churn_per_second: 10
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 189ms
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 283ms
      disk: corrupt
    - at: 230ms
      action: partition
      target: {role: switch, site: 1, count: 1}
      for: 84ms
      repeat: 4
      every: 174ms
      from: {role: any, rack: 19, count: 1}
      plane: data
    - at: 1.197s
      action: impair
      target: {role: link, rack: 12, index: [0]}
      for: 13ms
      jitter: 94ms
      loss: 0.05
      reorder: 0.05
    - at: 1.583s
      action: partition
      target: {role: reflector, count: 2}
      plane: all
    - at: 2.502s
      action: kill
      target: {role: switch, index: [0, 5]}
      disk: empty
    - at: 5.327s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 4.406s
      moves_per_second: 20
