package rack

import (
	"maps"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
)

// VMStatus describes a hosted VM.
type VMStatus struct {
	config.VM
	Rack fabric.RackID
	// Sequence is zero for an unmanaged VM, and for a prepared one that will take the wall clock.
	// For a superseded VM it is the number of the other rack.
	Sequence fabric.Sequence
	// Revision is what a later process needs in Arrival.Revision, besides Sequence. It is opaque to the caller.
	Revision fabric.Timestamp
	// LocationEpochTimes is what a later process needs in Arrival.LocationEpochTimes.
	LocationEpochTimes LocationEpochTimes
	// GuestIPs holds the first and the latest IPv4 addresses that the guest of an unmanaged port has used in ARP.
	GuestIPs []fabric.IPv4
	// FurtherIPs holds the latest IPv4 address that each further MAC has used in ARP.
	FurtherIPs map[fabric.MAC]fabric.IPv4
	// ProbeTargets holds the IPv6 addresses of a port's MACs, their IPs on VLANs, and those that they have requested by DHCP.
	ProbeTargets []api.ProbeTarget
	// HasExpiredDeparture means that the pause of an active VM has timed out. The target may have claimed the address
	// all the same, so ActivateVM is still a cancellation.
	HasExpiredDeparture bool
	// HasSeenGuest means that the guest of an unmanaged port has arrived. Until then, frames for it also go to the fabric.
	HasSeenGuest bool
	// MACs is that of Arrival. VirtualMACs holds the MACs of VRRP that the port uses without listing them.
	MACs, VirtualMACs []fabric.MAC
	// Drops counts since the VM's arrival in this process.
	Drops api.PortDrops
	State api.VMState
	// Refusal is the cause of api.VMRefused.
	Refusal string
	// IsAnswered means that each switch that is up has answered QueryAdmission.
	IsAnswered bool
}

// GetVM returns the status of a hosted VM.
func (host *Host) GetVM(id fabric.RackID, key fabric.Key) (VMStatus, error) {
	rack, index, err := host.lookUpVM(id, key)
	if err != nil {
		return VMStatus{}, err
	}
	return host.describeVM(rack, &rack.vms.entries[index]), nil
}

// ListVMNames returns the hosted VMs that match filter, in no order, without the virtual MACs of their ports. It ignores a port name.
func (host *Host) ListVMNames(filter api.VMFilter) (names []api.VMName) {
	for rackIndex := range host.racks {
		rack := &host.racks[rackIndex]
		for index := range rack.vms.entries {
			entry := &rack.vms.entries[index]
			name := api.VMName{Rack: rack.id, VNI: entry.key.VNI, MAC: entry.key.MAC}
			if entry.state == slotHosted && filter.Matches(name) && (!entry.hasPort || rack.ports.byKey[entry.key].key == entry.key) {
				names = append(names, name)
			}
		}
	}
	return names
}

func (host *Host) describeVM(rack *rack, entry *vm) VMStatus {
	entry = rack.findOwnVM(entry.key)
	status := VMStatus{VM: config.VM{VNI: entry.key.VNI, MAC: entry.key.MAC, IP: entry.ip, IsManaged: entry.isManaged}, Rack: rack.id}
	status.HasExpiredDeparture, status.LocationEpochTimes = rack.migrations.hasDeparture(entry.key, migrationExpired), entry.getLocationEpochTimes()
	if status.Revision = host.getSavedRevision(entry); entry.isManaged {
		status.Sequence = entry.sequence
	}
	status.HasSeenGuest = entry.hasPort && !entry.isManaged && entry.hasSeenGuest()
	status.Refusal, status.IsAnswered = rack.describeRefusal(entry.key)
	switch {
	case entry.activity.isFailed():
		status.State = api.VMFailed
	case entry.activity == activityPrepared:
		status.State = api.VMInactive
	case entry.activity == activitySuperseded:
		status.State = api.VMSuperseded
	case status.Refusal != "":
		status.State = api.VMRefused
	case entry.acceptance == acceptanceCurrent && rack.bestPreference != preferenceDown:
		// Without a link, the address may time out or move unreported.
		status.State = api.VMDurable
	default:
		status.State = api.VMPending
	}
	if port := rack.ports.byKey[entry.key]; port != nil && port.key == entry.key {
		status.GuestIPs, status.FurtherIPs, status.MACs = slices.Clone(port.guestIPs), maps.Clone(port.furtherIPs), slices.Compact(slices.Sorted(slices.Values(port.listedMACs)))
		status.ProbeTargets = slices.Clone(port.probeTargets)
		status.VirtualMACs, status.Drops = rack.listVirtualMACs(port), maps.Clone(port.drops)
	}
	return status
}

// countUnservedVMs returns the numbers of VMs that a switch refuses, of those whose device has failed under them,
// and of pending announcements. A refused VM is announced until it is accepted, and counts only as refused.
func (rack *rack) countUnservedVMs() (refusedCount, failedCount, pendingCount int) {
	pendingCount = rack.vms.pendingCount
	for key := range rack.vms.admissions {
		if cause, _ := rack.describeRefusal(key); cause != "" {
			_, entry := rack.vms.findHosted(key)
			if refusedCount++; entry == nil || entry.isPending() {
				pendingCount--
			}
		}
	}
	for key, port := range rack.ports.byKey {
		if port.device != nil {
			continue
		}
		if rack.findOwnVM(key).activity != activityFailedInactive {
			failedCount++
		}
	}
	return refusedCount, failedCount, pendingCount
}
