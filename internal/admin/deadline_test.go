package admin

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"bilvane.example/evpn/client"
)

// lateContext has a deadline that has passed, although its timer has not fired yet.
type lateContext struct{ context.Context }

func (lateContext) Deadline() (time.Time, bool) { return time.Unix(1, 0), true }

func TestRequestPastDeadlineEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := client.NewUnix(filepath.Join(t.TempDir(), "admin.sock")).GetStatus(lateContext{ctx})
	if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() == nil {
		t.Errorf("the request returned %v while ctx.Err() was %v, expected both to be the timeout", err, ctx.Err())
	}
}
