# The replies to eight rounds of probes waited in sockets, and a live VM timed out.
seed: 315
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 6
    links_per_rack: [2, 4]
    segments: 6
    vms: 52
    segment_size_zipf: 1
    site_affinity: 0.8
    large_racks: {count: 1, vms: 13}
    unmanaged_vms: 1
    import: all
    site_rtt: 20ms
    address_timeout: 1.368s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 6s
    cross_site_moves: 0.5
    racing_moves: 0.05
    unicast_pps: 14
    broadcast_pps: 20
saturation:
    - at: 46ms
      for: 4.132s
      run_queue: 20
      max_delay: 200ms
      max_inputs: 8
