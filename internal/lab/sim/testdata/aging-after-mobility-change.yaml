# A record that differed only in its MAC Mobility number restarted the address timeout.
seed: 2202038
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 8
    racks: 11
    links_per_rack: [2, 4]
    segments: 7
    vms: 208
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 3.657s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 30
    move_zipf: 0.8
    churn_per_second: 32
    unicast_pps: 27
    broadcast_pps: 20
faults:
    - at: 768ms
      action: impair
      target: {role: reflector, site: 0, count: 1}
      jitter: 2ms
      loss: 1
      reorder: 0.05
    - at: 2.825s
      action: drain
      target: {role: switch, rack: 7, df: true}
      for: 745ms
