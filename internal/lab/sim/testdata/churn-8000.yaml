# A small fabric stopped streaming new addresses at the rate that suits 1,500 switches, so they waited for an offer.
seed: 1
topology: {sites: 2, reflectors_per_site: 1, switches: 4, racks: 4, vms: 30000}
load: {duration: 5s, moves_per_second: 50, churn_per_second: 8000}
