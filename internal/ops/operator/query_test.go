package operator

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http/httptrace"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/reflector"
	"bilvane.example/evpn/internal/sys/pki"
)

// addReflector adds a node that answers with status after delay.
func (f *Fabric) addReflector(t *testing.T, delay time.Duration, status api.Status) {
	server, path := admin.NewServer(slog.New(slog.DiscardHandler)), filepath.Join(t.TempDir(), "node.sock")
	admin.Handle(server, api.GetStatus, func(ctx context.Context, _ api.Empty) (api.Status, error) { return status, sleepFor(ctx, delay) })
	if err := server.Start(path); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	number := len(f.Nodes) + 1
	f.Nodes = append(f.Nodes, &Node{Name: fmt.Sprint("rr-", number), Role: api.RoleReflector, RouterID: fabric.RouterID(number), Client: client.NewUnix(path)})
}

func newServingStatus(addressCount int, lostPeers ...fabric.RouterID) api.Status {
	status := api.Status{IsServing: true, AddressCount: addressCount}
	for _, peer := range lostPeers {
		status.Reasons = append(status.Reasons, api.Reason{Kind: api.ReasonSessionDown, Peer: peer})
	}
	return status
}

func TestReflectorThatIsNotAdmittedIsNoSource(t *testing.T) {
	for name, established := range map[string][]api.Status{
		"the others are a majority": {newServingStatus(9), newServingStatus(9)},
		"no majority":               {newServingStatus(9, 3), {}},
	} {
		f := &Fabric{Timeouts: Timeouts{Timeout: time.Minute}}
		f.addReflector(t, 0, newServingStatus(0, 2, 3))
		for _, status := range established {
			f.addReflector(t, 50*time.Millisecond, status)
		}
		if source, err := f.SelectSource(t.Context()); err != nil || source == f.Nodes[0] {
			t.Errorf("%s: SelectSource = %+v, %v", name, source, err)
		}
		if source := f.SurveyNodes(t.Context()).source; source != f.Nodes[1] {
			t.Errorf("%s: the survey's source is %+v", name, source)
		}
	}
}

// The request timeout is longer than the test may run, so only the straggler timeout can end the query.
func TestUnreachableMajorityHoldsUpNoQuery(t *testing.T) {
	authority, err := pki.OpenAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	path, issueErr := authority.IssueUser(pki.User{Access: pki.AccessReader, Name: "test"}, time.Hour)
	credentials, openErr := pki.OpenUserCredentials(path)
	// Nothing accepts, so no handshake ends.
	listener, listenErr := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if issueErr != nil || openErr != nil || listenErr != nil {
		t.Fatal(issueErr, openErr, listenErr)
	}
	defer listener.Close()
	silent := client.NewTLS(client.Target{Address: fabric.Endpoint{IP: 127<<24 | 1, Port: listener.Addr().(*net.TCPAddr).AddrPort().Port()}}, credentials.Reload)
	f := &Fabric{Timeouts: Timeouts{Timeout: time.Hour, StragglerTimeout: 200 * time.Millisecond}}
	for index := range 2 * maxConcurrentQueries {
		f.Nodes = append(f.Nodes, &Node{Name: fmt.Sprint("leaf-", index), Client: silent})
	}
	// A node that has the request may take longer while most others have not answered.
	f.addReflector(t, 2*f.StragglerTimeout, api.Status{IsServing: true})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	answers, _ := AskNodes(ctx, f, f.Nodes, (*client.Client).GetStatus)
	if last := answers[len(answers)-1]; !last.Result.IsServing {
		t.Errorf("the reachable node has the answer %+v", last)
	}
	if text := fmt.Sprint(DescribeUnanswered(answers)); !strings.Contains(text, "leaf-11 and 116 others") || !strings.Contains(text, "within 200ms") {
		t.Errorf("the unanswered nodes are described as %q", text)
	}
}

func TestIsolatedReflectorIsNoSource(t *testing.T) {
	connected := newServingStatus(2, 1)
	connected.Detail, _ = json.Marshal(reflector.Status{SwitchCount: 4})
	f := &Fabric{Timeouts: Timeouts{Timeout: time.Minute}}
	f.addReflector(t, 0, newServingStatus(3, 2))
	f.addReflector(t, 0, connected)
	if source, err := f.SelectSource(t.Context()); source != f.Nodes[1] {
		t.Errorf("SelectSource = %+v, %v, expected the reflector that hears switches", source, err)
	}
}

func TestEachRoundTripOfRequestGetsTheStragglerTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 500 * time.Millisecond
		progress := queryProgress{targetCount: 1, stragglerTimeout: 600 * time.Millisecond}
		ctx, cancel := progress.watchRequest(t.Context())
		defer cancel(nil)
		trace := httptrace.ContextClientTrace(ctx)
		time.Sleep(roundTrip)
		trace.ConnectDone("tcp", "", nil)
		time.Sleep(roundTrip)
		trace.GotConn(httptrace.GotConnInfo{})
		progress.recordAnswer()
		time.Sleep(roundTrip)
		trace.GotFirstResponseByte()
		if time.Sleep(3 * roundTrip); ctx.Err() != nil {
			t.Errorf("the request has ended: %v", context.Cause(ctx))
		}
	})
}
