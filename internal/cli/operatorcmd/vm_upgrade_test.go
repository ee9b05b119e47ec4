package operatorcmd

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/driver"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// startRackProcess serves the status and the list of a rack process with vms, and what register adds.
func startRackProcess(t *testing.T, featureLevel int, vms []admin.VMStatus, register func(*admin.Server)) *admin.Client {
	return startRackProcessWithList(t, featureLevel, func() []admin.VMStatus { return vms }, register)
}

func startRackProcessWithList(t *testing.T, featureLevel int, listVMs func() []admin.VMStatus, register func(*admin.Server)) *admin.Client {
	server, path := admin.NewServer(slog.New(slog.DiscardHandler)), filepath.Join(t.TempDir(), "rack.sock")
	admin.GetStatus.Handle(server, func(context.Context, admin.Empty) (admin.Status, error) {
		return admin.Status{FeatureLevel: featureLevel}, nil
	})
	admin.ListVMs.Handle(server, func(context.Context, admin.VMFilter) ([]admin.VMStatus, error) { return listVMs(), nil })
	register(server)
	if err := server.Start(path); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	return admin.NewClient(path)
}

var runningVM = admin.VMStatus{State: node.VMDurable, VM: admin.VM{Rack: 1, VNI: 1, MAC: 2, Interface: "vm", IsManaged: true, Sequence: 5}}

func TestRefusedVMReturnsToOutdatedSource(t *testing.T) {
	returned := make(chan admin.VM, 1)
	source := startRackProcess(t, 0, []admin.VMStatus{runningVM}, func(server *admin.Server) {
		admin.DetachVM.Handle(server, func(context.Context, admin.DetachRequest) (admin.VM, error) { return runningVM.VM, nil })
		admin.AttachVM.Handle(server, func(_ context.Context, vm admin.VM) (admin.VM, error) {
			returned <- vm
			return vm, nil
		})
	})
	destination := vmDestination{rack: 2, client: startRackProcess(t, admin.FeatureLevel, nil, func(server *admin.Server) {
		admin.AttachVM.Handle(server, func(_ context.Context, vm admin.VM) (admin.VM, error) { return vm, errors.New("the rack is full") })
	})}
	if _, err := destination.migrateVM(t.Context(), source, runningVM.GetName()); !admin.IsRefusal(err) || len(returned) != 1 {
		t.Fatalf("error is %v after %d attaches at the source, expected the refusal after one", err, len(returned))
	}
	if vm := <-returned; vm.Rack != 1 || vm.Sequence != 6 {
		t.Errorf("the source got %+v, expected rack 1 and sequence 6", vm)
	}
	if sequence, err := getPreparedSequence(t.Context(), source, 5); sequence != 7 {
		t.Errorf("the prepared sequence is %d with error %v, expected 7", sequence, err)
	}
}

func TestInterfaceIsClosedForOutdatedDestination(t *testing.T) {
	source := startRackProcess(t, admin.FeatureLevel, []admin.VMStatus{runningVM}, func(*admin.Server) {})
	for featureLevel, expected := range map[int]bool{0: true, admin.FeatureLevel: false} {
		destination := vmDestination{rack: 2, client: startRackProcess(t, featureLevel, nil, func(*admin.Server) {})}
		if actual, err := destination.needsClosedDevice(t.Context(), source, runningVM.GetName()); actual != expected || err != nil {
			t.Errorf("feature level %d gives %t with error %v, expected %t", featureLevel, actual, err, expected)
		}
	}
}

func TestMigrationOutlastsRestartOfOutdatedProcesses(t *testing.T) {
	var isDetached atomic.Bool
	source := startRackProcessWithList(t, 0, func() []admin.VMStatus {
		if isDetached.Load() {
			return nil
		}
		return []admin.VMStatus{runningVM}
	}, func(server *admin.Server) {
		admin.DetachVM.Handle(server, func(context.Context, admin.DetachRequest) (admin.VM, error) {
			isDetached.Store(true)
			panic(http.ErrAbortHandler)
		})
	})
	var attachCount atomic.Int32
	destination := vmDestination{rack: 2, client: startRackProcess(t, 0, nil, func(server *admin.Server) {
		admin.AttachVM.Handle(server, func(_ context.Context, vm admin.VM) (admin.VM, error) {
			if attachCount.Add(1) <= 2 {
				return vm, driver.ErrStopped
			}
			return vm, nil
		})
	})}
	vm, err := destination.migrateVM(t.Context(), source, runningVM.GetName())
	if err != nil || vm.Rack != 2 || vm.Interface != runningVM.Interface || vm.Sequence <= runningVM.Sequence {
		t.Errorf("the result is %+v with error %v, expected the same interface in rack 2 under a higher sequence", vm, err)
	}
}

func TestReturningVMReplacesPlaceholder(t *testing.T) {
	offer := admin.VM{Rack: 2, VNI: 1, MAC: 2, IP: 1, IsMigration: true}
	source := startRackProcess(t, admin.FeatureLevel, nil, func(server *admin.Server) {
		admin.BeginMigration.Handle(server, func(context.Context, admin.DepartureRequest) (admin.VM, error) { return offer, nil })
		admin.CommitMigration.Handle(server, func(context.Context, admin.DepartureRequest) (admin.Empty, error) { return admin.Empty{}, nil })
	})
	var port atomic.Pointer[admin.VM]
	destination := vmDestination{rack: 2, client: startRackProcessWithList(t, 0, func() []admin.VMStatus {
		return []admin.VMStatus{{VM: *port.Load(), State: node.VMInactive}}
	}, func(server *admin.Server) {
		admin.DetachVM.Handle(server, func(context.Context, admin.DetachRequest) (admin.VM, error) { return *port.Swap(nil), nil })
		admin.AttachVM.Handle(server, func(_ context.Context, vm admin.VM) (admin.VM, error) {
			if port.Load() != nil {
				return vm, errors.New("the rack already hosts the VM, with other settings")
			} else if vm.TAP != "" {
				return vm, errors.New("no such device")
			}
			port.Store(&vm)
			return vm, nil
		})
	})}
	placeholder, invalid := admin.NewPlaceholder(offer.GetName()), offer
	invalid.TAP = "missing"
	port.Store(&placeholder)
	if _, err := destination.migrateVM(t.Context(), source, runningVM.GetName()); err != nil || port.Load().IsInactive {
		t.Errorf("after the migration, the port is %+v with error %v, expected the offer", port.Load(), err)
	}
	port.Store(&placeholder)
	if _, err := destination.attachInactiveVM(t.Context(), invalid); err == nil || port.Load() == nil {
		t.Fatalf("after a refused attach, the port is %+v with error %v, expected the placeholder", port.Load(), err)
	}
	if _, err := destination.attachInactiveVM(t.Context(), offer); err != nil || port.Load().IP != offer.IP {
		t.Errorf("after the preparation, the port is %+v with error %v, expected the VM's", port.Load(), err)
	}
	if _, err := destination.attachOffer(t.Context(), invalid); !isSettingsConflict(err) || port.Load().IP != offer.IP {
		t.Errorf("after a conflicting attach, the port is %+v with error %v, expected the prepared one", port.Load(), err)
	}
}

func TestConfiguredVMLeavesPlaceholderInOutdatedSource(t *testing.T) {
	for _, isConfigured := range []bool{false, true} {
		var hasPlaceholder atomic.Bool
		source := startRackProcess(t, 0, []admin.VMStatus{runningVM}, func(server *admin.Server) {
			admin.DetachVM.Handle(server, func(context.Context, admin.DetachRequest) (admin.VM, error) { return runningVM.VM, nil })
			admin.AttachVM.Handle(server, func(_ context.Context, vm admin.VM) (admin.VM, error) {
				hasPlaceholder.Store(vm.IsPlaceholder() && vm.GetName() == runningVM.GetName())
				return vm, nil
			})
		})
		destination := vmDestination{rack: 2, isConfiguredInSource: isConfigured, client: startRackProcess(t, admin.FeatureLevel, nil, func(server *admin.Server) {
			admin.AttachVM.Handle(server, func(_ context.Context, vm admin.VM) (admin.VM, error) { return vm, nil })
		})}
		if _, err := destination.migrateVM(t.Context(), source, runningVM.GetName()); err != nil || hasPlaceholder.Load() != isConfigured {
			t.Errorf("placeholder in the source: %t with error %v, expected %t", hasPlaceholder.Load(), err, isConfigured)
		}
	}
}

func TestDetachOfConfiguredVMLeavesPlaceholderInOutdatedProcess(t *testing.T) {
	managed := runningVM.VM
	managed.IsManaged = true
	for name, testCase := range map[string]struct {
		featureLevel int
		port         admin.VMStatus
		expected     bool
	}{
		"prepared port":      {0, admin.VMStatus{VM: managed, State: node.VMInactive}, true},
		"upgraded process":   {admin.FeatureLevel, admin.VMStatus{VM: managed, State: node.VMInactive}, false},
		"pending withdrawal": {0, admin.VMStatus{VM: managed, State: node.VMDurable}, false},
		"placeholder":        {0, admin.VMStatus{VM: admin.NewPlaceholder(managed.GetName()), State: node.VMInactive}, false},
	} {
		var hasPlaceholder atomic.Bool
		client := startRackProcess(t, testCase.featureLevel, []admin.VMStatus{testCase.port}, func(server *admin.Server) {
			admin.DetachVM.Handle(server, func(context.Context, admin.DetachRequest) (admin.VM, error) { return managed, nil })
			admin.AttachVM.Handle(server, func(_ context.Context, vm admin.VM) (admin.VM, error) {
				hasPlaceholder.Store(vm.IsPlaceholder())
				return vm, nil
			})
		})
		if _, err := detachConfiguredVM(t.Context(), client, admin.DetachRequest{VMName: managed.GetName()}); err != nil || hasPlaceholder.Load() != testCase.expected {
			t.Errorf("%s: a placeholder is attached: %t with error %v, expected %t", name, hasPlaceholder.Load(), err, testCase.expected)
		}
	}
}

func TestMigrationPassesProbeTargets(t *testing.T) {
	target := packet.ProbeTarget{MAC: runningVM.MAC, IP: [16]byte{0: 0xfd, 15: 1}}
	source := startRackProcess(t, admin.FeatureLevel, []admin.VMStatus{runningVM}, func(server *admin.Server) {
		admin.ListProbeTargets.Handle(server, func(context.Context, admin.VMName) ([]packet.ProbeTarget, error) {
			return []packet.ProbeTarget{target}, nil
		})
		admin.BeginMigration.Handle(server, func(context.Context, admin.DepartureRequest) (admin.VM, error) { return runningVM.VM, nil })
		admin.CommitMigration.Handle(server, func(context.Context, admin.DepartureRequest) (admin.Empty, error) { return admin.Empty{}, nil })
	})
	destination := vmDestination{rack: 2, client: startRackProcess(t, admin.FeatureLevel, nil, func(server *admin.Server) {
		admin.AttachVM.Handle(server, func(_ context.Context, vm admin.VM) (admin.VM, error) { return vm, nil })
	})}
	if vm, err := destination.migrateVM(t.Context(), source, runningVM.GetName()); err != nil || len(vm.ProbeTargets) != 1 || vm.ProbeTargets[0] != target {
		t.Errorf("the destination got %v with error %v, expected %v", vm.ProbeTargets, err, target)
	}
}

func TestAbortDetachesOnlyOfferFromRestartedDestination(t *testing.T) {
	offer := admin.VM{Rack: 2, VNI: 1, MAC: 2, IP: 1, IsManaged: true, IsMigration: true, Sequence: 6}
	laterStay := offer
	laterStay.Sequence++
	for _, test := range []struct {
		restored admin.VMStatus
		expected bool
	}{
		{admin.VMStatus{VM: offer, State: node.VMDurable}, true},
		{admin.VMStatus{VM: offer, State: node.VMInactive}, false},
		{admin.VMStatus{VM: laterStay, State: node.VMDurable}, false},
	} {
		var isAborted, isDetached atomic.Bool
		source := startRackProcess(t, admin.FeatureLevel, nil, func(server *admin.Server) {
			admin.BeginMigration.Handle(server, func(context.Context, admin.DepartureRequest) (admin.VM, error) { return offer, nil })
			admin.AbortMigration.Handle(server, func(context.Context, admin.DepartureRequest) (admin.VM, error) {
				isAborted.Store(true)
				return offer, nil
			})
		})
		destination := vmDestination{rack: 2, client: startRackProcessWithList(t, admin.FeatureLevel, func() []admin.VMStatus {
			if !isAborted.Load() {
				return nil
			}
			return []admin.VMStatus{test.restored}
		}, func(server *admin.Server) {
			admin.AttachVM.Handle(server, func(context.Context, admin.VM) (admin.VM, error) { panic(http.ErrAbortHandler) })
			admin.DetachVM.Handle(server, func(_ context.Context, request admin.DetachRequest) (admin.VM, error) {
				isDetached.Store(request.IsMigration)
				return offer, nil
			})
		})}
		if _, err := destination.migrateVM(t.Context(), source, runningVM.GetName()); err == nil || isDetached.Load() != test.expected {
			t.Errorf("%+v: isDetached is %t with error %v, expected %t with an error", test.restored, isDetached.Load(), err, test.expected)
		}
	}
}
