package operator

import (
	"context"
	"errors"
	"testing"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/sys/pki"
)

func TestRestartKeepsSessionOfExpiredPeer(t *testing.T) {
	f := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}
	target := f.addMockNode(t, "leaf-1", admin.RoleSwitch, getSettledStatus, func(server *admin.Server) {
		admin.GetPeers.Handle(server, func(context.Context, admin.Empty) ([]node.PeerInfo, error) {
			return []node.PeerInfo{{RouterID: 2, State: "synchronized"}}, nil
		})
	})
	f.addMockNode(t, "rr-1", admin.RoleReflector, func() admin.Status {
		return admin.Status{Certificate: &pki.CertificateStatus{ExpiresAt: time.Now().Add(-time.Hour)}}
	}, func(*admin.Server) {})
	plan := &RollingRestart{Restart: Restart{SettleTimeout: f.Timeout}, nodes: f, survey: f.SurveyNodes(t.Context())}
	if err := plan.restartNode(t.Context(), target); !errors.Is(err, ErrRefused) {
		t.Errorf("error is %v, expected ErrRefused", err)
	}
}

func TestRestartKeepsNodeThatCouldNotLoadItsCertificate(t *testing.T) {
	past, future := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	for _, role := range []admin.Role{admin.RoleRack, admin.RoleSwitch} {
		for _, certificate := range []pki.CertificateStatus{{ExpiresAt: past}, {ExpiresAt: future, AuthorityExpiresAt: past}, {ExpiresAt: future, ReloadError: "no PEM data"}} {
			f := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}
			target := f.addMockNode(t, "node-1", role, func() admin.Status { return admin.Status{IsSettled: true, Certificate: &certificate} }, func(*admin.Server) {})
			plan := &RollingRestart{Restart: Restart{SettleTimeout: f.Timeout}, nodes: f, survey: f.SurveyNodes(t.Context())}
			expectRefusal(t, []any{role, certificate}, plan.restartNode(t.Context(), target), true)
		}
	}
}
