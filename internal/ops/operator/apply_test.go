package operator

import (
	"context"
	"reflect"
	"strings"
	"testing"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/fabric"
	"bilvane.example/evpn/internal/core/node"
)

func TestOldRackNeedsConfirmationByAnotherSource(t *testing.T) {
	edge, host := &Node{Role: admin.RoleSwitch, RouterID: 1, Racks: []fabric.RackID{1}}, &Node{Role: admin.RoleRack}
	rollout := &Rollout{
		nodes:    &Fabric{retiredLinks: []admin.LinkID{{Rack: 2, Switch: 1}}},
		segments: []node.EthernetSegmentInfo{{Rack: 3, Members: []node.MemberInfo{{Switch: 1}}}, {Rack: 6, Members: []node.MemberInfo{{Switch: 10}}}},
		Differences: []*Difference{{Changes: []config.Change{
			{Key: "switches[0.0.0.1].racks", From: "1,4", To: "1"}, {Key: "switches[0.0.0.10].racks", From: "6"},
		}}},
		links: []linkReport{{LinkID: admin.LinkID{Rack: 5, Switch: 1}, reporter: host}, {LinkID: admin.LinkID{Rack: 6, Switch: 10}, reporter: host}},
	}
	// Rack 1 stays, rack 6 belongs to another switch, and only the switch reports rack 7.
	for rack := fabric.RackID(1); rack <= 7; rack++ {
		rollout.links = append(rollout.links, linkReport{LinkID: admin.LinkID{Rack: rack, Switch: 1}, reporter: edge})
	}
	if actual, expected := rollout.listOldRacks(), (map[fabric.RouterID][]fabric.RackID{1: {2, 3, 4, 5}}); !reflect.DeepEqual(actual, expected) {
		t.Errorf("old racks: %v, expected %v", actual, expected)
	}
}

func TestRolloutKeepsLimitsOfNodes(t *testing.T) {
	f := newInventoryFabric(t)
	for name, role := range map[string]admin.Role{"rr-1": admin.RoleReflector, "leaf-1": admin.RoleSwitch} {
		f.addMockNode(t, name, role, getSettledStatus, func(server *admin.Server) {
			admin.InstallConfig.Handle(server, func(_ context.Context, request admin.InstallRequest) (result admin.ConfigResult, _ error) {
				if !strings.Contains(request.Content, "addresses_per_rack: 2\n") {
					result.Changes = []config.Change{{Key: "limits.addresses_per_rack", From: "2", To: "65536"}}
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
	for expected, fileChanges := range map[string][]config.Change{"2000": {}, "7": {{Key: "limits.broadcast_rate", From: "7", To: "2000"}}} {
		f := newInventoryFabric(t)
		f.addMockNode(t, "leaf-1", admin.RoleSwitch, getSettledStatus, func(server *admin.Server) {
			admin.InstallConfig.Handle(server, func(context.Context, admin.InstallRequest) (admin.ConfigResult, error) {
				return admin.ConfigResult{Changes: []config.Change{{Key: "limits.broadcast_rate", From: "5", To: "2000"}}, FileLimitChanges: fileChanges}, nil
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
