package operator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/ops/deploy"
	"bilvane.example/evpn/internal/sys/pki"
)

func requireResult[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

func TestRolloutKeepsLastWorkingEndpoint(t *testing.T) {
	for role, listKey := range map[api.Role]string{api.RoleRack: "racks[1].switches", api.RoleSwitch: "reflectors", api.RoleReflector: "switches"} {
		for _, testCase := range []struct {
			readdressed []fabric.RouterID
			live        fabric.RouterID
			isRefused   bool
		}{{[]fabric.RouterID{8, 9}, 0, true}, {[]fabric.RouterID{8}, 0, false}, {[]fabric.RouterID{8, 9}, 9, false}} {
			f, up := newInventoryFabric(t), fabric.LinkUp.String()
			target := f.addMockNode(t, "node-1", role, getSettledStatus, func(server *admin.Server) {
				handleConstant(server, api.GetPeers, []api.PeerInfo{{RouterID: 8, State: "synchronized"}, {RouterID: 9, State: "synchronized"}})
				handleConstant(server, api.GetLinks, []api.Link{{Rack: 1, Switch: 8, State: up}, {Rack: 1, Switch: 9, State: up}})
				handleConstant(server, api.ListBFDSessions, nil)
			})
			target.Racks = []fabric.RackID{1}
			f.Nodes = append(f.Nodes, &Node{RouterID: 8}, &Node{RouterID: 9}, &Node{Role: api.RoleRack, Racks: target.Racks})
			difference := &Difference{target: target, file: deploy.ConfigFile{Reflectors: []fabric.RouterID{8, 9}}}
			for _, id := range testCase.readdressed {
				difference.Changes = append(difference.Changes, api.ConfigChange{Key: fmt.Sprintf("%s[%v].address", listKey, id), From: "127.0.0.1:1", To: "127.0.0.1:3"})
			}
			rollout := &Rollout{
				nodes: f, survey: &Survey{liveRouters: map[fabric.RouterID]bool{testCase.live: true}}, Skipped: []Skip{{}}, Differences: []*Difference{difference},
				segments: []api.EthernetSegmentInfo{{Rack: 1, Members: []api.MemberInfo{{Switch: 8, State: up, IsReachable: true}, {Switch: 9, State: up, IsReachable: true}}}},
			}
			expectRefusal(t, []any{role, testCase}, rollout.CheckRemovals(t.Context()), testCase.isRefused)
		}
	}
}

func TestRolloutAsksRackProcessThatLeavesInventory(t *testing.T) {
	authority, logger := requireResult(pki.OpenAuthority(t.TempDir())), slog.New(slog.DiscardHandler)
	operatorPath := requireResult(authority.IssueUser(pki.User{Access: pki.AccessOperator, Name: "alice"}, pki.DefaultValidity))
	for _, testCase := range []struct {
		tap                   string
		isAnswered, isRefused bool
	}{{"tap0", true, true}, {"", true, false}, {"", false, true}} {
		host := deploy.Member{Role: api.RoleRack, Listen: fabric.Endpoint{IP: fabric.IPv4(127<<24 | 4<<16 | rand.N(1<<16)), Port: 9400}}
		server, identity := admin.NewServer(logger), host.GetIdentity()
		if testCase.isAnswered {
			handleConstant(server, api.ListVMs, []api.VMStatus{{VM: api.VM{Rack: 2, VNI: 1, MAC: 1, TAP: testCase.tap}, State: api.VMInactive}})
		}
		credentials := requireResult(pki.OpenNodeCredentials(authority.GetCertificatePath(), requireResult(authority.Issue(identity, pki.DefaultValidity)), identity, logger))
		stopServer := requireResult(server.StartNetwork(host.GetAdminEndpoint(), credentials))
		f := newInventoryFabric(t)
		f.credentials = requireResult(pki.OpenUserCredentials(operatorPath))
		target := f.addMockNode(t, "leaf-1", api.RoleSwitch, getSettledStatus, func(server *admin.Server) {
			handleConstant(server, api.ListBFDSessions, []api.BFDSessionInfo{{Peer: "rack 2", State: bfd.Up.String()}})
			handleConstant(server, api.ListAddresses, nil)
		})
		rollout := &Rollout{nodes: f, survey: &Survey{}, Differences: []*Difference{{target: target, Changes: []api.ConfigChange{{Key: "links[2].address", From: host.Listen.String()}}}}}
		expectRefusal(t, testCase, rollout.CheckRemovals(t.Context()), testCase.isRefused)
		requireResult(0, stopServer())
	}
}

func TestStaticSegmentDoesNotBlockRemovalOfRack(t *testing.T) {
	static := fabric.Address{Key: fabric.Key{VNI: 1, MAC: packet.GetRackMAC(2)}, Rack: 2}
	for _, records := range [][]fabric.Address{{static}, {static, {Key: fabric.Key{VNI: 2, MAC: 1}, Rack: 2}}} {
		f := newInventoryFabric(t)
		source := f.addMockNode(t, "rr-1", api.RoleReflector, getSettledStatus, func(server *admin.Server) { handleConstant(server, api.ListAddresses, records) })
		expectRefusal(t, records, (&Rollout{nodes: f}).checkUnlistedRack(t.Context(), source, 2), len(records) > 1)
	}
}

func TestRolloutConnectsNoRetiredIDOfSkippedProcess(t *testing.T) {
	link, permission := api.ConfigChange{Key: "links[3].address", To: "127.0.0.1:1"}, api.ConfigChange{Key: "switches[0.0.0.8].racks", From: "1", To: "1,3"}
	for _, testCase := range []struct {
		change             api.ConfigChange
		skipped            string
		hasLink, isRefused bool
	}{
		{link, "racks-1", false, true}, {permission, "racks-1", false, true}, {link, "racks-1", true, true}, {link, "racks-2", false, false},
		{api.ConfigChange{Key: permission.Key, From: "3", To: "1,3"}, "racks-1", false, false},
		{api.ConfigChange{Key: link.Key, From: "127.0.0.1:2", To: link.To}, "racks-1", true, true},
		{permission, "leaf-8", false, true}, {permission, "leaf-9", true, false}, {link, "leaf-8", true, false},
	} {
		f := newInventoryFabric(t)
		f.Inventory = requireResult(f.Inventory.Remove(deploy.Removal{Racks: []fabric.RackID{3}, RetiredAt: time.Now(), HasRecords: true}))
		f.Nodes = []*Node{
			{Name: "racks-1", Role: api.RoleRack, Racks: []fabric.RackID{1, 3}},
			{Name: "leaf-8", Role: api.RoleSwitch, RouterID: 8, Racks: []fabric.RackID{1, 3}}, {Name: "leaf-9", Role: api.RoleSwitch, RouterID: 9, Racks: []fabric.RackID{3}},
		}
		target := f.addMockNode(t, "rr-1", api.RoleReflector, getSettledStatus, func(*admin.Server) {})
		rollout := &Rollout{
			nodes: f, inventory: f.Inventory, survey: &Survey{}, Skipped: []Skip{{Node: testCase.skipped}},
			Differences: []*Difference{{target: target, Changes: []api.ConfigChange{testCase.change}}},
		}
		if testCase.hasLink {
			rollout.segments = []api.EthernetSegmentInfo{{Rack: 3, Members: []api.MemberInfo{{Switch: 8}}}}
		}
		expectRefusal(t, testCase, rollout.CheckRemovals(t.Context()), testCase.isRefused)
	}
}

// The switch leaves reflector 9 for rr-1.
func TestRolloutKeepsTableOfRemovedReflector(t *testing.T) {
	for _, testCase := range []struct {
		switchState, meshState string
		hasLink, isRefused     bool
	}{{"synchronized", "connecting", false, true}, {"synchronized", "synchronized", false, false}, {"synchronized", "connecting", true, false}, {"connecting", "connecting", false, false}} {
		f := newInventoryFabric(t)
		addNode := func(name string, role api.Role, state string) *Node {
			return f.addMockNode(t, name, role, getSettledStatus, func(server *admin.Server) {
				handleConstant(server, api.GetPeers, []api.PeerInfo{{RouterID: 9, State: state}})
				handleConstant(server, api.ListBFDSessions, nil)
			})
		}
		addNode("rr-1", api.RoleReflector, testCase.meshState)
		difference := &Difference{target: addNode("leaf-1", api.RoleSwitch, testCase.switchState)}
		difference.Changes = []api.ConfigChange{{Key: "reflectors[0.0.0.9].address", From: "127.0.0.1:1"}}
		rollout := &Rollout{nodes: f, survey: &Survey{}, Differences: []*Difference{difference}}
		if testCase.hasLink {
			rollout.segments = []api.EthernetSegmentInfo{{Rack: 1, Members: []api.MemberInfo{{Switch: difference.target.RouterID}}}}
		}
		expectRefusal(t, testCase, rollout.CheckRemovals(t.Context()), testCase.isRefused)
	}
}

func TestRetirementNamesUnknownArgument(t *testing.T) {
	f := newInventoryFabric(t)
	source := f.addMockNode(t, "rr-1", api.RoleReflector, getSettledStatus, func(server *admin.Server) {
		admin.Handle(server, api.ListAddresses, func(_ context.Context, filter api.AddressFilter) ([]fabric.Address, error) {
			return slices.DeleteFunc([]fabric.Address{{Rack: 2}}, func(record fabric.Address) bool { return record.Rack != filter.Rack }), nil
		})
	})
	for _, testCase := range []struct {
		switches []fabric.RouterID
		racks    []fabric.RackID
		isKnown  bool
	}{{[]fabric.RouterID{8}, []fabric.RackID{1, 2}, true}, {[]fabric.RouterID{8, 9}, nil, false}, {nil, []fabric.RackID{1, 3}, false}} {
		plan := &Retirement{Racks: testCase.racks, switches: testCase.switches, nodes: f, survey: &Survey{servingReflectors: []*Node{source}}, links: []api.LinkID{{Rack: 1, Switch: 8}}}
		if err := plan.RequireKnown(t.Context()); testCase.isKnown && err != nil || !testCase.isKnown && !errors.Is(err, ErrNotFound) {
			t.Errorf("%+v: error is %v", testCase, err)
		}
	}
}

func TestRetirementNeedsOneReachableNodePerLink(t *testing.T) {
	for _, testCase := range []struct {
		reachableName string
		retiredNames  []string
		isRefused     bool
	}{
		{"", nil, true}, {"", []string{"leaf-1"}, true}, {"", []string{"rr-1"}, true}, {"", []string{"rr-1", "leaf-1"}, false},
		{"rr-1", nil, false}, {"leaf-1", nil, false}, {"racks-1", nil, false},
	} {
		f := OpenInventory(newInventoryFabric(t).Inventory, nil, Timeouts{})
		plan := &Retirement{Racks: []fabric.RackID{1}, nodes: f, survey: &Survey{silent: map[*Node]string{}}}
		plan.links = []api.LinkID{{Rack: 1, Switch: requireResult(f.FindNode("leaf-1")).RouterID}}
		for _, member := range f.Nodes {
			if member.Name != testCase.reachableName {
				plan.survey.silent[member] = "connection refused"
			}
		}
		for _, name := range testCase.retiredNames {
			plan.routers = append(plan.routers, requireResult(f.FindNode(name)))
		}
		expectRefusal(t, testCase, plan.requireReachableNodePerLink(), testCase.isRefused)
	}
}
