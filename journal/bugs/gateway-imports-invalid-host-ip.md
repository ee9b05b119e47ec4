# A gateway imported 224.0.0.1, 255.255.255.255 and ::ffff:1.2.3.4 as host IPs

Found by an independent tester (a model). `addMACRoute` took any IP of a type 2 route, and `ConvertAddr` unmaps an IPv4-mapped IPv6 address. Switches then answered ARP for it.

## Fix

Only a unicast IPv4 address is imported. A route with another IP still locates its MAC. `gateway.TestOnlyUnicastIPv4IsImportedAsHostIP` shows it.
