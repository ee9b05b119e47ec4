package client

import (
	"context"
	"time"
)

const readinessPollInterval = 50 * time.Millisecond

// Readiness is what WaitUntilReady requires of a node besides that it is serving.
type Readiness struct {
	MustSettle bool
}

// WaitUntilReady returns, once ctx has ended, the last reason for which the node was not ready.
func (client *Client) WaitUntilReady(ctx context.Context, required Readiness) (reason error) {
	for {
		switch status, err := client.GetStatus(ctx); {
		case err != nil && ctx.Err() != nil && reason != nil:
		case err != nil:
			reason = err
		default:
			if reason = status.CheckReadiness(required.MustSettle); reason == nil {
				return nil
			}
		}
		select {
		case <-ctx.Done():
			return reason
		case <-time.After(readinessPollInterval):
		}
	}
}
