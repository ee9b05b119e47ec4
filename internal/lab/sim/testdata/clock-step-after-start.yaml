# Reflectors took 16 s to agree on fabric time, so an older move outranked a newer one.
seed: 62
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 8
    racks: 7
    links_per_rack: [1, 4]
    segments: 34
    vms: 136
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 34}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 30
    move_zipf: 0.8
    cross_site_moves: 0.5
    racing_moves: 0.3
    unicast_pps: 7
    broadcast_pps: 20
