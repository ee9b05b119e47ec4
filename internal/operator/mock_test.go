package operator

import (
	"context"
	"errors"
	"testing"

	"bilvane.example/evpn/internal/admin"
)

// handleConstant makes server answer every request of operation with result.
func handleConstant[Request, Result any](server *admin.Server, operation admin.Operation[Request, Result], result Result) {
	operation.Handle(server, func(context.Context, Request) (Result, error) { return result, nil })
}

// expectRefusal requires ErrRefused in err if isRefused, and otherwise no error.
func expectRefusal(t *testing.T, testCase any, err error, isRefused bool) {
	t.Helper()
	if isRefused && !errors.Is(err, ErrRefused) || !isRefused && err != nil {
		t.Errorf("%+v: error is %v, expected ErrRefused: %t", testCase, err, isRefused)
	}
}
