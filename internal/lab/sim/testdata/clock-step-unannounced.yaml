# Peers did not notice a step of a reflector's clock that was smaller than the round trip.
seed: 106
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 6
    links_per_rack: [1, 2]
    segments: 10
    vms: 40
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 10}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 400ms
load:
    duration: 5s
    moves_per_second: 21
    move_zipf: 1.2
    cross_site_moves: 0.5
    racing_moves: 0.3
    unicast_pps: 14
    broadcast_pps: 20
