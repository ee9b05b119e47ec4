# Between distant sites, a flow waited for the answer of a relay after each of its next hops had missed an echo.
seed: 1
topology:
    sites: 3
    reflectors_per_site: 1
    switches: 9
    racks: 9
    links_per_rack: [2, 3]
    segments: 4
    vms: 90
    site_affinity: 0
    site_rtt: 150ms
load:
    duration: 3s
    unicast_pps: 20
    broadcast_pps: 5
faults:
    - {at: 1s, action: partition, target: {role: switch, site: 0}, from: {role: switch, site: 1}, for: 1500ms, plane: data}
