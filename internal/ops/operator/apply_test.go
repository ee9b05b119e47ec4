package operator

import (
	"context"
	"reflect"
	"strings"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
)

func TestOldRackNeedsConfirmationByAnotherSource(t *testing.T) {
	edge, host := &Node{Role: api.RoleSwitch, RouterID: 1, Racks: []fabric.RackID{1}}, &Node{Role: api.RoleRack}
	rollout := &Rollout{
		nodes:    &Fabric{retiredLinks: []api.LinkID{{Rack: 2, Switch: 1}}},
		segments: []api.EthernetSegmentInfo{{Rack: 3, Members: []api.MemberInfo{{Switch: 1}}}, {Rack: 6, Members: []api.MemberInfo{{Switch: 10}}}},
		Differences: []*Difference{{Changes: []api.ConfigChange{
			{Key: "switches[0.0.0.1].racks", From: "1,4", To: "1"}, {Key: "switches[0.0.0.10].racks", From: "6"},
		}}},
		links: []linkReport{{LinkID: api.LinkID{Rack: 5, Switch: 1}, reporter: host}, {LinkID: api.LinkID{Rack: 6, Switch: 10}, reporter: host}},
	}
	// Rack 1 stays, rack 6 belongs to another switch, and only the switch reports rack 7.
	for rack := fabric.RackID(1); rack <= 7; rack++ {
		rollout.links = append(rollout.links, linkReport{LinkID: api.LinkID{Rack: rack, Switch: 1}, reporter: edge})
	}
	if actual, expected := rollout.listOldRacks(), (map[fabric.RouterID][]fabric.RackID{1: {2, 3, 4, 5}}); !reflect.DeepEqual(actual, expected) {
		t.Errorf("old racks: %v, expected %v", actual, expected)
	}
}

func TestRolloutKeepsLimitsOfNodes(t *testing.T) {
	f := newInventoryFabric(t)
	for name, role := range map[string]api.Role{"rr-1": api.RoleReflector, "leaf-1": api.RoleSwitch} {
		f.addMockNode(t, name, role, getSettledStatus, func(server *admin.Server) {
			admin.Handle(server, api.InstallConfig, func(_ context.Context, request api.InstallRequest) (result api.ConfigResult, _ error) {
				if !strings.Contains(request.Content, "addresses_per_rack: 2\n") {
					result.Changes = []api.ConfigChange{{Key: "limits.addresses_per_rack", From: "2", To: "65536"}}
				}
				return result, nil
			})
		})
	}
	if rollout, err := f.PlanRollout(t.Context(), f.SurveyNodes(t.Context()), Apply{SettleTimeout: f.Timeout}); err != nil || len(rollout.Differences) > 0 {
		t.Errorf("PlanRollout = %+v, %v, expected no difference", rollout, err)
	}
}

func TestRolloutRendersLimitsOfFileInsteadOfRunningLimits(t *testing.T) {
	for expected, fileChanges := range map[string][]api.ConfigChange{"2000": {}, "7": {{Key: "limits.broadcast_rate", From: "7", To: "2000"}}} {
		f := newInventoryFabric(t)
		f.addMockNode(t, "leaf-1", api.RoleSwitch, getSettledStatus, func(server *admin.Server) {
			admin.Handle(server, api.InstallConfig, func(context.Context, api.InstallRequest) (api.ConfigResult, error) {
				return api.ConfigResult{Changes: []api.ConfigChange{{Key: "limits.broadcast_rate", From: "5", To: "2000"}}, FileLimitChanges: fileChanges}, nil
			})
		})
		rollout, err := f.PlanRollout(t.Context(), f.SurveyNodes(t.Context()), Apply{SettleTimeout: f.Timeout})
		if err != nil {
			t.Fatal(err)
		}
		if content := rollout.files["leaf-1"].Content; !strings.Contains(content, "broadcast_rate: "+expected+"\n") {
			t.Errorf("expected broadcast_rate %s in:\n%s", expected, content)
		}
	}
}
