package operator

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/admin"
)

func TestFinishedCaptureIsEnded(t *testing.T) {
	f := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}
	var isEnded atomic.Bool
	target := f.addMockNode(t, "leaf-1", api.RoleSwitch, getSettledStatus, func(server *admin.Server) {
		admin.Handle(server, api.ReadCapture, func(_ context.Context, request api.CaptureRequest) (api.Capture, error) {
			isEnded.Store(request.ShouldEnd)
			return api.Capture{Frames: []api.CapturedFrame{{}}}, nil
		})
	})
	if _, err := f.CaptureLink(t.Context(), target, 1, 0, 1, func() (io.Writer, error) { return io.Discard, nil }); err != nil || !isEnded.Load() {
		t.Errorf("error is %v and ShouldEnd is %t, expected nil and true", err, isEnded.Load())
	}
}
