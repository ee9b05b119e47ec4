package operator

import (
	"context"
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// MaxSearchedProcesses is the number of rack processes up to which SearchPorts asks each, with one TLS handshake apiece.
const MaxSearchedProcesses = 1000

// PortSearch selects the ports of VMs in the rack processes of an inventory.
type PortSearch struct {
	Filter api.VMFilter
	// KnownRacks are asked in any case.
	KnownRacks []fabric.RackID
	// ShouldAskAll also finds a port that no record leads to: one in any state but durable.
	ShouldAskAll bool
}

// PortAnswers has one answer per host.
type PortAnswers struct {
	Hosts   []*Node
	Answers []Answer[[]api.VMStatus]
	// IsPartial means that Hosts are only the processes that the reflectors' records lead to.
	IsPartial bool
}

// SearchPorts asks the process of Filter.Rack, or else every one. Of more than MaxSearchedProcesses it asks only those in which the reflectors
// have, or recently had, the VNI or the MAC of the filter, and the destinations of their prepared migrations.
func (f *Fabric) SearchPorts(ctx context.Context, search PortSearch) (result PortAnswers, _ error) {
	askHosts := func(hosts []*Node) {
		answers, _ := AskNodes(ctx, f, hosts, func(host *client.Client, ctx context.Context) ([]api.VMStatus, error) {
			return host.ListPorts(ctx, search.Filter)
		})
		result.Hosts, result.Answers = append(result.Hosts, hosts...), append(result.Answers, answers...)
	}
	if search.Filter.Rack != fabric.NoRack {
		hosts, err := f.FindRackProcesses(search.Filter.Rack)
		askHosts(hosts)
		return result, err
	}
	result.IsPartial = !search.ShouldAskAll && f.Inventory.CountRackProcesses() > MaxSearchedProcesses && (search.Filter.VNI != 0 || search.Filter.MAC != 0)
	if !result.IsPartial {
		whole, err := f.Inventory.SelectAllRacks()
		if err == nil {
			askHosts(OpenInventory(whole, f.credentials, f.Timeouts).ListNodes(api.RoleRack))
		}
		return result, err
	}
	racks, err := f.findRacks(ctx, search.Filter)
	if err != nil {
		return result, fmt.Errorf("find the racks to ask: %w\n--all-racks asks every rack process instead, and --admin only one", err)
	}
	isAsked := map[fabric.RackID]bool{fabric.NoRack: true}
	for racks = append(racks, search.KnownRacks...); ; {
		if racks = slices.DeleteFunc(racks, func(rack fabric.RackID) bool { return isAsked[rack] }); len(racks) == 0 {
			return result, nil
		}
		hosts, err := f.openRackProcesses(racks)
		if err != nil {
			return result, err
		}
		for _, host := range hosts {
			racks = append(racks, host.Racks...)
		}
		for _, rack := range racks {
			isAsked[rack] = true
		}
		askHosts(hosts)
		for _, answer := range result.Answers {
			for _, vm := range answer.Result {
				racks = append(racks, vm.TargetRack)
			}
		}
	}
}

// findRacks returns, with repetitions, the racks that have addresses of filter.VNI, or have or recently had filter.MAC.
func (f *Fabric) findRacks(ctx context.Context, filter api.VMFilter) (racks []fabric.RackID, _ error) {
	source, err := f.SelectSource(ctx)
	if err != nil {
		return nil, err
	}
	if filter.MAC == 0 {
		segments, err := AskNode(ctx, f, source, client.Bind(api.ListTenantSegments, api.TenantSegmentFilter{VNI: filter.VNI}))
		for _, segment := range segments {
			racks = append(racks, segment.Racks...)
		}
		return racks, err
	}
	records, err := AskNode(ctx, f, source, client.Bind(api.ListAddresses, api.AddressFilter{VNI: filter.VNI, MAC: filter.MAC, Limit: api.MaxListedAddresses}))
	for _, record := range records {
		changes, err := AskNode(ctx, f, source, client.Bind(api.ListChanges, record.Key))
		if err != nil {
			return nil, err
		}
		racks = append(racks, record.Rack)
		for _, change := range changes {
			racks = append(racks, change.Rack)
		}
	}
	return racks, err
}
