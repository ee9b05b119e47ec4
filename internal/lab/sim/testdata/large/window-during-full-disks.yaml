# For `evpn lab sim`. No move may wait for a disk.
{
 "seed": 1,
 "topology": {
  "sites": 2,
  "reflectors_per_site": 2,
  "switches": 8,
  "racks": 16,
  "links_per_rack": [
   2,
   2
  ],
  "segments": 8,
  "vms": 6000,
  "segment_size_zipf": 0.8,
  "site_affinity": 0.5,
  "unmanaged_vms": 0.5,
  "site_rtt": "20ms"
 },
 "load": {
  "duration": "14s",
  "moves_per_second": 400,
  "cross_site_moves": 0.1,
  "churn_per_second": 0,
  "unicast_pps": 20,
  "broadcast_pps": 5
 },
 "faults": [
  {
   "at": "1s",
   "action": "full_disk",
   "target": {
    "role": "reflector"
   },
   "for": "10s"
  }
 ]
}