package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// A rack process of the previous release neither saves nor reports a prepared departure. It does announce each to its
// switches, which are upgraded before it.

// maxAnnouncementAge tolerates one lost announcement. The switches learn of a cancellation only by the end of the announcements.
const maxAnnouncementAge = 2*packet.MigrationInterval + 200*time.Millisecond

// maxConcurrentPrepares is half of the connection limit of an admin listener, at which that closes slow connections.
const maxConcurrentPrepares = 256

// preserveDepartures calls replace, and then prepares each departure again that target had announced until that call.
func (plan *RollingRestart) preserveDepartures(ctx context.Context, target *Node, replace func() error) error {
	departures, since := map[admin.VMName]admin.DepartureRequest{}, time.Now().Add(-maxAnnouncementAge)
	// The switches forget a departure during a slow restart. The second query finds those that were prepared after the first.
	plan.collectDepartures(ctx, target, since, departures)
	if err := replace(); err != nil {
		return err
	}
	plan.collectDepartures(ctx, target, since, departures)
	var err error
	for requests := range slices.Chunk(slices.Collect(maps.Values(departures)), maxConcurrentPrepares) {
		err = errors.Join(err, plan.prepareDepartures(ctx, target, requests))
	}
	return err
}

// prepareDepartures sends requests concurrently, because each call lasts until its VM can be paused.
func (plan *RollingRestart) prepareDepartures(ctx context.Context, target *Node, requests []admin.DepartureRequest) error {
	answers, _ := askEach(ctx, plan.nodes.withTimeout(plan.nodes.Timeout+packet.MigrationInterval), slices.Repeat([]*Node{target}, len(requests)), func(index int) Query[admin.VM] {
		return func(client *admin.Client, ctx context.Context) (admin.VM, error) {
			vm, err := admin.PrepareDeparture.Call(ctx, client, requests[index])
			if admin.IsRefusal(err) {
				// The VM has left meanwhile.
				err = nil
			}
			return vm, err
		}
	})
	var err error
	for index, answer := range answers {
		if request := requests[index]; answer.Error != "" {
			err = errors.Join(err, fmt.Errorf("repeat 'evpn vm prepare' for VM %v of VNI %d in rack %d: %s", request.MAC, request.VNI, request.Rack, answer.Error))
		}
	}
	return err
}

// collectDepartures adds to departures those that the racks of target have announced from since on. It skips a switch that is silent or outdated.
func (plan *RollingRestart) collectDepartures(ctx context.Context, target *Node, since time.Time, departures map[admin.VMName]admin.DepartureRequest) {
	nodes := plan.survey.withoutSilent(plan.nodes)
	isHosted := func(rack fabric.RackID) bool { return slices.Contains(target.Racks, rack) }
	switches := slices.DeleteFunc(nodes.ListNodes(admin.RoleSwitch), func(member *Node) bool { return !slices.ContainsFunc(member.Racks, isHosted) })
	maxAge := time.Since(since)
	answers, _ := AskNodes(ctx, nodes, switches, admin.ListDepartures.Bind(admin.Empty{}))
	for _, answer := range answers {
		for _, departure := range answer.Result {
			if name := (admin.VMName{Rack: departure.Rack, VNI: departure.VNI, MAC: departure.MAC}); isHosted(name.Rack) && departure.AgeSeconds <= maxAge.Seconds() {
				departures[name] = admin.DepartureRequest{VMName: name, TargetRack: departure.TargetRack}
			}
		}
	}
}
