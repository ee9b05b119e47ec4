listen: 127.0.0.1:1790
admin: reflector.sock
router_id: 10.255.0.1
asn: 65000
site: 1
data_dir: reflector-data
tombstone_retention: 15m
mesh:
  - {router_id: 10.255.0.2, address: "127.0.0.1:1792"}
switches:
  - {router_id: 10.0.0.1, address: "127.0.0.1:1800", racks: [1, 2]}
allow: [127.0.0.0/8]
filters:
  - {router_id: 10.1.0.1, route_targets: ["65000:100"]}
