package operator

import (
	"context"
	"fmt"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
)

// readinessPollInterval is longer than pollInterval, because each round makes a TLS handshake per node.
const readinessPollInterval = 200 * time.Millisecond

// WaitUntilReady returns nil once each of targets has been ready after all had been, because the start of one node gives work to another.
// A busy fabric may never be settled at one instant. Once ctx has ended it returns the others, with the reason of the first.
func (f *Fabric) WaitUntilReady(ctx context.Context, targets []*Node, required client.Readiness) error {
	hasWaited, err := f.waitForEachNode(ctx, targets, required)
	if hasWaited && err == nil && len(targets) > 1 {
		_, err = f.waitForEachNode(ctx, targets, required)
	}
	return err
}

func (f *Fabric) waitForEachNode(ctx context.Context, targets []*Node, required client.Readiness) (hasWaited bool, reason error) {
	for ; ; hasWaited = true {
		answers, firstErr := AskNodes(ctx, f, targets, func(client *client.Client, ctx context.Context) (api.Empty, error) {
			status, err := client.GetStatus(ctx)
			if err == nil {
				err = status.CheckReadiness(required.MustSettle)
			}
			return api.Empty{}, err
		})
		if firstErr == nil {
			return hasWaited, nil
		}
		var remaining []*Node
		var names []string
		for index, answer := range answers {
			if answer.Error != "" {
				remaining, names = append(remaining, targets[index]), append(names, answer.Node)
			}
		}
		if targets = remaining; reason == nil || ctx.Err() == nil {
			reason = fmt.Errorf("%s (%w)", JoinNames(names), firstErr)
		}
		if sleepFor(ctx, readinessPollInterval) != nil {
			return true, reason
		}
	}
}
