package test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"
)

var outageSubjects = flag.String("outage", "", "measure the outages of these comma-separated subjects: evpn, frr, or the path of an evpn binary")

// outageNetwork is a rack with cables to switches 1 and 2, whose underlay leads to switch 3. Each switch has
// 192.0.2.1N on its uplink. Cable N has 198.51.100.(4N+1) at the switch, and 198.51.100.(4N+2) at the rack.
type outageNetwork struct {
	*gatewayFabric
	switchHosts [3]*namespace
	rackHost    *namespace
}

func newOutageNetwork(t *testing.T) *outageNetwork {
	network := &outageNetwork{gatewayFabric: newGatewayFabric(t, ""), rackHost: newNamespace(t)}
	for index := range network.switchHosts {
		network.switchHosts[index] = network.addUnderlayHost(11 + index)
	}
	for index, host := range network.switchHosts[:2] {
		host.runScript(fmt.Sprintf(`ip link add cable index 100 up type veth peer name cable%d netns %s; ethtool -K cable tx off
			ip address add 198.51.100.%d/30 dev cable`, index+1, network.rackHost.name, 4*index+5))
		network.rackHost.runScript(fmt.Sprintf("ip link set cable%d up; ethtool -K cable%[1]d tx off; ip address add 198.51.100.%d/30 dev cable%[1]d", index+1, 4*index+6))
	}
	return network
}

// startEVPN returns guest 1 in the rack, and guest 2 in a rack on the host of switch 3.
func (network *outageNetwork) startEVPN() (inside, outside *namespace) {
	network.startNode("reflector", "reflector", `listen: HOST:1790
router_id: 10.255.0.1
asn: 65000
data_dir: data
insecure: true
switches:
  - {router_id: 10.0.0.1, address: "192.0.2.11:1800", racks: [1]}
  - {router_id: 10.0.0.2, address: "192.0.2.12:1800", racks: [1]}
  - {router_id: 10.0.0.3, address: "192.0.2.13:1800", racks: [2]}`)
	network.rackHost.runScript("ip address add 203.0.113.1/32 dev lo; ip route add 192.0.2.11 via 198.51.100.5; ip route add 192.0.2.12 via 198.51.100.9")
	for index, host := range network.switchHosts {
		link := `{rack: 2, address: "192.0.2.13:1900"}`
		if index < 2 {
			link = `{rack: 1, address: "203.0.113.1:1900"}`
			host.expectSuccess(fmt.Sprint("ip route add 203.0.113.1 via 198.51.100.", 4*index+6))
		}
		network.underlay = host
		network.startNode("switch", fmt.Sprint("switch", index+1), fmt.Sprintf(`listen: 192.0.2.1%d:1800
router_id: 10.0.0.%[1]d
asn: 65000
insecure: true
reflectors: [{router_id: 10.255.0.1, address: "HOST:1790"}]
links: [%s]`, index+1, link))
	}
	network.startNode("rack", "rack2", `listen: 192.0.2.13:1900
insecure: true
racks: [{id: 2, switches: [{router_id: 10.0.0.3, address: "192.0.2.13:1800"}]}]`)
	network.underlay = network.rackHost
	network.startNode("rack", "rack1", `listen: 203.0.113.1:1900
insecure: true
racks: [{id: 1, switches: [{router_id: 10.0.0.1, address: "192.0.2.11:1800"}, {router_id: 10.0.0.2, address: "192.0.2.12:1800"}]}]`)
	network.waitUntilSettled("rack1", "rack2")
	return network.addFabricGuest(1, 1), network.addFabricGuest(2, 2)
}

// startFRRRouter runs eBGP for IPv4 and EVPN with each neighbor, with BFD at 3 x 50 ms.
func startFRRRouter(host *namespace, index int, neighbors ...string) *speaker {
	host.runScript(fmt.Sprintf("sysctl net.ipv4.ip_forward=1 net.ipv4.fib_multipath_hash_policy=1 net.ipv4.conf.all.send_redirects=0; ip address add 203.0.113.%d/32 dev lo", index))
	daemon := newSpeaker(host, "")
	daemon.startZebra()
	daemon.startDaemon(bfddPath + frrFlags + " --pid_file DIR/bfdd.pid --bfdctl DIR/bfdd.sock --config_file /dev/null")
	daemon.startBGPD()
	daemon.waitForOutput("show daemons", []string{"bgpd", "bfdd"})
	commands := fmt.Sprintf(`configure
bfd
profile fast
receive-interval 50
transmit-interval 50
exit
exit
router bgp %d
bgp router-id 203.0.113.%d
no bgp ebgp-requires-policy
bgp bestpath as-path multipath-relax
neighbor peers peer-group
neighbor peers remote-as external
neighbor peers timers connect 1
neighbor peers bfd profile fast
neighbor %s peer-group peers
address-family ipv4 unicast
network 203.0.113.%[2]d/32
exit
address-family l2vpn evpn
neighbor peers activate
advertise-all-vni`, 65000+index, index, strings.Join(neighbors, " peer-group peers\nneighbor "))
	daemon.waitForOutput(commands, nil)
	return daemon
}

// startFRR makes the rack's host and switch 3 VTEPs, and switches 1 and 2 routers. FRR's own multihoming needs a bond device.
func (network *outageNetwork) startFRR() (inside, outside *namespace) {
	requirePrograms(network.t, zebraPath, bgpdPath, bfddPath, "vtysh")
	startFRRRouter(network.switchHosts[0], 11, "198.51.100.6", "192.0.2.13")
	startFRRRouter(network.switchHosts[1], 12, "198.51.100.10", "192.0.2.13")
	addVTEP := func(host *namespace, index int, neighbors ...string) *namespace {
		host.runScript(fmt.Sprintf(`ip link add br100 up type bridge
			ip link add vxlan100 up master br100 type vxlan id 100 local 203.0.113.%d dstport 4789 nolearning`, index))
		daemon := startFRRRouter(host, index, neighbors...)
		return addBridgedGuest(daemon, index)
	}
	inside, outside = addVTEP(network.rackHost, 1, "198.51.100.5", "198.51.100.9"), addVTEP(network.switchHosts[2], 2, "192.0.2.11", "192.0.2.12")
	waitUntil(network.t, "both VTEPs have two next hops", func() bool {
		return strings.Count(network.rackHost.expectSuccess("ip route show 203.0.113.2")+network.switchHosts[2].expectSuccess("ip route show 203.0.113.1"), "nexthop") == 4
	})
	return inside, outside
}

// injectFault breaks the cable or the switch with number.
func (network *outageNetwork) injectFault(fault string, number int) {
	const dropOutput = "qdisc add root dev %s pfifo limit 0\n"
	host, port := network.switchHosts[number-1], "tc -batch - <<< '"+dropOutput+"'"
	switch fault {
	case "carrier_loss":
		host.expectSuccess("ip link set cable down")
	case "silent_link":
		// The two commands start together.
		host.runScript(fmt.Sprintf(port+" & ip netns exec %s "+port+"; wait", "cable", network.rackHost.name, fmt.Sprint("cable", number)))
	case "silent_switch":
		host.runScript(fmt.Sprintf("tc -batch - <<< '"+dropOutput+dropOutput+"'", "cable", "uplink"))
	}
}

// TestMeasureOutages prints what Linux guests lose to a fault. It asserts no time, and runs only with -outage.
func TestMeasureOutages(t *testing.T) {
	if *outageSubjects == "" {
		t.Skip("a measurement: pass -outage evpn,frr")
	}
	faults := []string{"carrier_loss", "silent_link", "silent_switch"}
	// Each fault hits each side in turn, because a subject may hash all flows of a kind to one.
	for index := range 2 * len(faults) {
		fault, number := faults[index/2], 1+index%2
		for subject := range strings.SplitSeq(*outageSubjects, ",") {
			t.Run(fault, func(t *testing.T) {
				network := newOutageNetwork(t)
				start := network.startEVPN
				if subject == "frr" {
					start = network.startFRR
				} else if subject != "evpn" {
					network.binary = subject
				}
				inside, outside := start()
				inside.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
				// BFD needs some time to reach its configured rate.
				time.Sleep(3 * time.Second)
				flows := startMeasuredFlows(t, inside, outside)
				time.Sleep(time.Second)
				network.injectFault(fault, number)
				time.Sleep(2 * time.Second)
				fmt.Printf("%-14s %d %-24s %s\n", fault, number, subject, flows.stopAndFormat())
			})
		}
	}
}
