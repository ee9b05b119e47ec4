package operator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/link/bfd"
)

// Nodes 1 and 2 are reflectors, and 3 and 4 the switches of rack 1. Each switch has one reflector.
func TestEachHalfNeedsEveryRackAReflectorAndAGateway(t *testing.T) {
	for _, testCase := range []struct {
		firstHalf []int
		// speakers has the speaker of each reflector, or zero if that is no gateway.
		speakers     [2]fabric.RouterID
		networkCount int
		expected     string
	}{
		{[]int{1, 3}, [2]fabric.RouterID{9, 9}, 0, "<nil>"},
		{[]int{1, 3}, [2]fabric.RouterID{8, 9}, 0, "<nil>"},
		{[]int{1, 3}, [2]fabric.RouterID{9, 0}, 0, "speaker 0.0.0.9 has no gateway in the second half"},
		{[]int{2, 4}, [2]fabric.RouterID{9, 0}, 0, "speaker 0.0.0.9 has no gateway in the first half"},
		{[]int{1, 4}, [2]fabric.RouterID{9, 9}, 0, "leaf-1 has no reflector in the second half"},
		{[]int{1, 3, 4}, [2]fabric.RouterID{9, 9}, 0, "rack 1 has no working link in the second half"},
		{[]int{1, 3}, [2]fabric.RouterID{9, 9}, 1, "rr-1 must be in the second half, because third-party speaker 0.0.0.9 prefers its routes"},
		{[]int{2, 4}, [2]fabric.RouterID{9, 9}, 1, "<nil>"},
		{[]int{1, 3}, [2]fabric.RouterID{8, 9}, 1, "<nil>"},
	} {
		f := &Fabric{Timeouts: Timeouts{Timeout: time.Minute}}
		for index, speaker := range testCase.speakers {
			status := getSettledStatus()
			status.Detail = fmt.Appendf(nil, `{"gateway": {"heard_vteps": %d}}`, min(speaker, 1))
			f.addMockNode(t, fmt.Sprint("rr-", index+1), api.RoleReflector, func() api.Status { return status }, func(server *admin.Server) {
				handleConstant(server, api.GetPeers, []api.PeerInfo{{RouterID: speaker, Role: api.StandardRole, State: "synchronized"}})
				handleConstant(server, api.ListNetworks, make([]api.Network, testCase.networkCount))
				handleConstant(server, api.GetEthernetSegments, []api.EthernetSegmentInfo{{Rack: 9, Members: []api.MemberInfo{{Switch: 9, IsThirdParty: true, IsReachable: true}}}})
			})
		}
		for number := fabric.RouterID(1); number <= 2; number++ {
			f.addMockNode(t, fmt.Sprintf("leaf-%d", number), api.RoleSwitch, getSettledStatus, func(server *admin.Server) {
				handleConstant(server, api.GetPeers, []api.PeerInfo{{RouterID: number, State: "synchronized"}})
				handleConstant(server, api.ListBFDSessions, []api.BFDSessionInfo{{Peer: "rack 1", State: bfd.Up.String()}})
			})
		}
		var firstHalf []*Node
		for _, number := range testCase.firstHalf {
			firstHalf = append(firstHalf, f.Nodes[number-1])
		}
		if err := f.CheckHalves(t.Context(), firstHalf); !strings.Contains(fmt.Sprint(err), testCase.expected) {
			t.Errorf("%+v: error is %v", testCase, err)
		}
	}
}
