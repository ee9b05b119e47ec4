package client

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"net/http"

	"bilvane.example/evpn/api"
)

// maxErrorSize bounds the text of a failed call.
const maxErrorSize = 1 << 20

// ErrUnsupported means that the node's role lacks the operation, or that it exists only in a lab.
var ErrUnsupported = api.Errorf(api.CodeUnsupported, "this node does not support the operation")

// refusalError is the reason for which a node refused a request. It is complete without the socket and path.
type refusalError struct{ error }

func (refusal refusalError) Unwrap() error { return refusal.error }

// IsRefusal reports whether a node has understood the request, and refused it. api.GetErrorCode tells why.
func IsRefusal(err error) bool {
	_, isRefusal := errors.AsType[refusalError](err)
	return isRefusal
}

// isDialError reports whether a call has failed before its request was sent.
func isDialError(err error) bool {
	networkErr, isNetworkErr := errors.AsType[*net.OpError](err)
	return isNetworkErr && networkErr.Op == "dial"
}

// readError returns the error in a response whose status is not 200.
func readError(response *http.Response) error {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorSize))
	if err != nil {
		return err
	}
	code := cmp.Or(api.ErrorCode(response.Header.Get(api.ErrorCodeHeader)), api.CodeRefused)
	err = api.Errorf(code, "%s", bytes.TrimSpace(body))
	switch response.StatusCode {
	case http.StatusNotFound:
		return ErrUnsupported
	case http.StatusUnprocessableEntity, http.StatusForbidden:
		return refusalError{err}
	}
	return err
}
