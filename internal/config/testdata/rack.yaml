listen: 127.0.0.1:1900
racks:
  - id: 1
    switches: &switches
      - {router_id: 10.0.0.1, address: "127.0.0.1:1800"}
    vms:
      - {vni: 100, mac: "02:00:00:00:00:0a", ip: 192.168.0.10, managed: true}
  - id: 2
    switches: *switches
    vms:
      - {vni: 100, mac: "02:00:00:00:00:0b", ip: 192.168.0.11}
