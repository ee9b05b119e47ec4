package operator

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/ops/deploy"
	"bilvane.example/evpn/internal/sys/pki"
)

const benchmarkSiteCount = 12

func mustSucceed[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

// formatReferenceInventory has 24 reflectors, 1,500 switches, and 3,000 racks in 1,000 processes.
func formatReferenceInventory() string {
	var text strings.Builder
	formatAddress := func(index, port int) string { return fmt.Sprintf("'127.201.%d.%d:%d'", index/250, index%250+1, port) }
	text.WriteString("asn: 65000\ntls_directory: /etc/evpn/pki\nreflectors:\n")
	for index := range 24 {
		fmt.Fprintf(&text, "  - {name: rr-%d, router_id: 10.255.0.%d, listen: %s, site: %d}\n", index, index+1, formatAddress(index, 9400), index/2)
	}
	text.WriteString("switches:\n")
	for index := range 1500 {
		fmt.Fprintf(&text, "  - {name: leaf-%d, router_id: 10.0.%d.%d, listen: %s, site: %d}\n", index, index/250, index%250+1, formatAddress(index, 9410), index/125)
	}
	text.WriteString("rack_processes:\n")
	for index := range 1000 {
		fmt.Fprintf(&text, "  - name: racks-%d\n    listen: %s\n    racks:\n", index, formatAddress(index, 9420))
		for rack := 3 * index; rack < 3*index+3; rack++ {
			fmt.Fprintf(&text, "      - {id: %d, switches: [leaf-%d, leaf-%d]}\n", rack+1, rack/2, rack/2^1)
		}
	}
	return text.String()
}

// BenchmarkStatusOfReferenceFabric loads the inventory and asks its 2,524 nodes, of which one site completes no
// handshake. The servers share the process, and so about double its CPU time.
func BenchmarkStatusOfReferenceFabric(b *testing.B) {
	path, logger := filepath.Join(b.TempDir(), "inventory.yaml"), slog.New(slog.DiscardHandler)
	mustSucceed(0, os.WriteFile(path, []byte(formatReferenceInventory()), 0o600))
	authority, server := mustSucceed(pki.OpenAuthority(b.TempDir())), admin.NewServer(logger)
	admin.Handle(server, api.GetStatus, func(context.Context, api.Empty) (api.Status, error) { return api.Status{IsServing: true}, nil })
	silentCount := 0
	for _, member := range mustSucceed(deploy.LoadInventory(path)).ListMembers() {
		if member.Site == benchmarkSiteCount-1 {
			defer mustSucceed(net.Listen("tcp4", member.GetAdminEndpoint().String())).Close()
			silentCount++
			continue
		}
		certificatePath := mustSucceed(authority.Issue(member.GetIdentity(), time.Hour))
		own := mustSucceed(pki.OpenNodeCredentials(authority.GetCertificatePath(), certificatePath, member.GetIdentity(), logger))
		stop := mustSucceed(server.StartNetwork(member.GetAdminEndpoint(), own))
		defer func() { mustSucceed(0, stop()) }()
	}
	credentials := mustSucceed(pki.OpenUserCredentials(mustSucceed(authority.IssueUser(pki.User{Access: pki.AccessReader, Name: "test"}, time.Hour))))
	for b.Loop() {
		f := OpenInventory(mustSucceed(deploy.LoadInventory(path)), credentials, Timeouts{Timeout: 3 * time.Second, StragglerTimeout: 600 * time.Millisecond})
		answers, _ := AskNodes(b.Context(), f, f.Nodes, (*client.Client).GetStatus)
		if unanswered := DescribeUnanswered(answers); !strings.Contains(fmt.Sprint(unanswered), fmt.Sprintf(" and %d others", silentCount-maxListedNames)) {
			b.Fatalf("expected %d silent nodes: %v", silentCount, unanswered)
		}
	}
}

func BenchmarkRenderReferenceFabric(b *testing.B) {
	path := filepath.Join(b.TempDir(), "inventory.yaml")
	mustSucceed(0, os.WriteFile(path, []byte(formatReferenceInventory()), 0o600))
	for b.Loop() {
		mustSucceed(mustSucceed(deploy.LoadInventory(path)).RenderConfigs())
	}
}
