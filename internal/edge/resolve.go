package edge

import (
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// This file is the proxy ARP and ND of RFC 9161. Flooding a request is always correct, so a switch
// answers only if its records agree on one owner.

// ipv4Owner is an entry of the index of Address.IP: the MAC that took the IP last, and sharedFlag.
type ipv4Owner fabric.MAC

// sharedFlag means that two live addresses have had the IP at the same time.
const sharedFlag ipv4Owner = 1 << 63

func (owner ipv4Owner) getMAC() fabric.MAC { return fabric.MAC(owner &^ sharedFlag) }

// addOwner returns the MAC that the index had for ip, or zero.
func (tenant *segment) addOwner(mac fabric.MAC, ip fabric.IPv4) (previous fabric.MAC) {
	current := tenant.owners[ip]
	next := ipv4Owner(mac) | current&sharedFlag
	if previous = current.getMAC(); previous != 0 && previous != mac {
		if rival, _ := tenant.Get(previous); rival.IP == ip {
			next |= sharedFlag
		}
	}
	tenant.owners[ip] = next
	return previous
}

// findOwner returns the live address that took ip last, or the zero value.
func (tenant *segment) findOwner(ip fabric.IPv4) (owner fabric.Address, isShared bool) {
	if ip == 0 {
		return owner, false
	}
	if tenant.owners == nil {
		tenant.owners = make(map[fabric.IPv4]ipv4Owner, tenant.CountLive())
		tenant.VisitIPs(func(mac fabric.MAC, ip fabric.IPv4) { tenant.addOwner(mac, ip) })
	}
	entry := tenant.owners[ip]
	if owner, _ = tenant.Get(entry.getMAC()); owner.IP != ip {
		owner = fabric.Address{}
	}
	return owner, entry&sharedFlag != 0
}

// indexAddress updates an existing index for a record that is about to be merged.
func (s *Switch) indexAddress(tenant *segment, record *fabric.Address) {
	if current, _ := tenant.Get(record.MAC); record.IP == 0 || record.IP == current.IP || !record.Supersedes(&current) {
		return
	}
	if previous := tenant.addOwner(record.MAC, record.IP); previous != 0 && previous != record.MAC {
		s.announceOwner(tenant, &fabric.Binding{BindingKey: fabric.BindingKey{VNI: record.VNI, IP: record.IP.ToIP()}, MAC: record.MAC}, record.Rack)
	}
	if len(tenant.owners) > 2*tenant.CountLive()+64 {
		// Most entries are of addresses that are gone.
		tenant.owners = nil
	}
}

// announceOwner corrects the neighbor caches in this switch's racks, which may hold an answer that it
// gave before the record arrived (RFC 9161 section 3.2).
func (s *Switch) announceOwner(tenant *segment, binding *fabric.Binding, ownerRack fabric.RackID) {
	if !s.device.HasTable || tenant.state != node.SegmentComplete || tenant.localCount == 0 {
		return
	}
	s.frame = packet.AppendBindingAnnouncement(s.frame[:0], binding)
	for _, rack := range s.listHostingRacks(tenant) {
		if l := rack.GetWorkingLink(); l != nil && rack.ID != ownerRack {
			s.links.Deliver(l, binding.VNI, s.frame)
		}
	}
}

// resolveIP returns the owner of ip and its location, which is fabric.NoRack unless the records agree.
func (tenant *segment) resolveIP(ip fabric.IP) (binding fabric.Binding, location fabric.RackID) {
	indexed, isShared := tenant.findOwner(ip.ToIPv4())
	binding, isBound := tenant.Bindings.Get(ip)
	switch {
	case !isBound && !isShared:
		return fabric.Binding{MAC: indexed.MAC}, indexed.Location()
	case !isBound || binding.IsWithdrawn() || indexed.MAC != binding.MAC && indexed.Sequence > binding.Sequence:
		return fabric.Binding{}, fabric.NoRack
	}
	owner, _ := tenant.Get(binding.MAC)
	return binding, owner.Location()
}

// answerRequest answers a multicast ARP request or neighbor solicitation from the table, and reports
// whether it needs no flooding. Duplicate address detection is always flooded: an answer for a former
// owner would make the new one give up the address.
func (s *Switch) answerRequest(now fabric.Instant, l *links.Link, tenant *segment, frame []byte, arp *packet.ARP) bool {
	target, requester := arp.TargetIP.ToIP(), arp.SenderMAC
	nd, isND := packet.DecodeND(frame)
	switch {
	case isND && !nd.IsAdvertisement && !nd.HasUnknownOption && nd.LinkMAC != 0:
		target, requester = nd.TargetIP, nd.LinkMAC
	case arp.Operation != packet.ARPRequest || arp.SenderIP == 0 || arp.IsGratuitous():
		return false
	}
	binding, location := tenant.resolveIP(target)
	switch {
	case location == fabric.NoRack || binding.MAC == requester:
		return false
	case binding.Sequence != 0 && !s.device.IsMeshComplete():
		// The IP may have failed over to a MAC whose switches this one does not hear.
		return false
	case binding.Sequence != 0 && s.paths.GetOrCreateRack(location).IsThirdParty():
		// No switch confirms a binding there, so the IP may have another owner by now.
		return false
	}
	s.requestVerification(now, l, tenant, binding.MAC, location, target)
	switch {
	case location == l.Rack:
		return true
	case isND:
		s.device.Counters.NDAnswered++
		s.frame = packet.AppendNDReply(s.frame[:0], &nd, &binding)
	default:
		s.device.Counters.ARPAnswered++
		s.frame = packet.AppendARPReply(s.frame[:0], arp, binding.MAC)
	}
	s.links.Deliver(l, tenant.VNI(), s.frame)
	return true
}
