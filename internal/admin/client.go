package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"

	"bilvane.example/evpn/internal/fabric"
)

// ErrUnsupported means that the node's role lacks the operation, or that it exists only in a lab.
var ErrUnsupported = errors.New("this node does not support the operation")

// Client calls one node. It holds no connection between calls, so it needs no closing and stays
// valid across restarts of the node. A paused node never answers: give each context a deadline.
type Client struct {
	socketPath string
	http       http.Client
}

// NewClient returns a client of the node whose admin socket is at socketPath.
func NewClient(socketPath string) *Client {
	return &Client{socketPath: socketPath, http: http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, _ string) (net.Conn, error) { return dialSocket(ctx, socketPath) },
	}}}
}

// GetStatus returns the state of the process.
func (client *Client) GetStatus(ctx context.Context) (Status, error) {
	return GetStatus.call(ctx, client, Empty{})
}

// SetDrained starts or ends planned maintenance of a switch.
func (client *Client) SetDrained(ctx context.Context, isDrained bool) error {
	_, err := SetDrain.call(ctx, client, DrainRequest{IsDrained: isDrained})
	return err
}

// WriteCheckpoint makes a lab node write a checkpoint of its tables to its history, and log every
// later change.
func (client *Client) WriteCheckpoint(ctx context.Context) error {
	_, err := WriteCheckpoint.call(ctx, client, Empty{})
	return err
}

// StartAnnouncing makes a lab's rack process announce its initial VMs.
func (client *Client) StartAnnouncing(ctx context.Context) error {
	_, err := StartAnnouncing.call(ctx, client, Empty{})
	return err
}

// StartLoad makes a lab's rack process run the plan, with its times counted from at.
func (client *Client) StartLoad(ctx context.Context, at fabric.Instant) error {
	_, err := StartLoad.call(ctx, client, LoadRequest{At: at})
	return err
}

// SnapshotStore makes a lab's reflector copy its store to directory, which must not exist.
func (client *Client) SnapshotStore(ctx context.Context, directory string) error {
	_, err := SnapshotStore.call(ctx, client, SnapshotRequest{Directory: directory})
	return err
}

func (operation Operation[Request, Response]) call(ctx context.Context, client *Client, request Request) (Response, error) {
	var response Response
	if err := client.post(ctx, string(operation), request, &response); err != nil {
		return response, fmt.Errorf("admin socket %s: %s: %w", client.socketPath, operation, err)
	}
	return response, nil
}

func (client *Client) post(ctx context.Context, path string, request, response any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost"+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	httpResponse, err := client.http.Do(httpRequest)
	if err != nil {
		if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
			return urlError.Err
		}
		return err
	}
	defer httpResponse.Body.Close()
	switch httpResponse.StatusCode {
	case http.StatusOK:
		return json.NewDecoder(httpResponse.Body).Decode(response)
	case http.StatusNotFound:
		return ErrUnsupported
	}
	message, err := io.ReadAll(io.LimitReader(httpResponse.Body, maxRequestSize))
	if err != nil {
		return err
	}
	return errors.New(strings.TrimSpace(string(message)))
}
