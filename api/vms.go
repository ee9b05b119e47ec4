package api

import (
	"cmp"
	"net/netip"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// VM is a virtual machine in a rack.
type VM struct {
	Rack fabric.RackID `json:"rack"`
	VNI  fabric.VNI    `json:"vni"`
	// PortName is optional.
	PortName PortName `json:"name,omitempty"`
	// MAC defaults to the address of the TAP device.
	MAC fabric.MAC  `json:"mac,omitempty"`
	IP  fabric.IPv4 `json:"ip,omitempty"`
	// MACs holds the further source addresses that the VM may use. A response adds the virtual MACs of VRRP that its guest has used.
	MACs []fabric.MAC `json:"macs,omitempty"`
	// ReservedMACs holds the virtual MACs in MACs that the other ports of the rack may use only if they reserve them too.
	// The default is all of them, or none with IsMigration or IsInactive. A VM with declared IPs reserves all.
	ReservedMACs []fabric.MAC `json:"reserved_macs,omitempty"`
	Policy
	// ProbeTargets is the response of ListProbeTargets in the VM's previous rack. No VM in a response has it.
	ProbeTargets []ProbeTarget `json:"probe_targets,omitempty"`
	// TAP is an existing TAP device whose interface is the VM. Interface is instead the host's end of a VM's link,
	// such as a TAP device that QEMU has open. Either is in the network namespace whose file is Namespace.
	TAP       string `json:"tap,omitempty"`
	Interface string `json:"interface,omitempty"`
	Namespace string `json:"netns,omitempty"`
	IsManaged bool   `json:"managed,omitempty"`
	// Sequence orders the locations of a managed VM. It is a string, because many JSON parsers round
	// integers above 2^53. Zero takes the wall clock.
	Sequence fabric.Sequence `json:"sequence,string,omitempty"`
	// IsMigration distinguishes a live migration from a boot.
	IsMigration bool `json:"migration,omitempty"`
	// IsInactive leaves the address where it is until ActivateVM or the guest's first RARP.
	IsInactive bool `json:"inactive,omitempty"`
	// IsIncoming marks an inactive port on which only the arriving guest can send. It takes the settings of the port that has its
	// address instead of the request's, and any frame activates it.
	IsIncoming bool `json:"incoming,omitempty"`
	// EndsWithDevice makes the rack process detach the VM once its device is gone, instead of keeping it as failed.
	EndsWithDevice bool `json:"ends_with_device,omitempty"`
}

// GetName returns what identifies vm.
func (vm *VM) GetName() VMName { return VMName{Rack: vm.Rack, VNI: vm.VNI, MAC: vm.MAC} }

// GetRack returns the rack that a request with vm concerns.
func (vm VM) GetRack() fabric.RackID { return vm.Rack }

// SplitMACs separates the MACs that an operator has listed from the virtual MACs that the guest has only used (journal/port-policy.md).
func (vm *VM) SplitMACs() (listed, learned []fabric.MAC) {
	for _, mac := range vm.MACs {
		if fabric.IsVRRPMAC(mac) && !slices.Contains(vm.ReservedMACs, mac) {
			learned = append(learned, mac)
		} else {
			listed = append(listed, mac)
		}
	}
	return listed, learned
}

// SetMACs is the inverse of SplitMACs.
func (vm *VM) SetMACs(listed, learned []fabric.MAC) {
	vm.MACs, vm.ReservedMACs = slices.Concat(listed, learned), SelectVirtualMACs(listed)
}

// SelectVirtualMACs returns the virtual MACs of VRRP in macs, or nil.
func SelectVirtualMACs(macs []fabric.MAC) []fabric.MAC {
	return append([]fabric.MAC(nil), slices.DeleteFunc(slices.Clone(macs), func(mac fabric.MAC) bool { return !fabric.IsVRRPMAC(mac) })...)
}

// placeholderIP is the broadcast address, which no VM has.
const placeholderIP fabric.IPv4 = 0xffff_ffff

// IsPlaceholder reports whether vm is the inactive port with which a VM file of 0.2 records that a configured VM has left.
func (vm *VM) IsPlaceholder() bool { return vm.IsInactive && vm.IP == placeholderIP }

// VMName identifies a VM in a rack.
type VMName struct {
	Rack fabric.RackID `json:"rack"`
	VNI  fabric.VNI    `json:"vni"`
	MAC  fabric.MAC    `json:"mac"`
}

// GetKey returns the address of the VM.
func (name VMName) GetKey() fabric.Key { return fabric.Key{VNI: name.VNI, MAC: name.MAC} }

// GetRack returns the rack that a request with name concerns.
func (name VMName) GetRack() fabric.RackID { return name.Rack }

// GetFilter returns the filter that selects the VM.
func (name VMName) GetFilter() VMFilter {
	return VMFilter{Rack: name.Rack, VNI: name.VNI, MAC: name.MAC}
}

// VMStatus is a hosted VM with its current sequence number and MACs.
type VMStatus struct {
	VM
	State VMState `json:"state"`
	// Cause explains VMRefused and VMFailed.
	Cause string `json:"cause,omitempty"`
	// TargetRack is the destination of a prepared migration to another rack.
	TargetRack fabric.RackID `json:"to_rack,omitempty"`
	// NextDevice is the destination of a prepared migration within the rack.
	NextDevice *Device `json:"next_device,omitempty"`
	// IsDown means that the VM's interface is down or has no carrier, whatever the state of its address. Only ListVMs and ListPorts set it.
	IsDown bool `json:"down,omitempty"`
	// Port is absent for a VM without a device. Only ListPorts sets it.
	Port *PortStatus `json:"port,omitempty"`
	// Drops counts the frames of the guest that its port has dropped since the attach, or since the start of the process.
	Drops PortDrops `json:"drops,omitempty"`
}

// VMFilter selects VMs. A zero field selects all.
type VMFilter struct {
	Rack     fabric.RackID `json:"rack,omitempty"`
	VNI      fabric.VNI    `json:"vni,omitempty"`
	MAC      fabric.MAC    `json:"mac,omitempty"`
	PortName PortName      `json:"name,omitempty"`
}

// Matches reports whether name has the rack, the VNI and the MAC of filter.
func (filter VMFilter) Matches(name VMName) bool {
	return name == VMName{Rack: cmp.Or(filter.Rack, name.Rack), VNI: cmp.Or(filter.VNI, name.VNI), MAC: cmp.Or(filter.MAC, name.MAC)}
}

// WaitRequest waits until the address of a VM is durable, or it is refused or has failed.
type WaitRequest struct {
	VMName
	// TimeoutSeconds defaults to DefaultWaitSeconds.
	TimeoutSeconds float64 `json:"timeout_s,omitempty"`
}

// The default and the maximum of WaitRequest.TimeoutSeconds.
const DefaultWaitSeconds, MaxWaitSeconds = 10, 3600

// DetachRequest ends the hosting of a VM.
type DetachRequest struct {
	VMName
	// PortName selects the VM of Rack instead of VNI and MAC. With those, all must match.
	PortName PortName `json:"name,omitempty"`
	// IsMissingOK makes the detach of a VM that the rack does not host succeed, with the request's keys as the response.
	IsMissingOK bool `json:"missing_ok,omitempty"`
	// IsMigration keeps the address from being withdrawn, and makes the response the AttachVM request
	// for the destination, but for its rack.
	IsMigration bool `json:"migration,omitempty"`
	// ShouldReturnToHost leaves VM.Interface up and without its redirection, so that the host's own stack gets its frames.
	ShouldReturnToHost bool `json:"return_to_host,omitempty"`
}

// UpdateRequest changes what the port of a VM may send. A nil field leaves that setting of the VM as it is.
type UpdateRequest struct {
	VMName
	IPs                        *[]fabric.IP    `json:"ips,omitempty"`
	Prefixes                   *[]netip.Prefix `json:"prefixes,omitempty"`
	MACs                       *[]fabric.MAC   `json:"macs,omitempty"`
	AllowsDHCPServer           *bool           `json:"allow_dhcp_server,omitempty"`
	AllowsRouterAdvertisements *bool           `json:"allow_router_advertisements,omitempty"`
	EgressRate                 *BitRate        `json:"egress_bits_per_second,omitempty"`
	// UpdatedRacks holds the other racks in which the caller has made this change. It must have the target of a prepared migration.
	UpdatedRacks []fabric.RackID `json:"updated_racks,omitempty"`
}

// DepartureRequest tells a VM's rack of the destination of its migration.
type DepartureRequest struct {
	VMName
	TargetRack fabric.RackID `json:"to_rack"`
	// ShouldCloseDevice makes BeginMigration close the VM's device instead of handing it over open.
	ShouldCloseDevice bool `json:"close_device,omitempty"`
	// AllowsSuperseded lets BeginMigration move a superseded port with a device, whose MAC a port of TargetRack lists, as in a bond.
	AllowsSuperseded bool `json:"allow_superseded,omitempty"`
	// IsRefused tells AbortMigration that the destination has refused the VM, or has not received it.
	IsRefused bool `json:"refused,omitempty"`
}

// The operations of a rack process outside a lab.
const (
	AttachVM         Operation[VM, VM]                  = "/v1/vm/attach"
	UpdateVM         Operation[UpdateRequest, VM]       = "/v1/vm/update"
	ActivateVM       Operation[VMName, VM]              = "/v1/vm/activate"
	PrepareDeparture Operation[DepartureRequest, VM]    = "/v1/vm/prepare"
	PauseVM          Operation[VMName, VM]              = "/v1/vm/pause"
	BeginMigration   Operation[DepartureRequest, VM]    = "/v1/vm/migration/begin"
	CommitMigration  Operation[DepartureRequest, Empty] = "/v1/vm/migration/commit"
	AbortMigration   Operation[DepartureRequest, VM]    = "/v1/vm/migration/abort"
	DetachVM         Operation[DetachRequest, VM]       = "/v1/vm/detach"
	ListVMs          Operation[VMFilter, []VMStatus]    = "/v1/vm/list"
	WaitForVM        Operation[WaitRequest, VMStatus]   = "/v1/vm/wait"
)

// ListOpenMigrations returns the VMs that are between BeginMigration and its end, which ListVMs omits.
const ListOpenMigrations Operation[VMFilter, []DepartureRequest] = "/v1/vm/migration/list"

// ListProbeTargets returns the IPs of a guest that no switch may know, also between BeginMigration and its end.
const ListProbeTargets Operation[VMName, []ProbeTarget] = "/v1/vm/migration/targets"

// VMState is the state of a VM in its rack.
type VMState string

// The values of VMState. docs/hosts.md describes each.
const (
	VMPending    VMState = "pending"
	VMDurable    VMState = "durable"
	VMInactive   VMState = "inactive"
	VMSuperseded VMState = "superseded"
	VMRefused    VMState = "refused"
	VMFailed     VMState = "failed"
)

// IsActive reports whether a VM in state sends, receives and is announced.
func (state VMState) IsActive() bool {
	return state == VMPending || state == VMDurable || state == VMRefused
}

// VLANTags holds the outer and the inner tag of a frame, each as its TPID above its VLAN ID. An absent tag is zero.
type VLANTags [2]uint32

// ProbeTarget is an IP at which a MAC may answer a probe that has Tags.
type ProbeTarget struct {
	MAC  fabric.MAC `json:"mac"`
	IP   fabric.IP  `json:"ip"`
	Tags VLANTags   `json:"vlan_tags,omitzero"`
}

// IsTagged reports whether target is on a VLAN.
func (target ProbeTarget) IsTagged() bool { return target.Tags != VLANTags{} }
