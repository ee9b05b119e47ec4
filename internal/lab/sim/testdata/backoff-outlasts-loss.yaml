# The only feed stayed in TCP's retransmission backoff for 2 s after the loss had ended.
seed: 921
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 6
    racks: 4
    links_per_rack: [2, 4]
    segments: 13
    vms: 132
    segment_size_zipf: 1
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 185ms
load:
    duration: 4s
    moves_per_second: 60
    cross_site_moves: 0.1
    racing_moves: 0.3
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - at: 927ms
      action: impair
      target: {role: reflector, site: 0, count: 1}
      for: 1.686s
      delay: 4ms
      loss: 0.5
