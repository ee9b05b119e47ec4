package main

import (
	"fmt"
	"math/bits"
	"math/rand"
	"net"
	"strings"
)

// Node indexes: reflectors 0 to 5, switches 6 to 17, racks 18 to 35. A rack's ID is its node index.
const (
	siteCount, firstSwitch, firstRack, nodeCount = 3, 6, 18, 36

	allReflectors NodeSet = 1<<firstSwitch - 1
	allRouters    NodeSet = 1<<firstRack - 1
	allNodes      NodeSet = 1<<nodeCount - 1
	allSwitches           = allRouters &^ allReflectors
	allRacks              = allNodes &^ allRouters

	dataPort, bfdPort = 1790, 1791
	// Tenant segments firstVNI to lastVNI are read row by row. Those from staticVNI up are only counted.
	firstVNI, lastVNI, staticVNI = 100, 105, 200
	// largeRack has the first maxLargeRackSize static addresses, in staticVNI.
	largeRack, maxLargeRackSize, firstStaticNumber, staticGuestCount = firstRack, 20000, 1000, 6
)

// NodeSet is a bit set of node indexes.
type NodeSet uint64

func makeSet(node int) NodeSet             { return 1 << node }
func (set NodeSet) contains(node int) bool { return set>>node&1 != 0 }
func (set NodeSet) String() string         { return fmt.Sprint(set.listNodes()) }

func (set NodeSet) listNodes() (nodes []int) {
	for ; set != 0; set &= set - 1 {
		nodes = append(nodes, bits.TrailingZeros64(uint64(set)))
	}
	return nodes
}

func drawValue[T any](random *rand.Rand, values ...T) T { return values[random.Intn(len(values))] }
func drawNode(random *rand.Rand, set NodeSet) int       { return drawValue(random, set.listNodes()...) }

func getSiteNodes(site int) NodeSet { return 0o111111111111 << site }
func importsAll(node int) bool      { return node < firstSwitch || node%4 == 0 }
func formatNodeIP(node int) string  { return fmt.Sprintf("10.231.0.%d", node+1) }
func makeIP(number int) net.IP {
	return net.IP{11, byte(number >> 16), byte(number >> 8), byte(number)}
}
func makeMAC(number int) net.HardwareAddr { return append([]byte{2, 0, 0}, makeIP(number)[1:]...) }
func decodeUint24(field []byte) int       { return int(field[0])<<16 | int(field[1])<<8 | int(field[2]) }

// listReflectors returns a switch's two reflectors of its own site, and one of the next site.
func listReflectors(node int) []int {
	site := node % siteCount
	return []int{site + node%2*siteCount, site + (node+1)%2*siteCount, (site+1)%siteCount + node%2*siteCount}
}

// planFabric draws the links, the VMs with their first locations, and the flows.
func planFabric(record *Record, random *rand.Rand) {
	for _, rack := range allRacks.listNodes() {
		for linkCount := drawValue(random, 2, 2, 3, 4); len(record.Links[rack].listNodes()) < linkCount; {
			record.Links[rack] |= makeSet(drawNode(random, allSwitches&getSiteNodes(rack%siteCount)))
		}
	}
	for _, tenant := range []struct{ vni, guestCount, mobileCount int }{
		{100, 18, 300}, {101, 6, 120}, {102, 2, 12}, {103, 0, 6}, {104, 0, 3}, {105, 0, 2}, {staticVNI, staticGuestCount, 0},
	} {
		racks, guestRacks, firstGuest := random.Perm(nodeCount-firstRack-1), NodeSet(0), len(record.VMs)
		for index := range tenant.guestCount + tenant.mobileCount {
			role, rack := roleMobile, drawNode(random, allRacks)
			if index < tenant.guestCount {
				if role, rack = roleGuest, largeRack; index > 0 {
					rack += 1 + racks[index-1]
				}
				guestRacks |= makeSet(rack)
			}
			record.VMs = append(record.VMs, VM{tenant.vni, index + 1, role, index%2 == 0, []Location{{Rack: rack}}})
		}
		for index := range tenant.guestCount {
			source := firstGuest + index
			record.Flows = append(record.Flows, Flow{source, 0, guestRacks &^ makeSet(record.VMs[source].Locations[0].Rack), true})
			for range 2 {
				target := record.VMs[firstGuest+(index+1+random.Intn(tenant.guestCount-1))%tenant.guestCount]
				flow := Flow{source, target.Number, makeSet(target.Locations[0].Rack), false}
				if tenant.vni == staticVNI && index > 0 {
					flow.Number, flow.Racks = firstStaticNumber+random.Intn(record.Options.getLargeRackSize()), makeSet(largeRack)
				}
				record.Flows = append(record.Flows, flow)
			}
		}
	}
}

// listStaticVMs returns the managed VMs of the rack processes' files, which are not in Record.VMs.
func listStaticVMs(options Options) (vms []VM) {
	for index := range options.StaticCount {
		vni, rack := staticVNI, largeRack
		if index >= maxLargeRackSize {
			vni, rack = staticVNI+index/200, firstRack+(index/200+index%2)%(nodeCount-firstRack)
		}
		vms = append(vms, VM{VNI: vni, Number: firstStaticNumber + index, Locations: []Location{{Rack: rack}}})
		if options.HasLookups && index < options.getLookupStaticCount() {
			vms = append(vms, VM{VNI: lookupVNI, Number: firstStaticNumber + index, Locations: []Location{{Rack: lookupStaticRack}}})
		}
	}
	return vms
}

func getRoleName(node int) string {
	switch {
	case node < firstSwitch:
		return "reflector"
	case node < firstRack:
		return "switch"
	}
	return "rack"
}

// renderConfiguration returns the subcommand and the YAML file of node.
func renderConfiguration(record *Record, node int) (subcommand, text string) {
	var output strings.Builder
	writeLine := func(format string, arguments ...any) { fmt.Fprintf(&output, format+"\n", arguments...) }
	writePeers := func(key string, peers []int, getSuffix func(peer int) string) {
		writeLine("%s:", key)
		for _, peer := range peers {
			writeLine(`    - {router_id: %s, address: "%[1]s:%d"%s}`, formatNodeIP(peer), dataPort, getSuffix(peer))
		}
	}
	getNoSuffix, options := func(int) string { return "" }, record.Options
	writeLine("listen: %s:%d\nadmin: admin.sock", formatNodeIP(node), dataPort)
	if options.HasSealing && !options.IsNegativeControl {
		writeLine("sealing: require")
	} else {
		writeLine("sealing: off")
	}
	if options.HasSealing || options.HasTLS && node < firstRack {
		writeLine("tls: {ca: ../pki/ca.crt, certificate: ../pki/%s-%s.pem}", getRoleName(node), formatNodeIP(node))
	}
	if node >= firstRack {
		writePeers(fmt.Sprintf("racks:\n  - id: %d\n    switches", node), record.Links[node].listNodes(), getNoSuffix)
		writeLine("    vms: [")
		for _, vm := range listStaticVMs(options) {
			if vm.Locations[0].Rack == node {
				writeLine(`      {vni: %d, mac: "%s", ip: %s, managed: true},`, vm.VNI, makeMAC(vm.Number), makeIP(vm.Number))
			}
		}
		return "rack", output.String() + "      ]\n"
	}
	writeLine("router_id: %s\nasn: 65000\nsite: %d\ninsecure: %t", formatNodeIP(node), node%siteCount, !options.HasTLS)
	if node >= firstSwitch {
		writePeers("reflectors", listReflectors(node), getNoSuffix)
		writeLine("limits: {addresses_per_rack: 262144}\naddress_timeout: %s\nsegment_hold_down: %s\nlinks:", options.AddressTimeout, options.SegmentHoldDown)
		for _, rack := range record.getRacks(node).listNodes() {
			writeLine(`    - {rack: %d, address: "%s:%d"}`, rack, formatNodeIP(rack), dataPort)
		}
		if importsAll(node) {
			writeLine("import: all")
		} else if options.importsOnDemand(node) {
			writeLine("import: on_demand")
		}
		if options.HasLookups {
			writeLine("lookup_threshold: %d", lookupThreshold)
		}
		return "switch", output.String()
	}
	writeLine("data_dir: data\ntombstone_retention: %s", options.TombstoneRetention)
	writePeers("mesh", (allReflectors &^ makeSet(node)).listNodes(), getNoSuffix)
	writePeers("switches", (getSessionPeers(node) & allSwitches).listNodes(), func(peer int) string {
		return ", racks: " + strings.ReplaceAll(record.getRacks(peer).String(), " ", ", ")
	})
	return "reflector", output.String()
}

func (record *Record) getRacks(switchNode int) (racks NodeSet) {
	for rack, switches := range record.Links {
		if switches.contains(switchNode) {
			racks |= makeSet(rack)
		}
	}
	return racks
}

// getSessionPeers returns the nodes with which a switch or reflector has a configured BGP session.
func getSessionPeers(node int) (peers NodeSet) {
	if node < firstSwitch {
		peers = allReflectors &^ makeSet(node)
	}
	for _, switchNode := range allSwitches.listNodes() {
		for _, reflector := range listReflectors(switchNode) {
			if node == switchNode || node == reflector {
				peers |= makeSet(switchNode + reflector - node)
			}
		}
	}
	return peers
}
