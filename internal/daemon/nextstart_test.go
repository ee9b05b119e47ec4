package daemon

import (
	"path/filepath"
	"testing"
	"time"

	"bilvane.example/evpn/internal/admin"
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
		next := resources{vmDirectory: t.TempDir()}
		if test.isConfigured {
			next.configuredVMs = map[admin.VMName]config.VM{vm.GetName(): newArrival(&vm.VM).VM}
		}
		if err := (resources{vmDirectory: files.directory}).checkVMsKept(next); (err != nil) != test.isRefused {
			t.Errorf("%s: the error is %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}
