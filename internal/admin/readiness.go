package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/internal/core/node"
)

const readinessPollInterval = 50 * time.Millisecond

// Readiness is what WaitUntilReady requires of a node besides that it is serving.
type Readiness struct {
	MustSettle bool
}

// CheckReadiness returns an error with the node's reasons unless it is serving with a working disk, and with mustSettle also settled.
func (status *Status) CheckReadiness(mustSettle bool) error {
	switch {
	case !status.IsServing:
		return fmt.Errorf("the node is not serving: %v", status.Reasons)
	case slices.Contains(status.Reasons, node.Reason{Kind: node.ReasonDiskFailing}):
		return fmt.Errorf("the node cannot acknowledge addresses: %v", status.Reasons)
	case mustSettle && !status.IsSettled:
		return fmt.Errorf("the node is not settled: %v", status.Reasons)
	}
	return nil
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
