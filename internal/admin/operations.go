package admin

import (
	"context"
	"fmt"
	"net/http"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/fabric"
	"bilvane.example/evpn/internal/core/node"
)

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
		return fmt.Errorf("limit is %d: expected 1 to %d", filter.Limit, MaxListedAddresses)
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

// ConfigRequest makes a node compare the file at the absolute Path with its running configuration.
type ConfigRequest struct {
	Path string `json:"path"`
	// ShouldApply also applies the file, unless a change needs a restart.
	ShouldApply bool `json:"apply"`
}

// ConfigResult answers a ConfigRequest or an InstallRequest.
type ConfigResult struct {
	Changes   []config.Change `json:"changes"`
	IsApplied bool            `json:"applied"`
	// IsFileDifferent compares the content of an InstallRequest with the file that the node starts with.
	IsFileDifferent bool `json:"file_differs,omitempty"`
	// FileLimitChanges lead from the limits of that file to those of the content. It is nil for a rack process or an invalid
	// file, and empty if the limits are equal.
	FileLimitChanges []config.Change `json:"file_limit_changes,omitzero"`
	// TemporaryLimits lead from the running limits to those of the content, if applying the content keeps the running ones.
	TemporaryLimits []config.Change `json:"temporary_limits,omitempty"`
	// Refusal is the reason why a request with ShouldApply changed nothing.
	Refusal string `json:"refusal,omitempty"`
}

// The operations behind the operator's commands. docs/api.md describes them.
const (
	ListAddresses      Operation[AddressFilter, []fabric.Address]      = "/v1/addresses"
	ListBindings       Operation[AddressFilter, []fabric.Binding]      = "/v1/bindings"
	ListTenantSegments Operation[TenantSegmentFilter, []TenantSegment] = "/v1/tenant-segments"
	ListChanges        Operation[fabric.Key, []node.AddressChange]     = "/v1/changes"
	ListElections      Operation[ElectionFilter, []node.Election]      = "/v1/elections"
	ListBFDSessions    Operation[Empty, []node.BFDSessionInfo]         = "/v1/bfd"
	ListDuplicates     Operation[Empty, []node.Duplicate]              = "/v1/duplicates"
	ListDepartures     Operation[Empty, []node.Departure]              = "/v1/departures"
	FreezeAddress      Operation[FreezeRequest, Empty]                 = "/v1/freeze"
	TracePacket        Operation[TraceRequest, node.TraceStep]         = "/v1/trace"
	SelectIngress      Operation[TraceRequest, fabric.RouterID]        = "/v1/ingress"
	ReadCapture        Operation[CaptureRequest, node.Capture]         = "/v1/capture"
	LoadConfig         Operation[ConfigRequest, ConfigResult]          = "/v1/config"
)

// Bind returns a function that calls operation with request on any node.
func (operation Operation[Request, Response]) Bind(request Request) func(*Client, context.Context) (Response, error) {
	return func(client *Client, ctx context.Context) (Response, error) {
		return operation.Call(ctx, client, request)
	}
}

// HandleHealth serves GET path with status 200 while check returns nil, and 503 otherwise.
func (server *Server) HandleHealth(path string, check func() error) {
	server.mux.HandleFunc("GET "+path, func(writer http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
}
