package operator

import (
	"sync/atomic"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/admin"
)

func TestReadinessCoversWorkThatAnotherNodesStartCauses(t *testing.T) {
	f := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}
	var switchQueryCount, rackQueryCount atomic.Int32
	f.addMockNode(t, "leaf", api.RoleSwitch, func() api.Status {
		return api.Status{IsServing: true, IsSettled: switchQueryCount.Add(1) > 1}
	}, func(*admin.Server) {})
	// The rack process has not noticed the restart of its switch at the first query.
	f.addMockNode(t, "racks", api.RoleRack, func() api.Status {
		return api.Status{IsServing: true, IsSettled: rackQueryCount.Add(1) != 2}
	}, func(*admin.Server) {})
	if err := f.WaitUntilReady(t.Context(), f.Nodes, client.Readiness{MustSettle: true}); err != nil || rackQueryCount.Load() != 3 {
		t.Errorf("WaitUntilReady returned %v after %d queries of the rack process, expected nil after 3", err, rackQueryCount.Load())
	}
}

func TestChangeAvoidsReflectorThatCannotVote(t *testing.T) {
	for _, kind := range []api.ReasonKind{api.ReasonDiskFailing, api.ReasonMeshUnconfirmed} {
		f := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}
		f.addReflector(t, 0, api.Status{IsServing: true, AddressCount: 1, Reasons: api.Reasons{{Kind: kind}}})
		f.addReflector(t, 50*time.Millisecond, api.Status{IsServing: true})
		if voter, err := f.SelectVoter(t.Context()); voter != f.Nodes[1] {
			t.Errorf("with %s at the first reflector, SelectVoter returned %+v and %v, expected the second", kind, voter, err)
		}
	}
}
