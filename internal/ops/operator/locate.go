package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

const (
	// maxMatches bounds the tenant segments in which one search reports an address.
	maxMatches = 16
	// SampleSize is the number of switches that Locate asks unless it is told to ask all.
	SampleSize = 64
)

// ErrIncomplete is in the error of a search that returns only some of its matches.
var ErrIncomplete = errors.New("the list is incomplete")

// Location is where the fabric has one address.
type Location struct {
	// AddressInfo is the highest version on any node that was asked.
	api.AddressInfo
	// Membership is nil unless the tenant segment is a subnet. Prefixes are those behind the VM.
	Membership *Membership    `json:"network,omitempty"`
	Prefixes   []netip.Prefix `json:"prefixes,omitempty"`
	// Changes holds the recent changes, newest first.
	Changes []api.AddressChange `json:"changes"`
	// AskedCount counts the nodes that were asked, and HolderCount those that should hold the address.
	AskedCount  int `json:"asked"`
	HolderCount int `json:"holders"`
	// Disagreements holds the nodes that have another location or another owner of the IP, or did not answer.
	Disagreements []Answer[*api.AddressInfo] `json:"disagreements"`
}

// ParseAddress returns the filter of a MAC or IP address in vni, or in any tenant segment if vni is zero.
func ParseAddress(text string, vni fabric.VNI) (api.AddressFilter, error) {
	filter := api.AddressFilter{VNI: vni, Limit: api.MaxListedAddresses}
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
	records, err := AskNode(ctx, f, source, client.Bind(api.ListAddresses, filter))
	if err == nil && len(records) == 0 {
		err = fmt.Errorf("address %q %w on %s", text, ErrNotFound, source.Name)
	}
	return records, err
}

// Locate finds the MAC or IP address in text, in vni or in any tenant segment if vni is zero. It
// compares the reflectors with the switches: all of them with isExhaustive, and otherwise SampleSize
// that import the tenant segment, starting with those of the present and the recent racks.
func (f *Fabric) Locate(ctx context.Context, text string, vni fabric.VNI, isExhaustive bool) ([]Location, error) {
	source, err := f.SelectSource(ctx)
	if err != nil {
		return nil, err
	}
	records, err := f.findRecords(ctx, source, text, vni)
	filter, _ := ParseAddress(text, vni)
	if errors.Is(err, ErrNotFound) {
		// Another reflector may be on the other side of a partition.
		others := slices.DeleteFunc(f.ListNodes(api.RoleReflector), func(other *Node) bool { return other == source })
		answers, _ := AskNodes(ctx, f, others, client.Bind(api.ListAddresses, filter))
		isOutdated := func(record fabric.Address) bool {
			current, _ := AskNode(ctx, f, source, client.Bind(api.GetAddress, record.Key))
			return current != nil && current.Supersedes(&record) && current.IP != record.IP
		}
		for index, answer := range answers {
			if records = slices.DeleteFunc(answer.Result, isOutdated); len(records) > 0 {
				source, err = others[index], nil
				break
			}
		}
	}
	var isPrefixOwner map[fabric.Key]bool
	if (err == nil || errors.Is(err, ErrNotFound)) && filter.IP != (fabric.IP{}) {
		var routingErr error
		if records, isPrefixOwner, routingErr = f.followRoutes(ctx, source, filter, records); routingErr != nil || len(records) > 0 {
			err = routingErr
		}
	}
	if len(records) > maxMatches {
		isLive := func(record fabric.Address) bool { return !record.IsWithdrawn() }
		records = slices.Concat(
			slices.DeleteFunc(slices.Clone(records), func(record fabric.Address) bool { return !isLive(record) }), slices.DeleteFunc(records, isLive))
	}
	var locations []Location
	var releases error
	for _, record := range records[:min(len(records), maxMatches)] {
		ip := filter.IP
		if isPrefixOwner[record.Key] {
			ip = fabric.IP{}
		}
		switch location, err := f.locateRecord(ctx, source, record, ip, isExhaustive); {
		case errors.Is(err, ErrNotFound):
			releases = errors.Join(releases, err)
		case err != nil:
			return nil, err
		default:
			locations = append(locations, location)
		}
	}
	if len(locations) == 0 {
		return nil, cmp.Or(err, releases)
	}
	// Two records with one IP can lead to the same newest owner.
	locations = slices.CompactFunc(locations, func(left, right Location) bool { return left.Key == right.Key })
	if len(records) > maxMatches {
		err = fmt.Errorf("%w: %q has records in %d tenant segments; give --vni", ErrIncomplete, text, len(records))
	} else if releases != nil {
		// Without %w, because the search as a whole has a match.
		err = fmt.Errorf("%w: %s", ErrIncomplete, releases.Error())
	}
	return locations, err
}

// locateRecord compares the nodes' versions of record. Unless ip is zero, it also compares their owners of ip, and locates the newest.
// It returns ErrNotFound if only stale nodes have an owner.
func (f *Fabric) locateRecord(ctx context.Context, source *Node, record fabric.Address, ip fabric.IP, isExhaustive bool) (Location, error) {
	location, answers, err := f.findNewestRecord(ctx, source, record, isExhaustive)
	if err == nil && ip != (fabric.IP{}) {
		filter := api.AddressFilter{VNI: record.VNI, IP: ip, Limit: api.MaxListedAddresses}
		views := f.askOwners(ctx, answers, filter)
		if newest := f.findNewerOwner(ctx, views, filter, record.MAC); newest != nil {
			location, answers, err = f.findNewestRecord(ctx, newest.node, newest.owners[0], isExhaustive)
			views = f.askOwners(ctx, answers, filter)
		}
		if !location.hasIP(ip, views) {
			if live, liveAnswers := f.findLiveOwner(ctx, views, ip, location.MAC, isExhaustive); live != nil {
				location, answers = *live, liveAnswers
				views = f.askOwners(ctx, answers, filter)
			} else if !location.IsWithdrawn() {
				return location, cmp.Or(err, newReleasedIPError(&location, ip, views))
			}
		}
		for _, view := range views {
			view.replaceRecord(location.MAC)
		}
	}
	if err != nil {
		return location, err
	}
	if err := f.addMembership(ctx, source, &location); err != nil {
		return location, err
	}
	location.AskedCount = len(answers)
	location.Disagreements = slices.DeleteFunc(answers, func(answer Answer[*api.AddressInfo]) bool {
		if answer.Result == nil {
			return answer.Error == "" && location.IsWithdrawn()
		}
		return answer.Result.MAC == location.MAC && answer.Result.Location() == location.Location()
	})
	return location, nil
}

// findNewestRecord returns the highest version of record, and the version of each node that was asked.
func (f *Fabric) findNewestRecord(
	ctx context.Context, source *Node, record fabric.Address, isExhaustive bool,
) (location Location, answers []Answer[*api.AddressInfo], err error) {
	location.Address = record
	if source.Role == api.RoleReflector {
		if location.Changes, err = AskNode(ctx, f, source, client.Bind(api.ListChanges, record.Key)); err != nil {
			return location, nil, err
		}
	}
	summaries, err := AskNode(ctx, f, source, client.Bind(api.ListTenantSegments, api.TenantSegmentFilter{VNI: record.VNI}))
	if err != nil || len(summaries) == 0 {
		return location, nil, err
	}
	if answers, err = f.askHolders(ctx, source, &location, summaries[0].Racks, isExhaustive); err != nil {
		return location, nil, err
	}
	for _, answer := range answers {
		if info := answer.Result; info != nil && (info.Supersedes(&location.Address) || location.Members == nil && info.Address == location.Address) {
			location.AddressInfo = *info
		}
	}
	if location.Address != record {
		location.Changes = f.listChangesOfNewest(ctx, answers, &location)
	}
	for _, answer := range answers {
		// Only a gateway knows the ESI of a third-party rack.
		if info := answer.Result; info != nil && info.Rack == location.Rack {
			location.ESI = cmp.Or(location.ESI, info.ESI)
		}
	}
	return location, answers, nil
}

// listChangesOfNewest returns the changes of a reflector that has the record of location, or none. Those of a stale one would contradict it.
func (f *Fabric) listChangesOfNewest(ctx context.Context, answers []Answer[*api.AddressInfo], location *Location) []api.AddressChange {
	for _, reflector := range f.ListNodes(api.RoleReflector) {
		hasRecord := slices.ContainsFunc(answers, func(answer Answer[*api.AddressInfo]) bool {
			return answer.Node == reflector.Name && answer.Result != nil && !location.Supersedes(&answer.Result.Address)
		})
		if hasRecord {
			if changes, err := AskNode(ctx, f, reflector, client.Bind(api.ListChanges, location.Key)); err == nil {
				return changes
			}
		}
	}
	return nil
}

// askHolders returns the record of each asked node that has the tenant segment of location, or does not answer. It sets
// HolderCount. The switches of hostingRacks must have it. Any other may still have it, and have missed the change.
func (f *Fabric) askHolders(
	ctx context.Context, source *Node, location *Location, hostingRacks []fabric.RackID, isExhaustive bool,
) ([]Answer[*api.AddressInfo], error) {
	racks := []fabric.RackID{location.Rack}
	for _, change := range location.Changes {
		racks = append(racks, change.Rack)
	}
	switches, err := f.ListRackSwitches(ctx, source, append(racks, hostingRacks...)...)
	if err != nil {
		return nil, err
	}
	holders, err := f.ListRackSwitches(ctx, source, append([]fabric.RackID{location.Location()}, hostingRacks...)...)
	if err != nil {
		return nil, err
	}
	if switches = switches[:min(len(switches), SampleSize)]; isExhaustive {
		switches = f.ListNodes(api.RoleSwitch)
	}
	reflectors := f.ListNodes(api.RoleReflector)
	targets := slices.Concat(switches, reflectors)
	isHolder, lacksTable := map[*Node]bool{}, make([]bool, len(targets))
	for _, holder := range append(holders, reflectors...) {
		isHolder[holder] = true
	}
	answers, _ := askEach(ctx, f, targets, func(index int) Query[*api.AddressInfo] {
		return func(client *client.Client, ctx context.Context) (*api.AddressInfo, error) {
			info, err := client.GetAddress(ctx, location.Key)
			if info != nil || err != nil || isHolder[targets[index]] {
				return info, err
			}
			summaries, err := api.ListTenantSegments.Call(ctx, client, api.TenantSegmentFilter{VNI: location.VNI})
			lacksTable[index] = err == nil && len(summaries) == 0
			return nil, err
		}
	})
	var kept []Answer[*api.AddressInfo]
	for index, answer := range answers {
		if !lacksTable[index] {
			kept, isHolder[targets[index]] = append(kept, answer), true
		}
	}
	location.HolderCount = len(isHolder)
	return kept, nil
}

// FindAddress returns the one live record of the MAC or IP address in text.
func (f *Fabric) FindAddress(ctx context.Context, text string) (fabric.Address, error) {
	source, err := f.SelectSource(ctx)
	if err != nil {
		return fabric.Address{}, err
	}
	return f.findLiveRecord(ctx, source, text, 0)
}
