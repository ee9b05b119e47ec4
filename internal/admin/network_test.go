package admin

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/sys/pki"
)

func requireResult[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

func TestNetworkAccessFollowsTheCertificate(t *testing.T) {
	authority, self := requireResult(pki.OpenAuthority(t.TempDir())), node.Identity{Role: node.CertifiedSwitch, RouterID: 10<<24 | 7}
	own := requireResult(pki.OpenNodeCredentials(
		authority.GetCertificatePath(), requireResult(authority.Issue(self, pki.DefaultValidity)), self, slog.New(slog.DiscardHandler)))
	openUser := func(access pki.Access) *pki.Credentials {
		return requireResult(pki.OpenUserCredentials(requireResult(authority.IssueUser(pki.User{Access: access, Name: "alice"}, pki.DefaultValidity))))
	}
	address := fabric.Endpoint{IP: fabric.IPv4(127<<24 | 3<<16 | rand.N(1<<16)), Port: 9401}
	stop := requireResult(newTestServer().StartNetwork(address, own))
	defer func() { requireResult(0, stop()) }()

	for _, test := range []struct {
		name                    string
		credentials             *pki.Credentials
		expected                node.Identity
		statusError, drainError string
	}{
		{"operator", openUser(pki.AccessOperator), self, "<nil>", "<nil>"},
		{"reader", openUser(pki.AccessReader), self, "<nil>", "reader alice is read-only"},
		{"node", own, self, "expected OU=operator", "expected OU=operator"},
		{"another server", openUser(pki.AccessOperator), node.Identity{Role: node.CertifiedReflector, RouterID: self.RouterID}, "is of switch", "is of switch"},
	} {
		nodeClient := client.NewTLS(client.Target{Address: address, Role: api.Role(test.expected.Role), RouterID: test.expected.RouterID}, test.credentials.Reload)
		_, statusErr := nodeClient.GetStatus(t.Context())
		_, drainErr := api.SetDrain.Call(t.Context(), nodeClient, api.DrainRequest{})
		if !strings.Contains(fmt.Sprint(statusErr), test.statusError) || !strings.Contains(fmt.Sprint(drainErr), test.drainError) {
			t.Errorf("%s: the errors are %v and %v, expected %q and %q", test.name, statusErr, drainErr, test.statusError, test.drainError)
		}
	}

	anonymous := own.Reload().Clone()
	anonymous.Certificates = nil
	connection := requireResult(tls.Dial("tcp4", address.String(), anonymous))
	defer connection.Close()
	if _, err := connection.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "certificate required") {
		t.Errorf("a client without a certificate got the error %v", err)
	}
}
