# final_mismatches at 48.9050 s: 02:00:00:00:00:44 in VNI 6 (managed: true): reflector-0 holds rack 7, expected no rack
seed: 72018462
topology:
    sites: 3
    reflectors_per_site: 2
    switches: 7
    racks: 14
    links_per_rack: [2, 4]
    segments: 24
    vms: 133
    segment_size_zipf: 0.8
    site_affinity: 1
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 4.342s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 35s
    moves_per_second: 7
    cross_site_moves: 0.5
    racing_moves: 0.3
    prepared_moves: 1
    churn_per_second: 4
    unicast_pps: 6
    broadcast_pps: 20
faults:
    - at: 154ms
      action: drain
      target: {role: switch, site: 0}
      for: 258ms
    - at: 238ms
      action: evacuate
      target: {role: rack, rack: 0}
      for: 6.768s
      moves_per_second: 1000
    - at: 389ms
      action: partition
      target: {role: any, site: 1}
      for: 2.572s
      repeat: 2
      every: 2.089s
      from: {role: switch, index: [0, 1]}
      plane: control
      one_way: true
    - at: 402ms
      action: kill
      target: {role: switch, count: 1}
      for: 7.824s
      disk: keep
    - at: 454ms
      action: evacuate
      target: {role: rack, rack: 12}
      for: 5.851s
      moves_per_second: 200
    - at: 1.646s
      action: impair
      target: {role: reflector, rack: 4, count: 1}
      for: 1.536s
      reorder: 0.05
    - at: 1.79s
      action: partition
      target: {role: switch, rack: 4}
      for: 11ms
      from: {role: switch, count: 1}
      plane: all
    - at: 2.212s
      action: kill
      target: {role: switch, count: 1}
      for: 730ms
      disk: empty
    - at: 2.313s
      action: pause
      target: {role: reflector, rack: 13}
      for: 4.5s
    - at: 2.473s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.393s
      moves_per_second: 1000
    - at: 2.968s
      action: full_disk
      target: {role: reflector}
      for: 4.293s
    - at: 3.653s
      action: slow_disk
      target: {role: reflector, rack: 12, count: 1}
      for: 80ms
      delay: 38ms
    - at: 4.09s
      action: link_down
      target: {role: switch, site: 0}
      for: 5.164s
    - at: 4.507s
      action: kill
      target: {role: any, count: 2}
      for: 7.282s
      disk: old
    - at: 5.05s
      action: partition
      target: {role: any, site: 2}
      for: 1.203s
      plane: data
    - at: 5.144s
      action: link_blackhole
      target: {role: link, rack: 13, index: [0, 1]}
      for: 1.533s
      direction: both
    - at: 5.463s
      action: partition
      target: {role: reflector, count: 1}
      for: 1.547s
      plane: all
    - at: 5.611s
      action: evacuate
      target: {role: rack, rack: 3}
      for: 21ms
      moves_per_second: 20
    - at: 6.554s
      action: drain
      target: {role: switch, rack: 3, count: 1}
      for: 1.775s
    - at: 6.677s
      action: partition
      target: {role: reflector, site: 0, count: 2}
      for: 1.544s
      from: {role: reflector}
      plane: data
    - at: 6.685s
      action: impair
      target: {role: reflector, rack: 12, count: 1}
      for: 1.108s
      repeat: 2
      every: 719ms
      loss: 0.05
    - at: 7.855s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 821ms
      plane: all
      one_way: true
    - at: 8.57s
      action: clock_skew
      target: {role: reflector, rack: 4}
      for: 1.899s
      repeat: 3
      every: 1.4s
      offset: -21.571s
    - at: 8.667s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 4.691s
      plane: control
    - at: 8.757s
      action: clock_skew
      target: {role: reflector, count: 2}
      for: 6.947s
      offset: -13m26.167s
    - at: 8.938s
      action: partition
      target: {role: reflector, rack: 12, count: 1}
      for: 1.42s
      plane: all
    - at: 9.221s
      action: partition
      target: {role: reflector, rack: 4, count: 1}
      for: 1.245s
      from: {role: reflector, rack: 4, count: 1}
      plane: control
    - at: 9.238s
      action: link_blackhole
      target: {role: rack, count: 2}
      for: 626ms
      direction: to_rack
    - at: 9.451s
      action: kill
      target: {role: switch, rack: 3, df: true}
      for: 3.377s
      disk: empty
    - at: 9.85s
      action: kill
      target: {role: switch, rack: 3, count: 1}
      for: 911ms
      disk: empty
    - at: 9.892s
      action: clock_skew
      target: {role: switch, site: 0, count: 1}
      for: 664ms
      repeat: 2
      every: 492ms
      offset: -33ms
    - at: 9.934s
      action: link_down
      target: {role: link, rack: 3, df: true}
      for: 1.94s
    - at: 9.935s
      action: slow_disk
      target: {role: reflector, index: [2, 4]}
      for: 4.408s
      delay: 87ms
    - at: 10.761s
      action: full_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 2.375s
    - at: 10.796s
      action: link_blackhole
      target: {role: switch, rack: 12, df: true}
      for: 2.276s
      direction: both
    - at: 10.797s
      action: pause
      target: {role: any, index: [0, 2]}
      for: 26ms
    - at: 11.017s
      action: link_down
      target: {role: switch, rack: 4, df: true}
      for: 5.001s
    - at: 11.233s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 1.245s
      repeat: 4
      every: 3.441s
      disk: old
    - at: 12.024s
      action: link_blackhole
      target: {role: link, site: 1}
      for: 29ms
      direction: to_rack
    - at: 12.183s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 3.048s
      direction: to_switch
    - at: 13.073s
      action: link_down
      target: {role: link, rack: 12}
      for: 1.73s
    - at: 13.12s
      action: partition
      target: {role: any, site: 2}
      for: 563ms
      plane: control
      one_way: true
    - at: 13.684s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 681ms
      repeat: 3
      every: 1.905s
      plane: data
    - at: 14.334s
      action: kill
      target: {role: any, rack: 9}
      for: 1.603s
      repeat: 4
      every: 1.063s
      disk: corrupt
    - at: 15.059s
      action: pause
      target: {role: switch, rack: 13, count: 1}
      for: 2.654s
      repeat: 3
      every: 2.857s
    - at: 15.188s
      action: kill
      target: {role: switch, count: 2}
      for: 4.109s
      disk: keep
    - at: 15.291s
      action: slow_disk
      target: {role: reflector, site: 0, count: 2}
      for: 277ms
      delay: 902ms
    - at: 15.472s
      action: evacuate
      target: {role: rack, rack: 3}
      for: 2.095s
      moves_per_second: 20
    - at: 16.153s
      action: pause
      target: {role: switch, site: 1}
      for: 1.324s
    - at: 17.574s
      action: partition
      target: {role: reflector, index: [2, 0]}
      for: 6.662s
      repeat: 2
      every: 19.322s
      from: {role: switch, site: 2, count: 1}
      plane: control
    - at: 17.812s
      action: link_down
      target: {role: link, rack: 9, df: true}
      for: 509ms
    - at: 19.124s
      action: partition
      target: {role: any, site: 0}
      for: 1.533s
      repeat: 4
      every: 2.176s
      from: {role: reflector, rack: 0}
      plane: control
    - at: 20.1s
      action: impair
      target: {role: reflector}
      for: 2.7s
      delay: 179ms
      jitter: 21ms
      reorder: 0.5
    - at: 20.214s
      action: kill
      target: {role: switch, index: [3, 4]}
      for: 5.247s
      repeat: 2
      every: 13.444s
      disk: old
    - at: 20.222s
      action: clock_skew
      target: {role: switch, rack: 3}
      for: 19ms
      offset: -1m50.016s
    - at: 20.495s
      action: pause
      target: {role: switch, rack: 4, count: 1}
      for: 923ms
      repeat: 3
      every: 1.576s
    - at: 20.978s
      action: pause
      target: {role: reflector, rack: 4, count: 1}
      for: 2.652s
    - at: 21.838s
      action: clock_skew
      target: {role: reflector, index: [4, 2]}
      for: 765ms
      offset: 245ms
    - at: 22.045s
      action: slow_disk
      target: {role: reflector}
      for: 7.57s
      delay: 14ms
    - at: 22.31s
      action: kill
      target: {role: switch, rack: 12, df: true}
      for: 1.758s
      disk: old
    - at: 22.341s
      action: impair
      target: {role: link, rack: 0, count: 1}
      for: 1.66s
      repeat: 3
      every: 2.426s
      jitter: 85ms
      reorder: 0.5
    - at: 22.529s
      action: pause
      target: {role: reflector, index: [5]}
      for: 776ms
    - at: 22.815s
      action: partition
      target: {role: switch, site: 0, count: 2}
      for: 905ms
      from: {role: reflector, rack: 12, count: 1}
      plane: data
    - at: 22.859s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 13ms
      plane: control
      one_way: true
    - at: 22.927s
      action: full_disk
      target: {role: reflector, rack: 12, count: 1}
      for: 6.482s
    - at: 23.31s
      action: pause
      target: {role: any, rack: 12, count: 1}
      for: 115ms
      repeat: 2
      every: 210ms
    - at: 23.339s
      action: evacuate
      target: {role: rack, rack: 12}
      for: 3.52s
      moves_per_second: 200
    - at: 23.637s
      action: partition
      target: {role: any, rack: 12, count: 1}
      for: 4.335s
      from: {role: reflector, count: 2}
      plane: all
    - at: 23.705s
      action: link_down
      target: {role: link, rack: 12, index: [0, 1]}
      for: 1.784s
    - at: 23.927s
      action: partition
      target: {role: any, index: [0]}
      for: 583ms
      repeat: 4
      every: 414ms
      plane: control
    - at: 23.947s
      action: kill
      target: {role: any, count: 1}
      for: 2.064s
      repeat: 2
      every: 1.334s
      disk: empty
    - at: 24.239s
      action: clock_skew
      target: {role: reflector}
      for: 6.039s
      offset: -10.896s
    - at: 24.555s
      action: kill
      target: {role: switch, index: [6]}
      for: 318ms
      disk: old
    - at: 25.183s
      action: link_down
      target: {role: rack, rack: 0, count: 1}
      for: 935ms
    - at: 25.508s
      action: impair
      target: {role: reflector, rack: 3, count: 1}
      for: 40ms
      delay: 3ms
      loss: 0.2
      reorder: 0.05
    - at: 25.684s
      action: slow_disk
      target: {role: reflector, rack: 4, count: 1}
      for: 943ms
      delay: 27ms
    - at: 26.594s
      action: pause
      target: {role: reflector, count: 1}
      for: 383ms
    - at: 26.704s
      action: impair
      target: {role: reflector, site: 1, count: 1}
      for: 3.021s
      repeat: 1
      every: 1.668s
      delay: 7ms
      jitter: 7ms
      loss: 0.5
      reorder: 0.05
    - at: 26.762s
      action: slow_disk
      target: {role: reflector, rack: 4, count: 1}
      for: 69ms
      delay: 559ms
    - at: 26.891s
      action: kill
      target: {role: reflector, count: 1}
      for: 843ms
      disk: old
    - at: 26.907s
      action: pause
      target: {role: reflector, index: [2, 3]}
      for: 1.229s
      repeat: 4
      every: 1.974s
    - at: 26.91s
      action: impair
      target: {role: reflector, rack: 4, count: 1}
      for: 11ms
      delay: 6ms
    - at: 27.625s
      action: partition
      target: {role: switch, site: 0, count: 2}
      for: 2.406s
      plane: all
    - at: 27.633s
      action: drain
      target: {role: switch, count: 2}
      for: 7.425s
      repeat: 1
      every: 7.794s
    - at: 28.563s
      action: partition
      target: {role: any, index: [0, 3]}
      for: 376ms
      plane: all
      one_way: true
    - at: 28.697s
      action: impair
      target: {role: rack, count: 2}
      for: 545ms
      loss: 0.2
      reorder: 0.05
    - at: 29.124s
      action: partition
      target: {role: any, site: 0}
      for: 1.208s
      repeat: 4
      every: 1.33s
      plane: data
      one_way: true
    - at: 30.22s
      action: evacuate
      target: {role: rack, rack: 12}
      for: 1.528s
      repeat: 2
      every: 3.084s
      moves_per_second: 1000
    - at: 33.909s
      action: slow_disk
      target: {role: reflector, count: 2}
      for: 2.475s
      repeat: 1
      every: 6.124s
      delay: 34ms
