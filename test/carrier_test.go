package test

import (
	"fmt"
	"testing"
)

func TestBothEndsFollowTheCarrierOfAVeth(t *testing.T) {
	t.Parallel()
	nodes, switchHost, rackHost := newTestFabric(t), newNamespace(t), newNamespace(t)
	// The kernel delays the events of a veth by up to 1 s if both of its ends have the same index.
	for index := 1; index <= 2; index++ {
		switchHost.expectSuccess(fmt.Sprintf("ip link add cable%d index 10%[1]d type veth peer name cable%[1]d netns %s", index, rackHost.name))
	}
	switchHost.runScript("ip address add 192.0.2.1/32 dev lo; ip link set cable1 up; ip link set cable2 up; ip route add 192.0.2.2 dev cable1")
	rackHost.runScript("ip address add 192.0.2.2/32 dev lo; ip link set cable1 up; ip link set cable2 up; ip route add 192.0.2.1 dev cable1")
	nodes.underlay, nodes.address = switchHost, "192.0.2.1"
	nodes.startNode("reflector", "reflector", reflectorConfig+"insecure: true\n")
	nodes.startSwitch(1, "insecure: true\nlinks: [{rack: 1, address: \"192.0.2.2:1900\"}]")
	nodes.underlay = rackHost
	nodes.startNode("rack", "rack1", "listen: 192.0.2.2:1900\ninsecure: true\nracks: [{id: 1, switches: [{router_id: 10.0.0.1, address: \"HOST:1800\"}]}]")
	nodes.waitUntilSettled("rack1")

	// The rack loses the carrier, and the switch its route.
	switchHost.expectSuccess("ip link set cable1 down")
	nodes.waitForLog("rack1", "has_carrier=false")
	nodes.waitForLog("switch1", "carrier=false")

	// One next hop with carrier is enough.
	switchHost.expectSuccess("ip route add 192.0.2.2 dev cable2")
	rackHost.runScript("sysctl -w net.ipv4.conf.all.ignore_routes_with_linkdown=1; ip route replace 192.0.2.1 nexthop dev cable1 nexthop dev cable2")
	nodes.waitUntilSettled("rack1")
}
