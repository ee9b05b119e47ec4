# stale_overrides at 40.8876 s: 02:00:00:00:00:75 in VNI 6 (managed: false): switch-0 points to rack 2 again after the VM's deletion
seed: 72018084
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 7
    racks: 5
    links_per_rack: [2, 4]
    segments: 19
    vms: 196
    segment_size_zipf: 0.8
    large_racks: {count: 1, vms: 49}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 80ms
    address_timeout: 2.779s
    tombstone_retention: 10m0s
    segment_hold_down: 82ms
    recovery_timeout: 3s
load:
    duration: 35s
    moves_per_second: 7
    move_zipf: 1.2
    prepared_moves: 1
    churn_per_second: 4
    unicast_pps: 24
    broadcast_pps: 5
faults:
    - at: 449ms
      action: impair
      target: {role: any, rack: 3, count: 1}
      for: 2.285s
      loss: 1
      reorder: 0.05
    - at: 541ms
      action: kill
      target: {role: reflector, rack: 3}
      for: 3.621s
      disk: corrupt
    - at: 1.147s
      action: partition
      target: {role: any, site: 0}
      for: 6.519s
      from: {role: switch, rack: 0}
      plane: all
    - at: 1.389s
      action: partition
      target: {role: any, rack: 3, count: 1}
      for: 2.94s
      repeat: 4
      every: 2.976s
      plane: all
    - at: 1.614s
      action: impair
      target: {role: link, count: 1}
      for: 2.51s
      loss: 1
      reorder: 0.05
    - at: 2.087s
      action: pause
      target: {role: reflector, rack: 1}
      for: 1.098s
    - at: 2.091s
      action: pause
      target: {role: switch, rack: 2, df: true}
      for: 82ms
    - at: 2.872s
      action: impair
      target: {role: reflector}
      for: 926ms
      delay: 10ms
      loss: 1
    - at: 2.874s
      action: impair
      target: {role: reflector, index: [0]}
      for: 2.01s
      delay: 2ms
      reorder: 0.05
    - at: 3.868s
      action: link_down
      target: {role: switch, count: 1}
      for: 782ms
    - at: 4.265s
      action: partition
      target: {role: reflector, count: 1}
      for: 1.97s
      from: {role: reflector, rack: 4, count: 1}
      plane: control
      one_way: true
    - at: 4.474s
      action: kill
      target: {role: switch, index: [0]}
      for: 5.428s
      disk: keep
    - at: 4.941s
      action: kill
      target: {role: reflector, rack: 3}
      for: 3.348s
      disk: empty
    - at: 4.945s
      action: pause
      target: {role: any, site: 0}
      for: 1.544s
    - at: 5.082s
      action: drain
      target: {role: switch, count: 1}
      for: 1.718s
      repeat: 2
      every: 2.625s
    - at: 5.128s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 847ms
      direction: to_rack
    - at: 5.132s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 91ms
    - at: 5.182s
      action: drain
      target: {role: switch, rack: 0, df: true}
      for: 815ms
    - at: 5.261s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 585ms
      moves_per_second: 200
    - at: 6.398s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 6.87s
      disk: corrupt
    - at: 6.832s
      action: kill
      target: {role: switch, index: [6, 3]}
      for: 1.38s
      repeat: 2
      every: 2.07s
      disk: keep
    - at: 6.846s
      action: link_blackhole
      target: {role: rack, count: 1}
      for: 684ms
      direction: both
    - at: 7.03s
      action: pause
      target: {role: switch, index: [4]}
      for: 648ms
    - at: 7.995s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 7.603s
    - at: 8.215s
      action: partition
      target: {role: any, site: 0}
      for: 6.974s
      repeat: 3
      every: 5.136s
      from: {role: any, rack: 2}
      plane: data
      one_way: true
    - at: 8.217s
      action: partition
      target: {role: reflector, rack: 3, count: 1}
      for: 923ms
      from: {role: any, rack: 3, count: 1}
      plane: all
      one_way: true
    - at: 8.379s
      action: partition
      target: {role: reflector, count: 1}
      for: 1.535s
      from: {role: reflector, rack: 3, count: 1}
      plane: data
      one_way: true
    - at: 8.425s
      action: partition
      target: {role: switch, index: [0]}
      for: 952ms
      from: {role: reflector, rack: 4, count: 1}
      plane: control
      one_way: true
    - at: 8.614s
      action: pause
      target: {role: reflector}
      for: 3.123s
      repeat: 4
      every: 8.773s
    - at: 8.619s
      action: partition
      target: {role: switch, site: 0}
      for: 653ms
      plane: control
    - at: 9.379s
      action: pause
      target: {role: any, rack: 2, count: 1}
      for: 2.273s
    - at: 10.254s
      action: partition
      target: {role: reflector}
      for: 625ms
      repeat: 3
      every: 543ms
      plane: all
    - at: 10.521s
      action: partition
      target: {role: any, site: 0}
      for: 1.791s
      repeat: 4
      every: 1.401s
      from: {role: any, site: 0, count: 1}
      plane: data
    - at: 10.53s
      action: impair
      target: {role: reflector, site: 0, count: 1}
      for: 58ms
      jitter: 18ms
      loss: 0.05
    - at: 11.234s
      action: drain
      target: {role: switch, index: [0, 4]}
      for: 110ms
    - at: 11.357s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 7.161s
      repeat: 3
      every: 10.718s
      disk: corrupt
    - at: 11.533s
      action: partition
      target: {role: any, site: 0}
      for: 1.134s
      repeat: 3
      every: 754ms
      plane: control
      one_way: true
    - at: 12.641s
      action: kill
      target: {role: switch, rack: 3, count: 1}
      for: 5.773s
      disk: empty
    - at: 12.789s
      action: kill
      target: {role: switch, count: 2}
      for: 777ms
      disk: corrupt
    - at: 13.184s
      action: pause
      target: {role: reflector, rack: 3, count: 1}
      for: 2.685s
      repeat: 4
      every: 3.42s
    - at: 13.364s
      action: pause
      target: {role: switch, rack: 2, count: 1}
      for: 3.396s
    - at: 13.662s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 934ms
    - at: 14.689s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 619ms
    - at: 14.696s
      action: link_blackhole
      target: {role: rack, count: 2}
      for: 15ms
      direction: both
    - at: 14.743s
      action: pause
      target: {role: reflector, index: [0]}
      for: 4.462s
    - at: 15.304s
      action: pause
      target: {role: switch, rack: 2}
      for: 3.345s
      repeat: 4
      every: 5.424s
    - at: 15.842s
      action: impair
      target: {role: switch, site: 0, count: 1}
      for: 71ms
      delay: 2ms
      jitter: 7ms
      reorder: 0.05
    - at: 16.966s
      action: partition
      target: {role: any, site: 0}
      for: 1.249s
      plane: data
      one_way: true
    - at: 19.229s
      action: full_disk
      target: {role: reflector, index: [0]}
      for: 3.314s
    - at: 19.331s
      action: pause
      target: {role: reflector, rack: 3}
      for: 4.126s
    - at: 20.23s
      action: pause
      target: {role: reflector, count: 1}
      for: 4.181s
    - at: 20.395s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 1.983s
    - at: 20.457s
      action: link_down
      target: {role: link, rack: 3, count: 1}
      for: 5.8s
    - at: 20.46s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 3.968s
      delay: 941ms
    - at: 20.935s
      action: pause
      target: {role: reflector, count: 1}
      for: 137ms
    - at: 22.674s
      action: pause
      target: {role: switch, index: [6, 1]}
      for: 5.777s
    - at: 22.731s
      action: impair
      target: {role: switch, site: 0, count: 2}
      for: 98ms
      delay: 550ms
      jitter: 19ms
      reorder: 0.5
    - at: 23.265s
      action: pause
      target: {role: any, rack: 0, count: 1}
      for: 10ms
      repeat: 3
      every: 16ms
    - at: 23.267s
      action: full_disk
      target: {role: reflector, site: 0, count: 1}
      for: 1.405s
    - at: 23.639s
      action: link_blackhole
      target: {role: rack, site: 0, count: 1}
      for: 17ms
      direction: to_rack
    - at: 24.009s
      action: drain
      target: {role: switch, rack: 3, count: 1}
      for: 3.986s
      repeat: 3
      every: 2.284s
    - at: 24.224s
      action: partition
      target: {role: any, rack: 2, count: 1}
      for: 1.871s
      from: {role: reflector, index: [0, 1]}
      plane: control
      one_way: true
    - at: 24.354s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.555s
      moves_per_second: 20
    - at: 24.841s
      action: clock_skew
      target: {role: any, count: 2}
      for: 571ms
      offset: 125ms
    - at: 25.404s
      action: partition
      target: {role: switch, count: 1}
      for: 3.851s
      plane: data
    - at: 25.412s
      action: kill
      target: {role: any, rack: 3, count: 1}
      for: 1.052s
      repeat: 3
      every: 2.262s
      disk: old
    - at: 25.523s
      action: link_down
      target: {role: switch, rack: 3, count: 1}
      for: 620ms
    - at: 25.796s
      action: kill
      target: {role: reflector, rack: 4, count: 1}
      for: 514ms
      disk: old
    - at: 26.156s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 1.015s
      repeat: 3
      every: 1.475s
      from: {role: switch, site: 0, count: 1}
      plane: data
    - at: 26.473s
      action: clock_skew
      target: {role: any, count: 1}
      for: 595ms
      repeat: 2
      every: 707ms
      offset: 7m26.717s
    - at: 27.061s
      action: pause
      target: {role: reflector, site: 0, count: 1}
      for: 2.829s
      repeat: 2
      every: 2.554s
    - at: 27.862s
      action: drain
      target: {role: switch, rack: 2, count: 1}
      for: 2.253s
    - at: 27.908s
      action: kill
      target: {role: any, site: 0, count: 2}
      for: 873ms
      disk: empty
    - at: 28.767s
      action: partition
      target: {role: reflector}
      for: 41ms
      repeat: 3
      every: 35ms
      from: {role: switch, site: 0, count: 1}
      plane: control
    - at: 28.768s
      action: kill
      target: {role: reflector, count: 1}
      disk: old
    - at: 28.779s
      action: link_down
      target: {role: switch, rack: 2, count: 1}
      for: 353ms
      repeat: 3
      every: 213ms
    - at: 28.795s
      action: impair
      target: {role: switch, count: 1}
      for: 101ms
      delay: 5ms
      jitter: 36ms
      reorder: 0.5
    - at: 29.586s
      action: pause
      target: {role: reflector, site: 0, count: 1}
      for: 122ms
    - at: 32.248s
      action: partition
      target: {role: reflector, rack: 2, count: 1}
      for: 633ms
      plane: all
    - at: 33.31s
      action: pause
      target: {role: any, rack: 2, count: 1}
      for: 5.016s
    - at: 34.078s
      action: partition
      target: {role: any, count: 1}
      for: 6.805s
      repeat: 1
      every: 6.584s
      plane: all
