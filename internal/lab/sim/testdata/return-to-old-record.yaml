# A VM returned during an outage to the rack that old disks named, so nothing outranked its interim rack.
seed: 634
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 6
    racks: 6
    links_per_rack: [2, 4]
    segments: 24
    vms: 96
    segment_size_zipf: 0.8
    site_affinity: 0.5
    large_racks: {count: 1, vms: 24}
    unmanaged_vms: 1
    import: all
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
load:
    duration: 5s
    moves_per_second: 26
    cross_site_moves: 0.1
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 2.679s
      action: kill
      target: {role: reflector}
      for: 2.763s
      disk: old
    - at: 3.846s
      action: kill
      target: {role: switch, site: 0, count: 2}
      for: 2.24s
      disk: old
