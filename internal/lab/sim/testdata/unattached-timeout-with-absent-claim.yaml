# A restarted switch timed out an unattached rack while an absent reflector had a higher claim, which brought the address back.
seed: 11700210
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 6
    racks: 4
    links_per_rack: [2, 4]
    segments: 31
    vms: 126
    segment_size_zipf: 0.8
    unmanaged_vms: 1
    import: local
    site_rtt: 80ms
    address_timeout: 4.6s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 30s
    move_zipf: 0.8
    cross_site_moves: 0.1
    churn_per_second: 32
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 395ms
      action: impair
      target: {role: switch, site: 0, count: 1}
      for: 4.01s
      loss: 0.5
      reorder: 0.05
    - at: 4.41s
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 8.67s
      disk: empty
    - at: 8.425s
      action: kill
      target: {role: switch, count: 2}
      disk: old
    - at: 8.43s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 18.565s
      disk: keep
    - at: 20.82s
      action: kill
      target: {role: switch, site: 0}
      disk: corrupt
    - at: 24.2s
      action: kill
      target: {role: reflector}
      for: 15.555s
      disk: keep
    - at: 28.29s
      action: link_down
      target: {role: link, site: 0}
      for: 16.93s
