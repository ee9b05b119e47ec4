package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/sys/pki"
)

// vmPathPrefix begins the path of every operation that an agent may call.
const vmPathPrefix = "/v1/vm/"

type userKey struct{}

// serveUser checks the access of the client's certificate, and logs each request that may change the node.
func (server *Server) serveUser(writer http.ResponseWriter, request *http.Request) {
	user, err := pki.ParseUser(request.TLS.PeerCertificates[0])
	path := request.URL.Path
	// The mux only rejects a request for which it has no pattern.
	if _, pattern := server.mux.Handler(request); err == nil && pattern != "" {
		err = checkPath(user, path)
	}
	if err != nil {
		writeError(writer, request, api.WithCode(api.CodeForbidden, err))
		return
	}
	// A capture repeats its request 20 times a second.
	if user.Access != pki.AccessReader && !isReadOnly(path) && path != string(api.ReadCapture) {
		server.logger.Info("admin request", "path", path, "user", user.Name, "remote", request.RemoteAddr)
	}
	server.serveOperation(writer, request.WithContext(context.WithValue(request.Context(), userKey{}, user)))
}

func checkPath(user pki.User, path string) error {
	switch {
	case user.Access == pki.AccessReader && !isReadOnly(path):
		return fmt.Errorf("the certificate of %v is read-only: expected that of an operator", user)
	case user.Access == pki.AccessAgent && !strings.HasPrefix(path, vmPathPrefix) && path != "/healthz" && path != "/readyz":
		return fmt.Errorf("the certificate of %v is valid only for %s*: expected that of an operator or a reader", user, vmPathPrefix)
	}
	return nil
}

// PermitsRack reports whether the caller of the handler with ctx may see and change the VMs of rack.
func PermitsRack(ctx context.Context, rack fabric.RackID) bool {
	user, _ := ctx.Value(userKey{}).(pki.User)
	return user.Access != pki.AccessAgent || slices.Contains(user.Racks, rack)
}

// checkRack refuses an agent's request unless it names one of its racks. The handler of a filter without a rack calls PermitsRack.
func checkRack(ctx context.Context, request any) error {
	rack := fabric.NoRack
	switch request := request.(type) {
	case api.VMFilter:
		if rack = request.Rack; rack == fabric.NoRack {
			return nil
		}
	case interface{ GetRack() fabric.RackID }:
		rack = request.GetRack()
	}
	if PermitsRack(ctx, rack) {
		return nil
	}
	user := ctx.Value(userKey{}).(pki.User)
	return api.Errorf(api.CodeForbidden, "the certificate of %v is valid for the racks %v, not for rack %d", user, user.Racks, rack)
}

// isReadOnly reports whether a reader may call path. A new operation needs an operator until it is listed.
func isReadOnly(path string) bool {
	switch path {
	case "/healthz", "/readyz", string(api.GetStatus), string(api.GetPeers), string(api.GetEthernetSegments), string(api.GetAddress), string(api.GetLinks),
		string(api.ListAddresses), string(api.ListAddressPage), string(api.WatchAddresses), string(api.ListBindings), string(api.ListTenantSegments), string(api.ListChanges), string(api.ListElections),
		string(api.ListBFDSessions), string(api.ListDuplicates), string(api.ListDepartures), string(api.TracePacket), string(api.SelectIngress), string(api.ListVMs),
		string(api.ListPorts), string(api.ProbeGuest), string(api.ProbeSize), string(api.GetTraffic), string(api.WaitForVM),
		string(api.ListNetworks), string(api.ListRoutes), string(api.ListOpenMigrations):
		return true
	}
	return false
}
