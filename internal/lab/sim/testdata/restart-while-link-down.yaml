# Every node restarted while a rack's links were down for under 1 s, so the rack did not announce its VMs again.
seed: 32381
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 8
    racks: 12
    links_per_rack: [2, 4]
    segments: 41
    vms: 224
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 56}
    unmanaged_vms: 0.5
    import: local
    address_timeout: 5m0s
    tombstone_retention: 1.535s
    segment_hold_down: 30s
load:
    duration: 4s
    cross_site_moves: 0.1
    unicast_pps: 7
    broadcast_pps: 5
faults:
    - at: 545ms
      action: link_down
      target: {role: link, rack: 1, index: [0, 1]}
      for: 852ms
    - at: 545ms
      action: kill
      target: {role: any}
      for: 528ms
      disk: empty
