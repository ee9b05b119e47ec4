# Reflectors with lost disks serve without any switch, and the only copies return afterwards.
seed: 110000964
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 6
    racks: 9
    links_per_rack: [1, 4]
    segments: 20
    vms: 126
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 31}
    unmanaged_vms: 0.5
    import: all
    site_rtt: 2ms
    address_timeout: 5m0s
    tombstone_retention: 2.2s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 29s
    moves_per_second: 7
    move_zipf: 1.2
    racing_moves: 0.05
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 176ms
      action: link_blackhole
      target: {role: switch, rack: 1}
      for: 6.917s
      direction: to_switch
    - at: 181ms
      action: impair
      target: {role: reflector, count: 1}
      for: 5.654s
      repeat: 2
      every: 3.459s
      delay: 66ms
      reorder: 0.5
    - at: 185ms
      action: link_down
      target: {role: link, site: 1, count: 1}
      for: 29ms
    - at: 207ms
      action: drain
      target: {role: switch, site: 1, count: 1}
      for: 2.561s
    - at: 926ms
      action: pause
      target: {role: switch, rack: 0, df: true}
      for: 604ms
    - at: 1.021s
      action: full_disk
      target: {role: reflector, rack: 5, count: 1}
      for: 36ms
    - at: 1.07s
      action: link_blackhole
      target: {role: link, site: 0}
      for: 511ms
      direction: to_switch
    - at: 1.183s
      action: drain
      target: {role: switch, rack: 5, count: 1}
      for: 5.068s
    - at: 1.301s
      action: link_blackhole
      target: {role: switch, rack: 0, count: 1}
      for: 2.573s
      repeat: 3
      every: 5.005s
      direction: to_switch
    - at: 1.337s
      action: partition
      target: {role: any, site: 1}
      for: 7.085s
      repeat: 2
      every: 5.66s
      plane: control
    - at: 1.553s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 11ms
      plane: data
      one_way: true
    - at: 1.684s
      action: clock_skew
      target: {role: rack, index: [2, 6]}
      for: 635ms
      repeat: 3
      every: 366ms
      offset: -1m19.531s
    - at: 1.686s
      action: kill
      target: {role: reflector}
      for: 7.919s
      disk: corrupt
    - at: 1.779s
      action: link_blackhole
      target: {role: link, rack: 8, count: 1}
      for: 25ms
      direction: both
    - at: 3.316s
      action: pause
      target: {role: switch, rack: 1}
      for: 1.288s
      repeat: 4
      every: 719ms
    - at: 3.359s
      action: link_blackhole
      target: {role: switch, site: 0, count: 2}
      for: 931ms
      repeat: 3
      every: 497ms
      direction: to_rack
    - at: 3.411s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 1.925s
      disk: old
    - at: 3.46s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 569ms
      moves_per_second: 1000
    - at: 3.554s
      action: kill
      target: {role: any, rack: 0}
      for: 1.465s
      disk: old
    - at: 3.572s
      action: pause
      target: {role: switch, count: 1}
      for: 5.69s
    - at: 3.738s
      action: slow_disk
      target: {role: reflector}
      for: 58ms
      delay: 146ms
    - at: 3.852s
      action: link_blackhole
      target: {role: link, rack: 5, index: [0]}
      for: 4.081s
      direction: to_switch
    - at: 3.896s
      action: full_disk
      target: {role: reflector, rack: 7}
      for: 694ms
    - at: 4.606s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 980ms
      repeat: 4
      every: 696ms
      delay: 59ms
    - at: 5.884s
      action: partition
      target: {role: any, count: 2}
      for: 515ms
      repeat: 2
      every: 1.487s
      plane: all
      one_way: true
    - at: 6.527s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 44ms
    - at: 6.773s
      action: pause
      target: {role: switch, rack: 2}
      for: 7.024s
    - at: 7.938s
      action: kill
      target: {role: reflector, site: 0}
      for: 1.9s
      repeat: 2
      every: 1.332s
      disk: empty
    - at: 7.978s
      action: impair
      target: {role: rack, site: 1}
      for: 6.305s
      jitter: 32ms
      reorder: 0.05
    - at: 8.415s
      action: kill
      target: {role: switch, count: 2}
      for: 2.325s
      disk: old
    - at: 8.515s
      action: pause
      target: {role: switch, index: [0]}
      for: 3.562s
    - at: 9.358s
      action: partition
      target: {role: switch, rack: 5}
      for: 3.618s
      plane: control
    - at: 9.411s
      action: kill
      target: {role: switch, rack: 4, df: true}
      for: 21ms
      disk: corrupt
    - at: 9.449s
      action: kill
      target: {role: switch, rack: 5, count: 1}
      for: 277ms
      disk: keep
    - at: 9.589s
      action: pause
      target: {role: reflector, rack: 0}
      for: 7.302s
    - at: 9.898s
      action: pause
      target: {role: switch, site: 0}
      for: 282ms
    - at: 9.94s
      action: kill
      target: {role: reflector, count: 2}
      for: 12ms
      disk: keep
    - at: 10.413s
      action: impair
      target: {role: link, rack: 5, count: 1}
      for: 4.501s
      loss: 0.5
      reorder: 0.05
    - at: 11.48s
      action: impair
      target: {role: switch, count: 2}
      for: 1.371s
      delay: 285ms
      jitter: 2ms
      reorder: 0.5
    - at: 11.572s
      action: pause
      target: {role: switch, index: [1]}
      for: 103ms
    - at: 11.581s
      action: partition
      target: {role: reflector, index: [0]}
      for: 131ms
      plane: control
    - at: 12.897s
      action: pause
      target: {role: switch, rack: 8}
      for: 546ms
    - at: 13.805s
      action: link_down
      target: {role: switch, rack: 0, df: true}
      for: 767ms
    - at: 14.574s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 4.388s
      moves_per_second: 1000
    - at: 14.6s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 1.16s
    - at: 14.977s
      action: kill
      target: {role: switch, index: [3]}
      for: 1.147s
      disk: corrupt
    - at: 16.11s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 7.742s
      direction: to_switch
    - at: 16.142s
      action: slow_disk
      target: {role: reflector, index: [2, 3]}
      for: 324ms
      repeat: 4
      every: 289ms
      delay: 361ms
    - at: 16.189s
      action: kill
      target: {role: reflector, rack: 4}
      for: 3.643s
      repeat: 3
      every: 2.087s
      disk: empty
    - at: 18.269s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 28ms
    - at: 18.546s
      action: full_disk
      target: {role: reflector, count: 2}
      for: 316ms
    - at: 18.585s
      action: link_down
      target: {role: link, rack: 6, count: 1}
      for: 1.023s
    - at: 18.586s
      action: pause
      target: {role: any, site: 1, count: 1}
      for: 1.288s
    - at: 19.494s
      action: partition
      target: {role: reflector, rack: 5}
      for: 5.156s
      repeat: 4
      every: 3.022s
      plane: all
    - at: 19.911s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 3.404s
    - at: 20.723s
      action: impair
      target: {role: switch, rack: 0, df: true}
      for: 1.414s
      repeat: 2
      every: 987ms
      jitter: 18ms
      loss: 0.01
      reorder: 0.05
    - at: 20.994s
      action: partition
      target: {role: any, index: [0]}
      for: 1.036s
      from: {role: any, rack: 0, count: 1}
      plane: control
      one_way: true
    - at: 21.045s
      action: full_disk
      target: {role: reflector, count: 1}
      for: 1.116s
      repeat: 3
      every: 1.316s
    - at: 21.152s
      action: impair
      target: {role: link, rack: 1, count: 1}
      for: 2.927s
      delay: 441ms
      loss: 0.05
    - at: 21.203s
      action: evacuate
      target: {role: rack, rack: 0}
      moves_per_second: 20
    - at: 21.281s
      action: link_blackhole
      target: {role: switch, rack: 4}
      for: 2.815s
      direction: both
    - at: 21.36s
      action: evacuate
      target: {role: rack, rack: 0}
      moves_per_second: 20
    - at: 21.388s
      action: partition
      target: {role: any, site: 0}
      for: 1.592s
      plane: control
      one_way: true
    - at: 22.033s
      action: impair
      target: {role: reflector, index: [1, 3]}
      for: 2.226s
      delay: 1ms
      jitter: 61ms
      loss: 0.5
    - at: 22.64s
      action: impair
      target: {role: switch, rack: 7, count: 1}
      for: 4.622s
      repeat: 2
      every: 8.812s
      jitter: 3ms
      reorder: 0.5
    - at: 23.482s
      action: partition
      target: {role: any, site: 0}
      from: {role: reflector, count: 2}
      plane: all
    - at: 25.154s
      action: partition
      target: {role: switch, rack: 8, df: true}
      plane: all
    - at: 25.212s
      action: partition
      target: {role: any, site: 0}
      for: 183ms
      from: {role: switch, rack: 2}
      plane: control
    - at: 27.116s
      action: full_disk
      target: {role: reflector, rack: 1}
      for: 1.142s
    - at: 27.731s
      action: kill
      target: {role: switch, rack: 5, df: true}
      for: 827ms
      disk: corrupt
    - at: 27.739s
      action: evacuate
      target: {role: rack, rack: 5}
      for: 846ms
      moves_per_second: 20
    - at: 28.33s
      action: impair
      target: {role: link, rack: 0, df: true}
      for: 7.942s
      loss: 0.01
    - at: 28.559s
      action: drain
      target: {role: switch, count: 2}
      for: 877ms
    - at: 28.594s
      action: link_down
      target: {role: switch, rack: 0, count: 1}
      for: 619ms
    - at: 28.739s
      action: link_blackhole
      target: {role: link, rack: 0, df: true}
      for: 1.022s
      direction: to_rack
    - at: 28.934s
      action: partition
      target: {role: any, site: 1}
      for: 914ms
      from: {role: switch, count: 1}
      plane: all
    - at: 28.94s
      action: partition
      target: {role: any, rack: 5, count: 1}
      for: 14ms
      plane: control
