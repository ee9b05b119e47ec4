package admin

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strings"

	"bilvane.example/evpn/api"
)

// statusByCode holds the codes whose status is not 422.
var statusByCode = map[api.ErrorCode]int{
	api.CodeMalformed: http.StatusBadRequest, api.CodeForbidden: http.StatusForbidden, api.CodeUnsupported: http.StatusNotFound,
	api.CodeCursorExpired: http.StatusGone, api.CodeBusy: http.StatusServiceUnavailable,
}

// writeError answers request with err, which is a refusal unless it has another code.
func writeError(writer http.ResponseWriter, request *http.Request, err error) {
	problem := api.Problem{Code: cmp.Or(api.GetErrorCode(err), api.CodeRefused), Detail: err.Error()}
	problem.Status = cmp.Or(statusByCode[problem.Code], http.StatusUnprocessableEntity)
	writer.Header().Set(api.ErrorCodeHeader, string(problem.Code))
	if !strings.Contains(request.Header.Get("Accept"), api.ProblemMediaType) {
		http.Error(writer, problem.Detail, problem.Status)
		return
	}
	writer.Header().Set("Content-Type", api.ProblemMediaType)
	writer.WriteHeader(problem.Status)
	// It fails only if the client has gone.
	_ = json.NewEncoder(writer).Encode(problem)
}

// serveOperation is mux.ServeHTTP with an error code for an unknown path.
func (server *Server) serveOperation(writer http.ResponseWriter, request *http.Request) {
	if _, pattern := server.mux.Handler(request); pattern == "" && request.Method == http.MethodPost {
		writeError(writer, request, api.Errorf(api.CodeUnsupported, "this node has no operation %.100q", request.URL.Path))
		return
	}
	server.mux.ServeHTTP(writer, request)
}
