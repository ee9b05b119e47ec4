package operator

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/admin"
)

var (
	firstVM  = fabric.Address{Key: fabric.Key{VNI: 1, MAC: 0x0200_0000_0001}, Rack: 1, Sequence: 1, IP: 10<<24 | 1}
	secondVM = fabric.Address{Key: fabric.Key{VNI: 1, MAC: 0x0200_0000_0002}, Rack: 2, Sequence: 1, IP: 10<<24 | 2}
)

func parseIP(t *testing.T, text string) (ip fabric.IP) {
	if err := ip.UnmarshalText([]byte(text)); err != nil {
		t.Fatal(err)
	}
	return ip
}

func newBinding(t *testing.T, ip string, owner fabric.Address, sequence fabric.Sequence) fabric.Binding {
	return fabric.Binding{BindingKey: fabric.BindingKey{VNI: owner.VNI, IP: parseIP(t, ip)}, MAC: owner.MAC, Rack: owner.Rack, Sequence: sequence}
}

// addTableNode adds a node that has firstVM, secondVM and bindings. It passes each traced datagram to onTrace.
func (f *Fabric) addTableNode(t *testing.T, name string, role api.Role, bindings []fabric.Binding, onTrace func([]byte)) *Node {
	return f.addNodeWithRecords(t, name, role, []fabric.Address{firstVM, secondVM}, bindings, onTrace)
}

func (f *Fabric) addNodeWithRecords(t *testing.T, name string, role api.Role, records []fabric.Address, bindings []fabric.Binding, onTrace func([]byte)) *Node {
	server, path := admin.NewServer(slog.New(slog.DiscardHandler)), filepath.Join(t.TempDir(), "node.sock")
	listBindings := func(filter api.AddressFilter) []fabric.Binding {
		return slices.DeleteFunc(slices.Clone(bindings), func(binding fabric.Binding) bool { return binding.IP != filter.IP && binding.MAC != filter.MAC })
	}
	lostSessions := api.Reasons{{Kind: api.ReasonSessionDown, Peer: 1}, {Kind: api.ReasonSessionDown, Peer: 2}}
	admin.Handle(server, api.GetStatus, func(context.Context, api.Empty) (api.Status, error) {
		// Without a majority the source is the largest table, and not the first node to answer.
		return api.Status{IsServing: true, AddressCount: len(records), Reasons: lostSessions}, nil
	})
	handleConstant(server, api.ListNetworks, nil)
	handleConstant(server, api.ListRoutes, nil)
	admin.Handle(server, api.ListBindings, func(_ context.Context, filter api.AddressFilter) ([]fabric.Binding, error) {
		return listBindings(filter), nil
	})
	admin.Handle(server, api.ListAddresses, func(_ context.Context, filter api.AddressFilter) ([]fabric.Address, error) {
		if matches := listBindings(filter); len(matches) > 0 && !matches[0].IsWithdrawn() {
			filter.MAC = matches[0].MAC
		}
		return slices.DeleteFunc(slices.Clone(records), func(record fabric.Address) bool { return record.MAC != filter.MAC && record.IP.ToIP() != filter.IP }), nil
	})
	admin.Handle(server, api.GetAddress, func(_ context.Context, key fabric.Key) (info *api.AddressInfo, _ error) {
		if index := slices.IndexFunc(records, func(record fabric.Address) bool { return record.Key == key }); index >= 0 {
			info = &api.AddressInfo{Address: records[index]}
		}
		return info, nil
	})
	admin.Handle(server, api.ListChanges, func(context.Context, fabric.Key) ([]api.AddressChange, error) { return nil, nil })
	admin.Handle(server, api.GetEthernetSegments, func(context.Context, api.RackFilter) ([]api.EthernetSegmentInfo, error) { return nil, nil })
	admin.Handle(server, api.ListTenantSegments, func(context.Context, api.TenantSegmentFilter) ([]api.TenantSegment, error) {
		return []api.TenantSegment{{VNI: 1}}, nil
	})
	admin.Handle(server, api.TracePacket, func(_ context.Context, request api.TraceRequest) (api.TraceStep, error) {
		onTrace(request.Datagram)
		return api.TraceStep{}, nil
	})
	if err := server.Start(path); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	f.Nodes = append(f.Nodes, &Node{Name: name, Role: role, RouterID: fabric.RouterID(len(f.Nodes) + 1), Client: client.NewUnix(path)})
	return f.Nodes[len(f.Nodes)-1]
}

func TestLocateComparesOwnersOfIP(t *testing.T) {
	const ip = "10.0.0.22"
	withdrawn := newBinding(t, ip, firstVM, 2)
	withdrawn.WithdrawnAt = 1
	for name, test := range map[string]struct {
		switchBindings        []fabric.Binding
		expectedOwner         fabric.Address
		expectedDisagreements []string
	}{
		"equal binding":     {[]fabric.Binding{newBinding(t, ip, firstVM, 2)}, firstVM, nil},
		"newer owner":       {[]fabric.Binding{newBinding(t, ip, secondVM, 3)}, secondVM, []string{"rr-1"}},
		"older owner":       {[]fabric.Binding{newBinding(t, ip, secondVM, 1)}, firstVM, []string{"leaf-1"}},
		"withdrawn binding": {[]fabric.Binding{withdrawn}, firstVM, []string{"leaf-1"}},
		"no binding":        {nil, firstVM, []string{"leaf-1"}},
	} {
		f := &Fabric{Timeouts: Timeouts{Timeout: time.Minute}}
		f.addTableNode(t, "rr-1", api.RoleReflector, []fabric.Binding{newBinding(t, ip, firstVM, 2)}, nil)
		f.addTableNode(t, "leaf-1", api.RoleSwitch, test.switchBindings, nil)
		locations, err := f.Locate(t.Context(), ip, 0, true)
		if err != nil || len(locations) != 1 {
			t.Fatalf("%s: Locate = %+v, %v", name, locations, err)
		}
		var disagreements []string
		for _, answer := range locations[0].Disagreements {
			disagreements = append(disagreements, answer.Node+answer.Error)
		}
		if locations[0].Address != test.expectedOwner || !slices.Equal(disagreements, test.expectedDisagreements) {
			t.Errorf("%s: owner %v and disagreements %q, expected %v and %q", name, locations[0].MAC, disagreements, test.expectedOwner.MAC, test.expectedDisagreements)
		}
	}
}

func TestLocateFindsVMThatSourceLacks(t *testing.T) {
	deleted, successor := firstVM, secondVM
	deleted.Withdraw(1, false)
	successor.IP = firstVM.IP
	f := &Fabric{Timeouts: Timeouts{Timeout: time.Minute}}
	// rr-1 is the source, because it has the most addresses.
	stale := []fabric.Address{firstVM, {Key: fabric.Key{VNI: 1, MAC: 8}, IP: 8}, {Key: fabric.Key{VNI: 1, MAC: 9}, IP: 9}}
	f.addNodeWithRecords(t, "rr-1", api.RoleReflector, stale, nil, nil)
	f.addNodeWithRecords(t, "rr-2", api.RoleReflector, []fabric.Address{successor, deleted}, nil, nil)
	for _, text := range []string{"10.0.0.1", successor.MAC.String()} {
		locations, err := f.Locate(t.Context(), text, 0, true)
		if err != nil || locations[0].Address != successor || len(locations[0].Disagreements) != 1 || locations[0].Disagreements[0].Node != "rr-1" {
			t.Errorf("Locate(%s) = %+v, %v, expected %v and a disagreement of rr-1", text, locations, err, successor.MAC)
		}
	}
}

func TestLocateFindsNoFormerOwnerOnStaleSource(t *testing.T) {
	renumbered, successor := firstVM, secondVM
	renumbered.IP, renumbered.Sequence, successor.IP = 3, 2, firstVM.IP
	for _, current := range [][]fabric.Address{{renumbered}, {renumbered, successor}} {
		f := &Fabric{Timeouts: Timeouts{Timeout: time.Minute}}
		stale := []fabric.Address{firstVM, {Key: fabric.Key{VNI: 1, MAC: 8}, IP: 8}, {Key: fabric.Key{VNI: 1, MAC: 9}, IP: 9}}
		f.addNodeWithRecords(t, "rr-1", api.RoleReflector, stale, nil, nil)
		f.addNodeWithRecords(t, "rr-2", api.RoleReflector, current, nil, nil)
		locations, err := f.Locate(t.Context(), "10.0.0.1", 0, true)
		if len(current) == 1 && (len(locations) > 0 || !errors.Is(err, ErrNotFound) || !strings.HasSuffix(err.Error(), ": rr-1")) {
			t.Errorf("Locate = %+v, %v, expected ErrNotFound with the name rr-1", locations, err)
		}
		if len(current) == 2 && (err != nil || locations[0].Address != successor) {
			t.Errorf("Locate = %+v, %v, expected %v", locations, err, successor.MAC)
		}
	}
}
