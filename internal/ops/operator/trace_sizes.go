package operator

import (
	"context"
	"fmt"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// SizeCheck is the result of real datagrams between Switch and one of its racks, or another switch.
type SizeCheck struct {
	Switch string `json:"switch"`
	// Peer is "rack N", or the name of a switch.
	Peer string `json:"peer"`
	api.SizeProbeResult
	Error string `json:"error,omitempty"`
}

// traceSizes probes each link and tunnel of trace with a guest's packet of size bytes.
func (t *tracer) traceSizes(ctx context.Context, trace *Trace, size int) {
	f := t.nodes
	var targets []*Node
	var requests []api.SizeProbeRequest
	for _, hop := range trace.Hops {
		target, err := f.FindNode(hop.Switch)
		if err != nil || hop.Error != "" {
			// The hop has already failed the trace.
			continue
		}
		addCheck := func(peer string, request api.SizeProbeRequest) {
			targets, requests = append(targets, target), append(requests, request)
			trace.SizeChecks = append(trace.SizeChecks, SizeCheck{Switch: hop.Switch, Peer: peer})
		}
		racks := hop.Delivered
		if hop.Depth == 1 && !trace.IsFromThirdParty {
			racks = append([]fabric.RackID{trace.Source.Rack}, racks...)
		}
		for _, rack := range racks {
			addCheck(fmt.Sprint("rack ", rack), api.SizeProbeRequest{Rack: rack, Size: size})
		}
		for _, traced := range hop.Tunneled {
			if !traced.IsVXLAN {
				addCheck(f.GetName(traced.To), api.SizeProbeRequest{Switch: traced.To, Size: size})
			}
		}
	}
	// A probe that is dropped takes longer than the others, and is no straggler.
	withoutStragglers := *f
	withoutStragglers.StragglerTimeout = 0
	answers, _ := askEach(ctx, &withoutStragglers, targets, func(index int) Query[api.SizeProbeResult] { return client.Bind(api.ProbeSize, requests[index]) })
	for index, answer := range answers {
		trace.SizeChecks[index].SizeProbeResult, trace.SizeChecks[index].Error = answer.Result, answer.Error
		trace.IsComplete = trace.IsComplete && answer.Result.IsPassed
	}
}
