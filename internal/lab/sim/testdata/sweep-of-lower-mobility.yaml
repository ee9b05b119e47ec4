# A switch behind the floor removed and restored an address whose mobility the reflector had counted again from zero.
seed: 5106329
topology:
    sites: 1
    reflectors_per_site: 1
    switches: 6
    racks: 11
    links_per_rack: [2, 4]
    segments: 36
    vms: 144
    segment_size_zipf: 0.8
    site_affinity: 0.8
    large_racks: {count: 1, vms: 36}
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 1.461s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 28s
    moves_per_second: 7
    move_zipf: 0.8
    churn_per_second: 4
    unicast_pps: 5
    broadcast_pps: 20
faults:
    - at: 333ms
      action: impair
      target: {role: rack, site: 0, count: 2}
      for: 3.8s
      jitter: 3ms
      loss: 1
    - at: 370ms
      action: kill
      target: {role: reflector, site: 0, count: 1}
      for: 1.836s
      disk: keep
    - at: 582ms
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 1.252s
    - at: 1.672s
      action: drain
      target: {role: switch, count: 2}
      for: 1.731s
    - at: 2.147s
      action: partition
      target: {role: any, site: 0}
      for: 59ms
      plane: all
    - at: 4.232s
      action: kill
      target: {role: switch, rack: 9}
      for: 135ms
      repeat: 2
      every: 191ms
      disk: empty
    - at: 4.817s
      action: link_down
      target: {role: switch, rack: 0, count: 1}
      for: 51ms
    - at: 5.015s
      action: link_down
      target: {role: switch, rack: 0, count: 1}
      for: 12ms
      repeat: 2
      every: 8ms
    - at: 5.612s
      action: pause
      target: {role: any, rack: 9, count: 1}
      for: 681ms
      repeat: 2
      every: 1.506s
    - at: 5.962s
      action: link_blackhole
      target: {role: link, rack: 9, count: 1}
      for: 7.238s
      direction: both
    - at: 6.392s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 3.374s
      plane: all
    - at: 9.339s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 14ms
    - at: 10.154s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 729ms
      repeat: 3
      every: 1.233s
    - at: 10.218s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 574ms
      moves_per_second: 1000
    - at: 10.831s
      action: partition
      target: {role: any, rack: 2, count: 1}
      for: 147ms
      plane: all
      one_way: true
    - at: 11.061s
      action: link_down
      target: {role: link, count: 2}
      for: 3.323s
    - at: 13.396s
      action: impair
      target: {role: switch, index: [5, 4]}
      for: 7.623s
      delay: 185ms
      loss: 0.05
    - at: 13.543s
      action: link_blackhole
      target: {role: link, site: 0, count: 2}
      for: 58ms
      repeat: 3
      every: 75ms
      direction: to_switch
    - at: 13.606s
      action: partition
      target: {role: any, site: 0}
      for: 3.315s
      repeat: 2
      every: 7.358s
      from: {role: any, rack: 5, count: 1}
      plane: all
    - at: 14.668s
      action: impair
      target: {role: rack, rack: 10, count: 1}
      for: 854ms
      loss: 0.01
      reorder: 0.05
    - at: 15.526s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 1.439s
      disk: old
    - at: 16.282s
      action: pause
      target: {role: switch, count: 2}
      for: 3.579s
    - at: 16.296s
      action: kill
      target: {role: any, rack: 9, count: 1}
      for: 885ms
      disk: empty
    - at: 18.702s
      action: drain
      target: {role: switch, rack: 3, count: 1}
      for: 511ms
      repeat: 4
      every: 374ms
    - at: 22.978s
      action: kill
      target: {role: reflector, rack: 8, count: 1}
      disk: old
    - at: 24.347s
      action: kill
      target: {role: switch, rack: 2, count: 1}
      for: 1.104s
      disk: keep
    - at: 24.728s
      action: kill
      target: {role: switch, count: 2}
      for: 5.033s
      disk: old
