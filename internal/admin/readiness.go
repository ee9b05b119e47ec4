package admin

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const readinessPollInterval = 50 * time.Millisecond

// Readiness is what WaitUntilReady requires of a node besides that it is serving.
type Readiness struct {
	MustSettle bool
	// StartedAfter rejects a process that is older.
	StartedAfter time.Time
}

// WaitUntilReady returns, once ctx has ended, the last reason for which the node was not ready.
func (client *Client) WaitUntilReady(ctx context.Context, required Readiness) (reason error) {
	for {
		switch status, err := client.GetStatus(ctx); {
		case err != nil && ctx.Err() != nil && reason != nil:
		case err != nil:
			reason = err
		case status.UptimeSeconds > time.Since(required.StartedAfter).Seconds():
			reason = fmt.Errorf("the node is still the old process %d", status.PID)
		case !status.IsServing:
			reason = errors.New("the node is not serving")
		case required.MustSettle && !status.IsSettled:
			reason = errors.New("the node is not settled: it is drained, or a session or link is down")
		default:
			return nil
		}
		select {
		case <-ctx.Done():
			return reason
		case <-time.After(readinessPollInterval):
		}
	}
}
