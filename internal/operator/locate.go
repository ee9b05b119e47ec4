package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

const (
	// maxMatches bounds the tenant segments in which one search reports an address.
	maxMatches = 16
	// SampleSize is the number of switches that Locate asks unless it is told to ask all.
	SampleSize = 64
)

// Location is where the fabric has one address.
type Location struct {
	// AddressInfo is the highest version on any node that was asked.
	node.AddressInfo
	// Changes holds the recent changes, newest first.
	Changes []node.AddressChange `json:"changes"`
	// AskedCount counts the nodes that were asked, and HolderCount those that should hold the address.
	AskedCount  int `json:"asked"`
	HolderCount int `json:"holders"`
	// Disagreements holds the nodes that have another location, or did not answer.
	Disagreements []Answer[*node.AddressInfo] `json:"disagreements"`
}

// ParseAddress returns the filter of a MAC or IP address in vni, or in any tenant segment if vni is zero.
func ParseAddress(text string, vni fabric.VNI) (admin.AddressFilter, error) {
	filter := admin.AddressFilter{VNI: vni, Limit: maxMatches}
	if vni > fabric.MaxVNI {
		return filter, fmt.Errorf("invalid VNI %d: expected 1 to %d", vni, fabric.MaxVNI)
	}
	if filter.IP.UnmarshalText([]byte(text)) != nil {
		filter.MAC, _ = fabric.ParseMAC(text)
	}
	if filter.IP.Addr().IsUnspecified() && filter.MAC == 0 {
		return filter, fmt.Errorf("invalid address %q: expected a MAC or IP address, such as 02:00:00:00:00:01 or 10.0.0.1", text)
	}
	return filter, nil
}

func (f *Fabric) findRecords(ctx context.Context, source *Node, text string, vni fabric.VNI) ([]fabric.Address, error) {
	filter, err := ParseAddress(text, vni)
	if err != nil {
		return nil, err
	}
	records, err := AskNode(ctx, f, source, admin.ListAddresses.Bind(filter))
	if err == nil && len(records) == 0 {
		err = fmt.Errorf("address %q %w on %s", text, ErrNotFound, source.Name)
	}
	return records, err
}

// Locate finds the MAC or IP address in text, in vni or in any tenant segment if vni is zero. It
// compares the reflectors with the switches that import the tenant segment: all of them with
// isExhaustive, and otherwise SampleSize, starting with those of the present and the recent racks.
func (f *Fabric) Locate(ctx context.Context, text string, vni fabric.VNI, isExhaustive bool) ([]Location, error) {
	source, err := f.SelectSource(ctx)
	if err != nil {
		return nil, err
	}
	records, err := f.findRecords(ctx, source, text, vni)
	locations := make([]Location, len(records))
	for index := 0; err == nil && index < len(records); index++ {
		locations[index], err = f.locateRecord(ctx, source, records[index], isExhaustive)
	}
	return locations, err
}

func (f *Fabric) locateRecord(ctx context.Context, source *Node, record fabric.Address, isExhaustive bool) (location Location, err error) {
	location.Address = record
	if source.Role == admin.RoleReflector {
		if location.Changes, err = AskNode(ctx, f, source, admin.ListChanges.Bind(record.Key)); err != nil {
			return location, err
		}
	}
	summaries, err := AskNode(ctx, f, source, admin.ListTenantSegments.Bind(admin.TenantSegmentFilter{VNI: record.VNI}))
	if err != nil || len(summaries) == 0 {
		return location, err
	}
	// A rack that the address has left may no longer import the tenant segment.
	racks := []fabric.RackID{record.Location()}
	for _, change := range location.Changes {
		if slices.Contains(summaries[0].Racks, change.Rack) {
			racks = append(racks, change.Rack)
		}
	}
	switches, err := f.ListRackSwitches(ctx, source, append(racks, summaries[0].Racks...)...)
	if err != nil {
		return location, err
	}
	targets := f.ListNodes(admin.RoleReflector)
	if location.HolderCount = len(targets) + len(switches); !isExhaustive {
		switches = switches[:min(len(switches), SampleSize)]
	}
	answers, _ := AskNodes(ctx, f, append(switches, targets...), admin.GetAddress.Bind(record.Key))
	for _, answer := range answers {
		if info := answer.Result; info != nil && (info.Supersedes(&location.Address) || location.Members == nil && info.Address == location.Address) {
			location.AddressInfo = *info
		}
	}
	for _, answer := range answers {
		// Only a gateway knows the ESI of a third-party rack.
		if info := answer.Result; info != nil && info.Rack == location.Rack {
			location.ESI = cmp.Or(location.ESI, info.ESI)
		}
	}
	location.AskedCount = len(answers)
	location.Disagreements = slices.DeleteFunc(answers, func(answer Answer[*node.AddressInfo]) bool {
		if answer.Result == nil {
			return answer.Error == "" && location.IsWithdrawn()
		}
		return answer.Result.Location() == location.Location()
	})
	return location, nil
}

// FindAddress returns the one live record of the MAC or IP address in text.
func (f *Fabric) FindAddress(ctx context.Context, text string) (fabric.Address, error) {
	source, err := f.SelectSource(ctx)
	if err != nil {
		return fabric.Address{}, err
	}
	return f.findLiveRecord(ctx, source, text, 0)
}
