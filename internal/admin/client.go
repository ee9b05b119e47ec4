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
	"time"

	"bilvane.example/evpn/internal/core/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// ErrUnsupported means that the node's role lacks the operation, or that it exists only in a lab.
var ErrUnsupported = errors.New("this node does not support the operation")

// refusalError is the reason for which a node refused a request. It is complete without the socket and path.
type refusalError string

func (reason refusalError) Error() string { return string(reason) }

// IsRefusal reports whether err holds a node's own answer.
func IsRefusal(err error) bool {
	_, isRefusal := errors.AsType[refusalError](err)
	return isRefusal
}

// Client calls one node. By default it holds no connection between calls, so it needs no closing and stays
// valid across restarts of the node. A paused node never answers: give each context a deadline.
type Client struct {
	// description names the socket or the endpoint in errors.
	description string
	http        http.Client
}

// NewClient returns a client of the node whose admin socket is at socketPath.
func NewClient(socketPath string) *Client {
	return newClient("admin socket "+socketPath, func(ctx context.Context) (net.Conn, error) { return dialSocket(ctx, socketPath) })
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
	transport.DisableKeepAlives, transport.IdleConnTimeout = false, readTimeout*3/4
	client.http.Transport = transport
}

// requestContextKey holds the context of a request in that of its dial.
type requestContextKey struct{}

// GetStatus returns the state of the process.
func (client *Client) GetStatus(ctx context.Context) (Status, error) {
	return GetStatus.Call(ctx, client, Empty{})
}

// GetPeers returns the BGP sessions of a switch or reflector.
func (client *Client) GetPeers(ctx context.Context) ([]node.PeerInfo, error) {
	return GetPeers.Call(ctx, client, Empty{})
}

// ListRacks returns the query for the Ethernet segments of racks, or for all if racks is empty. If there
// are more than fit in a request, it also returns all.
func ListRacks(racks ...fabric.RackID) func(*Client, context.Context) ([]node.EthernetSegmentInfo, error) {
	if len(racks) > maxRequestSize/16 {
		racks = nil
	}
	return GetEthernetSegments.Bind(RackFilter{Racks: racks})
}

// GetAddress returns the record of key in a switch or reflector, or nil if it has none.
func (client *Client) GetAddress(ctx context.Context, key fabric.Key) (*node.AddressInfo, error) {
	return GetAddress.Call(ctx, client, key)
}

// GetLinks returns the links of a rack process.
func (client *Client) GetLinks(ctx context.Context) ([]Link, error) {
	return GetLinks.Call(ctx, client, Empty{})
}

// Call runs operation on the node of client.
func (operation Operation[Request, Response]) Call(ctx context.Context, client *Client, request Request) (Response, error) {
	var response Response
	body, err := client.Post(ctx, string(operation), request)
	if err == nil {
		err = json.Unmarshal(body, &response)
	}
	return response, err
}

// Post sends request as JSON to path, and returns the body of a successful response.
func (client *Client) Post(ctx context.Context, path string, request any) ([]byte, error) {
	var body bytes.Buffer
	err := client.copyResponse(ctx, path, request, &body)
	return body.Bytes(), err
}

// copyResponse is Post for a body of any size, which it writes to output.
func (client *Client) copyResponse(ctx context.Context, path string, request any, output io.Writer) (err error) {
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
		_, err = io.Copy(output, response.Body)
		return err
	}
	switch body, err = io.ReadAll(response.Body); {
	case err != nil:
		return err
	case response.StatusCode == http.StatusNotFound:
		return ErrUnsupported
	case response.StatusCode == http.StatusUnprocessableEntity, response.StatusCode == http.StatusForbidden:
		return refusalError(bytes.TrimSpace(body))
	default:
		return errors.New(strings.TrimSpace(string(body)))
	}
}
