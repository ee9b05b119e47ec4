# The probes that check an abandoned route again delayed the aging of its deleted VM.
seed: 4554
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 4
    links_per_rack: [1, 2]
    segments: 10
    vms: 72
    segment_size_zipf: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 1.962s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 7
    move_zipf: 0.8
    cross_site_moves: 0.1
    racing_moves: 0.05
    churn_per_second: 16
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 1.434s
      action: pause
      target: {role: reflector}
