// Package client calls the admin API of a node, over its Unix socket or with mutual TLS. Any operation of package api
// takes a Client, as in api.ListVMs.Call(ctx, client, filter).
package client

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
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/api/unixsocket"
)

const (
	// userAgent differs from that of net/http, by which a node recognizes the command line of 0.3.
	userAgent = "evpn"
	// idleTimeout is below the minute after which a node closes an idle connection.
	idleTimeout = 45 * time.Second
)

// Client calls one node. By default it holds no connection between calls, so it needs no closing and stays
// valid across restarts of the node. A paused node never answers: give each context a deadline.
type Client struct {
	// description names the socket or the endpoint in errors.
	description string
	http        http.Client
}

// NewUnix returns a client of the node whose admin socket is at socketPath.
func NewUnix(socketPath string) *Client {
	return newClient("admin socket "+socketPath, func(ctx context.Context) (net.Conn, error) { return unixsocket.Dial(ctx, socketPath) })
}

func newClient(description string, dial func(context.Context) (net.Conn, error)) *Client {
	return &Client{description: description, http: http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			// The transport lets a dial outlive its request, and a handshake with a paused node never ends.
			return dial(ctx.Value(requestContextKey{}).(context.Context))
		},
	}}}
}

// KeepConnections makes client reuse its connections, which saves a caller that polls a TLS handshake per call.
// It must precede any concurrent use. The connections close once they are idle, before the server's timeout.
func (client *Client) KeepConnections() {
	transport := client.http.Transport.(*http.Transport).Clone()
	transport.DisableKeepAlives, transport.IdleConnTimeout = false, idleTimeout
	client.http.Transport = transport
}

// requestContextKey holds the context of a request in that of its dial.
type requestContextKey struct{}

// GetStatus returns the state of the process.
func (client *Client) GetStatus(ctx context.Context) (api.Status, error) {
	return api.GetStatus.Call(ctx, client, api.Empty{})
}

// GetPeers returns the BGP sessions of a switch or reflector.
func (client *Client) GetPeers(ctx context.Context) ([]api.PeerInfo, error) {
	return api.GetPeers.Call(ctx, client, api.Empty{})
}

// ListRacks returns the query for the Ethernet segments of racks, or for all if racks is empty. If there
// are more than fit in a request, it also returns all.
func ListRacks(racks ...fabric.RackID) func(*Client, context.Context) ([]api.EthernetSegmentInfo, error) {
	if len(racks) > api.MaxRequestSize/16 {
		racks = nil
	}
	return Bind(api.GetEthernetSegments, api.RackFilter{Racks: racks})
}

// GetAddress returns the record of key in a switch or reflector, or nil if it has none.
func (client *Client) GetAddress(ctx context.Context, key fabric.Key) (*api.AddressInfo, error) {
	return api.GetAddress.Call(ctx, client, key)
}

// GetLinks returns the links of a rack process.
func (client *Client) GetLinks(ctx context.Context) ([]api.Link, error) {
	return api.GetLinks.Call(ctx, client, api.Empty{})
}

// Post sends request as JSON to path, and returns the body of a successful response.
func (client *Client) Post(ctx context.Context, path string, request any) ([]byte, error) {
	var body bytes.Buffer
	err := client.copyResponse(ctx, path, request, &body)
	return body.Bytes(), err
}

// copyResponse is Post for a body of any size, which it writes to output.
func (client *Client) copyResponse(ctx context.Context, path string, request any, output io.Writer) error {
	return client.readResponse(ctx, path, request, func(body io.Reader) error {
		_, err := io.Copy(output, body)
		return err
	})
}

// readResponse sends request as JSON to path, and calls read with the body of a successful response.
func (client *Client) readResponse(ctx context.Context, path string, request any, read func(io.Reader) error) (err error) {
	defer func() {
		if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
			err = urlError.Err
		}
		if deadline, hasDeadline := ctx.Deadline(); err != nil && hasDeadline && !time.Now().Before(deadline) {
			// A dial can time out before the timer of ctx fires, and callers tell a timeout by ctx.Err.
			<-ctx.Done()
		}
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		if err != nil && !IsRefusal(err) {
			err = fmt.Errorf("%s: %s: %w", client.description, path, err)
		}
	}()
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	httpRequest, err := http.NewRequestWithContext(context.WithValue(ctx, requestContextKey{}, ctx), http.MethodPost, "http://localhost"+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	httpRequest.Header.Set("User-Agent", userAgent)
	response, err := client.http.Do(httpRequest)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return read(response.Body)
	}
	return readError(response)
}

// CopyBackup writes an archive of a reflector's store to output.
func (client *Client) CopyBackup(ctx context.Context, request api.BackupRequest, output io.Writer) error {
	return client.copyResponse(ctx, api.BackupPath, request, output)
}

// Bind returns a function that calls operation with request on any node.
func Bind[Request, Response any](operation api.Operation[Request, Response], request Request) func(*Client, context.Context) (Response, error) {
	return func(client *Client, ctx context.Context) (Response, error) {
		return operation.Call(ctx, client, request)
	}
}
