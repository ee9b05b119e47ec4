package operator

import (
	"errors"
	"testing"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/node"
)

func TestRackProcessIsUpgradedLast(t *testing.T) {
	for _, testCase := range []struct {
		reflectorLevel, rackLevel int
		isForced, isRefused       bool
	}{{0, 0, false, true}, {0, 0, true, false}, {admin.FeatureLevel, 0, false, false}, {0, admin.FeatureLevel, false, false}} {
		f := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}
		f.addReflector(t, 0, admin.Status{FeatureLevel: testCase.reflectorLevel})
		f.addReflector(t, 0, admin.Status{FeatureLevel: testCase.rackLevel})
		f.Nodes[1].Role = admin.RoleRack
		plan := &RollingRestart{Restart: Restart{IsForced: testCase.isForced}, nodes: f, survey: f.SurveyNodes(t.Context())}
		if err := plan.checkUpgradeOrder(t.Context(), f.Nodes[1:])[f.Nodes[1]]; errors.Is(err, ErrRefused) != testCase.isRefused {
			t.Errorf("%+v: error is %v", testCase, err)
		}
	}
}

func TestRestartAwaitsNoRefusedPeer(t *testing.T) {
	f, status := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}, newServingStatus(1, 7)
	status.Reasons = append(status.Reasons, node.Reason{Kind: node.ReasonPeerOutdated, Peer: 7})
	f.addReflector(t, 0, status)
	plan := &RollingRestart{nodes: f}
	if _, err := plan.waitForReasons(t.Context(), f.Nodes[0], f.Timeout, time.Time{}, damage(nil).contains); err != nil {
		t.Error(err)
	}
}
