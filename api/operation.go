// Package api defines the operations of a node's admin API, with the types of their requests and responses.
// Every operation is a POST whose body is its request in JSON. Package client calls them, and openapi.json describes them.
package api

import (
	"context"
	"encoding/json"
)

//go:generate go run ../cmd/openapi

// MaxRequestSize bounds the body of a request, except that of InstallConfig and BackupPath.
const MaxRequestSize = 64 << 10

// ServerName is the DNS name in the certificate of every node, so that TLS does its standard verification. The subject tells which node it is.
const ServerName = "node.evpn.invalid"

// Operation is the URL path of a call, with the types of its request and response.
type Operation[Request, Response any] string

// Poster is the transport of a call. *client.Client implements it.
type Poster interface {
	// Post sends request as JSON to path, and returns the body of a successful response.
	Post(ctx context.Context, path string, request any) ([]byte, error)
}

// Call runs operation on the node of client.
func (operation Operation[Request, Response]) Call(ctx context.Context, client Poster, request Request) (Response, error) {
	var response Response
	body, err := client.Post(ctx, string(operation), request)
	if err == nil {
		err = json.Unmarshal(body, &response)
	}
	return response, err
}
