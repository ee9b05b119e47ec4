# A switch loses its tunnels at 150 ms between sites, and a delay begins during the detection (K54).
seed: 1
topology: {sites: 2, reflectors_per_site: 1, switches: 8, racks: 8, links_per_rack: [2, 2], segments: 2, vms: 60, import: all, site_rtt: 150ms}
load: {duration: 3s, unicast_pps: 50}
faults:
  - {at: 1s, action: partition, target: {role: switch, rack: 0, count: 1}, plane: data, for: 1500ms}
  - {at: 1200ms, action: impair, target: {role: switch}, for: 1500ms, delay: 45ms}
