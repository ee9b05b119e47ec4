# With sparse traffic and a round trip of 300 ms, a reply was expected for a request that had never been sent.
seed: 16110205
topology:
    sites: 6
    reflectors_per_site: 2
    switches: 24
    racks: 12
    links_per_rack: [3, 4]
    segments: 90
    vms: 1500
    site_affinity: 1
    large_racks: {count: 2, vms: 375}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 300ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 8s
    moves_per_second: 80
    cross_site_moves: 0.5
    churn_per_second: 15
    unicast_pps: 50
    broadcast_pps: 2
faults:
    - at: 3.001s
      action: impair
      target: {role: any, site: 4, count: 1}
      for: 3s
      repeat: 3
      every: 1s
    - at: 3.051s
      action: evacuate
      target: {role: rack, index: [0]}
      for: 5s
      moves_per_second: 20
