package config

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// KeepRemoved makes the configuration between two others: it has what the next one adds, and still has what
// it removes. Once every node runs that, any node can drop a peer or a link that has a working replacement.

// conflictsWith reports whether one configuration cannot hold both peer and other.
func (peer Peer) conflictsWith(other Peer) bool {
	return peer.RouterID == other.RouterID || peer.Address == other.Address
}

// appendMissing returns a copy of list with each element of others that matches none of list.
func appendMissing[Element any](list, others []Element, isMatch func(Element, Element) bool) []Element {
	result := slices.Clone(list)
	for _, other := range others {
		if !slices.ContainsFunc(list, func(element Element) bool { return isMatch(element, other) }) {
			result = append(result, other)
		}
	}
	return result
}

// KeepRemoved returns edge with the links and reflectors that only running has.
func (edge Switch) KeepRemoved(running Switch) Switch {
	edge.Links = appendMissing(edge.Links, running.Links, func(link, other Link) bool { return link.Rack == other.Rack })
	reflectors := appendMissing(edge.Reflectors, running.Reflectors, Peer.conflictsWith)
	edge.Reflectors = reflectors[:min(len(reflectors), maxReflectorsPerSwitch)]
	return edge
}

// KeepRemoved returns reflector with the peers, and the racks of its switches, that only running has.
func (reflector Reflector) KeepRemoved(running Reflector) Reflector {
	reflector.Mesh = appendMissing(reflector.Mesh, running.Mesh, Peer.conflictsWith)
	reflector.Switches = appendMissing(reflector.Switches, running.Switches, func(client, other Client) bool { return client.conflictsWith(other.Peer) })
	runningRacks := map[fabric.RouterID][]fabric.RackID{}
	for _, client := range running.Switches {
		runningRacks[client.RouterID] = client.Racks
	}
	for index := range reflector.Switches {
		client := &reflector.Switches[index]
		client.Racks = appendMissing(client.Racks, runningRacks[client.RouterID], func(rack, other fabric.RackID) bool { return rack == other })
	}
	return reflector
}

// KeepRemoved returns host with the racks and links that only running has. A rack with too many links
// keeps the running ones, which carry its traffic. A kept rack gives up the VMs whose MAC or IP host lists elsewhere.
func (host RackHost) KeepRemoved(running RackHost) RackHost {
	type ipKey struct {
		vni fabric.VNI
		ip  fabric.IPv4
	}
	listedMACs, listedIPs, listedRackCount := map[fabric.Key]bool{}, map[ipKey]bool{}, len(host.Racks)
	for _, rack := range host.Racks {
		for _, vm := range rack.VMs {
			listedMACs[fabric.Key{VNI: vm.VNI, MAC: vm.MAC}], listedIPs[ipKey{vm.VNI, vm.IP}] = true, true
		}
	}
	host.Racks = appendMissing(host.Racks, running.Racks, func(rack, other Rack) bool { return rack.ID == other.ID })
	for index := listedRackCount; index < len(host.Racks); index++ {
		// Beside its retirement, the kept rack would be a new one.
		host.RetiredRacks = slices.DeleteFunc(slices.Clone(host.RetiredRacks), func(retired RetiredRack) bool { return retired.ID == host.Racks[index].ID })
		host.Racks[index].VMs = slices.DeleteFunc(slices.Clone(host.Racks[index].VMs), func(vm VM) bool {
			return listedMACs[fabric.Key{VNI: vm.VNI, MAC: vm.MAC}] || listedIPs[ipKey{vm.VNI, vm.IP}]
		})
	}
	runningSwitches := map[fabric.RackID][]Peer{}
	for _, rack := range running.Racks {
		runningSwitches[rack.ID] = rack.Switches
	}
	for index := range host.Racks {
		rack := &host.Racks[index]
		if both := appendMissing(rack.Switches, runningSwitches[rack.ID], Peer.conflictsWith); len(both) <= fabric.MaxLinksPerRack {
			rack.Switches = both
		} else {
			rack.Switches = appendMissing(runningSwitches[rack.ID], rack.Switches, Peer.conflictsWith)[:fabric.MaxLinksPerRack]
		}
	}
	return host
}
