package operator

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

func TestApplyFileKeepsLinkThatBecomesLastDuringItsDrain(t *testing.T) {
	for _, becomesLast := range []bool{false, true} {
		f := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}
		var isDrained atomic.Bool
		target := f.addMockNode(t, "leaf-1", admin.RoleSwitch, func() admin.Status {
			status := getSettledStatus()
			status.Reasons.AddIf(isDrained.Load(), node.Reason{Kind: node.ReasonLinkDrained, Rack: 1})
			return status
		}, func(server *admin.Server) {
			handleConstant(server, admin.ListBFDSessions, []node.BFDSessionInfo{{Peer: "rack 1", State: bfd.Up.String()}})
			handleConstant(server, admin.ListAddresses, []fabric.Address{{Rack: 1}})
			handleConstant(server, admin.GetPeers, nil)
			handleConstant(server, admin.GetEthernetSegments, nil)
			admin.SetDrain.Handle(server, func(_ context.Context, request admin.DrainRequest) (admin.DrainResult, error) {
				if isDrained.Swap(request.IsDrained) && request.IsDrained && becomesLast {
					return admin.DrainResult{}, errors.New(admin.LastLinkMessage)
				}
				return admin.DrainResult{}, nil
			})
			admin.LoadConfig.Handle(server, func(_ context.Context, request admin.ConfigRequest) (admin.ConfigResult, error) {
				return admin.ConfigResult{Changes: []config.Change{{Key: "links[1].address", From: "127.0.0.1:1"}}, IsApplied: request.ShouldApply}, nil
			})
		})
		if outcome, err := f.ApplyFile(t.Context(), target, "/leaf-1.yaml"); err != nil || outcome.IsApplied == becomesLast || isDrained.Load() == becomesLast {
			t.Errorf("becomesLast is %t: ApplyFile = %+v, %v, and isDrained is %t", becomesLast, outcome, err, isDrained.Load())
		}
	}
}
