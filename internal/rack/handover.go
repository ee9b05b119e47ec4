package rack

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/link/bfd"
)

// A planned restart keeps the links up: the switches wait, and the next program continues their BFD sessions.
// It restores and announces the VMs as after any other restart (journal/rack-handover.md).

// handoverTimeout is how much longer the switches wait for a rack process that has begun a handover.
const handoverTimeout = 5 * time.Second

// Handover is the state of the links of a Host. Its instants are valid until the machine reboots.
type Handover struct {
	ExportedAt fabric.Instant `json:"exported_at"`
	Racks      []RackHandover `json:"racks"`
}

// RackHandover has the links of one rack that were up, and its queued frames.
type RackHandover struct {
	ID         fabric.RackID    `json:"id"`
	FabricTime fabric.Timestamp `json:"fabric_time"`
	Links      []LinkHandover   `json:"links"`
	Ports      []portHandover   `json:"ports,omitempty"`
	// FloodLeaseHolder may renew its lease at once. Any other switch waits as after a crash.
	FloodLeaseHolder fabric.RouterID `json:"flood_lease_holder,omitempty"`
}

// portHandover has the frames that wait in the process: those from a port above its egress rate, and those for a guest that has yet to arrive.
type portHandover struct {
	Key      fabric.Key     `json:"key"`
	Egress   []queuedEgress `json:"egress,omitempty"`
	Awaiting []queuedFrame  `json:"awaiting,omitempty"`
	// MigratedAt and AttachedAt are those of attachedPort, if a frame from before the former can still be dated.
	MigratedAt fabric.Instant `json:"migrated_at,omitempty"`
	AttachedAt fabric.Instant `json:"attached_at,omitempty"`
}

// LinkHandover has the BFD session and the token of one link.
type LinkHandover struct {
	Peer       config.Peer      `json:"peer"`
	Number     int              `json:"number"`
	Session    bfd.Handover     `json:"session"`
	TokenEpoch uint32           `json:"token_epoch"`
	TokenTime  fabric.Timestamp `json:"token_time"`
}

// BeginHandover asks the switches to wait for handoverTimeout, in this and in every later BFD packet.
func (host *Host) BeginHandover(now fabric.Instant) {
	host.lag.requestedGrace = handoverTimeout
	for index := range host.racks {
		links := host.racks[index].links
		for linkIndex := range links {
			links[linkIndex].session.RequestFinal()
		}
	}
	host.lag.linksDueAt = now
}

// ExportHandover follows the last input of a Host.
func (host *Host) ExportHandover(now fabric.Instant) Handover {
	handover := Handover{ExportedAt: now}
	for index := range host.racks {
		rack := &host.racks[index]
		exported := RackHandover{ID: rack.id, FabricTime: rack.holdover.Read(now), Ports: rack.exportQueuedFrames(now), FloodLeaseHolder: rack.floodLease.holder}
		for linkIndex := range rack.links {
			if link := &rack.links[linkIndex]; link.session.IsUp() {
				exported.Links = append(exported.Links, LinkHandover{link.peer, link.number, link.session.GetHandover(), link.token.epoch, link.token.clock.Read(now)})
			}
		}
		handover.Racks = append(handover.Racks, exported)
	}
	return handover
}

// ResumeHandover follows the restoration of the VMs, and precedes any input. A link whose configuration has changed starts down.
func (host *Host) ResumeHandover(now fabric.Instant, handover Handover) {
	if now.Sub(handover.ExportedAt) >= handoverTimeout {
		return
	}
	for _, exported := range handover.Racks {
		rack := host.racksByID[exported.ID]
		if rack == nil {
			continue
		}
		rack.holdover.Add(handover.ExportedAt, exported.FabricTime)
		rack.floodLease.holder = exported.FloodLeaseHolder
		host.bridge.resumeQueuedFrames(rack, exported.Ports)
		for _, saved := range exported.Links {
			index := slices.IndexFunc(rack.links, func(candidate link) bool { return candidate.peer == saved.Peer })
			if index < 0 {
				continue
			}
			link := &rack.links[index]
			host.restoreLinkNumber(rack, link, saved.Number)
			link.token.epoch = saved.TokenEpoch
			link.token.clock.Add(handover.ExportedAt, saved.TokenTime)
			link.heardAt, link.hasRestarted, link.peerDiscriminator = now, true, saved.Session.RemoteDiscriminator
			host.lag.applyTransition(now, rack, link, link.session.Resume(now, saved.Session))
		}
	}
}

// restoreLinkNumber exchanges numbers with the link that has number. A start numbers the links in the order of its file, but a reload keeps their numbers.
func (host *Host) restoreLinkNumber(rack *rack, target *link, number int) {
	if target.number == number {
		return
	}
	if index := slices.IndexFunc(rack.links, func(candidate link) bool { return candidate.number == number }); index >= 0 {
		host.setLinkNumber(rack, &rack.links[index], target.number)
	}
	host.setLinkNumber(rack, target, number)
}

func (rack *rack) exportQueuedFrames(now fabric.Instant) (ports []portHandover) {
	for key, port := range rack.ports.byKey {
		exported := portHandover{Key: key, Egress: port.egress.frames}
		if arrival := rack.migrations.arrivals[key]; arrival != nil {
			exported.Awaiting = arrival.queue
		}
		if now.Sub(port.migratedAt) < time.Minute {
			exported.MigratedAt, exported.AttachedAt = port.migratedAt, port.attachedAt
		}
		if key == port.key && (len(exported.Egress)+len(exported.Awaiting) > 0 || exported.MigratedAt != 0) {
			ports = append(ports, exported)
		}
	}
	return ports
}

// resumeQueuedFrames sends nothing, because the links may not have their keys yet.
func (bridge *bridge) resumeQueuedFrames(rack *rack, ports []portHandover) {
	// The earlier process has exported each recent arrival, so the broadcasts that have waited for this one are no duplicates.
	for _, port := range rack.ports.byKey {
		port.migratedAt, port.attachedAt = 0, 0
	}
	for _, exported := range ports {
		port := rack.ports.byKey[exported.Key]
		if port == nil {
			continue
		}
		port.migratedAt, port.attachedAt = exported.MigratedAt, exported.AttachedAt
		for _, queued := range exported.Egress {
			bridge.shaper.enqueueFrame(rack.id, port, queued)
		}
		if arrival := rack.migrations.arrivals[exported.Key]; arrival != nil {
			arrival.queue = exported.Awaiting
		}
	}
}
