# Retries waited 3 s per round for a saturated host, so a deleted VM aged out late.
seed: 511
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 4
    racks: 5
    links_per_rack: [1, 4]
    segments: 15
    vms: 60
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 1
    import: local
    site_rtt: 80ms
    address_timeout: 4.135s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 6s
    moves_per_second: 84
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    churn_per_second: 24
    unicast_pps: 14
    broadcast_pps: 20
saturation:
    - at: 1.886s
      for: 4.074s
      run_queue: 10
