# A link of a rack with 20,000 VMs fails.
topology: {sites: 2, reflectors_per_site: 1, switches: 16, racks: 16, links_per_rack: [2, 2], segments: 20, vms: 21000, large_racks: {count: 1, vms: 20000}, site_rtt: 20ms}
load: {duration: 3s}
faults:
  - {at: 500ms, action: link_down, target: {role: link, rack: 0, count: 1}, for: 700ms, repeat: 2, every: 1200ms}
