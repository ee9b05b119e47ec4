package client

import (
	"context"
	"time"

	"bilvane.example/evpn/api"
)

const (
	// restartTimeout covers the restart of a rack process after a crash.
	restartTimeout = 10 * time.Second
	repeatInterval = 100 * time.Millisecond
)

// CallUntilAnswered is operation.Call for an operation that may be repeated. It repeats that for up to 10 s while the node
// is stopped, or ends before its answer.
func CallUntilAnswered[Request, Response any](ctx context.Context, operation api.Operation[Request, Response], client *Client, request Request) (Response, error) {
	for deadline := time.Now().Add(restartTimeout); ; {
		response, err := operation.Call(ctx, client, request)
		if err == nil || IsRefusal(err) || time.Now().After(deadline) {
			return response, err
		}
		select {
		case <-ctx.Done():
			return response, err
		case <-time.After(repeatInterval):
		}
	}
}
