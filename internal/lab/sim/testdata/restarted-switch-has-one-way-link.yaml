# The reflectors have lost the attachments, and a switch restarts with a link that works one way. The others keep its old record of that link.
seed: 1051001955
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 6
    racks: 7
    links_per_rack: [2, 4]
    segments: 11
    vms: 78
    site_affinity: 0.5
    large_racks: {count: 1, vms: 19}
    import: local
    site_rtt: 20ms
    address_timeout: 5m0s
    tombstone_retention: 1.679s
    segment_hold_down: 30s
    recovery_timeout: 3s
load:
    duration: 22s
    moves_per_second: 26
    move_zipf: 0.8
    racing_moves: 0.05
    unicast_pps: 20
    broadcast_pps: 20
faults:
    - at: 261ms
      action: kill
      target: {role: reflector, index: [1, 0]}
      for: 3.604s
      disk: keep
    - at: 3.702s
      action: partition
      target: {role: switch, count: 2}
      for: 121ms
      plane: all
    - at: 3.886s
      action: kill
      target: {role: switch, site: 0, count: 2}
      for: 5.905s
      disk: old
    - at: 3.98s
      action: partition
      target: {role: reflector, count: 2}
      for: 6.763s
      from: {role: switch, count: 2}
      plane: data
    - at: 4.115s
      action: drain
      target: {role: switch, rack: 1, count: 1}
      for: 1.861s
    - at: 4.984s
      action: clock_skew
      target: {role: switch, site: 0, count: 1}
      for: 3.998s
      offset: 1.769s
    - at: 5.734s
      action: link_blackhole
      target: {role: link, rack: 1, count: 1}
      for: 7.82s
      direction: to_rack
