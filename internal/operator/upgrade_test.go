package operator

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/deploy"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

func TestRackProcessIsUpgradedLast(t *testing.T) {
	for _, testCase := range []struct {
		reflectorLevel, rackLevel int
		isForced, isRefused       bool
	}{{0, 0, false, true}, {0, 0, true, false}, {admin.FeatureLevel, 0, false, false}, {0, admin.FeatureLevel, false, false}} {
		f := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}
		f.addReflector(t, 0, admin.Status{FeatureLevel: testCase.reflectorLevel})
		f.addReflector(t, 0, admin.Status{FeatureLevel: testCase.rackLevel})
		f.Nodes[1].Role = admin.RoleRack
		plan := &RollingRestart{Restart: Restart{IsForced: testCase.isForced}, nodes: f, survey: f.SurveyNodes(t.Context())}
		if err := plan.checkUpgradeOrder(t.Context(), f.Nodes[1:])[f.Nodes[1]]; errors.Is(err, ErrRefused) != testCase.isRefused {
			t.Errorf("%+v: error is %v", testCase, err)
		}
	}
}

func TestRestartAwaitsNoRefusedPeer(t *testing.T) {
	f, status := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}, newServingStatus(1, 7)
	status.Reasons = append(status.Reasons, node.Reason{Kind: node.ReasonPeerOutdated, Peer: 7})
	f.addReflector(t, 0, status)
	plan := &RollingRestart{nodes: f}
	if _, err := plan.waitForReasons(t.Context(), f.Nodes[0], f.Timeout, time.Time{}, damage(nil).contains); err != nil {
		t.Error(err)
	}
}

const upgradeInventory = `
asn: 65000
insecure: true
reflectors: [{name: rr-1, router_id: 10.0.1.1, listen: "192.0.2.1:4789"}]
switches: [{name: leaf-1, router_id: 10.0.0.1, listen: "192.0.2.11:4789"}]
rack_processes:
  - name: racks-1
    listen: "192.0.2.21:4789"
    racks:
      - id: 1
        switches: [leaf-1]
        vms: [{vni: 1, mac: "00:00:00:00:00:01", ip: 10.1.0.1}, {vni: 1, mac: "00:00:00:00:00:02", ip: 10.1.0.2}]
`

// newUpgradeFabric has upgradeInventory, and no node yet.
func newUpgradeFabric(t *testing.T) *Fabric {
	path := filepath.Join(t.TempDir(), "inventory.yaml")
	if err := os.WriteFile(path, []byte(upgradeInventory), 0o600); err != nil {
		t.Fatal(err)
	}
	inventory, err := deploy.LoadInventory(path)
	if err != nil {
		t.Fatal(err)
	}
	return &Fabric{Inventory: inventory, Timeouts: Timeouts{Timeout: 10 * time.Second}}
}

// addMockNode adds a node that serves the result of getStatus, and what register adds.
func (f *Fabric) addMockNode(t *testing.T, name string, role admin.Role, getStatus func() admin.Status, register func(*admin.Server)) *Node {
	server, path := admin.NewServer(slog.New(slog.DiscardHandler)), filepath.Join(t.TempDir(), "node.sock")
	admin.GetStatus.Handle(server, func(context.Context, admin.Empty) (admin.Status, error) { return getStatus(), nil })
	register(server)
	if err := server.Start(path); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	f.Nodes = append(f.Nodes, &Node{Name: name, Role: role, RouterID: fabric.RouterID(len(f.Nodes) + 1), Client: admin.NewClient(path)})
	return f.Nodes[len(f.Nodes)-1]
}

func getSettledStatus() admin.Status { return admin.Status{IsServing: true, IsSettled: true} }

func TestRestartForcesNodeThatIsRefusedAfterSurvey(t *testing.T) {
	f := newUpgradeFabric(t)
	var isRefused atomic.Bool
	f.addMockNode(t, "rr-1", admin.RoleReflector, func() (status admin.Status) {
		status.Reasons.AddIf(isRefused.Load(), node.Reason{Kind: node.ReasonPeerOutdated, Peer: 2})
		return status
	}, func(*admin.Server) {})
	target := f.addMockNode(t, "leaf-1", admin.RoleSwitch, getSettledStatus, func(*admin.Server) {})
	plan := &RollingRestart{nodes: f, survey: f.SurveyNodes(t.Context())}
	isRefused.Store(true)
	if refused := plan.updateOutdatedRouters(t.Context(), []*Node{target}); len(refused) != 1 || !plan.isForcedFor(target) {
		t.Errorf("%d nodes are newly refused, expected leaf-1 and a forced restart of it", len(refused))
	}
}

func TestTemporaryDrainOfOutdatedNodeIsEnded(t *testing.T) {
	for _, wasDrained := range []bool{false, true} {
		f := newUpgradeFabric(t)
		var isDrained atomic.Bool
		isDrained.Store(wasDrained)
		target := f.addMockNode(t, "leaf-1", admin.RoleSwitch, func() (status admin.Status) {
			status.Reasons.AddIf(isDrained.Load(), node.Reason{Kind: node.ReasonDrained})
			return status
		}, func(server *admin.Server) {
			admin.SetDrain.Handle(server, func(_ context.Context, request admin.DrainRequest) (admin.DrainResult, error) {
				if request.IsTemporary {
					return admin.DrainResult{}, errors.New(`unknown field "temporary"`)
				}
				isDrained.Store(request.IsDrained)
				return admin.DrainResult{}, nil
			})
		})
		if _, err := f.requestDrain(t.Context(), target, admin.DrainRequest{IsDrained: true, IsTemporary: true}); err != nil {
			t.Fatal(err)
		}
		plan := &RollingRestart{Batches: [][]*Node{{target}}, nodes: f, survey: f.SurveyNodes(t.Context())}
		if err := plan.EndInterruptedDrains(t.Context()); err != nil || isDrained.Load() != wasDrained {
			t.Errorf("drained is %t with error %v, expected %t", isDrained.Load(), err, wasDrained)
		}
		if _, err := os.Stat(f.getDrainMarkerPath(target, fabric.NoRack)); err == nil {
			t.Error("the marker remains")
		}
	}
}

func TestStaleMarkerEndsNoPermanentDrain(t *testing.T) {
	f := newUpgradeFabric(t)
	// The node serves no admin.SetDrain, so an undrain fails.
	target := f.addMockNode(t, "leaf-1", admin.RoleSwitch, func() admin.Status {
		return admin.Status{Reasons: node.Reasons{{Kind: node.ReasonDrained}}, PermanentDrains: []fabric.RackID{fabric.NoRack}}
	}, func(*admin.Server) {})
	f.createDrainMarker(target, fabric.NoRack)
	plan := &RollingRestart{Batches: [][]*Node{{target}}, nodes: f, survey: f.SurveyNodes(t.Context())}
	if err := plan.EndInterruptedDrains(t.Context()); err != nil || f.isDrainMarked(target, fabric.NoRack) {
		t.Errorf("the error is %v, expected none and the removal of the marker", err)
	}
}

func TestUpgradeStaysBelowConnectionLimitOfRackProcess(t *testing.T) {
	f, departures := newUpgradeFabric(t), make([]node.Departure, 600)
	for index := range departures {
		departures[index] = node.Departure{Key: fabric.Key{VNI: 1, MAC: fabric.MAC(index + 1)}, Rack: 1, TargetRack: 2}
	}
	f.addMockNode(t, "sw-1", admin.RoleSwitch, getSettledStatus, func(server *admin.Server) {
		admin.ListDepartures.Handle(server, func(context.Context, admin.Empty) ([]node.Departure, error) { return departures, nil })
	}).Racks = []fabric.RackID{1}
	var activeCount, admittedCount atomic.Int32
	target := f.addMockNode(t, "racks-1", admin.RoleRack, getSettledStatus, func(server *admin.Server) {
		admin.PrepareDeparture.Handle(server, func(context.Context, admin.DepartureRequest) (admin.VM, error) {
			defer activeCount.Add(-1)
			if activeCount.Add(1) <= maxConcurrentPrepares {
				admittedCount.Add(1)
			}
			time.Sleep(300 * time.Millisecond)
			return admin.VM{}, nil
		})
	})
	target.Racks = []fabric.RackID{1}
	plan := &RollingRestart{nodes: f, survey: f.SurveyNodes(t.Context())}
	if err := plan.preserveDepartures(t.Context(), target, func() error { return nil }); err != nil || int(admittedCount.Load()) != len(departures) {
		t.Errorf("%d calls were within the limit, with error %v, expected %d", admittedCount.Load(), err, len(departures))
	}
}

func TestMigratedConfiguredVMIsInactiveDuringUpgrade(t *testing.T) {
	f, events, ports := newUpgradeFabric(t), make(chan string, 8), make(chan admin.VM, 2)
	f.addMockNode(t, "rr-1", admin.RoleReflector, getSettledStatus, func(server *admin.Server) {
		admin.GetAddress.Handle(server, func(_ context.Context, key fabric.Key) (address *node.AddressInfo, _ error) {
			if key.MAC == 1 {
				address = &node.AddressInfo{Address: fabric.Address{Key: key, Sequence: 1, Rack: 2}}
			}
			return address, nil
		})
	})
	target := f.addMockNode(t, "racks-1", admin.RoleRack, getSettledStatus, func(server *admin.Server) {
		admin.ListVMs.Handle(server, func(context.Context, admin.VMFilter) (list []admin.VMStatus, _ error) {
			if len(ports) > 0 {
				list = append(list, admin.VMStatus{State: node.VMInactive, VM: <-ports})
			}
			return list, nil
		})
		admin.AttachVM.Handle(server, func(_ context.Context, vm admin.VM) (admin.VM, error) {
			if ports <- vm; vm.IsPlaceholder() {
				events <- "attach " + vm.MAC.String()
			}
			return vm, nil
		})
		admin.DetachVM.Handle(server, func(_ context.Context, request admin.DetachRequest) (admin.VM, error) {
			events <- "detach " + request.MAC.String()
			return admin.VM{}, nil
		})
	})
	plan := &RollingRestart{nodes: f, survey: f.SurveyNodes(t.Context()), Restart: Restart{SettleTimeout: f.Timeout, RestartNode: func(context.Context, *Node) error {
		events <- "restart"
		return nil
	}}}
	err := plan.restartNode(t.Context(), target)
	var actual []string
	for len(events) > 0 {
		actual = append(actual, <-events)
	}
	if expected := []string{"attach 00:00:00:00:00:01", "restart"}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("the events are %q with error %v, expected %q", actual, err, expected)
	}
}

// An upgraded process removes its placeholders itself, and one that is still outdated needs them.
func TestRestartDetachesNoPort(t *testing.T) {
	prepared := admin.VM{Rack: 1, VNI: 1, MAC: 1, IP: 0x0a01_0001, IsInactive: true}
	for name, port := range map[string]admin.VM{"prepared during the restart": prepared, "left by a killed restart": admin.NewPlaceholder(prepared.GetName())} {
		f := newUpgradeFabric(t)
		var isAttached atomic.Bool
		isAttached.Store(port.IsPlaceholder())
		f.addMockNode(t, "rr-1", admin.RoleReflector, getSettledStatus, func(server *admin.Server) {
			admin.GetAddress.Handle(server, func(_ context.Context, key fabric.Key) (*node.AddressInfo, error) {
				return &node.AddressInfo{Address: fabric.Address{Key: key, Sequence: 1, Rack: 2}}, nil
			})
		})
		target := f.addMockNode(t, "racks-1", admin.RoleRack, getSettledStatus, func(server *admin.Server) {
			admin.ListVMs.Handle(server, func(context.Context, admin.VMFilter) (list []admin.VMStatus, _ error) {
				if isAttached.Load() {
					list = append(list, admin.VMStatus{State: node.VMInactive, VM: port})
				}
				return list, nil
			})
			admin.AttachVM.Handle(server, func(_ context.Context, vm admin.VM) (admin.VM, error) { return vm, nil })
			admin.DetachVM.Handle(server, func(context.Context, admin.DetachRequest) (admin.VM, error) {
				isAttached.Store(false)
				return port, nil
			})
		})
		plan := &RollingRestart{nodes: f, survey: f.SurveyNodes(t.Context()), Restart: Restart{SettleTimeout: f.Timeout, RestartNode: func(context.Context, *Node) error {
			isAttached.Store(true)
			return nil
		}}}
		if err := plan.restartNode(t.Context(), target); err != nil || !isAttached.Load() {
			t.Errorf("port %s: attached is %t with error %v, expected true", name, isAttached.Load(), err)
		}
	}
}

func TestBackupAvoidsOutdatedReflector(t *testing.T) {
	for _, peerLevel := range []int{0, admin.FeatureLevel} {
		f := newUpgradeFabric(t)
		addReflector := func(name string, featureLevel, addressCount int) *Node {
			return f.addMockNode(t, name, admin.RoleReflector, func() admin.Status {
				return admin.Status{Role: admin.RoleReflector, IsServing: true, FeatureLevel: featureLevel, AddressCount: addressCount}
			}, func(server *admin.Server) {
				server.HandleBackup(func(context.Context, admin.BackupRequest, io.Writer) error { return nil })
			})
		}
		outdated, peer, isMixed := addReflector("rr-1", 0, 3), addReflector("rr-2", peerLevel, 2), peerLevel > 0
		if sources, err := f.ListBackupSources(t.Context()); err != nil || (sources[0] == peer) != isMixed {
			t.Errorf("peer level %d: rr-2 is first only if upgraded, but ListBackupSources = %v, %v", peerLevel, sources, err)
		}
		for _, isForced := range []bool{false, true} {
			if err := f.CopyBackup(t.Context(), outdated, admin.BackupRequest{IsForced: isForced}, io.Discard); (err != nil) != (isMixed && !isForced) {
				t.Errorf("peer level %d, forced %t: CopyBackup = %v", peerLevel, isForced, err)
			}
		}
	}
}

func TestUpgradePreparesAnnouncedDeparturesAgain(t *testing.T) {
	f, prepared := newUpgradeFabric(t), make(chan admin.DepartureRequest, 8)
	var isRestarted atomic.Bool
	newDeparture := func(mac fabric.MAC, rack, target fabric.RackID, age time.Duration) node.Departure {
		return node.Departure{Key: fabric.Key{VNI: 1, MAC: mac}, Rack: rack, TargetRack: target, AgeSeconds: age.Seconds()}
	}
	f.addMockNode(t, "rr-1", admin.RoleReflector, getSettledStatus, func(server *admin.Server) {
		admin.GetAddress.Handle(server, func(context.Context, fabric.Key) (address *node.AddressInfo, _ error) { return address, nil })
	})
	f.addMockNode(t, "sw-1", admin.RoleSwitch, getSettledStatus, func(server *admin.Server) {
		admin.ListDepartures.Handle(server, func(context.Context, admin.Empty) ([]node.Departure, error) {
			if isRestarted.Load() {
				return []node.Departure{newDeparture(6, 1, 3, 0)}, nil
			}
			canceled, foreign := newDeparture(7, 1, 2, 2*time.Second), newDeparture(8, 2, 1, 0)
			return []node.Departure{newDeparture(5, 1, 2, 0), newDeparture(6, 1, 2, 0), canceled, foreign}, nil
		})
	}).Racks = []fabric.RackID{1, 2}
	target := f.addMockNode(t, "racks-1", admin.RoleRack, getSettledStatus, func(server *admin.Server) {
		admin.ListVMs.Handle(server, func(context.Context, admin.VMFilter) ([]admin.VMStatus, error) { return nil, nil })
		admin.PrepareDeparture.Handle(server, func(_ context.Context, request admin.DepartureRequest) (admin.VM, error) {
			if isRestarted.Load() {
				prepared <- request
			}
			return admin.VM{}, nil
		})
	})
	target.Racks = []fabric.RackID{1}
	plan := &RollingRestart{nodes: f, survey: f.SurveyNodes(t.Context()), Restart: Restart{SettleTimeout: f.Timeout, RestartNode: func(context.Context, *Node) error {
		isRestarted.Store(true)
		return nil
	}}}
	actual := map[fabric.MAC]fabric.RackID{}
	err := plan.restartNode(t.Context(), target)
	for len(prepared) > 0 {
		request := <-prepared
		actual[request.MAC] = request.TargetRack
	}
	if expected := (map[fabric.MAC]fabric.RackID{5: 2, 6: 3}); err != nil || !maps.Equal(actual, expected) {
		t.Errorf("the prepared targets are %v with error %v, expected %v", actual, err, expected)
	}
}

func TestRackProcessIsNotUpgradedBeforeUnlistedRouter(t *testing.T) {
	for peer, isRefused := range map[node.PeerInfo]bool{
		{RouterID: 9, Role: "switch", State: "synchronized"}:          true,
		{RouterID: 9, Role: "switch", State: "connecting"}:            false,
		{RouterID: 9, Role: node.StandardRole, State: "synchronized"}: false,
	} {
		f := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}
		f.addMockNode(t, "rr-1", admin.RoleReflector, func() admin.Status { return admin.Status{FeatureLevel: admin.FeatureLevel} }, func(server *admin.Server) {
			handleConstant(server, admin.GetPeers, []node.PeerInfo{peer})
		})
		target := f.addMockNode(t, "racks-1", admin.RoleRack, getSettledStatus, func(server *admin.Server) { handleConstant(server, admin.GetLinks, nil) })
		plan := &RollingRestart{nodes: f, survey: f.SurveyNodes(t.Context())}
		expectRefusal(t, peer, plan.checkUpgradeOrder(t.Context(), []*Node{target})[target], isRefused)
	}
}
