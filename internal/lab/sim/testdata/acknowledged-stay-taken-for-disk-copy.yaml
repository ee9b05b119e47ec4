# lost_addresses at 39.3128 s: 02:00:00:00:00:2a in VNI 7 (managed: false): reflector-1 lacks the address in a table that it declared complete, although reflector-1 has a copy
seed: 72003184
topology:
    sites: 2
    reflectors_per_site: 2
    switches: 4
    racks: 3
    links_per_rack: [2, 4]
    segments: 16
    vms: 64
    segment_size_zipf: 0.8
    site_affinity: 1
    large_racks: {count: 1, vms: 16}
    unmanaged_vms: 0.5
    import: local
    site_rtt: 20ms
    address_timeout: 4.344s
    tombstone_retention: 10m0s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 36s
    moves_per_second: 21
    move_zipf: 0.8
    racing_moves: 0.3
    churn_per_second: 1
    unicast_pps: 14
    broadcast_pps: 5
faults:
    - at: 158ms
      action: pause
      target: {role: switch, count: 2}
      for: 4.223s
      repeat: 4
      every: 4.013s
    - at: 888ms
      action: evacuate
      target: {role: rack, rack: 0}
      for: 3.958s
      moves_per_second: 20
    - at: 1.341s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 5.252s
      delay: 286ms
    - at: 2.137s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.592s
      moves_per_second: 1000
    - at: 2.374s
      action: impair
      target: {role: any, count: 2}
      for: 41ms
      jitter: 40ms
      loss: 0.01
      reorder: 0.5
    - at: 2.564s
      action: link_blackhole
      target: {role: link, site: 0, count: 1}
      for: 7.686s
      direction: to_rack
    - at: 3.897s
      action: pause
      target: {role: any, site: 0, count: 1}
      for: 1.076s
    - at: 6.41s
      action: kill
      target: {role: switch, site: 0, count: 1}
      for: 3.792s
      disk: keep
    - at: 6.465s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 12ms
      plane: control
    - at: 6.531s
      action: kill
      target: {role: switch, rack: 2, count: 1}
      for: 1.508s
      disk: old
    - at: 6.587s
      action: evacuate
      target: {role: rack, rack: 2}
      for: 711ms
      moves_per_second: 20
    - at: 6.675s
      action: link_down
      target: {role: link, site: 0, count: 1}
      for: 94ms
    - at: 7.322s
      action: link_down
      target: {role: switch, count: 2}
      for: 1.278s
    - at: 7.938s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 22ms
      delay: 1.082s
    - at: 8.204s
      action: pause
      target: {role: reflector, site: 0, count: 1}
      for: 4.605s
    - at: 8.324s
      action: partition
      target: {role: switch, rack: 0, count: 1}
      for: 184ms
      plane: all
      one_way: true
    - at: 8.44s
      action: partition
      target: {role: reflector, rack: 0, count: 1}
      for: 699ms
      from: {role: switch, site: 0, count: 1}
      plane: control
    - at: 8.572s
      action: partition
      target: {role: reflector, rack: 2, count: 1}
      for: 3.423s
      from: {role: reflector, rack: 1, count: 1}
      plane: control
      one_way: true
    - at: 8.682s
      action: link_down
      target: {role: link, site: 0, count: 2}
      for: 4.248s
    - at: 9.067s
      action: partition
      target: {role: any, site: 0, count: 1}
      for: 2.939s
      plane: control
    - at: 10.045s
      action: link_down
      target: {role: switch, count: 1}
      for: 2.261s
    - at: 11.383s
      action: evacuate
      target: {role: rack, rack: 2}
      for: 4.117s
      moves_per_second: 20
    - at: 12.446s
      action: pause
      target: {role: reflector, site: 1}
      for: 4.523s
    - at: 12.447s
      action: kill
      target: {role: any, site: 0, count: 1}
      for: 828ms
      disk: corrupt
    - at: 12.468s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 142ms
      disk: old
    - at: 12.855s
      action: pause
      target: {role: switch, count: 1}
      for: 3.602s
    - at: 13.079s
      action: slow_disk
      target: {role: reflector, site: 0, count: 1}
      for: 1.639s
      delay: 182ms
    - at: 13.512s
      action: pause
      target: {role: switch, rack: 0, count: 1}
      for: 1.257s
    - at: 14.097s
      action: link_blackhole
      target: {role: link, rack: 2, count: 1}
      for: 2.383s
      repeat: 3
      every: 3.404s
      direction: to_switch
    - at: 15.073s
      action: link_down
      target: {role: link, site: 0, count: 2}
      for: 1.209s
    - at: 16.16s
      action: slow_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 409ms
      delay: 20ms
    - at: 16.165s
      action: pause
      target: {role: any, rack: 1, count: 1}
      for: 1.396s
    - at: 16.288s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.074s
      moves_per_second: 200
    - at: 16.954s
      action: pause
      target: {role: reflector}
      for: 4.864s
      repeat: 3
      every: 8.909s
    - at: 16.978s
      action: full_disk
      target: {role: reflector}
      for: 2.893s
      repeat: 3
      every: 2.744s
    - at: 20.21s
      action: partition
      target: {role: any, site: 1}
      for: 2.061s
      from: {role: reflector, rack: 0, count: 1}
      plane: data
      one_way: true
    - at: 21.026s
      action: pause
      target: {role: reflector, count: 1}
      for: 2.207s
    - at: 21.058s
      action: link_down
      target: {role: link, rack: 0, count: 1}
      for: 1.171s
    - at: 21.992s
      action: pause
      target: {role: reflector, rack: 0, count: 1}
      for: 751ms
    - at: 22.763s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 6.594s
      disk: corrupt
    - at: 22.804s
      action: kill
      target: {role: switch, rack: 0, count: 1}
      for: 4.244s
      disk: old
    - at: 23.133s
      action: partition
      target: {role: any, count: 2}
      for: 2.535s
      repeat: 3
      every: 2.128s
      from: {role: reflector, site: 0}
      plane: control
    - at: 23.202s
      action: slow_disk
      target: {role: reflector, site: 1, count: 1}
      for: 1.086s
      delay: 17ms
    - at: 23.203s
      action: slow_disk
      target: {role: reflector, rack: 2, count: 1}
      for: 2.947s
      delay: 60ms
    - at: 26.513s
      action: impair
      target: {role: link, rack: 0, count: 1}
      for: 959ms
      jitter: 16ms
      loss: 0.01
      reorder: 0.5
    - at: 26.694s
      action: slow_disk
      target: {role: reflector, rack: 0, count: 1}
      for: 126ms
      delay: 43ms
    - at: 26.774s
      action: evacuate
      target: {role: rack, rack: 0}
      for: 1.494s
      repeat: 2
      every: 962ms
      moves_per_second: 1000
    - at: 27.051s
      action: partition
      target: {role: reflector, rack: 2, count: 1}
      for: 1.517s
      repeat: 3
      every: 2.289s
      plane: data
      one_way: true
    - at: 27.123s
      action: pause
      target: {role: reflector}
      for: 7.125s
    - at: 27.335s
      action: partition
      target: {role: switch, rack: 2}
      for: 1.108s
      from: {role: reflector, site: 0, count: 1}
      plane: all
    - at: 27.646s
      action: pause
      target: {role: reflector, rack: 1, count: 1}
      for: 1.018s
    - at: 27.69s
      action: kill
      target: {role: switch, count: 1}
      for: 19ms
      disk: corrupt
    - at: 29.221s
      action: kill
      target: {role: any, rack: 0, count: 1}
      for: 1.718s
      disk: old
    - at: 29.548s
      action: partition
      target: {role: reflector, site: 0, count: 1}
      for: 2.568s
      from: {role: any, index: [2]}
      plane: data
    - at: 29.849s
      action: pause
      target: {role: switch, rack: 0, count: 1}
    - at: 29.85s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 7.989s
      direction: both
    - at: 30.042s
      action: link_blackhole
      target: {role: link, rack: 0, count: 1}
      for: 1.769s
      direction: both
    - at: 30.312s
      action: pause
      target: {role: reflector, rack: 1, count: 1}
    - at: 30.679s
      action: kill
      target: {role: reflector, index: [1]}
      disk: keep
    - at: 31.171s
      action: impair
      target: {role: switch, site: 0, count: 1}
      for: 2.622s
      delay: 6ms
      jitter: 8ms
      reorder: 0.5
    - at: 32.048s
      action: kill
      target: {role: switch, count: 2}
      for: 933ms
      repeat: 1
      every: 693ms
      disk: old
