# A switch that was cut off again before BFD had come up deleted the addresses that its staged copy lacked.
seed: 100009202
topology:
    sites: 1
    reflectors_per_site: 2
    switches: 4
    racks: 4
    links_per_rack: [2, 2]
    segments: 4
    vms: 64
    import: all
    tombstone_retention: 1s
load:
    duration: 11s
    moves_per_second: 8
    churn_per_second: 4
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - {at: 1s, action: partition, target: {role: switch, index: [2]}, for: 7s, plane: control}
    - {at: 6s, action: kill, target: {role: reflector, index: [1]}, for: 100ms, disk: keep}
    - {at: 8.015s, action: partition, target: {role: switch, index: [2]}, for: 2.2s, plane: control, one_way: true}
