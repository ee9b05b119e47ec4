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

// RepeatAfterRestart runs call, which waits for the node, again each time that the node has ended before its answer, and
// answers within 10 s. CallUntilAnswered counts that time from the first call instead.
func (client *Client) RepeatAfterRestart(ctx context.Context, call func() error) error {
	for {
		err := call()
		if err == nil || api.GetErrorCode(err) != "" || ctx.Err() != nil {
			return err
		}
		// An agent's certificate gets a refusal, which is an answer too.
		if _, err := CallUntilAnswered(ctx, api.GetStatus, client, api.Empty{}); err != nil && !IsRefusal(err) {
			return err
		}
	}
}
