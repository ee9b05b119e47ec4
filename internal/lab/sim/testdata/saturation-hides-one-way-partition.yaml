# A long run queue postponed the detection of a one-way partition, so routes arrived after the heal.
seed: 1
topology: {sites: 1, reflectors_per_site: 2, switches: 4, vms: 60, segments: 3, unmanaged_vms: 0.5}
load: {duration: 3s, moves_per_second: 60, churn_per_second: 60}
faults:
  - {at: 1s, action: partition, target: {role: switch, index: [0, 1]}, from: {role: reflector}, plane: control, one_way: true, for: 900ms}
saturation: [{at: 0s, for: 3s, run_queue: 40}]
