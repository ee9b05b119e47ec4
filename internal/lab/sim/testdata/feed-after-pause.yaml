# A resumed reflector fed a switch that had been cut off in one direction during the pause.
seed: 328
topology: {sites: 4, switches: 16, racks: 29, segments: 20, vms: 784, segment_size_zipf: 0.8, site_affinity: 1, unmanaged_vms: 0.5, import: all, site_rtt: 2ms, address_timeout: 3132ms}
load: {duration: 3s, churn_per_second: 60}
faults:
  - {at: 516ms, action: pause, target: {role: reflector, site: 1, count: 2}, for: 927ms}
  - {at: 902ms, action: partition, target: {role: switch, index: 5}, plane: control, one_way: true, for: 1371ms}
