package operator

import (
	"context"
	"errors"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// PortFault is why a rack does not pass the frames of one MAC.
type PortFault string

// The faults of a port.
const (
	PortAbsent     PortFault = "port_absent"
	PortDown       PortFault = "port_down"
	PortFailed     PortFault = "port_failed"
	PortInactive   PortFault = "port_inactive"
	PortSuperseded PortFault = "port_superseded"
)

// TracedPort is an end of a Flow that passes no frames, or whose rack process did not answer.
type TracedPort struct {
	Rack  fabric.RackID `json:"rack"`
	MAC   fabric.MAC    `json:"mac"`
	Fault PortFault     `json:"fault,omitempty"`
	Error string        `json:"error,omitempty"`
}

// selectFault returns the fault of mac among the VMs of its rack and tenant segment, or "" if any port passes its frames.
func selectFault(list []api.VMStatus, mac fabric.MAC) PortFault {
	fault := PortAbsent
	for _, status := range list {
		switch {
		case status.MAC != mac && !slices.Contains(status.MACs, mac):
		case status.State == api.VMFailed:
			fault = PortFailed
		case status.IsDown:
			fault = PortDown
		case status.State == api.VMInactive:
			fault = PortInactive
		case status.State == api.VMSuperseded && status.MAC == mac:
			fault = PortSuperseded
		default:
			return ""
		}
	}
	return fault
}

// bindPortQuery returns nil from a process that cannot tell: one of a lab, whose VMs have no ports, or one without the rack.
func bindPortQuery(rack fabric.RackID, key fabric.Key) Query[*PortFault] {
	return func(nodeClient *client.Client, ctx context.Context) (*PortFault, error) {
		list, err := api.ListVMs.Call(ctx, nodeClient, api.VMFilter{Rack: rack, VNI: key.VNI, MAC: key.MAC})
		if errors.Is(err, client.ErrUnsupported) {
			return nil, nil
		} else if err != nil || len(list) > 0 {
			return new(selectFault(list, key.MAC)), err
		}
		links, err := api.GetLinks.Call(ctx, nodeClient, api.Empty{})
		if err != nil || !slices.ContainsFunc(links, func(link api.Link) bool { return link.Rack == rack }) {
			return nil, err
		}
		// The MAC may be a further one of some port.
		list, err = api.ListVMs.Call(ctx, nodeClient, api.VMFilter{Rack: rack, VNI: key.VNI})
		return new(selectFault(list, key.MAC)), err
	}
}

// tracePort adds the port of key in rack to trace, unless it works or no known process has it.
func (f *Fabric) tracePort(ctx context.Context, trace *Trace, rack fabric.RackID, key fabric.Key) {
	answers, _ := AskNodes(ctx, f, f.ListRackProcesses(rack), bindPortQuery(rack, key))
	port := TracedPort{Rack: rack, MAC: key.MAC}
	if index := slices.IndexFunc(answers, func(answer Answer[*PortFault]) bool { return answer.Error == "" && answer.Result != nil }); index >= 0 {
		port.Fault = *answers[index].Result
	} else if err := DescribeUnanswered(answers); err != nil {
		port.Error = err.Error()
	}
	if port.Fault != "" || port.Error != "" {
		trace.Ports = append(trace.Ports, port)
	}
	trace.IsComplete = trace.IsComplete && port.Fault == ""
}
