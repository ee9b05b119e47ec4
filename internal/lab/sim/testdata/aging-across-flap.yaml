# A step of the delay ended a switch's sessions for a moment, which restarted the address timeout.
seed: 173964
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 5
    links_per_rack: [1, 2]
    segments: 9
    vms: 36
    segment_size_zipf: 0.8
    unmanaged_vms: 1
    import: local
    site_rtt: 20ms
    address_timeout: 4.848s
    tombstone_retention: 1.101s
    segment_hold_down: 30s
load:
    duration: 3s
    moves_per_second: 21
    move_zipf: 0.8
    racing_moves: 0.3
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 317ms
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 1.406s
    - at: 2.828s
      action: impair
      target: {role: link, rack: 0, df: true}
      for: 34ms
      repeat: 2
      every: 91ms
      delay: 37ms
    - at: 2.922s
      action: impair
      target: {role: switch, site: 0, count: 2}
      for: 1.607s
      repeat: 1
      every: 1.954s
      delay: 98ms
      reorder: 0.5
