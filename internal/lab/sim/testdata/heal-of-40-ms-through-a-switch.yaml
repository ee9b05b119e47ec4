seed: 84007543
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 6
    racks: 8
    links_per_rack: [1, 2]
    segments: 31
    vms: 126
    segment_size_zipf: 1
    large_racks: {count: 1, vms: 31}
    import: local
    site_rtt: 40ms
    address_timeout: 5m0s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 39s
    moves_per_second: 7
    cross_site_moves: 0.5
    racing_moves: 0.3
    prepared_moves: 1
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 750ms
      action: link_blackhole
      target: {role: link, rack: 3, df: true}
      for: 118ms
      direction: to_rack
    - at: 1.072s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 3.012s
      plane: all
    - at: 1.224s
      action: impair
      target: {role: rack, rack: 0, count: 1}
      for: 6.373s
      delay: 5ms
      jitter: 40ms
      reorder: 0.05
    - at: 1.605s
      action: kill
      target: {role: switch, rack: 1, count: 1}
      for: 10ms
      disk: keep
    - at: 1.61s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 511ms
      repeat: 4
      every: 265ms
      disk: empty
    - at: 1.654s
      action: link_down
      target: {role: link, rack: 7}
      for: 723ms
    - at: 1.668s
      action: pause
      target: {role: switch, count: 2}
      for: 1.753s
    - at: 2.381s
      action: link_down
      target: {role: link, site: 0}
      for: 17ms
      repeat: 3
      every: 48ms
    - at: 2.546s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 5.596s
    - at: 2.55s
      action: link_down
      target: {role: link, count: 1}
      for: 14ms
    - at: 2.653s
      action: link_blackhole
      target: {role: switch, rack: 5, count: 1}
      for: 3.995s
      direction: both
    - at: 2.98s
      action: impair
      target: {role: rack, rack: 1, count: 1}
      for: 52ms
      jitter: 182ms
      loss: 0.5
      reorder: 0.05
    - at: 2.997s
      action: kill
      target: {role: switch, rack: 5, count: 1}
      for: 4.322s
      disk: empty
    - at: 3.23s
      action: link_down
      target: {role: rack, site: 0}
      for: 137ms
      repeat: 4
      every: 264ms
    - at: 3.23s
      action: link_blackhole
      target: {role: link, rack: 1, index: [0]}
      for: 658ms
      direction: to_switch
    - at: 3.245s
      action: impair
      target: {role: link, site: 1, count: 1}
      for: 678ms
      delay: 33ms
      jitter: 67ms
      loss: 0.5
    - at: 3.321s
      action: link_down
      target: {role: link, count: 1}
      for: 327ms
    - at: 3.552s
      action: kill
      target: {role: switch, index: [1, 4]}
      for: 993ms
      disk: old
    - at: 4.088s
      action: partition
      target: {role: any, site: 1}
      for: 627ms
      plane: data
      one_way: true
    - at: 4.839s
      action: slow_disk
      target: {role: reflector}
      for: 1.76s
      delay: 1.948s
    - at: 4.922s
      action: drain
      target: {role: switch, index: [4, 1]}
      for: 837ms
    - at: 4.963s
      action: partition
      target: {role: any, site: 0}
      for: 1.746s
      plane: data
    - at: 5.263s
      action: pause
      target: {role: switch, site: 0, count: 2}
      for: 1.929s
    - at: 5.331s
      action: pause
      target: {role: reflector, site: 2, count: 1}
      for: 82ms
    - at: 5.444s
      action: partition
      target: {role: switch, rack: 4, count: 1}
      for: 193ms
      from: {role: any, rack: 2, count: 1}
      plane: all
    - at: 5.522s
      action: evacuate
      target: {role: rack, rack: 2}
      for: 694ms
      moves_per_second: 1000
    - at: 7.332s
      action: clock_skew
      target: {role: switch, rack: 0, count: 1}
      for: 2.39s
      offset: 683ms
    - at: 7.571s
      action: link_down
      target: {role: link, rack: 1, count: 1}
      for: 679ms
    - at: 8.757s
      action: partition
      target: {role: reflector}
      for: 28ms
      plane: control
    - at: 8.891s
      action: clock_skew
      target: {role: reflector, rack: 1, count: 1}
      for: 74ms
      offset: -92ms
    - at: 8.932s
      action: pause
      target: {role: reflector, rack: 1, count: 1}
      for: 15ms
      repeat: 2
      every: 38ms
    - at: 8.975s
      action: link_blackhole
      target: {role: link, rack: 0}
      for: 2.39s
      direction: to_rack
    - at: 9.402s
      action: drain
      target: {role: switch, rack: 7, count: 1}
      for: 1.776s
    - at: 9.406s
      action: link_down
      target: {role: link, rack: 1}
      for: 24ms
      repeat: 4
      every: 16ms
    - at: 9.831s
      action: kill
      target: {role: reflector, rack: 7, count: 1}
      for: 199ms
      repeat: 4
      every: 328ms
      disk: old
    - at: 10.151s
      action: link_blackhole
      target: {role: switch, site: 0, count: 2}
      for: 1.669s
      direction: to_rack
    - at: 10.881s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 895ms
      moves_per_second: 1000
    - at: 11.155s
      action: kill
      target: {role: switch, count: 2}
      for: 2.233s
      disk: old
    - at: 11.916s
      action: partition
      target: {role: switch, rack: 5, df: true}
      for: 643ms
      from: {role: reflector}
      plane: control
    - at: 13.166s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 697ms
    - at: 13.672s
      action: drain
      target: {role: switch, count: 1}
      for: 557ms
      repeat: 3
      every: 1.643s
    - at: 13.746s
      action: full_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 225ms
    - at: 15.811s
      action: pause
      target: {role: switch, index: [0, 2]}
      for: 263ms
      repeat: 3
      every: 544ms
    - at: 16.118s
      action: drain
      target: {role: switch, index: [0, 5]}
      for: 550ms
    - at: 16.12s
      action: partition
      target: {role: reflector, count: 2}
      for: 567ms
      from: {role: reflector, index: [0, 2]}
      plane: data
    - at: 16.687s
      action: kill
      target: {role: reflector}
      for: 1.383s
      disk: old
    - at: 16.785s
      action: slow_disk
      target: {role: reflector, rack: 0}
      for: 13ms
      delay: 63ms
    - at: 16.863s
      action: kill
      target: {role: any, rack: 5, count: 1}
      for: 5.705s
      disk: corrupt
    - at: 17.258s
      action: impair
      target: {role: switch, rack: 0, df: true}
      for: 235ms
      reorder: 0.05
    - at: 17.418s
      action: clock_skew
      target: {role: switch, index: [0]}
      for: 2.9s
      offset: 20h43m16.796s
    - at: 17.547s
      action: partition
      target: {role: reflector, rack: 0}
      for: 2.818s
      from: {role: reflector, rack: 5, count: 1}
      plane: data
    - at: 17.819s
      action: pause
      target: {role: reflector, count: 2}
      for: 7.351s
    - at: 17.843s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 7.637s
      delay: 490ms
    - at: 17.895s
      action: partition
      target: {role: any, site: 1}
      for: 4.768s
      repeat: 4
      every: 10.141s
      from: {role: reflector, index: [1, 2]}
      plane: all
    - at: 18.155s
      action: kill
      target: {role: reflector}
      for: 123ms
      disk: old
    - at: 18.228s
      action: impair
      target: {role: reflector, rack: 1, count: 1}
      for: 31ms
      delay: 146ms
      jitter: 13ms
      reorder: 0.5
    - at: 18.371s
      action: link_down
      target: {role: rack, rack: 5, count: 1}
      for: 2.238s
      repeat: 3
      every: 4.747s
    - at: 18.412s
      action: kill
      target: {role: reflector, count: 2}
      for: 89ms
      disk: empty
    - at: 20.404s
      action: link_down
      target: {role: rack, site: 0, count: 2}
      for: 4.117s
    - at: 20.841s
      action: pause
      target: {role: switch, count: 1}
      for: 5.618s
    - at: 22.706s
      action: pause
      target: {role: switch, count: 2}
      for: 635ms
      repeat: 4
      every: 546ms
    - at: 22.71s
      action: kill
      target: {role: any, rack: 1, count: 1}
      for: 540ms
      disk: keep
    - at: 22.712s
      action: drain
      target: {role: switch, site: 2, count: 2}
      for: 710ms
    - at: 22.715s
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 4.472s
    - at: 22.723s
      action: slow_disk
      target: {role: reflector}
      for: 1.548s
      delay: 565ms
    - at: 23.354s
      action: pause
      target: {role: reflector, count: 1}
      for: 1.183s
      repeat: 4
      every: 1.943s
    - at: 23.364s
      action: kill
      target: {role: switch, index: [1]}
      for: 42ms
      disk: keep
    - at: 23.39s
      action: link_down
      target: {role: link, rack: 6, index: [0]}
      for: 763ms
    - at: 23.521s
      action: partition
      target: {role: any, site: 2}
      for: 5.6s
      plane: all
    - at: 24.269s
      action: impair
      target: {role: reflector, rack: 5, count: 1}
      for: 25ms
      jitter: 92ms
      loss: 1
    - at: 24.539s
      action: kill
      target: {role: reflector, site: 1, count: 1}
      for: 1.804s
      disk: old
    - at: 24.708s
      action: partition
      target: {role: reflector, rack: 2, count: 1}
      for: 385ms
      from: {role: reflector, site: 0, count: 2}
      plane: control
      one_way: true
    - at: 24.732s
      action: link_blackhole
      target: {role: switch, site: 2, count: 1}
      for: 1.662s
      direction: to_switch
    - at: 25.249s
      action: partition
      target: {role: switch, rack: 2}
      for: 5.346s
      plane: data
    - at: 25.254s
      action: partition
      target: {role: reflector}
      for: 205ms
      repeat: 3
      every: 235ms
      plane: control
    - at: 25.259s
      action: link_down
      target: {role: link, rack: 2, count: 1}
      for: 17ms
    - at: 25.276s
      action: pause
      target: {role: switch, index: [3, 5]}
      for: 952ms
    - at: 25.573s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 676ms
      moves_per_second: 20
    - at: 25.589s
      action: impair
      target: {role: rack, index: [7]}
      for: 688ms
      delay: 496ms
      loss: 0.01
    - at: 25.59s
      action: kill
      target: {role: any, count: 1}
      for: 5.997s
      repeat: 4
      every: 3.788s
      disk: old
    - at: 25.963s
      action: link_down
      target: {role: link, rack: 5}
      for: 4.029s
      repeat: 2
      every: 9.452s
    - at: 26.465s
      action: kill
      target: {role: switch, rack: 2, df: true}
      for: 4.841s
      disk: old
    - at: 26.655s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 127ms
    - at: 26.667s
      action: partition
      target: {role: switch, count: 2}
      for: 6.899s
      repeat: 3
      every: 15.242s
      from: {role: switch, rack: 0, df: true}
      plane: data
      one_way: true
    - at: 26.671s
      action: impair
      target: {role: reflector, site: 1, count: 1}
      for: 1.094s
      delay: 23ms
    - at: 27.131s
      action: link_blackhole
      target: {role: link, rack: 2, df: true}
      for: 5.268s
      direction: to_switch
    - at: 27.149s
      action: full_disk
      target: {role: reflector, site: 1, count: 2}
      for: 2.099s
      repeat: 3
      every: 1.923s
    - at: 27.614s
      action: link_down
      target: {role: link, rack: 1, count: 1}
      for: 284ms
    - at: 28.094s
      action: slow_disk
      target: {role: reflector, site: 2, count: 1}
      for: 644ms
      delay: 120ms
    - at: 28.453s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 2.542s
      direction: both
    - at: 28.498s
      action: pause
      target: {role: any, rack: 2, count: 1}
      for: 1.035s
    - at: 29.161s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 2.714s
      disk: keep
    - at: 29.197s
      action: pause
      target: {role: switch, site: 1, count: 2}
      for: 2.331s
    - at: 29.783s
      action: kill
      target: {role: switch, count: 2}
      for: 7.372s
      disk: old
    - at: 30.049s
      action: link_blackhole
      target: {role: rack, site: 1, count: 2}
      for: 65ms
      repeat: 3
      every: 133ms
      direction: to_switch
    - at: 30.1s
      action: kill
      target: {role: reflector, rack: 1, count: 1}
      for: 510ms
      disk: keep
    - at: 30.343s
      action: partition
      target: {role: switch, count: 2}
      for: 3.873s
      repeat: 4
      every: 2.988s
      plane: control
    - at: 30.583s
      action: partition
      target: {role: reflector, rack: 5, count: 1}
      for: 1.68s
      from: {role: switch, rack: 5, count: 1}
      plane: control
      one_way: true
    - at: 30.753s
      action: link_blackhole
      target: {role: link, rack: 0}
      for: 916ms
      direction: to_switch
    - at: 30.808s
      action: pause
      target: {role: switch, rack: 1}
      for: 243ms
    - at: 31.071s
      action: kill
      target: {role: reflector, rack: 5, count: 1}
      for: 46ms
      disk: empty
    - at: 31.293s
      action: pause
      target: {role: switch, site: 2}
    - at: 31.503s
      action: partition
      target: {role: reflector}
      for: 847ms
      from: {role: switch, index: [4, 3]}
      plane: all
    - at: 32.254s
      action: partition
      target: {role: reflector, rack: 0}
      for: 2.629s
      repeat: 3
      every: 4.374s
      from: {role: switch, count: 1}
      plane: all
    - at: 32.448s
      action: kill
      target: {role: reflector, site: 2, count: 1}
      for: 676ms
      repeat: 2
      every: 766ms
      disk: old
    - at: 33.365s
      action: slow_disk
      target: {role: reflector}
      for: 254ms
      delay: 281ms
    - at: 33.367s
      action: partition
      target: {role: switch, count: 2}
      for: 526ms
      from: {role: reflector, index: [1, 2]}
      plane: all
    - at: 33.659s
      action: kill
      target: {role: reflector, index: [2, 0]}
      for: 18ms
      disk: keep
    - at: 34.067s
      action: link_down
      target: {role: link, rack: 3}
    - at: 34.244s
      action: link_blackhole
      target: {role: switch, rack: 2, df: true}
      for: 1.489s
      direction: to_rack
    - at: 34.487s
      action: link_blackhole
      target: {role: switch, rack: 1, count: 1}
      for: 1.098s
      direction: to_switch
    - at: 34.723s
      action: partition
      target: {role: any, site: 0, count: 1}
      for: 437ms
      from: {role: switch, rack: 0, df: true}
      plane: all
    - at: 34.802s
      action: impair
      target: {role: reflector, count: 1}
      for: 801ms
      delay: 594ms
    - at: 35.038s
      action: link_blackhole
      target: {role: rack, rack: 5, count: 1}
      for: 127ms
      direction: both
    - at: 35.372s
      action: partition
      target: {role: switch, count: 1}
      for: 27ms
      repeat: 2
      every: 45ms
      plane: control
    - at: 35.397s
      action: slow_disk
      target: {role: reflector, rack: 7, count: 1}
      for: 770ms
      delay: 108ms
    - at: 35.4s
      action: link_blackhole
      target: {role: rack, rack: 5}
      for: 3.567s
      repeat: 2
      every: 2.533s
      direction: to_rack
    - at: 35.714s
      action: link_down
      target: {role: switch, rack: 1}
      for: 2.749s
    - at: 35.858s
      action: impair
      target: {role: any, rack: 1}
      jitter: 8ms
      loss: 0.05
      reorder: 0.5
    - at: 36.069s
      action: drain
      target: {role: switch, rack: 2, df: true}
      for: 734ms
    - at: 36.109s
      action: full_disk
      target: {role: reflector, rack: 1, count: 1}
    - at: 36.222s
      action: pause
      target: {role: switch, index: [3, 2]}
      for: 51ms
    - at: 36.229s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 6.388s
      delay: 355ms
    - at: 36.837s
      action: partition
      target: {role: any, site: 2, count: 2}
      for: 110ms
      from: {role: any, count: 1}
      plane: all
      one_way: true
    - at: 37.039s
      action: clock_skew
      target: {role: rack, index: [4, 0]}
      offset: 2h8m51.647s
    - at: 37.422s
      action: full_disk
      target: {role: reflector, rack: 0}
      for: 625ms
    - at: 37.457s
      action: impair
      target: {role: link, count: 1}
      for: 19ms
      repeat: 2
      every: 41ms
      loss: 0.5
    - at: 37.487s
      action: kill
      target: {role: switch, site: 1, count: 1}
      for: 927ms
      disk: old
    - at: 37.947s
      action: slow_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 1.037s
      delay: 557ms
