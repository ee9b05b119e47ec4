# A VM's gratuitous ARP waits on a saturated host until its IP has passed to another VM.
seed: 991000696
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 8
    links_per_rack: [2, 2]
    segments: 10
    vms: 40
    segment_size_zipf: 1
    segments_per_network: [1, 8]
    large_racks: {count: 1, vms: 10}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 2ms
    address_timeout: 1.91s
    tombstone_retention: 1.602s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 3s
    moves_per_second: 84
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 24
    unicast_pps: 4
    broadcast_pps: 5
    ip_reuses_per_second: 8
    routed_unicast: 0.5
    cross_network_pps: 5
faults:
    - at: 304ms
      action: link_down
      target: {role: rack, index: [1]}
      for: 764ms
saturation:
    - at: 1.313s
      for: 1.571s
      run_queue: 20
      max_delay: 20ms
      max_inputs: 8
