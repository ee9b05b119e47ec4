# Delayed BFD packets brought up a link that had been cut.
seed: 8011146
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 9
    links_per_rack: [1, 2]
    segments: 34
    vms: 138
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 1.54s
      action: impair
      target: {role: link, rack: 3, df: true}
      for: 3.285s
      delay: 515ms
      jitter: 2ms
    - at: 4.827s
      action: link_blackhole
      target: {role: switch, index: [3, 0]}
      for: 689ms
      direction: to_rack
