package api

import "bilvane.example/evpn/api/fabric"

// Traffic counts Ethernet frames and their bytes, without the encapsulation. Sent is from the guests towards the fabric.
type Traffic struct {
	FramesSent     uint64 `json:"frames_sent"`
	BytesSent      uint64 `json:"bytes_sent"`
	FramesReceived uint64 `json:"frames_received"`
	BytesReceived  uint64 `json:"bytes_received"`
}

// CountSent adds a frame of size bytes.
func (traffic *Traffic) CountSent(size int) {
	traffic.FramesSent++
	traffic.BytesSent += uint64(size)
}

// CountReceived adds a frame of size bytes.
func (traffic *Traffic) CountReceived(size int) {
	traffic.FramesReceived++
	traffic.BytesReceived += uint64(size)
}

// Carrier is the state of the device of a port.
type Carrier string

const (
	// CarrierUp is a device that passes frames.
	CarrierUp Carrier = "up"
	// CarrierAbsent is an interface that no hypervisor has open, or a veth whose other end is down.
	CarrierAbsent Carrier = "no_carrier"
	// CarrierHostDown means that the host has set VM.Interface down.
	CarrierHostDown Carrier = "host_interface_down"
	// CarrierGuestDown means that the guest has set VM.TAP down.
	CarrierGuestDown Carrier = "guest_link_down"
)

// PortStatus describes the port of a VM with a device. It counts since the attach, or since the start of the process.
type PortStatus struct {
	// Carrier is empty for a failed VM.
	Carrier Carrier `json:"carrier,omitempty"`
	// Traffic has the frames that the port's policy has permitted, and those that its device has taken.
	Traffic
	// FramesUndelivered counts the frames that the device has not taken.
	FramesUndelivered uint64 `json:"frames_undelivered"`
	// LastFrameSeconds is the time since the guest's last permitted frame. It is absent before the first.
	LastFrameSeconds *float64 `json:"last_frame_s,omitempty"`
	// ForeignMAC is the last source address for which the port has dropped a frame, if no permitted frame has followed.
	ForeignMAC fabric.MAC `json:"foreign_mac,omitempty"`
}

// GuestProbeRequest names the guest for ProbeGuest.
type GuestProbeRequest struct {
	VMName
	// IP is the address that the guest must answer for. Without it, each known IP is probed, and any frame is an answer.
	IP fabric.IP `json:"ip,omitzero"`
}

// GuestProbeResult answers ProbeGuest.
type GuestProbeResult struct {
	// IsProbed is false if the VM has no device or is not active, or no IP of it is known.
	IsProbed bool `json:"probed"`
	// IsAnswered means that the guest has sent a permitted frame since, from the IP of the request if that has one.
	IsAnswered bool `json:"answered"`
	// ForeignMAC is that of PortStatus.
	ForeignMAC fabric.MAC `json:"foreign_mac,omitempty"`
}

// SizeProbeRequest names the link to Rack, or else the tunnel to Switch.
type SizeProbeRequest struct {
	Rack   fabric.RackID   `json:"rack,omitempty"`
	Switch fabric.RouterID `json:"switch,omitempty"`
	// Size is that of a guest's IP packet.
	Size int `json:"size"`
}

// SizeProbeResult answers ProbeSize.
type SizeProbeResult struct {
	// UnderlaySize is that of the IP packets that were sent, which carry a guest's with the largest header.
	UnderlaySize int `json:"underlay_size"`
	// IsReachable means that a small datagram has returned, and IsPassed that one of UnderlaySize has.
	IsReachable bool `json:"reachable"`
	IsPassed    bool `json:"passed"`
}

// TrafficRequest selects the parts of a TrafficReport.
type TrafficRequest struct {
	HasTenantSegments bool `json:"tenant_segments,omitempty"`
}

// TrafficReport has the counters of each rack of a process.
type TrafficReport []RackTraffic

// RackTraffic counts since the start of the process.
type RackTraffic struct {
	Rack    fabric.RackID `json:"rack"`
	VMCount int           `json:"vms"`
	Links   []LinkTraffic `json:"links"`
	// TenantSegments has those with a port, or with one in the last 10 minutes.
	TenantSegments []TenantTraffic `json:"tenant_segments,omitempty"`
}

// LinkTraffic is that of the link to Switch.
type LinkTraffic struct {
	Switch fabric.RouterID `json:"switch"`
	// State is up, standby or down.
	State string `json:"state"`
	Traffic
}

// TenantTraffic sums the ports of one tenant segment in a rack, detached ones included.
type TenantTraffic struct {
	VNI fabric.VNI `json:"vni"`
	Traffic
}

const (
	// ListPorts is ListVMs with VMStatus.Port, which changes with each frame.
	ListPorts Operation[VMFilter, []VMStatus] = "/v1/vm/ports"
	// ProbeGuest sends ARP or a neighbor solicitation to the guest alone, and waits up to 400 ms for its answer.
	ProbeGuest Operation[GuestProbeRequest, GuestProbeResult] = "/v1/vm/probe"
	// ProbeSize makes a switch exchange datagrams of one size with a rack or another switch, for up to 500 ms.
	ProbeSize Operation[SizeProbeRequest, SizeProbeResult] = "/v1/probe-size"
	// GetTraffic returns the counters of a rack process.
	GetTraffic Operation[TrafficRequest, TrafficReport] = "/v1/traffic"
)
