# The only reachable copy is on a switch that is behind the floor, and the switches of the VM's rack are cut off. Unavoidable: see "An old disk that has been served".
seed: 9003014
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 8
    racks: 16
    links_per_rack: [2, 2]
    segments: 36
    vms: 176
    segment_size_zipf: 0.8
    site_affinity: 1
    import: local
    site_rtt: 80ms
    address_timeout: 5m0s
    tombstone_retention: 3.243s
    segment_hold_down: 27ms
    recovery_timeout: 3s
load:
    duration: 26s
    move_zipf: 1.2
    unicast_pps: 27
    broadcast_pps: 5
faults:
    - at: 2.944s
      action: link_down
      target: {role: rack, count: 1}
      for: 1.913s
    - at: 5.06s
      action: impair
      target: {role: switch, rack: 5, count: 1}
      for: 694ms
      delay: 334ms
      reorder: 0.05
    - at: 5.332s
      action: partition
      target: {role: any, rack: 0, count: 1}
      for: 4.751s
      from: {role: switch, rack: 0, df: true}
      plane: all
    - at: 7.747s
      action: impair
      target: {role: any, rack: 0, count: 1}
      for: 1.182s
      delay: 293ms
      loss: 0.2
      reorder: 0.05
    - at: 8.531s
      action: partition
      target: {role: switch, site: 1, count: 1}
      for: 7.373s
      plane: all
    - at: 9.382s
      action: partition
      target: {role: any, site: 2}
      for: 4.775s
      from: {role: any, site: 0, count: 1}
      plane: data
    - at: 9.595s
      action: impair
      target: {role: switch, count: 1}
      for: 1.093s
      reorder: 0.05
    - at: 10.13s
      action: kill
      target: {role: reflector, rack: 0}
      for: 2.831s
      disk: old
    - at: 10.571s
      action: link_down
      target: {role: link, site: 2, count: 1}
      for: 2.269s
    - at: 13.148s
      action: pause
      target: {role: reflector, count: 1}
      for: 6.394s
    - at: 13.47s
      action: partition
      target: {role: reflector, site: 1, count: 1}
      for: 6.106s
      plane: all
      one_way: true
