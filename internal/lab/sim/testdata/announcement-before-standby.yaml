# The only announcement of a VM took a link that then became standby.
seed: 170598
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 5
    links_per_rack: [2, 4]
    segments: 14
    vms: 56
    segment_size_zipf: 1
    site_affinity: 0.8
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 1.593s
      action: link_down
      target: {role: link, site: 0}
      for: 1.902s
    - at: 3.503s
      action: partition
      target: {role: switch, index: [0, 3]}
      for: 1.437s
      repeat: 1
      every: 1.814s
      from: {role: reflector}
      plane: all
