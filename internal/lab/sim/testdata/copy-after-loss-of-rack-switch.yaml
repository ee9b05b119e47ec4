# Every disk was lost together with the rack's only switch, and other switches did not upload their copies.
seed: 12458
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 14
    links_per_rack: [1, 4]
    segments: 36
    vms: 147
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 1.16s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 28
    churn_per_second: 4
    unicast_pps: 6
    broadcast_pps: 5
faults:
    - at: 1.422s
      action: kill
      target: {role: reflector, count: 1}
      for: 175ms
      repeat: 2
      every: 325ms
      disk: old
    - at: 1.681s
      action: kill
      target: {role: any, rack: 0}
      disk: corrupt
