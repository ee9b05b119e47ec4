# A gratuitous ARP restarted learning, and the answer to the earlier probe was ignored.
seed: 12000009
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 4
    racks: 8
    links_per_rack: [1, 2]
    segments: 7
    vms: 48
    site_affinity: 0.8
    large_racks: {count: 1, vms: 12}
    unmanaged_vms: 1
    import: all
    site_rtt: 20ms
    address_timeout: 1.863s
    tombstone_retention: 10m0s
    segment_hold_down: 445ms
load:
    duration: 3s
    moves_per_second: 40
    cross_site_moves: 0.1
    churn_per_second: 3
    unicast_pps: 5
    broadcast_pps: 5
faults:
    - at: 343ms
      action: impair
      target: {role: link}
      delay: 100ms
