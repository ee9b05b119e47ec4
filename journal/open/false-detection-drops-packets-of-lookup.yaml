# Seed 61000619 of --focus on_demand --routing, shrunk. Under 5% loss a switch falsely declares its last session down, and then drops each packet that needs a lookup.
seed: 61000619
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 4
    racks: 5
    links_per_rack: [2, 4]
    segments: 13
    vms: 52
    segment_size_zipf: 1
    site_affinity: 0.5
    unmanaged_vms: 1
    import: on_demand
    lookup_threshold: 1
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 6s
    moves_per_second: 12
    racing_moves: 0.3
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 20
faults:
    - at: 725ms
      action: kill
      target: {role: reflector, rack: 1}
      for: 1.504s
      repeat: 1
      every: 1.066s
      disk: keep
    - at: 1.368s
      action: impair
      target: {role: any, rack: 0}
      for: 3s
      delay: 48ms
      loss: 0.05
