package forwarding

import (
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/links"
)

// The switches of both racks of a prepared migration retain copies of the VM's frames (packet/migration.go). Those
// of the destination do so as the ingress, because the old rack's switches may not send a frame back to them.

const maxMigrationCount = 1 << 16

// migration is what one of this switch's racks has announced. rack equals target at the destination.
type migration struct {
	rack, target fabric.RackID
	expiresAt    fabric.Instant
}

type migrationTable struct {
	forwarder *Forwarder
	// byKey has at most one entry per rack and address.
	byKey  map[fabric.Key][]migration
	copies packet.CopyBuffer
	// sweepAt is when the expired entries are next deleted.
	sweepAt fabric.Instant
}

// ReceiveMigration records that the rack of l has prepared a migration, or has lost its last port of a tenant segment.
func (f *Forwarder) ReceiveMigration(now fabric.Instant, l *links.Link, p *packet.Packet) {
	if p.Target == fabric.NoRack {
		f.held.noteLastPort(l.Rack, p.Key.VNI)
		return
	}
	t := &f.migrations
	entries := t.byKey[p.Key]
	if entries == nil && len(t.byKey) >= maxMigrationCount || !f.links.AdmitSegment(now, l, p.Key.VNI) {
		return
	}
	if p.Target == l.Rack {
		// The table is then there when the VM arrives, however long the migration takes.
		f.tenants.ReserveAddress(l, f.tenants.Join(now, p.Key.VNI), p.Key.MAC)
	}
	if t.byKey == nil {
		t.byKey = map[fabric.Key][]migration{}
	}
	entries = slices.DeleteFunc(entries, func(entry migration) bool { return entry.rack == l.Rack })
	t.byKey[p.Key] = append(entries, migration{l.Rack, p.Target, now.Add(packet.MigrationLifetime)})
}

// noteLastPort treats the sender of each packet that rack has sent in vni as deleted. The detach of an unmanaged VM deletes no address.
func (holder *holdQueue) noteLastPort(rack fabric.RackID, vni fabric.VNI) {
	for index := range holder.packets {
		if p := &holder.packets[index].packet; p.VNI == vni && p.SourceRack == rack {
			if holder.deletions == nil {
				holder.deletions = map[fabric.Key]int{}
			}
			holder.deletions[fabric.Key{VNI: vni, MAC: packet.GetSource(p.Frame)}] = len(holder.packets)
		}
	}
}

// ListDepartures returns the migrations that their source racks have announced.
func (f *Forwarder) ListDepartures(now fabric.Instant) (departures []api.Departure) {
	for key, entries := range f.migrations.byKey {
		for _, entry := range entries {
			if entry.rack != entry.target {
				age := packet.MigrationLifetime - entry.expiresAt.Sub(now)
				departures = append(departures, api.Departure{Key: key, Rack: entry.rack, TargetRack: entry.target, AgeSeconds: age.Seconds()})
			}
		}
	}
	return departures
}

// ExpireMigrations deletes the migrations and the copies whose time has passed.
func (f *Forwarder) ExpireMigrations(now fabric.Instant) {
	t := &f.migrations
	if t.copies.ExpireCopies(now); len(t.byKey) == 0 || now < t.sweepAt {
		return
	}
	t.sweepAt = now.Add(packet.MigrationInterval)
	for key, entries := range t.byKey {
		for _, entry := range entries {
			if now >= entry.expiresAt {
				f.tenants.ReleaseAddress(entry.rack, key)
			}
		}
		if t.byKey[key] = slices.DeleteFunc(entries, func(entry migration) bool { return now >= entry.expiresAt }); len(t.byKey[key]) == 0 {
			delete(t.byKey, key)
		}
	}
}

// interceptMigratingFrame precedes the forwarding of the unicast p. It retains a copy if the VM may be leaving
// p.Rack, and reports whether it has consumed p.
func (migrations *migrationTable) interceptMigratingFrame(now fabric.Instant, p *packet.Packet) bool {
	f := migrations.forwarder
	switch {
	case p.ExcludedRack != fabric.NoRack:
		return false
	case p.CopyID.Switch != 0 && p.Rack == p.SourceRack:
		f.RouteNack(now, 0, p.CopyID, p.Rack, p.SourceRack)
		return true
	case p.CopyID.Switch != 0:
		if p.CopyID.Switch == f.Config.RouterID && p.CopyID.Rack != fabric.NoRack {
			// The rack's own copy serves only that rack, and the VM's destination may have changed.
			migrations.copies.RetainCopy(now, p)
		}
		return false
	}
	for _, entry := range migrations.byKey[fabric.Key{VNI: p.VNI, MAC: packet.GetDestination(p.Frame)}] {
		switch isSource := entry.rack != entry.target; {
		case entry.target == p.Rack || isSource && entry.rack != p.Rack:
		case p.Rack != p.SourceRack:
			p.CopyID = packet.CopyID{Switch: f.Config.RouterID, Number: migrations.copies.RetainCopy(now, p)}
			return false
		case isSource:
			// A rack sends a frame for its own VM only after the port has stopped.
			migrations.forwardToTarget(now, p, entry.target, p.SourceRack)
			return true
		}
	}
	return false
}

func (migrations *migrationTable) releaseCopy(id packet.CopyID) *packet.Packet {
	if id.Rack != fabric.NoRack {
		return migrations.copies.ReleaseSecondCopy(id)
	}
	return migrations.copies.ReleaseCopy(id.Number)
}

// wouldDropCopy reports whether a switch has the copy of p, and split horizon forbids its release to target.
// The VM was not in that rack when p left it, so p continues to p.Rack, which delivers it or names the next rack.
func wouldDropCopy(p *packet.Packet, target fabric.RackID) bool {
	return target == p.SourceRack && p.CopyID.Switch != 0 && p.CopyID.Rack == fabric.NoRack
}

// isOnlyPathThroughIngress reports whether p.Rack has no other switch than the ingress, to which p may not return.
func (migrations *migrationTable) isOnlyPathThroughIngress(p *packet.Packet) bool {
	rack := migrations.forwarder.paths.FindRack(p.Rack)
	return rack != nil && rack.CountMembers() == 1 && rack.GetFirstMember().ID == p.Ingress
}

// forwardToTarget lets newer records, or a last known path, replace target by any rack but excluded.
func (migrations *migrationTable) forwardToTarget(now fabric.Instant, p *packet.Packet, target, excluded fabric.RackID) {
	if target == p.SourceRack && excluded == p.SourceRack {
		// Split horizon excludes that rack anyway, and the frame has already visited a switch of p.Rack.
		excluded = p.Rack
	}
	if p.Rack, p.ExcludedRack = target, excluded; target == p.SourceRack {
		// No egress will correct this target, and the VM may have left it again.
		migrations.forwarder.updateDestination(p)
	}
	migrations.forwarder.ForwardUnicast(now, p, now)
}

// tunnelAroundOriginal sends the released copy p to the rack for which its original was meant, through a switch that has not had
// the frame and may not pass it on. It reports false if there is none, or if this switch's own link works.
func (migrations *migrationTable) tunnelAroundOriginal(now fabric.Instant, p *packet.Packet) (isSent bool) {
	f := migrations.forwarder
	rack := f.paths.GetOrCreateRack(p.Rack)
	via := f.paths.SelectUnvisited(rack, p)
	if via == nil || p.IsRedirected || p.Rack == p.SourceRack || rack.Link.IsGood() {
		return false
	}
	f.Observer.ObserveUnicast(now, p.Frame, p.Rack, via.ID)
	f.Counters.Tunneled++
	p.Sender, p.IsRedirected = f.Config.RouterID, true
	f.SendPacket(node.DataChannel, via.Endpoint, p)
	return true
}

// DeliverReply sends the switch's own unicast frame to a VM in the rack of l. During a migration it follows that VM as any other.
func (f *Forwarder) DeliverReply(now fabric.Instant, l *links.Link, vni fabric.VNI, frame []byte) {
	reply := packet.Packet{Kind: packet.KindUnicast, VNI: vni, Rack: l.Rack, Ingress: f.Config.RouterID, Frame: frame}
	if len(f.migrations.byKey) > 0 {
		if tenant := f.tenants.Find(vni); tenant != nil {
			_, reply.Sequence = tenant.GetLocation(packet.GetDestination(frame))
		}
		// It consumes only a frame from the destination's own rack.
		f.migrations.interceptMigratingFrame(now, &reply)
	}
	f.links.SendFrame(l, &packet.Packet{VNI: vni, CopyID: reply.CopyID, Frame: frame})
}

// RouteNack passes on that the frame of id has reached no VM, and belongs in target. excluded is packet.Packet.ExcludedRack.
// sender is the other switch that has said so, or zero.
func (f *Forwarder) RouteNack(now fabric.Instant, sender fabric.RouterID, id packet.CopyID, target, excluded fabric.RackID) {
	nack := packet.Packet{Kind: packet.KindNack, CopyID: id, Target: target, ExcludedRack: excluded}
	switch {
	case id.Switch != f.Config.RouterID:
		if r := f.paths.FindRemote(id.Switch); r != nil && !r.Endpoint.IsThirdParty() {
			nack.Sender = f.Config.RouterID
			f.SendPacket(node.DataChannel, r.Endpoint, &nack)
		}
	case id.Rack != fabric.NoRack && id.Rack == target:
		if l := f.links.Find(id.Rack); l != nil {
			nack.Rack = l.Rack
			f.SendPacket(node.DataChannel, l.Address, &nack)
		}
	default:
		retained := f.migrations.releaseCopy(id)
		if retained == nil {
			return
		}
		f.Counters.CopiesReleased++
		if retained.Visited[1], retained.ExcludedRack = sender, excluded; retained.Rack == target {
			// A newer record has redirected the frame, and the VM is returning. Another tunnel could lead to a switch that has had it.
			if f.migrations.tunnelAroundOriginal(now, retained) {
				return
			}
			retained.IsRedirected = true
		}
		f.migrations.forwardToTarget(now, retained, target, excluded)
	}
}
