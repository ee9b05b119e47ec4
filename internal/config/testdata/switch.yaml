listen: 127.0.0.1:1800
router_id: 10.0.0.1
asn: 65000
site: 1
import: all
address_timeout: 90s
reflectors:
  - {router_id: 10.255.0.1, address: "127.0.0.1:1790"}
links:
  - {rack: 1, address: "127.0.0.1:1900"}
  - {rack: 2, address: "127.0.0.1:1900"}
