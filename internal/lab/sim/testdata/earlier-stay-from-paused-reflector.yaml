# isolated_advertisements at 3.5343 s: 02:00:00:00:00:25 in VNI 9 (managed: false): switch-1 originated a route to rack 5 at 1.5789 s while cut off, and it reached a reflector
seed: 72016142
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 5
    racks: 5
    links_per_rack: [1, 4]
    segments: 12
    vms: 50
    site_affinity: 1
    large_racks: {count: 1, vms: 12}
    unmanaged_vms: 1
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 40s
    moves_per_second: 24
    move_zipf: 0.8
    racing_moves: 0.3
    churn_per_second: 3
    unicast_pps: 17
    broadcast_pps: 20
faults:
    - at: 163ms
      action: link_down
      target: {role: link, count: 1}
      for: 2.567s
    - at: 708ms
      action: pause
      target: {role: switch, count: 2}
      for: 1.916s
    - at: 763ms
      action: pause
      target: {role: reflector, index: [1]}
      for: 280ms
    - at: 767ms
      action: partition
      target: {role: reflector, rack: 1, count: 1}
      for: 510ms
      repeat: 4
      every: 602ms
      from: {role: any, rack: 0}
      plane: control
    - at: 803ms
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 52ms
      disk: keep
    - at: 804ms
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 2.122s
      plane: all
    - at: 1.549s
      action: partition
      target: {role: any, site: 0}
      for: 1.666s
      plane: all
    - at: 2.409s
      action: pause
      target: {role: switch, site: 0}
      for: 973ms
      repeat: 3
      every: 1.618s
    - at: 2.482s
      action: link_down
      target: {role: rack, rack: 3, count: 1}
      for: 4.176s
      repeat: 1
      every: 4.106s
    - at: 2.485s
      action: pause
      target: {role: any, rack: 0}
      for: 1.049s
    - at: 2.59s
      action: impair
      target: {role: link, count: 1}
      for: 2.935s
      jitter: 1ms
    - at: 3.358s
      action: partition
      target: {role: any, site: 0}
      for: 41ms
      from: {role: reflector, index: [0]}
      plane: all
    - at: 4.69s
      action: clock_skew
      target: {role: reflector, rack: 4, count: 1}
      for: 886ms
      repeat: 2
      every: 635ms
      offset: -19m25.986s
    - at: 5.627s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 548ms
    - at: 5.937s
      action: impair
      target: {role: switch, site: 0, count: 1}
      for: 2.315s
      delay: 194ms
      jitter: 19ms
      reorder: 0.5
    - at: 6.52s
      action: drain
      target: {role: switch, count: 1}
      for: 6.288s
    - at: 6.676s
      action: pause
      target: {role: reflector, rack: 3, count: 1}
      for: 14ms
    - at: 6.718s
      action: partition
      target: {role: any, site: 0}
      for: 1.519s
      from: {role: any, site: 0, count: 2}
      plane: all
    - at: 6.997s
      action: impair
      target: {role: switch, count: 2}
      for: 753ms
      jitter: 117ms
      reorder: 0.5
    - at: 8.435s
      action: partition
      target: {role: any, site: 0}
      for: 177ms
      from: {role: any, rack: 0, count: 1}
      plane: data
    - at: 9.073s
      action: impair
      target: {role: rack, site: 0, count: 2}
      for: 1.587s
      repeat: 1
      every: 1.946s
      delay: 206ms
      reorder: 0.05
