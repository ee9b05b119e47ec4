package test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/ops/deploy"
	"bilvane.example/evpn/internal/sys/pki"
)

const (
	mockSiteCount, mockSwitchesPerSite, mockRacksPerSite, mockLinksPerRack = 12, 125, 250, 3
	// mockRoundTrip delays each answer, though not the handshakes.
	mockRoundTrip = 80 * time.Millisecond
	// mockDeadSite is the site that mockFabric.isSiteDead cuts off.
	mockDeadSite fabric.SiteID = 4
)

// mockFabric serves the admin API of every node of an inventory of the reference size, with mutual TLS, in this process.
type mockFabric struct {
	*workspace
	members    []deploy.Member
	isSiteDead atomic.Bool
}

func formatMockInventory() string {
	var reflectors, switches, hosts strings.Builder
	network := fmt.Sprint("127.", 3+rand.N(250))
	for site := range mockSiteCount {
		for index := range 2 {
			fmt.Fprintf(&reflectors, "  - {name: rr-%d-%d, router_id: 10.255.%[1]d.%[3]d, listen: '%[4]s.%[1]d.%[3]d:9500', site: %[1]d}\n", site, index, index+1, network)
		}
		for index := range mockSwitchesPerSite {
			fmt.Fprintf(&switches, "  - {name: leaf-%d-%d, router_id: 10.0.%[1]d.%[3]d, listen: '%[4]s.%[1]d.%[3]d:9510', site: %[1]d}\n", site, index, index+1, network)
		}
		fmt.Fprintf(&hosts, "  - name: racks-%d\n    listen: '%s.%[1]d.1:9520'\n    racks:\n", site, network)
		for index := range mockRacksPerSite {
			var names []string
			for link := range mockLinksPerRack {
				names = append(names, fmt.Sprintf("leaf-%d-%d", site, (index+link)%mockSwitchesPerSite))
			}
			fmt.Fprintf(&hosts, "      - {id: %d, switches: [%s]}\n", site*mockRacksPerSite+index+1, strings.Join(names, ", "))
		}
	}
	return fmt.Sprintf("asn: 65000\ntls_directory: /etc/evpn/pki\nreflectors:\n%sswitches:\n%srack_processes:\n%s", &reflectors, &switches, &hosts)
}

func startMockFabric(t *testing.T) *mockFabric {
	f := &mockFabric{workspace: newWorkspace(t)}
	f.writeFile("inventory.yaml", formatMockInventory())
	f.expectCommand("cert --dir pki --inventory inventory.yaml --reader monitoring", 0, "")
	inventory, err := deploy.LoadInventory(filepath.Join(f.directory, "inventory.yaml"))
	requireNoError(t, err)
	f.members = inventory.ListMembers()
	for _, member := range f.members {
		f.startMember(member)
	}
	return f
}

func (f *mockFabric) isDead(member deploy.Member) bool {
	return member.Site == mockDeadSite && f.isSiteDead.Load()
}

func handleMockQuery[Request, Response any](f *mockFabric, member deploy.Member, server *admin.Server, operation api.Operation[Request, Response], getResponse func() Response) {
	admin.Handle(server, operation, func(ctx context.Context, _ Request) (Response, error) {
		if time.Sleep(mockRoundTrip); f.isDead(member) {
			<-ctx.Done()
		}
		return getResponse(), nil
	})
}

func (f *mockFabric) startMember(member deploy.Member) {
	logger, identity := slog.New(slog.DiscardHandler), member.GetIdentity()
	credentials, err := pki.OpenNodeCredentials(filepath.Join(f.directory, "pki/ca.crt"),
		filepath.Join(f.directory, "pki", pki.FormatFileName(identity.Role, identity.RouterID.String())), identity, logger)
	requireNoError(f.t, err)
	detail, err := json.Marshal(edge.Status{})
	requireNoError(f.t, err)
	server := admin.NewServer(logger)
	listNeighbors := sync.OnceValue(func() (neighbors []deploy.Member) {
		for _, other := range f.members {
			isMeshPeer := member.Role == api.RoleReflector && other.Role == api.RoleReflector && other.Name != member.Name
			if isMeshPeer || member.Role == api.RoleReflector && other.Role == api.RoleSwitch && other.Site == member.Site {
				neighbors = append(neighbors, other)
			}
		}
		return neighbors
	})
	listPeers := func() (peers []api.PeerInfo) {
		for _, other := range listNeighbors() {
			peer := api.PeerInfo{RouterID: other.RouterID, Role: string(other.Role), State: "synchronized"}
			if f.isDead(other) {
				peer.State = "connecting"
			}
			peers = append(peers, peer)
		}
		return peers
	}
	handleMockQuery(f, member, server, api.GetPeers, listPeers)
	handleMockQuery(f, member, server, api.GetEthernetSegments, f.listSegments)
	handleMockQuery(f, member, server, api.GetStatus, func() api.Status {
		status := api.Status{Role: member.Role, RouterID: member.RouterID, IsServing: true, AddressCount: 1_800_000, Detail: detail}
		for _, peer := range listPeers() {
			status.Reasons.AddSession(peer.RouterID, peer.State)
		}
		return status
	})
	stop, err := server.StartNetwork(member.GetAdminEndpoint(), credentials)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { requireNoError(f.t, stop()) })
}

func (f *mockFabric) listSegments() []api.EthernetSegmentInfo {
	segments := make([]api.EthernetSegmentInfo, mockSiteCount*mockRacksPerSite)
	for _, member := range f.members {
		for _, rack := range member.Racks {
			if segment := &segments[rack-1]; member.Role == api.RoleSwitch {
				segment.Rack, segment.ESI = rack, rack.ESI().String()
				segment.Members = append(segment.Members, api.MemberInfo{Switch: member.RouterID, State: "up", Sequence: 1 << 60, IsReachable: !f.isDead(member)})
			}
		}
	}
	return segments
}

// logOverviewCost logs, for go test -v, the time and the server's CPU time of requests that each ask every node.
func logOverviewCost(t *testing.T, description, url string, pid int) {
	if !testing.Verbose() {
		return
	}
	readCPUSeconds := func() float64 {
		process, err := procfs.NewProc(pid)
		requireNoError(t, err)
		stat, err := process.Stat()
		requireNoError(t, err)
		return stat.CPUTime()
	}
	for _, path := range []string{"api/overview", "api/overview", "api/overview", "metrics"} {
		time.Sleep(2 * time.Second)
		startedAt, cpuSeconds := time.Now(), readCPUSeconds()
		_, body := sendRequest(t, http.DefaultClient, http.MethodGet, url+path)
		t.Logf("%s: /%s took %v and %.2f s of CPU for %d KiB", description, path, time.Since(startedAt).Round(time.Millisecond), readCPUSeconds()-cpuSeconds, len(body)>>10)
	}
}

// This test is not parallel, because its handshakes would disturb the deadlines of others.
func TestPageOfReferenceSizeNamesUnreachableSite(t *testing.T) {
	if isRaceBuild() {
		t.Skip("with the race detector, 1,536 TLS handshakes exceed the query timeout on a few cores; .ci/run runs this test without it")
	}
	findProgram(t, "chromium")
	f := startMockFabric(t)
	url, server := f.startWebProcess(asReader)
	logOverviewCost(t, "healthy", url, server.Pid)
	f.isSiteDead.Store(true)
	logOverviewCost(t, "one site unreachable", url, server.Pid)

	page := openBrowser(t, url)
	page.waitForText("summary", "4158 up, 0 degraded, 378 down")
	page.waitForText("unhealthy", "rr-4-0, rr-4-1: no answer")
	page.waitForText("unhealthy", "leaf-4-7, and 117 more: no answer")
	page.waitForScript(`overview.unanswered.length === 128 && getElement("unhealthy").childElementCount === 4`)
	page.clickElement("#unhealthy .problem:nth-child(2) .link", 1)
	page.waitForText("selection", "leaf-4-0 (10.0.4.1) is down")
	t.Logf("a refresh takes the browser %.0f ms", page.evaluateScript(`(() => {
		const start = performance.now();
		showOverview();
		document.body.getBoundingClientRect();
		return performance.now() - start;
	})()`))
	page.saveScreenshot("live-full.png")
	page.clickElement("#unhealthy .problem:nth-child(2) .link:last-child", 1)
	page.waitForText("unhealthy", "leaf-4-124: no answer")

	f.isSiteDead.Store(false)
	page.waitForText("summary", "4536"+allHealthy)
}
