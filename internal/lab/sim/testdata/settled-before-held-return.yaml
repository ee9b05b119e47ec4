# A switch called itself settled while the return of two others was still held, so the initial checkpoint lacked their next hops.
seed: 148
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 11
    links_per_rack: [2, 4]
    segments: 22
    vms: 108
    large_racks: {count: 1, vms: 27}
    unmanaged_vms: 1
    import: all
    address_timeout: 5m0s
    tombstone_retention: 3.946s
    segment_hold_down: 30s
load:
    duration: 1s
    moves_per_second: 104
    cross_site_moves: 0.5
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 5
    broadcast_pps: 5
