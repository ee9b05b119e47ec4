package topology

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/internal/config"
)

const asn = 65000

// BuildReflectorConfig returns the configuration of reflector id, without paths or lab settings.
func (topology *Topology) BuildReflectorConfig(id NodeID) config.Reflector {
	result := config.Reflector{
		Process:            topology.buildProcess(id),
		Router:             topology.buildRouter(id),
		TombstoneRetention: topology.Scenario.Topology.TombstoneRetention,
		Limits: config.ReflectorLimits{
			AddressesPerRack: topology.scaleLimit(config.DefaultReflectorAddressesPerRack), PathsPerSpeaker: config.DefaultPathsPerSpeaker,
		},
	}
	for index := range topology.Reflectors {
		if other := topology.Reflectors[index].ID; other != id {
			result.Mesh = append(result.Mesh, topology.buildPeer(other))
		}
	}
	for index := range topology.Switches {
		if node := &topology.Switches[index]; slices.Contains(node.Reflectors, id) {
			result.Switches = append(result.Switches, config.Client{Peer: topology.buildPeer(node.ID), Racks: slices.Clone(node.Racks)})
		}
	}
	return result
}

// BuildSwitchConfig returns the configuration of switch id, without paths or lab settings.
func (topology *Topology) BuildSwitchConfig(id NodeID) config.Switch {
	settings := &topology.Scenario.Topology
	result := config.Switch{
		Process:         topology.buildProcess(id),
		Router:          topology.buildRouter(id),
		Import:          settings.Import,
		AddressTimeout:  settings.AddressTimeout,
		LookupThreshold: cmp.Or(settings.LookupThreshold, config.DefaultLookupThreshold),
		SegmentHoldDown: settings.SegmentHoldDown,
		UnderlayMTU:     config.DefaultUnderlayMTU,
		Limits: config.SwitchLimits{
			AddressesPerRack: topology.scaleLimit(config.DefaultAddressesPerRack), LearningRate: config.DefaultLearningRate,
			BroadcastRate: max(config.DefaultBroadcastRate, int(min(2*topology.Scenario.Load.BroadcastPPS, config.MaxLimit))),
		},
	}
	for _, reflector := range topology.Nodes[id].Reflectors {
		result.Reflectors = append(result.Reflectors, topology.buildPeer(reflector))
	}
	for _, rack := range topology.Nodes[id].Racks {
		result.Links = append(result.Links, config.Link{Rack: rack, Address: topology.Nodes[topology.GetRack(rack).Host].Endpoint})
	}
	return result
}

// BuildRackHostConfig returns the configuration of rack host id, without paths or lab settings.
// It lists no VMs: in a lab the workload takes them from Topology.VMs.
func (topology *Topology) BuildRackHostConfig(id NodeID) config.RackHost {
	result := config.RackHost{Process: topology.buildProcess(id), UnderlayMTU: config.DefaultUnderlayMTU, IsInsecure: topology.buildRouter(id).IsInsecure}
	for _, rackID := range topology.Nodes[id].Racks {
		rack := config.Rack{ID: rackID}
		for _, switchID := range topology.GetRack(rackID).Switches {
			rack.Switches = append(rack.Switches, topology.buildPeer(switchID))
		}
		result.Racks = append(result.Racks, rack)
	}
	return result
}

// scaleLimit raises a limit on addresses so that no placement or evacuation of the scenario reaches it.
func (topology *Topology) scaleLimit(limit int) int {
	return max(limit, min(2*topology.Scenario.Topology.VMs, config.MaxLimit))
}

func (topology *Topology) buildProcess(id NodeID) config.Process {
	return config.Process{Listen: topology.Nodes[id].Endpoint, BFDInterval: config.DefaultBFDInterval}
}

func (topology *Topology) buildRouter(id NodeID) config.Router {
	member := &topology.Nodes[id]
	return config.Router{
		RouterID: member.RouterID, ASN: asn, Site: member.Site, RecoveryTimeout: topology.Scenario.Topology.RecoveryTimeout,
		IsInsecure: !topology.Scenario.Topology.HasTLS && !member.Endpoint.IP.Addr().IsLoopback(),
	}
}

func (topology *Topology) buildPeer(id NodeID) config.Peer {
	return config.Peer{RouterID: topology.Nodes[id].RouterID, Address: topology.Nodes[id].Endpoint}
}
