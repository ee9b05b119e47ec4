package api

import "bilvane.example/evpn/api/fabric"

// MaxListedAddresses bounds AddressFilter.Limit.
const MaxListedAddresses = 100_000

// AddressFilter selects records. A zero field matches every record.
type AddressFilter struct {
	VNI  fabric.VNI    `json:"vni"`
	MAC  fabric.MAC    `json:"mac"`
	IP   fabric.IP     `json:"ip"`
	Rack fabric.RackID `json:"rack"`
	// Limit is the maximum number of records, from 1 to MaxListedAddresses.
	Limit int `json:"limit"`
}

// Validate checks Limit.
func (filter *AddressFilter) Validate() error {
	if filter.Limit < 1 || filter.Limit > MaxListedAddresses {
		return Errorf(CodeInvalid, "limit is %d: expected 1 to %d", filter.Limit, MaxListedAddresses)
	}
	return nil
}

// TenantSegmentFilter selects one tenant segment, or all of them if VNI is zero.
type TenantSegmentFilter struct {
	VNI fabric.VNI `json:"vni"`
}

// TenantSegment summarizes the records of one VNI.
type TenantSegment struct {
	VNI            fabric.VNI `json:"vni"`
	MACCount       int        `json:"macs"`
	IPCount        int        `json:"ips"`
	TombstoneCount int        `json:"tombstones"`
	RackCount      int        `json:"rack_count"`
	// Racks lists the racks with a live address, only if the filter names the VNI.
	Racks []fabric.RackID `json:"racks,omitempty"`
}

// ElectionFilter selects the tenant segments that Rack hosts, or only VNI if it is not zero.
type ElectionFilter struct {
	Rack fabric.RackID `json:"rack"`
	VNI  fabric.VNI    `json:"vni"`
}

// TraceRequest holds a datagram of package packet.
type TraceRequest struct {
	Datagram []byte `json:"datagram"`
}

// CaptureRequest reads the capture of one link. Equal values of ReaderID continue one capture.
type CaptureRequest struct {
	ReaderID uint64        `json:"reader_id"`
	Rack     fabric.RackID `json:"rack"`
	VNI      fabric.VNI    `json:"vni"`
	// ShouldEnd ends the capture of ReaderID instead, so that another can start at once.
	ShouldEnd bool `json:"end,omitempty"`
}

// FreezeRequest freezes a duplicate address of Racks at KeptRack, or clears it if KeptRack is zero.
type FreezeRequest struct {
	fabric.Key
	Racks    []fabric.RackID `json:"racks"`
	KeptRack fabric.RackID   `json:"kept_rack"`
}

// The operations behind the operator's commands. docs/api.md describes them.
const (
	ListAddresses      Operation[AddressFilter, []fabric.Address]      = "/v1/addresses"
	ListBindings       Operation[AddressFilter, []fabric.Binding]      = "/v1/bindings"
	ListTenantSegments Operation[TenantSegmentFilter, []TenantSegment] = "/v1/tenant-segments"
	ListChanges        Operation[fabric.Key, []AddressChange]          = "/v1/changes"
	ListElections      Operation[ElectionFilter, []Election]           = "/v1/elections"
	ListBFDSessions    Operation[Empty, []BFDSessionInfo]              = "/v1/bfd"
	ListDuplicates     Operation[Empty, []Duplicate]                   = "/v1/duplicates"
	ListDepartures     Operation[Empty, []Departure]                   = "/v1/departures"
	FreezeAddress      Operation[FreezeRequest, Empty]                 = "/v1/freeze"
	TracePacket        Operation[TraceRequest, TraceStep]              = "/v1/trace"
	SelectIngress      Operation[TraceRequest, fabric.RouterID]        = "/v1/ingress"
	ReadCapture        Operation[CaptureRequest, Capture]              = "/v1/capture"
	LoadConfig         Operation[ConfigRequest, ConfigResult]          = "/v1/config"
)
