package rack

import (
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/link/bfd"
)

// Counters counts events since the host started.
type Counters struct {
	FramesSent        uint64 `json:"frames_sent"`
	FramesReceived    uint64 `json:"frames_received"`
	AnnouncementsSent uint64 `json:"announcements_sent"`
	// Steered counts the frames that avoided a silent or lossy link.
	Steered uint64 `json:"steered"`
	// Rejections counts the acks that rejected the version of a managed VM.
	Rejections     uint64 `json:"rejections"`
	ProbesAnswered uint64 `json:"probes_answered"`
	LinkFailures   uint64 `json:"link_failures"`
	// Malformed, UnknownSource and NoCarrier count dropped input, and NoLink dropped output.
	Malformed     uint64 `json:"dropped_malformed"`
	UnknownSource uint64 `json:"dropped_unknown_source"`
	NoCarrier     uint64 `json:"dropped_no_carrier"`
	NoLink        uint64 `json:"dropped_no_link"`
	// PortFrameSize and PortSource count frames from a port with an invalid size or another VM's source
	// address, and PortWrite those that a port did not take.
	PortFrameSize uint64 `json:"dropped_port_frame_size"`
	PortSource    uint64 `json:"dropped_port_source"`
	// PortPolicy counts the frames that a port has dropped for any other portpolicy.Reason.
	PortPolicy uint64 `json:"dropped_port_policy"`
	// PortInactive counts the frames from a port that is not active.
	PortInactive uint64 `json:"dropped_port_inactive"`
	PortWrite    uint64 `json:"dropped_port_write"`
	// WrongNetwork counts the frames that a switch has routed by an outdated subnet.
	WrongNetwork uint64 `json:"dropped_wrong_network"`
	// BeforeAttach counts the unicasts that were sent before the attach of their destination.
	BeforeAttach uint64 `json:"dropped_before_attach"`
	// DHCPAnswered counts the answers to DHCP requests and router solicitations.
	DHCPAnswered uint64 `json:"dhcp_answered"`
	// FanOutQueue counts the multicast frames that exceeded their tenant segment's share of the queue for the ports.
	FanOutQueue uint64 `json:"dropped_fan_out_queue"`
	// FramesQueued counts the frames that have waited for the activation of a VM, and MigrationQueue those that were too many, too old or never taken.
	FramesQueued   uint64 `json:"frames_queued"`
	MigrationQueue uint64 `json:"dropped_migration_queue"`
}

// Status summarizes a host.
type Status struct {
	// IsServing means that each rack has a link that is up or standby.
	IsServing bool `json:"is_serving"`
	// IsSettled means that Reasons is empty. admin.Status carries them in the API.
	IsSettled bool        `json:"is_settled"`
	Reasons   api.Reasons `json:"-"`
	// IsHeld means that HoldAnnouncements is in effect.
	IsHeld           bool `json:"is_held"`
	RackCount        int  `json:"rack_count"`
	LinkCount        int  `json:"link_count"`
	UpLinkCount      int  `json:"up_link_count"`
	StandbyLinkCount int  `json:"standby_link_count"`
	VMCount          int  `json:"vm_count"`
	// UnacceptedCount is the number of managed VMs and deletions that await an ack.
	UnacceptedCount int `json:"unaccepted_count"`
	// PendingCount is UnacceptedCount plus the number of unmanaged VMs that await one or have rounds left.
	PendingCount int      `json:"pending_count"`
	Counters     Counters `json:"counters"`
}

// GetStatus returns the state of the host as of the last input or Advance.
func (host *Host) GetStatus(fabric.Instant) Status {
	status := Status{IsServing: true, IsHeld: host.announcer.isHeld, RackCount: len(host.racks), Counters: host.counters}
	for index := range host.racks {
		rack := &host.racks[index]
		status.IsServing = status.IsServing && rack.bestPreference != preferenceDown
		status.LinkCount += len(rack.links)
		status.VMCount += rack.vms.hostedCount
		status.UnacceptedCount += rack.vms.unacceptedCount
		status.PendingCount += rack.vms.pendingCount
		for linkIndex := range rack.links {
			switch rack.links[linkIndex].getState() {
			case fabric.LinkUp:
				status.UpLinkCount++
			case fabric.LinkStandby:
				status.StandbyLinkCount++
			case fabric.LinkDown:
			}
		}
	}
	status.Reasons = host.listReasons()
	status.IsSettled = len(status.Reasons) == 0
	return status
}

// listReasons returns why the host is not settled.
func (host *Host) listReasons() api.Reasons {
	var unattached, links, pending api.Reasons
	for index := range host.racks {
		rack := &host.racks[index]
		unattached.AddIf(rack.bestPreference == preferenceDown, api.Reason{Kind: api.ReasonRackUnattached, Rack: rack.id})
		for linkIndex := range rack.links {
			link := &rack.links[linkIndex]
			links.AddIf(link.getState() == fabric.LinkDown, api.Reason{Kind: api.ReasonLinkDown, Rack: rack.id, Peer: link.peer.RouterID})
			links.AddIf(link.getState() == fabric.LinkStandby, api.Reason{Kind: api.ReasonLinkStandby, Rack: rack.id, Peer: link.peer.RouterID})
		}
		refusedCount, failedCount, pendingCount := rack.countUnservedVMs()
		pending.AddIf(refusedCount > 0, api.Reason{Kind: api.ReasonVMsRefused, Rack: rack.id, Count: refusedCount})
		pending.AddIf(failedCount > 0, api.Reason{Kind: api.ReasonDevicesFailed, Rack: rack.id, Count: failedCount})
		duplicateCount := rack.vms.countDuplicates()
		pending.AddIf(duplicateCount > 0, api.Reason{Kind: api.ReasonVMsDuplicate, Rack: rack.id, Count: duplicateCount})
		// Without an active link the announcements wait for a repair, which the link's reason names.
		pendingCount -= duplicateCount
		pending.AddIf(pendingCount > 0 && rack.bestPreference == preferenceActive, api.Reason{Kind: api.ReasonAnnouncementsPending, Rack: rack.id, Count: pendingCount})
	}
	return slices.Concat(unattached, links, pending)
}

// LinkStatus describes one link as its rack sees it.
type LinkStatus struct {
	Rack       fabric.RackID    `json:"rack"`
	Switch     fabric.RouterID  `json:"switch"`
	State      fabric.LinkState `json:"state"`
	HasCarrier bool             `json:"has_carrier"`
	// RemoteBFDState is bfd.AdminDown while the switch keeps the link out of use.
	RemoteBFDState bfd.State `json:"remote_bfd_state"`
	// LacksReflector is that of api.Link.
	LacksReflector bool `json:"lacks_reflector,omitempty"`
}

// GetLinks returns every link, in the order of the configuration.
func (host *Host) GetLinks() []LinkStatus {
	var links []LinkStatus
	for index := range host.racks {
		rack := &host.racks[index]
		for linkIndex := range rack.links {
			link := &rack.links[linkIndex]
			links = append(links, LinkStatus{
				Rack: rack.id, Switch: link.peer.RouterID, State: link.getState(),
				HasCarrier: link.hasCarrier, RemoteBFDState: link.session.GetRemoteState(),
				LacksReflector: slices.Contains([]preference{preferenceWithoutReflector, preferenceMinorityWithoutReflector, preferenceIsolatedWithoutReflector}, link.getPreference()),
			})
		}
	}
	return links
}

// SelectSwitch returns the switch to which the LAG of rack id sends frame, or zero if no link is up.
func (host *Host) SelectSwitch(now fabric.Instant, id fabric.RackID, frame []byte) fabric.RouterID {
	if rack := host.racksByID[id]; rack != nil {
		if link, _ := rack.selectLink(now, frame); link != nil {
			return link.peer.RouterID
		}
	}
	return 0
}
