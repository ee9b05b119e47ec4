package gateway

import (
	"cmp"
	"maps"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/replication/table"
)

// exporter derives standard routes from the records of the fabric's own racks.
type exporter struct {
	advertised map[fabric.Key]advertisement
	racks      map[fabric.RackID]*exportedRack
	claims     map[claimKey]ipClaims
	// floodCounts counts the racks for which a switch has a type 3 route in a tenant segment.
	floodCounts map[floodKey]int

	addresses  workQueue[fabric.Key]
	staleRacks workQueue[fabric.RackID]
	// staleDestinations holds the prefixes whose preference may be out of date.
	staleDestinations []destinationKey
	// rescans holds the tenant segments in which the next hop of a rack, or the owner of an IPv4 address, has changed.
	rescans workQueue[fabric.VNI]
	// rescan is nil unless a pass is unfinished.
	rescan *segmentRescan
	// raisedFrom is the time from which a missing reflector may lack changes, and fabric.Never in a complete mesh.
	raisedFrom fabric.Instant

	// routeCount counts the routes of one exportChanges.
	routeCount                       int
	nlri, attributes, encodedMessage []byte
}

// advertisement is what standard speakers have been told of one address.
type advertisement struct {
	rack     fabric.RackID
	mobility uint32
	ips      []boundIP
	// nextHop is zero if the address has no type 2 route, and only makes its rack host the tenant segment.
	nextHop fabric.RouterID
	// claimedIP is the Address.IP that exporter.claims counts.
	claimedIP fabric.IPv4
	subnet    sharedSubnet
	prefixes  []prefixRoute
	// changedAt is the time of the last change of rack, ips, nextHop or subnet.
	changedAt  fabric.Instant
	preference preference
}

type boundIP struct {
	ip       fabric.IP
	isRouter bool
}

// hasEqualAttributes reports whether the routes that both have are equal.
func (left *advertisement) hasEqualAttributes(right *advertisement) bool {
	return left.rack == right.rack && left.mobility == right.mobility && left.nextHop == right.nextHop && left.subnet == right.subnet &&
		left.preference == right.preference
}

type floodKey struct {
	switchID fabric.RouterID
	vni      fabric.VNI
}

// exportedRack is a rack with live addresses in shared tenant segments.
type exportedRack struct {
	id            fabric.RackID
	addressCounts map[fabric.VNI]int
	// blocks holds the keys of addressCounts, grouped by per-ES route.
	blocks map[uint16][]fabric.VNI
	// aliases have type 1 routes for the rack. flooders also holds the switches on standby, any of
	// which may become the designated forwarder.
	aliases, flooders []fabric.RouterID
	// nextHops is aliases unless that is empty. The type 2 routes then remain, so that a third-party
	// switch still numbers a move above them.
	nextHops []fabric.RouterID
	// lastAliases is the last value of aliases that was not empty.
	lastAliases []fabric.RouterID
}

func newExporter() exporter {
	return exporter{
		advertised: map[fabric.Key]advertisement{}, racks: map[fabric.RackID]*exportedRack{},
		claims: map[claimKey]ipClaims{}, floodCounts: map[floodKey]int{}, raisedFrom: fabric.Never,
	}
}

func (e *exporter) hasWork() bool {
	return e.staleRacks.getLength()+e.addresses.getLength()+e.rescans.getLength()+len(e.staleDestinations) > 0 || e.rescan != nil
}

// exportChanges handles attachments first, so that a mass withdrawal waits for no address.
func (g *Gateway) exportChanges() {
	e := &g.exporter
	for e.routeCount = 0; e.routeCount < workBudget; e.routeCount++ {
		switch {
		case e.staleRacks.getLength() > 0:
			if rack := e.racks[e.staleRacks.takeFirst()]; rack != nil {
				g.exportAttachments(rack)
			}
		case len(e.staleDestinations) > 0:
			g.prefixes.exportNextPreference()
		case e.addresses.getLength() > 0:
			g.exportAddress(e.addresses.takeFirst())
		case e.rescans.getLength() > 0 || e.rescan != nil:
			g.advanceRescans()
		default:
			return
		}
	}
}

// selectNextHop elects as the switches do, so the loss of one switch changes only its own routes.
func (rack *exportedRack) selectNextHop(vni fabric.VNI, subnet sharedSubnet) (winner fabric.RouterID) {
	digest, candidates := fabric.ComputeElectionDigest(vni, rack.id.ESI()), rack.nextHops
	if rack.isLastResort(subnet) && len(candidates) > 0 && len(rack.lastAliases) > 0 {
		// Those may only be cut off from this gateway. The other switches had failed before.
		candidates = rack.lastAliases
	}
	for _, candidate := range candidates {
		if winner == 0 || digest.Prefers(candidate, winner) {
			winner = candidate
		}
	}
	return winner
}

// isLastResort reports whether the routes of rack in subnet must lose to those of any other gateway. A border router
// imports no type 1 route, so it does not see that this gateway has withdrawn those.
func (rack *exportedRack) isLastResort(subnet sharedSubnet) bool {
	return subnet.Subnet != nil && len(rack.aliases) == 0
}

func (g *Gateway) exportAddress(key fabric.Key) {
	e, record := &g.exporter, g.getRecord(key)
	previous, current := e.advertised[key], advertisement{}
	if location := record.Location(); location != fabric.NoRack && g.importer.racks[location] == nil {
		current = advertisement{rack: location, mobility: record.GetMobilityAt(location), claimedIP: record.IP}
		if location != previous.rack {
			g.addToRack(location, key.VNI)
		}
		if packet.IsValidKey(key) {
			current.nextHop = e.racks[location].selectNextHop(key.VNI, g.prefixes.findSharedSubnet(key.VNI))
		}
	}
	if current.claimedIP != previous.claimedIP {
		e.countClaim(key, previous.claimedIP, -1)
		e.countClaim(key, current.claimedIP, 1)
	}
	if current.nextHop != 0 {
		current.ips = e.listIPs(g.table.GetTable(key.VNI).Bindings, &record)
		if routed := g.table.GetNetworks().FindSubnet(key.VNI); routed != nil {
			current.ips = slices.DeleteFunc(current.ips, func(bound boundIP) bool { return routed.IsGateway(bound.ip.Addr()) })
			current.subnet = g.prefixes.findSharedSubnet(key.VNI)
			current.prefixes = g.prefixes.listDeclaredRoutes(key, &current)
		}
		g.setHostPreference(key.VNI, &previous, &current)
	}
	g.replaceMACRoutes(key, &previous, &current)
	g.prefixes.replacePrefixRoutes(previous.prefixes, current.prefixes)
	if previous.nextHop != current.nextHop || previous.subnet != current.subnet {
		g.prefixes.replacePrefixRoutes(g.prefixes.appendAnchors(nil, previous.subnet, previous.nextHop), g.prefixes.appendAnchors(nil, current.subnet, current.nextHop))
	}
	if previous.rack != fabric.NoRack && previous.rack != current.rack {
		g.removeFromRack(e.racks[previous.rack], key.VNI)
	}
	if e.advertised[key] = current; current.rack == fabric.NoRack {
		delete(e.advertised, key)
	}
}

// listIPs returns the IPs of a live address. The binding of an IP, if there is one, overrides Address.IP.
func (e *exporter) listIPs(bindings *table.Bindings, record *fabric.Address) (ips []boundIP) {
	if _, isBound := bindings.Get(record.IP.ToIP()); !isBound && e.claims[claimKey{record.VNI, record.IP}].count == 1 {
		ips = append(ips, boundIP{ip: record.IP.ToIP()})
	}
	for _, ip := range bindings.ListByMAC(record.MAC) {
		binding, _ := bindings.Get(ip)
		ips = append(ips, boundIP{ip, binding.IsRouter})
	}
	return ips
}

func (g *Gateway) addToRack(id fabric.RackID, vni fabric.VNI) {
	rack := g.exporter.racks[id]
	if rack == nil {
		rack = &exportedRack{id: id, addressCounts: map[fabric.VNI]int{}, blocks: map[uint16][]fabric.VNI{}}
		g.exporter.racks[id] = rack
		g.exportAttachments(rack)
	}
	if rack.addressCounts[vni]++; rack.addressCounts[vni] == 1 {
		rack.blocks[getBlock(vni)] = append(rack.blocks[getBlock(vni)], vni)
		g.exportHosting(rack, vni, true)
	}
}

func (g *Gateway) removeFromRack(rack *exportedRack, vni fabric.VNI) {
	if rack.addressCounts[vni]--; rack.addressCounts[vni] > 0 {
		return
	}
	delete(rack.addressCounts, vni)
	block := getBlock(vni)
	if rack.blocks[block] = slices.DeleteFunc(rack.blocks[block], func(other fabric.VNI) bool { return other == vni }); len(rack.blocks[block]) == 0 {
		delete(rack.blocks, block)
	}
	if g.exportHosting(rack, vni, false); len(rack.addressCounts) == 0 {
		delete(g.exporter.racks, rack.id)
		delete(g.cutOff.racks, rack.id)
	}
}

// exportHosting follows the first or the last address of rack in vni.
func (g *Gateway) exportHosting(rack *exportedRack, vni fabric.VNI, isHosted bool) {
	for _, switchID := range rack.aliases {
		g.setSegmentRoute(switchID, rack.id, getBlock(vni), rack.blocks[getBlock(vni)])
		g.setAliasRoute(switchID, rack.id, vni, isHosted)
	}
	for _, switchID := range rack.flooders {
		g.countFlooding(floodKey{switchID, vni}, isHosted)
	}
}

func (g *Gateway) countFlooding(key floodKey, isAdded bool) {
	counts := g.exporter.floodCounts
	if isAdded {
		if counts[key]++; counts[key] == 1 {
			g.setMulticastRoute(key, true)
			g.prefixes.exportSubnetHosting(key, true)
		}
	} else if counts[key]--; counts[key] == 0 {
		delete(counts, key)
		g.setMulticastRoute(key, false)
		g.prefixes.exportSubnetHosting(key, false)
	}
}

// classifyAttachments returns the reachable switches of the best state, those with any working link,
// and all. A switch of a cutOffRack counts as reachable while it answers path requests.
func (g *Gateway) classifyAttachments(id fabric.RackID) (best, working, all []fabric.RouterID) {
	for _, attachment := range g.table.GetAttachments(id) {
		if attachment.Endpoint.IsThirdParty() {
			// The rack belongs to a VTEP that this reflector's configuration lacks.
			continue
		}
		if all = append(all, attachment.Switch); attachment.State != fabric.LinkDown && g.table.IsReachable(attachment.Switch) || g.cutOff.hasReply(&attachment) {
			if working = append(working, attachment.Switch); attachment.State == fabric.LinkUp {
				best = append(best, attachment.Switch)
			}
		}
	}
	if len(best) == 0 {
		best = working
	}
	return best, working, all
}

func (g *Gateway) exportAttachments(rack *exportedRack) {
	g.cutOff.updateCutOffRack(rack.id)
	aliases, flooders, nextHops := g.classifyAttachments(rack.id)
	if len(aliases) > 0 {
		nextHops, rack.lastAliases = aliases, aliases
	}
	if slices.Equal(aliases, rack.aliases) && slices.Equal(flooders, rack.flooders) && slices.Equal(nextHops, rack.nextHops) {
		return
	}
	vnis, previous := slices.Sorted(maps.Keys(rack.addressCounts)), *rack
	rack.aliases, rack.flooders, rack.nextHops = aliases, flooders, nextHops
	visitChanges(previous.aliases, aliases, func(switchID fabric.RouterID, isAdded bool) {
		for _, block := range slices.Sorted(maps.Keys(rack.blocks)) {
			if isAdded {
				g.setSegmentRoute(switchID, rack.id, block, rack.blocks[block])
			} else {
				g.setSegmentRoute(switchID, rack.id, block, nil)
			}
		}
		for _, vni := range vnis {
			g.setAliasRoute(switchID, rack.id, vni, isAdded)
		}
	})
	visitChanges(previous.flooders, flooders, func(switchID fabric.RouterID, isAdded bool) {
		for _, vni := range vnis {
			g.countFlooding(floodKey{switchID, vni}, isAdded)
		}
	})
	for _, vni := range vnis {
		if subnet := g.prefixes.findSharedSubnet(vni); rack.selectNextHop(vni, subnet) != previous.selectNextHop(vni, subnet) ||
			rack.isLastResort(subnet) != previous.isLastResort(subnet) {
			g.exporter.rescans.add(vni)
		}
	}
}

// visitChanges visits the additions first, so that a rack is never without a route in between.
func visitChanges(previous, current []fabric.RouterID, visit func(switchID fabric.RouterID, isAdded bool)) {
	for _, switchID := range current {
		if !slices.Contains(previous, switchID) {
			visit(switchID, true)
		}
	}
	for _, switchID := range previous {
		if !slices.Contains(current, switchID) {
			visit(switchID, false)
		}
	}
}

// segmentRescan is a pass over one tenant segment. A change that it may have passed queues another.
type segmentRescan struct {
	vni    fabric.VNI
	cursor table.Difference
}

// continueRescan queues the next addresses whose next hop, subnet or preference is out of date, or whose IPv4 address has a binding.
// It reports whether the pass is finished.
func (g *Gateway) continueRescan(rescan *segmentRescan) (isFinished bool) {
	const addressesPerRoute, addressesPerCall = 8, 1024
	e, vni, nextHops := &g.exporter, rescan.vni, map[fabric.RackID]fabric.RouterID{}
	segment := g.table.GetTable(vni)
	if segment == nil {
		// Its last record has been collected.
		return true
	}
	records, isFinished := rescan.cursor.AppendNext(segment, nil, addressesPerCall)
	e.routeCount += len(records) / addressesPerRoute
	subnet := g.prefixes.findSharedSubnet(vni)
	for index := range records {
		record := &records[index]
		if _, isBound := segment.Bindings.Get(record.IP.ToIP()); isBound && record.IP != 0 {
			e.addresses.add(record.Key)
		} else if rack := e.racks[record.Rack]; rack != nil && !record.IsWithdrawn() {
			if nextHops[rack.id] == 0 {
				nextHops[rack.id] = rack.selectNextHop(vni, subnet)
			}
			if advertised := e.advertised[record.Key]; advertised.nextHop != nextHops[rack.id] || advertised.subnet != subnet ||
				advertised.preference != e.selectHostPreference(rack, subnet, advertised.changedAt) {
				e.addresses.add(record.Key)
			}
		}
	}
	return isFinished
}

func (g *Gateway) advanceRescans() {
	e := &g.exporter
	if e.rescan == nil {
		e.rescan = &segmentRescan{vni: e.rescans.takeFirst()}
		g.prefixes.rescanDeclarations(e.rescan.vni)
	}
	if g.continueRescan(e.rescan) {
		e.rescan = nil
	}
}

// isOutranked reports whether a third-party path replaces record, which is in one of the fabric's own
// racks (RFC 7432 section 15). A rack without a usable switch always loses, because a third-party switch
// may have ignored its routes. A record that has never moved is exported without MAC Mobility, and loses to any live
// route, because GoBGP gives a first move the number 0 or none. Its rack then probes the VM, and reclaims it with the number 1.
func (g *Gateway) isOutranked(record *fabric.Address, rival *path) bool {
	rack := exportedRack{id: record.Rack}
	rack.nextHops, _, _ = g.classifyAttachments(record.Rack)
	return len(rack.nextHops) == 0 || record.Mobility == 0 && !rival.isExpired() ||
		cmp.Or(cmp.Compare(rival.getMobility(), record.GetMobilityAt(record.Rack)), cmp.Compare(rack.selectNextHop(record.VNI, sharedSubnet{}), rival.vtep.Address)) > 0
}
