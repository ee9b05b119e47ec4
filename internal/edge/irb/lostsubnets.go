package irb

import (
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/links"
)

// lostSubnetTimeout outlasts a few lost reports.
const lostSubnetTimeout = time.Second

// lostSubnet is the last subnet that a rack has reported, and that the fabric has lost.
type lostSubnet struct {
	vni        fabric.VNI
	reportedAt fabric.Instant
}

// requestLostSubnet asks the rack of l for the definition of reported, if the table lacks that.
func (r *Router) requestLostSubnet(now fabric.Instant, l *links.Link, reported *vrf.SubnetState, answers []vrf.LinkEntry) []vrf.LinkEntry {
	if !r.HasTable || !l.IsPermitted(reported.VNI) || !r.Networks.LacksSubnet(reported) {
		return answers
	}
	// A recent version may still be on its way here.
	if time.Duration(r.Clock.Read(now)-fabric.Timestamp(reported.Version)).Abs() >= maxFeedLag {
		if r.racks.lost == nil {
			r.racks.lost = map[fabric.RackID]lostSubnet{}
		}
		r.racks.lost[l.Rack] = lostSubnet{reported.VNI, now}
	}
	if !r.IsOnline {
		return answers
	}
	return append(answers, vrf.DefinitionRequest{VNI: reported.VNI})
}

func (r *Router) answerDefinitionRequest(l *links.Link, vni fabric.VNI, answers []vrf.LinkEntry) []vrf.LinkEntry {
	if definition, isRouted := r.Networks.GetDefinition(vni); isRouted && l.IsPermitted(vni) {
		return append(answers, definition)
	}
	return answers
}

// receiveDefinition changes no table. The records take effect when a reflector returns them.
func (r *Router) receiveDefinition(l *links.Link, definition vrf.Definition) {
	if r.IsOnline && l.IsPermitted(definition.GetVNI()) && len(r.Networks.ListRecoverable(definition)) > 0 {
		r.SendDefinition(definition)
	}
}

// AddLostSubnetReasons adds a reason for each rack that has a subnet which the table lacks.
func (r *Router) AddLostSubnetReasons(now fabric.Instant, reasons *api.Reasons) {
	for _, rack := range slices.Sorted(maps.Keys(r.racks.lost)) {
		lost := r.racks.lost[rack]
		reasons.AddIf(now.Sub(lost.reportedAt) < lostSubnetTimeout, api.Reason{Kind: api.ReasonSubnetLost, Rack: rack, VNI: lost.vni})
	}
}
