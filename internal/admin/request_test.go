package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

func TestIncompleteKeyIsRefused(t *testing.T) {
	for body, expectedCode := range map[string]int{
		`{}`:                           http.StatusBadRequest,
		`{"vni": 100}`:                 http.StatusBadRequest,
		`{"mac": "02:00:00:00:00:01"}`: http.StatusBadRequest,
		`{"vni": 100, "mac": "02:00:00:00:00:01"}`: http.StatusOK,
	} {
		recorder := httptest.NewRecorder()
		readRequest[fabric.Key](recorder, httptest.NewRequest(http.MethodPost, string(api.ListChanges), strings.NewReader(body)), api.MaxRequestSize)
		if recorder.Code != expectedCode {
			t.Errorf("the body %s gets status %d, expected %d", body, recorder.Code, expectedCode)
		}
	}
}
