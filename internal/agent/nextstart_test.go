package agent

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/internal/config"
)

func TestAnotherAdminIsRefusedOnlyForFilesThatTheNextStartNeeds(t *testing.T) {
	var vm savedVM
	vm.Rack, vm.VNI, vm.MAC = 1, 100, 2
	for name, test := range map[string]struct {
		file                    vmFile
		isConfigured, isRefused bool
	}{
		"attached":            {file: &vm, isRefused: true},
		"deleting":            {file: &detachedFile{&detachment{Last: vm, IsDeleting: true}}, isRefused: true},
		"migrating":           {file: &detachedFile{&detachment{Last: vm, Offer: &vm.VM}}, isRefused: true},
		"departed and listed": {file: &detachedFile{&detachment{Last: vm}}, isConfigured: true, isRefused: true},
		"departed":            {file: &detachedFile{&detachment{Last: vm}}},
		"aging":               {file: &detachedFile{&detachment{Last: vm, SilentSince: time.Now()}}},
	} {
		files := newVMFiles(filepath.Join(t.TempDir(), "admin.sock"))
		if err := files.write(vm.GetName(), test.file); err != nil {
			t.Fatal(err)
		}
		var running, next config.RackHost
		running.Admin = strings.TrimSuffix(files.directory, ".vms")
		if test.isConfigured {
			next.Racks = []config.Rack{{ID: vm.Rack, VMs: []config.VM{newArrival(&vm.VM).VM}}}
		}
		if err := CheckVMsKept(running, next); (err != nil) != test.isRefused {
			t.Errorf("%s: the error is %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}
