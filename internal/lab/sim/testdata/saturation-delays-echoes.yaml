# A cut-off switch dropped frames for a working path whose echoes were late.
seed: 555
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 3
    links_per_rack: [1, 4]
    segments: 18
    vms: 75
    segment_size_zipf: 0.8
    site_affinity: 0.5
    large_racks: {count: 1, vms: 18}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 2.234s
    segment_hold_down: 30s
load:
    duration: 6s
    cross_site_moves: 0.1
    unicast_pps: 17
    broadcast_pps: 20
faults:
    - at: 498ms
      action: kill
      target: {role: reflector, site: 0}
      disk: old
saturation:
    - at: 2.452s
      for: 2.312s
      run_queue: 6
      max_delay: 60ms
      max_inputs: 32
