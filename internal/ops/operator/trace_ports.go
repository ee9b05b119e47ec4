package operator

import (
	"cmp"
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
	PortAbsent      PortFault = "port_absent"
	PortDown        PortFault = "port_down"
	PortFailed      PortFault = "port_failed"
	PortInactive    PortFault = "port_inactive"
	PortSuperseded  PortFault = "port_superseded"
	GuestMACChanged PortFault = "guest_mac_changed"
	GuestSilent     PortFault = "guest_silent"
)

// TracedPort is an end of a Flow that passes no frames, or whose rack process did not answer.
type TracedPort struct {
	Rack  fabric.RackID `json:"rack"`
	MAC   fabric.MAC    `json:"mac"`
	Fault PortFault     `json:"fault,omitempty"`
	// Carrier explains PortDown, and ForeignMAC explains GuestMACChanged.
	Carrier    api.Carrier `json:"carrier,omitempty"`
	ForeignMAC fabric.MAC  `json:"foreign_mac,omitempty"`
	Error      string      `json:"error,omitempty"`
}

// describePort returns the state of mac among the VMs of its rack and tenant segment. It has no fault if any port passes its frames.
func describePort(list []api.VMStatus, mac fabric.MAC) *TracedPort {
	port := TracedPort{Fault: PortAbsent}
	for _, status := range list {
		switch {
		case status.MAC != mac && !slices.Contains(status.MACs, mac):
		case status.State == api.VMFailed:
			port = TracedPort{Fault: PortFailed}
		case status.IsDown:
			port = TracedPort{Fault: PortDown, Carrier: cmp.Or(status.Port, &api.PortStatus{}).Carrier}
		case status.State == api.VMInactive:
			port = TracedPort{Fault: PortInactive}
		case status.State == api.VMSuperseded && status.MAC == mac:
			port = TracedPort{Fault: PortSuperseded}
		default:
			return &TracedPort{}
		}
	}
	return &port
}

// probeGuest describes a port whose device works.
func probeGuest(ctx context.Context, host *client.Client, request api.GuestProbeRequest) (*TracedPort, error) {
	switch result, err := api.ProbeGuest.Call(ctx, host, request); {
	case err != nil:
		return nil, err
	case !result.IsAnswered && result.ForeignMAC != 0:
		return &TracedPort{Fault: GuestMACChanged, ForeignMAC: result.ForeignMAC}, nil
	case !result.IsAnswered && result.IsProbed:
		return &TracedPort{Fault: GuestSilent}, nil
	}
	return &TracedPort{}, nil
}

// bindPortQuery returns nil from a process that cannot tell: one of a lab, whose VMs have no ports, or one without the rack.
func bindPortQuery(name api.VMName, ip fabric.IP) Query[*TracedPort] {
	return func(host *client.Client, ctx context.Context) (*TracedPort, error) {
		list, err := host.ListPorts(ctx, name.GetFilter())
		port := describePort(list, name.MAC)
		switch {
		case errors.Is(err, client.ErrUnsupported):
			return nil, nil
		case port.Fault == "" && list[0].Port != nil:
			return probeGuest(ctx, host, api.GuestProbeRequest{VMName: name, IP: ip})
		case err != nil || len(list) > 0:
			return port, err
		}
		links, err := host.GetLinks(ctx)
		if err != nil || !slices.ContainsFunc(links, func(link api.Link) bool { return link.Rack == name.Rack }) {
			return nil, err
		}
		// The MAC may be a further one of some port.
		list, err = host.ListPorts(ctx, api.VMFilter{Rack: name.Rack, VNI: name.VNI})
		return describePort(list, name.MAC), err
	}
}

// tracePort adds the port of key in rack to trace, unless it works or no known process has it. Its guest must have ip, unless that is zero.
func (t *tracer) tracePort(ctx context.Context, trace *Trace, rack fabric.RackID, key fabric.Key, ip fabric.IP) {
	answers := askRack(ctx, t.nodes, rack, bindPortQuery(api.VMName{Rack: rack, VNI: key.VNI, MAC: key.MAC}, ip))
	var port TracedPort
	if index := slices.IndexFunc(answers, func(answer Answer[*TracedPort]) bool { return answer.Error == "" && answer.Result != nil }); index >= 0 {
		port = *answers[index].Result
	} else if err := DescribeUnanswered(answers); err != nil {
		port.Error = err.Error()
	}
	if port.Rack, port.MAC = rack, key.MAC; port.Fault != "" || port.Error != "" {
		trace.Ports = append(trace.Ports, port)
	}
	trace.IsComplete = trace.IsComplete && port.Fault == ""
}
