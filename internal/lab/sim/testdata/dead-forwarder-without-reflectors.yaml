# Without reflectors, each ingress lost its first broadcast to a dead designated forwarder.
seed: 2
topology:
    sites: 2
    reflectors_per_site: 1
    switches: 100
    racks: 100
    links_per_rack: [2, 2]
    segments: 4
    vms: 400
    site_rtt: 20ms
load:
    duration: 6s
    broadcast_pps: 5
faults:
    - {at: 200ms, action: partition, target: {role: reflector}, for: 5700ms, plane: control}
    - {at: 800ms, action: kill, target: {role: switch, count: 3}, for: 5s}
