# The relayed route went only to the sibling's active feed, which was beyond the partition.
seed: 12106392
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 6
    racks: 11
    links_per_rack: [1, 4]
    segments: 15
    vms: 144
    segment_size_zipf: 1
    site_affinity: 1
    large_racks: {count: 1, vms: 36}
    unmanaged_vms: 1
    import: all
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 2.506s
    segment_hold_down: 30s
load:
    duration: 3s
    moves_per_second: 52
    cross_site_moves: 0.1
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 231ms
      action: partition
      target: {role: any, index: [2, 3, 0]}
      for: 1.5s
      plane: control
    - at: 1.679s
      action: kill
      target: {role: reflector, site: 1, count: 2}
      for: 1.129s
      disk: old
