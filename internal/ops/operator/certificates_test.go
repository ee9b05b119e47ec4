package operator

import (
	"context"
	"errors"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/admin"
)

func TestRestartKeepsSessionOfExpiredPeer(t *testing.T) {
	f := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}
	target := f.addMockNode(t, "leaf-1", api.RoleSwitch, getSettledStatus, func(server *admin.Server) {
		admin.Handle(server, api.GetPeers, func(context.Context, api.Empty) ([]api.PeerInfo, error) {
			return []api.PeerInfo{{RouterID: 2, State: "synchronized"}}, nil
		})
	})
	f.addMockNode(t, "rr-1", api.RoleReflector, func() api.Status {
		return api.Status{Certificate: &api.CertificateStatus{ExpiresAt: time.Now().Add(-time.Hour)}}
	}, func(*admin.Server) {})
	plan := &RollingRestart{Restart: Restart{SettleTimeout: f.Timeout}, nodes: f, survey: f.SurveyNodes(t.Context())}
	if err := plan.restartNode(t.Context(), target); !errors.Is(err, ErrRefused) {
		t.Errorf("error is %v, expected ErrRefused", err)
	}
}

func TestRestartKeepsNodeThatCouldNotLoadItsCertificate(t *testing.T) {
	past, future := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	for _, role := range []api.Role{api.RoleRack, api.RoleSwitch} {
		for _, certificate := range []api.CertificateStatus{{ExpiresAt: past}, {ExpiresAt: future, AuthorityExpiresAt: past}, {ExpiresAt: future, ReloadError: "no PEM data"}} {
			f := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}
			target := f.addMockNode(t, "node-1", role, func() api.Status { return api.Status{IsSettled: true, Certificate: &certificate} }, func(*admin.Server) {})
			plan := &RollingRestart{Restart: Restart{SettleTimeout: f.Timeout}, nodes: f, survey: f.SurveyNodes(t.Context())}
			expectRefusal(t, []any{role, certificate}, plan.restartNode(t.Context(), target), true)
		}
	}
}
