# A new session takes five round trips of 100 ms, so a withdrawal just after an outage of the reflectors is late (K49).
seed: 14091945
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 4
    racks: 16
    links_per_rack: [2, 2]
    segments: 8
    vms: 64
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 16}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 100ms
    address_timeout: 5m0s
    tombstone_retention: 3.549s
    segment_hold_down: 81ms
    recovery_timeout: 3s
load:
    duration: 4s
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.05
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 3.061s
      action: impair
      target: {role: any, index: [0, 1]}
      delay: 416ms
      jitter: 2ms
    - at: 3.469s
      action: kill
      target: {role: reflector, rack: 12, count: 1}
      for: 999ms
      repeat: 1
      every: 1.775s
      disk: old
    - at: 3.726s
      action: link_down
      target: {role: link, site: 0}
      for: 895ms
