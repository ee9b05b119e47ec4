# A restarted switch has no table yet, and its output is blocked. A reflector's stream still arrives, and the switch applies the expiry of a rack.
seed: 660003519
topology:
    sites: 2
    reflectors_per_site: 3
    switches: 4
    racks: 5
    links_per_rack: [1, 4]
    segments: 11
    vms: 48
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 12}
    unmanaged_vms: 1
    import: local
    site_rtt: 20ms
    address_timeout: 3.672s
    tombstone_retention: 10m0s
    segment_hold_down: 171ms
    recovery_timeout: 3s
load:
    duration: 10s
faults:
    - at: 1.919s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 3.997s
      from: {role: switch, site: 0, count: 1}
      plane: control
      one_way: true
    - at: 2.044s
      action: full_disk
      target: {role: reflector, rack: 4, count: 1}
      for: 2.617s
      repeat: 2
      every: 3.681s
    - at: 2.266s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 6.318s
      direction: both
    - at: 3.355s
      action: pause
      target: {role: reflector, count: 2}
      for: 3.246s
    - at: 4.803s
      action: kill
      target: {role: any, index: [0, 2]}
      for: 1.22s
      disk: keep
    - at: 6.635s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 1.523s
    - at: 6.644s
      action: partition
      target: {role: switch, index: [0]}
      for: 2.913s
      plane: all
      one_way: true
