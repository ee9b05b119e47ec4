package multihost

import (
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

type externalAction string

const (
	actionCutOff   externalAction = "cut_off"
	actionPowerOff externalAction = "power_off"
	actionDestroy  externalAction = "destroy"
	actionImpair   externalAction = "impair"

	defaultUncertainty = 500 * time.Millisecond
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (action *externalAction) UnmarshalText(text []byte) (err error) {
	*action, err = config.ParseEnum(string(text), actionCutOff, actionPowerOff, actionDestroy, actionImpair)
	return err
}

// externalFault is something that was done to whole machines, from outside the lab.
type externalFault struct {
	Action externalAction `yaml:"action"`
	Hosts  []string       `yaml:"hosts"`
	Site   *int           `yaml:"site"`
	// At counts from the start of the load. UnixTime is the alternative, in seconds on the first host's wall clock.
	At       *time.Duration `yaml:"at"`
	UnixTime *float64       `yaml:"unix_time"`
	For      time.Duration  `yaml:"for"`
	// Uncertainty is how much earlier or later the fault may have started and ended.
	Uncertainty *time.Duration `yaml:"uncertainty"`
	Delay       time.Duration  `yaml:"delay"`
	Loss        float64        `yaml:"loss"`
}

// addExternalFaults appends the faults in a file to the run, as faults of nodes and links.
func (m *merger) addExternalFaults(path string, data []byte) error {
	var list struct {
		Faults []externalFault `yaml:"faults"`
	}
	document, err := config.Decode(path, data, &list)
	if err != nil {
		return err
	}
	for index := range list.Faults {
		fault := &list.Faults[index]
		if key, problem := m.validateExternalFault(fault); problem != "" {
			return document.Errorf(fmt.Sprintf("faults[%d].%s", index, key), "%s", problem)
		}
		m.addExternalFault(fault)
	}
	return nil
}

// validateExternalFault also fills in At and Uncertainty.
func (m *merger) validateExternalFault(fault *externalFault) (key, problem string) {
	if (fault.At == nil) == (fault.UnixTime == nil) {
		return "at", "expected exactly one of at and unix_time"
	}
	if fault.UnixTime != nil {
		fault.At = new(time.Duration((*fault.UnixTime - float64(m.start.WallClock)/1e9) * 1e9))
	}
	if fault.Uncertainty == nil {
		fault.Uncertainty = new(defaultUncertainty)
	}
	unknown := slices.IndexFunc(fault.Hosts, func(name string) bool { return m.file.FindHost(name) < 0 })
	switch {
	case fault.Action == "":
		return "action", "required: expected cut_off, power_off, destroy or impair"
	case unknown >= 0:
		return "hosts", fmt.Sprintf("the hosts file has no host %q", fault.Hosts[unknown])
	case !slices.ContainsFunc(m.file.Hosts, fault.isTarget):
		return "hosts", "expected hosts, or a site that has hosts"
	case *fault.At < -time.Hour || *fault.At > m.schedule.End:
		return "at", fmt.Sprintf("%v from the start of the load is outside the run, which ends at %v", *fault.At, m.schedule.End)
	case fault.For < 0 || fault.For > 24*time.Hour || fault.For > 0 && fault.Action != actionCutOff && fault.Action != actionImpair:
		return "for", "expected up to 24h, and only with cut_off or impair: a host records its own restart"
	case *fault.Uncertainty < 0 || *fault.Uncertainty > time.Minute:
		return "uncertainty", fmt.Sprintf("%v is out of range: expected 0s to 1m", *fault.Uncertainty)
	case fault.Delay < 0 || fault.Delay > time.Minute:
		return "delay", fmt.Sprintf("%v is out of range: expected 0s to 1m", fault.Delay)
	case !(fault.Loss >= 0 && fault.Loss <= 1):
		return "loss", fmt.Sprintf("%v is out of range: expected 0 to 1", fault.Loss)
	}
	return "", ""
}

func (fault *externalFault) isTarget(host Host) bool {
	return slices.Contains(fault.Hosts, host.Name) || fault.Site != nil && *fault.Site == *host.Site
}

func (m *merger) addExternalFault(fault *externalFault) {
	start, uncertainty := m.run.LoadStart.Add(*fault.At), *fault.Uncertainty
	timing := history.Fault{StartedAt: start.Add(-uncertainty), AppliedAt: start.Add(uncertainty)}
	if fault.For > 0 {
		timing.UndoneAt, timing.RestoredAt = max(timing.AppliedAt, start.Add(fault.For-uncertainty)), start.Add(fault.For+uncertainty)
	}
	isTarget := make([]bool, len(m.file.Hosts))
	for index, host := range m.file.Hosts {
		isTarget[index] = fault.isTarget(host)
	}
	isInside := func(id topology.NodeID) bool { return isTarget[m.placement[id]] }
	switch fault.Action {
	case actionCutOff:
		// What stays inside the group of hosts keeps working.
		m.addNodeFault(timing, history.ActionPartition, isInside)
		m.addLinkFault(timing, history.ActionLinkBlackhole, func(rackHost, edge topology.NodeID) bool { return isInside(rackHost) != isInside(edge) })
	case actionImpair:
		timing.Delay, timing.Loss = fault.Delay, fault.Loss
		m.addNodeFault(timing, history.ActionImpair, isInside)
		m.addLinkFault(timing, history.ActionImpair, func(rackHost, edge topology.NodeID) bool { return isInside(rackHost) && !isInside(edge) })
	default:
		for host := range m.file.Hosts {
			if isTarget[host] {
				m.addPowerLoss(timing, host, fault.Action)
			}
		}
	}
}

// addPowerLoss kills the nodes of one host until its next recorded restart.
func (m *merger) addPowerLoss(timing history.Fault, host int, action externalAction) {
	if action == actionDestroy {
		timing.Disk = string(scenario.DiskEmpty)
	}
	if record := m.records[host]; record != nil {
		if index := slices.IndexFunc(record.Restarts, func(at fabric.Instant) bool { return m.convertInstant(record, at) > timing.StartedAt }); index >= 0 {
			timing.UndoneAt = m.convertInstant(record, record.Restarts[index])
			timing.AppliedAt, timing.UndoMargin = min(timing.AppliedAt, timing.UndoneAt), 2*m.clockError
			timing.RestoredAt = timing.UndoneAt.Add(timing.UndoMargin)
		}
	}
	m.addNodeFault(timing, history.ActionKill, func(id topology.NodeID) bool { return m.placement[id] == host })
	m.addLinkFault(timing, history.ActionLinkBlackhole, func(rackHost, _ topology.NodeID) bool { return m.placement[rackHost] == host })
}

func (m *merger) addNodeFault(fault history.Fault, action string, isTarget func(topology.NodeID) bool) {
	for _, node := range m.schedule.Topology.Nodes {
		if node.Role != scenario.RoleRack && isTarget(node.ID) {
			fault.Nodes = append(fault.Nodes, node.RouterID)
		}
	}
	if fault.Action = action; len(fault.Nodes) > 0 {
		m.run.Faults = append(m.run.Faults, fault)
	}
}

func (m *merger) addLinkFault(fault history.Fault, action string, isTarget func(rackHost, edge topology.NodeID) bool) {
	layout := m.schedule.Topology
	for _, rack := range layout.Racks {
		for _, id := range rack.Switches {
			if isTarget(rack.Host, id) {
				fault.Links = append(fault.Links, history.Link{Rack: rack.ID, Switch: layout.Nodes[id].RouterID})
			}
		}
	}
	if fault.Action = action; len(fault.Links) > 0 {
		m.run.Faults = append(m.run.Faults, fault)
	}
}
