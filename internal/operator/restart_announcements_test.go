package operator

import (
	"context"
	"testing"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

func TestRestartAwaitsOnlyAnnouncementsThatCanBeAccepted(t *testing.T) {
	for name, testCase := range map[string]struct {
		unattachedRack fabric.RackID
		frozenMAC      fabric.MAC
		pendingCount   int
		isRestarted    bool
	}{
		"unattached rack":         {1, 9, 1, true},
		"another unattached rack": {2, 9, 1, false},
		"frozen VM":               {2, 1, 1, true},
		"frozen VM and another":   {2, 1, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}
			for _, name := range []string{"leaf-1", "leaf-2"} {
				f.addMockNode(t, name, admin.RoleSwitch, getSettledStatus, func(server *admin.Server) {
					handleConstant(server, admin.ListDuplicates, []node.Duplicate{{Key: fabric.Key{VNI: 1, MAC: testCase.frozenMAC}, Rack: 1, IsFrozen: true}})
				})
			}
			target := f.addMockNode(t, "racks-1", admin.RoleRack, func() admin.Status {
				return admin.Status{Reasons: node.Reasons{
					{Kind: node.ReasonRackUnattached, Rack: testCase.unattachedRack}, {Kind: node.ReasonAnnouncementsPending, Rack: 1, Count: testCase.pendingCount},
				}}
			}, func(server *admin.Server) {
				handleConstant(server, admin.ListVMs, []admin.VMStatus{{VM: admin.VM{Rack: 1, VNI: 1, MAC: 1}, State: node.VMPending}})
			})
			restart := Restart{SettleTimeout: 2 * time.Second, RestartNode: func(context.Context, *Node) error { return nil }}
			plan := &RollingRestart{Restart: restart, nodes: f, survey: f.SurveyNodes(t.Context())}
			if restarted, err := plan.RunBatch(t.Context(), []*Node{target}); (len(restarted) == 1) != testCase.isRestarted {
				t.Errorf("RunBatch = %v, %v, expected a restart: %t", restarted, err, testCase.isRestarted)
			}
		})
	}
}
