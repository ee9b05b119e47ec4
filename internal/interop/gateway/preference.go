package gateway

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

// A border router keeps the routes of a silent gateway until its hold time ends. So while a reflector is missing, a routed destination
// that has changed without it gets a higher LOCAL_PREF. The others keep theirs, so that the loss itself sends a speaker few
// routes (journal/raised-preference.md).

// preference is the difference between a route's LOCAL_PREF and bgp.DefaultLocalPreference.
type preference int8

const (
	// lastResortPreference means that the gateway knows no usable switch of the rack.
	lastResortPreference preference = -bgp.DefaultLocalPreference / 2
	defaultPreference    preference = 0
	raisedPreference     preference = 1

	// maxMeshDetectionDelay is how long a reflector may have been silent when the mesh becomes incomplete.
	maxMeshDetectionDelay = 5 * time.Second
)

// selectPreference returns the preference of a routed destination whose last change was at changedAt.
func (e *exporter) selectPreference(changedAt fabric.Instant) preference {
	if changedAt >= e.raisedFrom {
		return raisedPreference
	}
	return defaultPreference
}

// selectHostPreference returns the preference of the type 2 routes of an address in rack and subnet.
func (e *exporter) selectHostPreference(rack *exportedRack, subnet sharedSubnet, changedAt fabric.Instant) preference {
	switch {
	case subnet.Subnet == nil:
		return defaultPreference
	case rack.isLastResort(subnet):
		return lastResortPreference
	}
	return e.selectPreference(changedAt)
}

// setHostPreference sets changedAt and preference of current, which replaces previous in vni.
func (g *Gateway) setHostPreference(vni fabric.VNI, previous, current *advertisement) {
	current.changedAt = g.now
	if current.rack == previous.rack && current.nextHop == previous.nextHop && current.subnet == previous.subnet && slices.Equal(current.ips, previous.ips) {
		current.changedAt = previous.changedAt
	}
	if segment := g.prefixes.hosted[vni]; segment != nil {
		segment.changedAt = max(segment.changedAt, current.changedAt)
	}
	current.preference = g.exporter.selectHostPreference(g.exporter.racks[current.rack], current.subnet, current.changedAt)
}

// updateRaisedFrom queues the destinations whose preference changes with the completeness of the mesh.
func (g *Gateway) updateRaisedFrom() {
	e, previous := &g.exporter, g.exporter.raisedFrom
	if g.table.IsMeshComplete() {
		e.raisedFrom = fabric.Never
	} else {
		e.raisedFrom = min(previous, g.now.Add(-maxMeshDetectionDelay))
	}
	if e.raisedFrom == previous {
		return
	}
	since := min(previous, e.raisedFrom)
	var vnis []fabric.VNI
	for vni, segment := range g.prefixes.hosted {
		if segment.subnet.Subnet != nil && segment.changedAt >= since {
			vnis = append(vnis, vni)
		}
	}
	slices.Sort(vnis)
	for _, vni := range vnis {
		e.rescans.add(vni)
	}
	for key, destination := range g.prefixes.destinations {
		if destination.changedAt >= since {
			e.staleDestinations = append(e.staleDestinations, key)
		}
	}
}
