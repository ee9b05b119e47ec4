# Old disks lose the latest location. Its only copy is on a switch that is behind the floor, which withholds it and then takes the reflectors' earlier location.
seed: 9006208
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 8
    links_per_rack: [1, 4]
    segments: 5
    vms: 40
    segment_size_zipf: 0.8
    site_affinity: 0.8
    unmanaged_vms: 1
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 4.431s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 34s
    moves_per_second: 21
    cross_site_moves: 0.1
    churn_per_second: 3
    unicast_pps: 4
    broadcast_pps: 20
faults:
    - at: 95ms
      action: kill
      target: {role: any, rack: 3, count: 1}
      for: 1.451s
      disk: old
    - at: 1.255s
      action: impair
      target: {role: reflector, site: 1}
      for: 552ms
      repeat: 2
      every: 612ms
      jitter: 200ms
    - at: 3.5s
      action: impair
      target: {role: rack, rack: 3}
      for: 3.635s
      loss: 0.5
    - at: 3.502s
      action: impair
      target: {role: any, site: 1, count: 1}
      for: 2.139s
      delay: 60ms
    - at: 6.019s
      action: link_down
      target: {role: link, count: 1}
      for: 52ms
      repeat: 1
      every: 27ms
    - at: 6.187s
      action: evacuate
      target: {role: rack, rack: 3}
      for: 2.605s
      moves_per_second: 1000
    - at: 6.289s
      action: link_down
      target: {role: link, rack: 2, index: [0]}
      for: 779ms
    - at: 6.931s
      action: partition
      target: {role: reflector, index: [3, 0]}
      for: 1.508s
      plane: all
    - at: 12.886s
      action: clock_skew
      target: {role: switch, site: 0, count: 1}
      for: 3.324s
      offset: 202ms
    - at: 13.596s
      action: partition
      target: {role: any, rack: 0}
      for: 1.133s
      plane: control
    - at: 14.366s
      action: partition
      target: {role: switch, rack: 2, count: 1}
      for: 4.686s
      plane: all
      one_way: true
    - at: 14.428s
      action: kill
      target: {role: any, rack: 5}
      for: 1.109s
      disk: old
    - at: 18.104s
      action: impair
      target: {role: reflector}
      for: 1.328s
      repeat: 2
      every: 922ms
      loss: 1
