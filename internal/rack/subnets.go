package rack

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/dhcp"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/link/mtu"
)

// A rack knows the subnets of its ports. It protects their gateways, serves DHCP, and tells a switch that is cut off
// what another has told it (journal/routing-isolation.md).

const (
	// reportInterval is a quarter of the time that a reflector waits before it gives a VNI to another network.
	reportInterval = 250 * time.Millisecond
	// advertisementInterval lets a guest miss several router advertisements.
	advertisementInterval = dhcp.RouterLifetime / 9
	// A port gets dhcpRate answers a second.
	dhcpRate, dhcpBurst = 20, 40
)

// Router is the part of a Host that knows networks.
type Router struct {
	host          *Host
	observeSubnet SubnetObserver
	observeSlots  SlotObserver
}

// routingState is the part of a Router that belongs to one rack.
type routingState struct {
	// hasNetworks follows a vrf.ReportRequest. In a fabric without networks a rack sends no periodic reports.
	hasNetworks bool
	subnets     map[fabric.VNI]vrf.SubnetState
	// definitions has the records of those of subnets that are routed, once a switch has sent them.
	// They are not stored, because a subnet may be removed while the process is stopped (journal/lost-networks.md).
	definitions map[fabric.VNI]vrf.Definition
	prefixes    prefixTable
	// newVNIs holds the tenant segments that have got another state since the last report.
	newVNIs []fabric.VNI
	// unaskedVNIs holds those that have got their first port since a switch with a reflector was last asked.
	unaskedVNIs           map[fabric.VNI]bool
	reportAt, advertiseAt fabric.Instant
}

// addPort follows the creation of port.
func (state *routingState) addPort(ports *portTable, port *attachedPort) {
	if len(ports.byVNI[port.key.VNI]) > 1 {
		return
	}
	if state.unaskedVNIs == nil {
		state.unaskedVNIs = map[fabric.VNI]bool{}
	}
	state.unaskedVNIs[port.key.VNI] = true
}

// askForSubnets reports each new tenant segment once, with its first announcement, also if the rack knows of no
// network. So the rack has the subnet, and serves DHCP, by the time that the VM is durable.
func (router *Router) askForSubnets(rack *rack) {
	state := &rack.routing
	if len(state.unaskedVNIs) == 0 || !rack.hasReflector() {
		return
	}
	var entries []vrf.LinkEntry
	for _, vni := range slices.Sorted(maps.Keys(state.unaskedVNIs)) {
		if rack.ports.byVNI[vni] != nil {
			entries = append(entries, rack.getSubnetState(vni))
		}
	}
	state.unaskedVNIs = nil
	for index := range rack.links {
		router.sendEntries(rack, &rack.links[index], entries)
	}
}

// advance reports no deadline, because BFD wakes the host often enough.
func (router *Router) advance(now fabric.Instant, rack *rack) {
	router.askForSubnets(rack)
	state := &rack.routing
	if !state.hasNetworks && len(state.subnets)+len(state.prefixes.slots) == 0 {
		return
	}
	router.saveSlots(rack)
	var entries, requests []vrf.LinkEntry
	vnis := state.newVNIs
	if now >= state.reportAt {
		state.reportAt, vnis = now.Add(reportInterval), slices.Sorted(maps.Keys(rack.ports.byVNI))
		state.prefixes.releaseDeparted(now)
		router.forgetUnusedSubnets(rack)
		entries = append(entries, state.prefixes.digests)
		// A rack with nothing to report waits for the next request.
		state.hasNetworks = len(vnis) > 0
	}
	for _, vni := range vnis {
		entries = append(entries, rack.getSubnetState(vni))
		if _, hasDefinition := state.definitions[vni]; !hasDefinition && state.subnets[vni].Subnet != nil {
			requests = append(requests, vrf.DefinitionRequest{VNI: vni})
		}
	}
	state.newVNIs, entries = nil, state.prefixes.takeChanges(entries, rack.holdover.Read(now))
	for index := range rack.links {
		router.sendEntries(rack, &rack.links[index], entries)
		router.sendEntries(rack, &rack.links[index], requests)
	}
	if now >= state.advertiseAt {
		state.advertiseAt = now.Add(advertisementInterval)
		for _, vni := range slices.Sorted(maps.Keys(state.subnets)) {
			router.advertiseRouter(rack, state.subnets[vni], dhcp.RouterLifetime)
		}
	}
}

func (router *Router) forgetUnusedSubnets(rack *rack) {
	for vni := range rack.routing.subnets {
		if rack.ports.byVNI[vni] == nil {
			delete(rack.routing.subnets, vni)
			delete(rack.routing.definitions, vni)
			router.observeSubnet(rack.id, vni, nil)
		}
	}
}

func (rack *rack) getSubnetState(vni fabric.VNI) vrf.SubnetState {
	state := rack.routing.subnets[vni]
	state.VNI = vni
	return state
}

func (router *Router) sendEntries(rack *rack, link *link, entries []vrf.LinkEntry) {
	if len(entries) == 0 || !link.session.IsUp() {
		return
	}
	for _, body := range vrf.EncodeLinkEntries(entries) {
		router.host.sendPacket(link, &packet.Packet{Kind: packet.KindRouting, Rack: rack.id, Body: body})
	}
}

// handleAnswer handles a packet.KindRouting from the switch of link.
func (router *Router) handleAnswer(now fabric.Instant, rack *rack, link *link, body []byte) {
	entries, err := vrf.DecodeLinkEntries(body)
	if err != nil {
		router.host.counters.Malformed++
	}
	var replies []vrf.LinkEntry
	for _, entry := range entries {
		switch entry := entry.(type) {
		case vrf.SubnetState:
			router.applySubnet(rack, entry)
		case vrf.Definition:
			rack.setDefinition(entry)
		case vrf.DefinitionRequest:
			if definition, isKnown := rack.routing.definitions[entry.VNI]; isKnown {
				replies = append(replies, definition)
			}
		case vrf.PageRequest:
			replies = rack.routing.prefixes.appendPage(replies, entry.Page, rack.holdover.Read(now))
		case vrf.ReportRequest:
			rack.routing.hasNetworks = true
		}
	}
	router.sendEntries(rack, link, replies)
}

func (router *Router) applySubnet(rack *rack, received vrf.SubnetState) {
	known := rack.getSubnetState(received.VNI)
	if rack.ports.byVNI[received.VNI] == nil || !received.Replaces(&known) || received.IsEqual(&known) {
		return
	}
	router.advertiseRouter(rack, getWithdrawnPart(known, received.Subnet), 0)
	rack.setSubnetState(received)
	if received.Version > known.Version {
		// Two switches that disagree on one version would otherwise take turns at once.
		rack.routing.newVNIs = append(rack.routing.newVNIs, received.VNI)
	}
	router.advertiseRouter(rack, received, dhcp.RouterLifetime)
	router.observeSubnet(rack.id, received.VNI, vrf.EncodeLinkEntries([]vrf.LinkEntry{received})[0])
}

// getWithdrawnPart returns known with only the prefixes that next, which may be nil, does not advertise.
func getWithdrawnPart(known vrf.SubnetState, next *vrf.Subnet) vrf.SubnetState {
	if known.Subnet == nil || next == nil || !next.HasDHCP {
		return known
	}
	withdrawn := *known.Subnet
	withdrawn.Gateways = slices.DeleteFunc(slices.Clone(withdrawn.Gateways), func(gateway netip.Prefix) bool {
		return slices.ContainsFunc(next.Gateways, func(kept netip.Prefix) bool { return kept.Masked() == gateway.Masked() })
	})
	known.Subnet = &withdrawn
	return known
}

func (rack *rack) setSubnetState(state vrf.SubnetState) {
	if rack.routing.subnets == nil {
		rack.routing.subnets = map[fabric.VNI]vrf.SubnetState{}
	}
	state.IsCurrent = false
	rack.routing.subnets[state.VNI] = state
	delete(rack.routing.definitions, state.VNI)
}

// setDefinition keeps definition if it is the first one of the present state of its subnet.
func (rack *rack) setDefinition(definition vrf.Definition) {
	state := rack.getSubnetState(definition.GetVNI())
	if _, isKnown := rack.routing.definitions[state.VNI]; isKnown || !definition.Matches(&state) {
		return
	}
	if rack.routing.definitions == nil {
		rack.routing.definitions = map[fabric.VNI]vrf.Definition{}
	}
	rack.routing.definitions[state.VNI] = definition
}

// admitFrame removes the network's tag from a frame of a link, and reports false if the rack knows that vni is not in that network.
func (rack *rack) admitFrame(vni fabric.VNI, frame []byte) (isRouted, isAdmitted bool) {
	network := packet.RemoveNetworkTag(frame)
	if network == 0 {
		return false, true
	}
	known := rack.routing.subnets[vni]
	return true, known.Network == network || known.Version == 0
}

// claimsGateway reports whether frame, from port, maps an address of the gateway to a MAC, or is a redirect in its name.
func (rack *rack) claimsGateway(port *attachedPort, frame []byte) bool {
	if len(rack.routing.subnets) == 0 {
		return false
	}
	if router, isRedirect := packet.DecodeIPv4Redirect(frame); isRedirect {
		// A routed one could have the address of another subnet's gateway.
		subnet := rack.routing.subnets[port.key.VNI].Subnet
		return subnet != nil && (subnet.IsGateway(router.Addr()) || packet.GetDestination(frame) == vrf.GatewayMAC)
	}
	claim := packet.DecodeIPClaim(frame)
	if claim.Kind == packet.NoClaim || claim.Kind == packet.ClaimByDetection {
		return false
	}
	subnet := rack.routing.subnets[port.key.VNI].Subnet
	return subnet != nil && subnet.IsGateway(claim.IP.Addr())
}

func (router *Router) makeOffer(rack *rack, port *attachedPort, subnet *vrf.Subnet) *dhcp.Offer {
	offer := &dhcp.Offer{Subnet: subnet, MAC: port.key.MAC, Declared: port.policy.IPs, MTU: mtu.GetGuestMTU(router.host.underlayMTU)}
	if limited, isLimited := port.device.(LimitedPort); isLimited && limited.GetMaxMTU() != 0 {
		offer.MTU = min(offer.MTU, limited.GetMaxMTU())
	}
	if _, entry := rack.vms.findHosted(port.key); entry != nil && entry.ip != 0 {
		offer.Declared = slices.Concat([]fabric.IP{entry.ip.ToIP()}, offer.Declared)
	}
	return offer
}

// answerRequest serves DHCP and router solicitations, and reports whether it has consumed frame.
func (router *Router) answerRequest(now fabric.Instant, rack *rack, port *attachedPort, frame []byte) (isServed bool) {
	if destination := packet.GetDestination(frame); len(rack.routing.subnets) == 0 || !destination.IsMulticast() && destination != vrf.GatewayMAC {
		return false
	}
	isSolicitation := packet.IsRouterSolicitation(frame)
	if !isSolicitation && !dhcp.IsRequest(frame) {
		return false
	}
	subnet := rack.routing.subnets[port.key.VNI].Subnet
	if subnet == nil || !subnet.HasDHCP {
		return false
	}
	bucket, hasToken := port.dhcpBucket.Take(now, dhcpRate, dhcpBurst)
	if !hasToken {
		return false
	}
	port.dhcpBucket = bucket
	var reply []byte
	offer := router.makeOffer(rack, port, subnet)
	if isSolicitation {
		// A router of the tenant may answer too.
		reply = offer.AppendAdvertisement(nil, !port.policy.IsRestrictive(), dhcp.RouterLifetime)
	} else {
		reply, isServed = offer.Answer(frame)
	}
	if len(reply) > 0 {
		router.host.counters.DHCPAnswered++
		router.host.bridge.writeToPort(port, reply)
	}
	return isServed
}

// answerRenewal is answerRequest for a frame from an IP that port has not declared. A client renews from its leased
// address (RFC 2131 section 4.4.5), so only the answer to such a frame tells it that the address was removed.
func (router *Router) answerRenewal(now fabric.Instant, rack *rack, port *attachedPort, frame []byte) (isServed bool) {
	return dhcp.IsRequest(frame) && rack.vms.findActive(port.key) != nil && router.answerRequest(now, rack, port, frame)
}

// advertiseRouter sends a router advertisement to each active port of state, if that has DHCP.
func (router *Router) advertiseRouter(rack *rack, state vrf.SubnetState, lifetime time.Duration) {
	if state.Subnet == nil || !state.Subnet.HasDHCP {
		return
	}
	for _, port := range rack.ports.byVNI[state.VNI] {
		frame := router.makeOffer(rack, port, state.Subnet).AppendAdvertisement(nil, !port.policy.IsRestrictive(), lifetime)
		if len(frame) > 0 && rack.vms.findActive(port.key) != nil {
			router.host.bridge.writeToPort(port, frame)
		}
	}
}

// SubnetObserver is called with each new state of a subnet, in the form that RestoreSubnet takes, or with nil once the rack has no port in it.
type SubnetObserver func(rack fabric.RackID, vni fabric.VNI, state []byte)

// SetSubnetObserver replaces the observer.
func (router *Router) SetSubnetObserver(observe SubnetObserver) { router.observeSubnet = observe }

// RestoreSubnet takes over a subnet of an earlier process before the first Advance, and reports whether the rack and state are valid.
func (router *Router) RestoreSubnet(id fabric.RackID, state []byte) (isValid bool) {
	entries, _ := vrf.DecodeLinkEntries(state)
	rack := router.host.racksByID[id]
	if len(entries) == 0 || rack == nil {
		return false
	}
	restored, isValid := entries[0].(vrf.SubnetState)
	if isValid {
		rack.setSubnetState(restored)
	}
	return isValid
}
