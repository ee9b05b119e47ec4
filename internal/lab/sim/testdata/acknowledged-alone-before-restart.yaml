# A reflector had acknowledged an address alone, and after a restart trusted a peer's complete table.
seed: 33195
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 4
    racks: 5
    links_per_rack: [2, 2]
    segments: 16
    vms: 64
    segment_size_zipf: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 601ms
load:
    duration: 6s
    moves_per_second: 21
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 12
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 571ms
      action: partition
      target: {role: any, site: 1}
      for: 3.507s
      from: {role: reflector, rack: 4}
      plane: control
    - at: 572ms
      action: kill
      target: {role: any, site: 1, count: 1}
      for: 25ms
      repeat: 4
      every: 15ms
      disk: empty
    - at: 2.811s
      action: link_down
      target: {role: link, rack: 0, df: true}
    - at: 3.275s
      action: kill
      target: {role: any, site: 1}
      for: 22ms
      disk: old
