# lost_addresses at 6.6832 s: 02:00:00:00:00:3a in VNI 1 (managed: true): reflector-1 lacks the address in a table that it declared complete, although switch-2 has a copy
seed: 72018240
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 3
    links_per_rack: [2, 4]
    segments: 4
    vms: 56
    segment_size_zipf: 0.8
    site_affinity: 1
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 3.045s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 26s
    move_zipf: 0.8
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 1.808s
      action: kill
      target: {role: reflector, rack: 2}
      for: 7.925s
      disk: empty
    - at: 2.057s
      action: kill
      target: {role: any, index: [3, 1]}
      for: 1.26s
      disk: old
    - at: 2.386s
      action: partition
      target: {role: any, site: 0}
      for: 2.148s
      repeat: 2
      every: 2.397s
      plane: control
      one_way: true
    - at: 3.59s
      action: kill
      target: {role: switch, index: [0, 3]}
      for: 1.271s
      disk: corrupt
    - at: 3.613s
      action: impair
      target: {role: switch, index: [3, 2]}
      for: 1.883s
      delay: 240ms
      loss: 0.05
      reorder: 0.05
