# Every switch was isolated, and the rack used the slow links beside the fast one.
seed: 102256
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 8
    links_per_rack: [2, 4]
    segments: 9
    vms: 36
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 9}
    unmanaged_vms: 1
    import: local
    site_rtt: 40ms
    address_timeout: 3.873s
    tombstone_retention: 2.228s
    segment_hold_down: 30s
load:
    duration: 3s
    cross_site_moves: 0.1
    racing_moves: 0.3
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 1.292s
      action: impair
      target: {role: switch, rack: 7}
      for: 2.56s
      repeat: 1
      every: 5.645s
      delay: 498ms
      jitter: 26ms
      loss: 0.05
      reorder: 0.05
