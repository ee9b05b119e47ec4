seed: 83004699
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 7
    links_per_rack: [2, 4]
    segments: 11
    vms: 64
    site_affinity: 1
    unmanaged_vms: 1
    import: local
    site_rtt: 2ms
    address_timeout: 1.172s
    tombstone_retention: 10m0s
    segment_hold_down: 22ms
    recovery_timeout: 3s
load:
    duration: 34s
    moves_per_second: 21
    cross_site_moves: 0.5
    prepared_moves: 0.5
    churn_per_second: 3
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 191ms
      action: link_blackhole
      target: {role: rack, rack: 4}
      for: 5.15s
      direction: to_switch
    - at: 238ms
      action: partition
      target: {role: switch, rack: 6, df: true}
      for: 4.543s
      from: {role: switch, index: [3]}
      plane: control
    - at: 704ms
      action: link_blackhole
      target: {role: rack, rack: 3, count: 1}
      for: 6.24s
      repeat: 2
      every: 16.442s
      direction: both
    - at: 786ms
      action: link_down
      target: {role: switch, rack: 6, count: 1}
      for: 1.297s
      repeat: 3
      every: 3.82s
    - at: 1.741s
      action: kill
      target: {role: switch, rack: 1, df: true}
      for: 862ms
      disk: empty
    - at: 2.045s
      action: link_blackhole
      target: {role: switch, rack: 0, count: 1}
      for: 2.219s
      direction: to_switch
    - at: 2.486s
      action: slow_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 705ms
      delay: 186ms
    - at: 3.481s
      action: kill
      target: {role: switch, count: 1}
      for: 1.361s
      repeat: 4
      every: 3.823s
      disk: old
    - at: 3.558s
      action: pause
      target: {role: any, rack: 1, count: 1}
      for: 3.351s
    - at: 4.161s
      action: full_disk
      target: {role: reflector, rack: 6, count: 1}
      for: 2.589s
    - at: 4.317s
      action: pause
      target: {role: switch, site: 0, count: 2}
      for: 3.331s
    - at: 4.996s
      action: pause
      target: {role: any, index: [0, 1]}
      for: 543ms
    - at: 5.002s
      action: kill
      target: {role: reflector, index: [1]}
      for: 395ms
      disk: old
    - at: 5.069s
      action: impair
      target: {role: switch, rack: 4, df: true}
      for: 574ms
      loss: 1
      reorder: 0.05
    - at: 5.167s
      action: link_down
      target: {role: link, rack: 1, index: [0, 1]}
      for: 540ms
      repeat: 2
      every: 908ms
    - at: 5.61s
      action: partition
      target: {role: reflector, count: 1}
      for: 1.39s
      from: {role: reflector, count: 1}
      plane: control
    - at: 5.655s
      action: partition
      target: {role: any, site: 0}
      for: 876ms
      repeat: 2
      every: 1.4s
      plane: all
    - at: 5.75s
      action: clock_skew
      target: {role: rack, rack: 6, count: 1}
      for: 946ms
      offset: 4h14m27.925s
    - at: 6.263s
      action: partition
      target: {role: any, site: 0}
      for: 2.695s
      from: {role: switch, site: 0}
      plane: all
    - at: 6.67s
      action: pause
      target: {role: any, count: 2}
      for: 224ms
    - at: 6.822s
      action: kill
      target: {role: switch, index: [1]}
      for: 765ms
      disk: keep
    - at: 7.166s
      action: partition
      target: {role: switch, count: 2}
      for: 909ms
      plane: data
    - at: 7.862s
      action: link_down
      target: {role: link, rack: 1, df: true}
      for: 1.042s
    - at: 7.866s
      action: kill
      target: {role: switch, count: 1}
      for: 879ms
      repeat: 4
      every: 1.069s
      disk: keep
    - at: 7.946s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.139s
      moves_per_second: 200
    - at: 8.738s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 2.209s
      moves_per_second: 1000
    - at: 8.74s
      action: link_blackhole
      target: {role: link, rack: 0, index: [0]}
      for: 402ms
      direction: both
    - at: 8.745s
      action: kill
      target: {role: switch, index: [1]}
      for: 879ms
      disk: empty
    - at: 8.752s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 710ms
      disk: empty
    - at: 8.923s
      action: full_disk
      target: {role: reflector, count: 2}
      for: 1.066s
    - at: 9.141s
      action: link_down
      target: {role: rack, site: 0, count: 1}
      for: 2.193s
    - at: 9.466s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 5.049s
    - at: 9.553s
      action: pause
      target: {role: reflector, rack: 1}
      for: 6.2s
    - at: 9.624s
      action: evacuate
      target: {role: rack, rack: 1}
      for: 3.257s
      moves_per_second: 20
    - at: 9.642s
      action: pause
      target: {role: switch, site: 0, count: 2}
      for: 182ms
    - at: 10.009s
      action: link_down
      target: {role: switch, rack: 4}
      for: 695ms
    - at: 10.494s
      action: kill
      target: {role: any, rack: 5, count: 1}
      for: 4.813s
      disk: keep
    - at: 10.578s
      action: partition
      target: {role: switch, rack: 1, count: 1}
      for: 2.456s
      plane: data
    - at: 10.583s
      action: partition
      target: {role: any, site: 0}
      for: 3.453s
      plane: all
    - at: 10.613s
      action: slow_disk
      target: {role: reflector}
      for: 1.341s
      delay: 586ms
    - at: 10.625s
      action: kill
      target: {role: any, rack: 1}
      for: 24ms
      disk: old
    - at: 10.77s
      action: impair
      target: {role: any, rack: 3}
      for: 136ms
      jitter: 11ms
      loss: 0.2
    - at: 10.949s
      action: link_blackhole
      target: {role: link, rack: 1}
      for: 3.254s
      direction: both
    - at: 11.715s
      action: evacuate
      target: {role: rack, rack: 6}
      for: 399ms
      moves_per_second: 1000
    - at: 11.836s
      action: drain
      target: {role: switch, site: 0, count: 1}
      for: 2.608s
    - at: 12.749s
      action: clock_skew
      target: {role: reflector, index: [1]}
      for: 18ms
      offset: 5h46m14.675s
    - at: 13.948s
      action: kill
      target: {role: reflector, site: 0}
      for: 3.067s
      repeat: 2
      every: 6.498s
      disk: corrupt
    - at: 14.991s
      action: partition
      target: {role: any, site: 0, count: 2}
      for: 2.24s
      plane: control
    - at: 15.116s
      action: kill
      target: {role: reflector, site: 0}
      for: 105ms
      disk: empty
    - at: 16.608s
      action: impair
      target: {role: switch, rack: 6, count: 1}
      for: 2.12s
      delay: 106ms
    - at: 16.694s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 1.209s
      direction: to_switch
    - at: 16.969s
      action: pause
      target: {role: switch, count: 1}
      for: 680ms
    - at: 17.734s
      action: kill
      target: {role: switch, rack: 1, df: true}
      for: 6.892s
      disk: corrupt
    - at: 18.817s
      action: link_down
      target: {role: rack, rack: 5}
      for: 536ms
    - at: 20.765s
      action: kill
      target: {role: reflector, rack: 0, count: 1}
      for: 2.589s
      disk: old
    - at: 20.987s
      action: evacuate
      target: {role: rack, rack: 6}
      for: 6.517s
      repeat: 4
      every: 7.214s
      moves_per_second: 1000
    - at: 21.064s
      action: partition
      target: {role: any, count: 1}
      for: 170ms
      repeat: 4
      every: 234ms
      from: {role: reflector, rack: 3, count: 1}
      plane: all
    - at: 21.98s
      action: impair
      target: {role: switch, rack: 0, count: 1}
      for: 937ms
      repeat: 4
      every: 1.873s
      loss: 0.2
      reorder: 0.5
    - at: 23.612s
      action: impair
      target: {role: any, index: [0]}
      for: 3.176s
      delay: 432ms
      loss: 0.5
    - at: 24.112s
      action: impair
      target: {role: rack, rack: 5}
      for: 1.425s
      delay: 2ms
    - at: 24.115s
      action: partition
      target: {role: switch, rack: 0, df: true}
      for: 4.491s
      from: {role: switch, site: 0}
      plane: all
    - at: 24.116s
      action: kill
      target: {role: any, count: 1}
      for: 3.725s
      disk: old
    - at: 24.919s
      action: impair
      target: {role: any, rack: 0, count: 1}
      for: 6.131s
      delay: 460ms
      loss: 0.5
      reorder: 0.5
    - at: 24.955s
      action: kill
      target: {role: any, count: 1}
      for: 25ms
      disk: keep
    - at: 24.956s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 4.565s
      disk: corrupt
    - at: 25.003s
      action: partition
      target: {role: reflector}
      for: 16ms
      from: {role: switch, rack: 0}
      plane: all
    - at: 25.032s
      action: kill
      target: {role: switch, rack: 0, df: true}
      for: 7.949s
      disk: corrupt
    - at: 25.059s
      action: drain
      target: {role: switch, rack: 3, count: 1}
      for: 3.042s
    - at: 25.183s
      action: slow_disk
      target: {role: reflector, count: 1}
      for: 846ms
      delay: 701ms
    - at: 25.202s
      action: link_down
      target: {role: link, count: 2}
      for: 3.438s
    - at: 25.271s
      action: kill
      target: {role: switch, index: [2]}
      for: 2.456s
      disk: old
    - at: 25.678s
      action: drain
      target: {role: switch, rack: 6, count: 1}
      for: 1.251s
    - at: 26.108s
      action: link_down
      target: {role: switch, rack: 5, df: true}
      for: 657ms
      repeat: 3
      every: 457ms
    - at: 26.821s
      action: link_blackhole
      target: {role: rack, count: 2}
      for: 1.238s
      direction: to_switch
    - at: 26.871s
      action: pause
      target: {role: reflector}
      for: 4.575s
    - at: 26.982s
      action: link_down
      target: {role: link, rack: 5, df: true}
      for: 831ms
    - at: 28.422s
      action: pause
      target: {role: switch, rack: 5, count: 1}
      for: 97ms
      repeat: 2
      every: 150ms
    - at: 29.39s
      action: link_down
      target: {role: switch, rack: 5, count: 1}
      for: 2.898s
    - at: 29.391s
      action: drain
      target: {role: switch, index: [3, 1]}
    - at: 29.517s
      action: kill
      target: {role: switch, index: [2, 3]}
      disk: empty
    - at: 30.267s
      action: kill
      target: {role: reflector, index: [0]}
      for: 2.738s
      disk: old
    - at: 30.491s
      action: drain
      target: {role: switch, rack: 0, df: true}
      for: 3.398s
    - at: 30.756s
      action: clock_skew
      target: {role: reflector, rack: 6, count: 1}
      for: 105ms
      offset: -5.289s
    - at: 30.757s
      action: link_blackhole
      target: {role: link, count: 1}
      for: 5.049s
      direction: to_switch
    - at: 30.802s
      action: kill
      target: {role: switch, count: 1}
      disk: corrupt
    - at: 30.977s
      action: pause
      target: {role: switch, rack: 5, count: 1}
      for: 3.367s
    - at: 31.962s
      action: pause
      target: {role: any, site: 0, count: 1}
      for: 30ms
    - at: 33.377s
      action: partition
      target: {role: any, site: 0}
      for: 74ms
      plane: all
    - at: 33.417s
      action: pause
      target: {role: switch, site: 0, count: 1}
      for: 4.427s
      repeat: 3
      every: 3.63s
    - at: 33.509s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 6.061s
      moves_per_second: 20
    - at: 33.62s
      action: link_down
      target: {role: rack, rack: 0}
    - at: 33.623s
      action: link_down
      target: {role: rack, count: 2}
      for: 543ms
    - at: 33.624s
      action: partition
      target: {role: reflector}
      for: 2.274s
      from: {role: switch, rack: 6, count: 1}
      plane: control
    - at: 33.943s
      action: kill
      target: {role: any, rack: 6, count: 1}
      disk: corrupt
