package admin

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"bilvane.example/evpn/api"
)

func TestErrorIsTextUnlessProblemIsAccepted(t *testing.T) {
	server := NewServer(slog.New(slog.DiscardHandler))
	Handle(server, api.DetachVM, func(context.Context, api.DetachRequest) (api.VM, error) {
		return api.VM{}, fmt.Errorf("VM 1: %w", api.Errorf(api.CodeNotFound, "unknown"))
	})
	for _, test := range []struct{ path, body, accepted, expected string }{
		{string(api.DetachVM), "{}", "application/json", "422 not_found VM 1: unknown\n"},
		{string(api.DetachVM), "{}", api.ProblemMediaType, `422 not_found {"status":422,"code":"not_found","detail":"VM 1: unknown"}` + "\n"},
		{string(api.DetachVM), `{"name": "a b"}`, "", "400 malformed invalid request body: invalid port name"},
		{"/v1/none", "{}", "", "404 unsupported"},
	} {
		request, response := httptest.NewRequest(http.MethodPost, test.path, strings.NewReader(test.body)), httptest.NewRecorder()
		request.Header.Set("Accept", test.accepted)
		server.serveOperation(response, request)
		if actual := fmt.Sprint(response.Code, " ", response.Header().Get(api.ErrorCodeHeader), " ", response.Body); !strings.HasPrefix(actual, test.expected) {
			t.Errorf("%s with %s has the response %q, expected %q", test.path, test.body, actual, test.expected)
		}
	}
}
