package check

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

// NewOracle returns the ground truth of a run that followed schedule.
func NewOracle(schedule *plan.Plan) *Oracle {
	layout := schedule.Topology
	getRouterIDs := func(nodes []topology.NodeID) []fabric.RouterID {
		ids := make([]fabric.RouterID, len(nodes))
		for index, id := range nodes {
			ids[index] = layout.Nodes[id].RouterID
		}
		return ids
	}
	convertNodes := func(nodes []topology.Node) (converted []Node) {
		for _, source := range nodes {
			converted = append(converted, Node{source.RouterID, source.Name, source.Site, getRouterIDs(source.Reflectors), source.Region})
		}
		return converted
	}
	settings := &layout.Scenario.Topology
	oracle := &Oracle{
		Switches: convertNodes(layout.Switches), Reflectors: convertNodes(layout.Reflectors),
		VMs: make([]VM, schedule.CountVMs()), Events: make([]Event, len(schedule.Events)),
		IsImportAll: settings.Import == "all", AddressTimeout: settings.AddressTimeout, SiteRTT: settings.SiteRTT, RegionRTT: settings.RegionRTT,
		TombstoneRetention: settings.TombstoneRetention, RecoveryTimeout: settings.RecoveryTimeout, HasScaledTimers: len(layout.Scenario.Timers) > 0,
	}
	oracle.OnDemandThreshold = layout.GetOnDemandThreshold()
	for _, rack := range layout.Racks {
		oracle.Racks = append(oracle.Racks, Rack{rack.ID, getRouterIDs(rack.Switches)})
	}
	for index := range oracle.VMs {
		id := topology.VMID(index)
		vm := schedule.GetVM(id)
		oracle.VMs[index] = VM{schedule.GetKey(id), vm.Rack, vm.IsManaged}
	}
	for index, event := range schedule.Events {
		oracle.Events[index] = Event{event.At, int(event.VM), event.To, event.IsPrepared}
	}
	for _, fault := range schedule.Faults {
		if fault.Action == scenario.ActionBurst {
			oracle.BurstVNIs = append(oracle.BurstVNIs, layout.Segments[fault.Segment].VNI)
		}
	}
	oracle.Networks = map[fabric.VNI][]fabric.VNI{}
	for _, subnets := range layout.Networks {
		for _, vni := range subnets {
			oracle.Networks[vni] = subnets
		}
	}
	oracle.Tenures = map[fabric.IPv4][]plan.Tenure{}
	for _, reused := range schedule.ReusedIPs {
		oracle.Tenures[reused.IP] = reused.Tenures
	}
	oracle.MoveFlows, oracle.RestartFlows = map[uint32]bool{}, map[uint32]fabric.RouterID{}
	for _, flow := range schedule.MoveFlows {
		oracle.MoveFlows[uint32(flow.ID)] = true
	}
	for _, flow := range schedule.RestartFlows {
		oracle.RestartFlows[uint32(flow.ID)] = layout.Nodes[flow.Switch].RouterID
	}
	return oracle
}
