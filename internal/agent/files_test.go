package agent

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/rack"
)

func TestFullDiskSavesOfferOfVMWithEveryFurtherIP(t *testing.T) {
	saved := savedVM{FurtherIPs: map[fabric.MAC]fabric.IPv4{}}
	for mac := range fabric.MAC(rack.MaxAllowedMACs + 1) {
		saved.GuestTargets = append(saved.GuestTargets, packet.ProbeTarget{MAC: mac, IP: fabric.IP{0: 0xfd, 15: 1}})
		if mac != saved.MAC {
			saved.MACs, saved.FurtherIPs[mac] = append(saved.MACs, mac), 0xc0a800c8
		}
	}
	files, name := newVMFiles(filepath.Join(t.TempDir(), "admin.sock")), saved.GetName()
	path := files.getPath(name)
	if err := files.write(name, &saved); err != nil {
		t.Fatal(err)
	}
	// Each write to that device fails with ENOSPC.
	if err := os.Symlink("/dev/full", path+".new"); err != nil {
		t.Fatal(err)
	}
	if err := files.write(name, &detachedFile{&detachment{Last: saved, Offer: &saved.VM}}); err != nil {
		t.Fatal(err)
	}
	file, err := readVMFile(path)
	if err != nil || file.Detached == nil || !slices.Equal(file.Detached.Offer.MACs, saved.MACs) || !slices.Contains(file.Detached.Last.GuestTargets, saved.GuestTargets[0]) {
		t.Errorf("Detached is %+v with error %v, expected the offer and the target of the VM's own MAC", file.Detached, err)
	}
}

func TestOverwrittenFileIsReadBeforeItsTruncation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "vm.json")
	if err := os.WriteFile(path, []byte("{\"rack\": 1}  \x00\"}]}"), 0o600); err != nil {
		t.Fatal(err)
	}
	if file, err := readVMFile(path); err != nil || file.Rack != 1 {
		t.Errorf("Rack is %d with error %v, expected 1", file.Rack, err)
	}
}

func TestDetachOfVMWithoutDeviceIsSynced(t *testing.T) {
	for _, test := range []struct {
		tap           string
		offer         *admin.VM
		expectedCount int
	}{{"", nil, 1}, {"tap0", nil, 0}, {"", &admin.VM{}, 0}} {
		files, detached, syncCount := newVMFiles(filepath.Join(t.TempDir(), "admin.sock")), detachment{IsDeleting: true, Offer: test.offer}, 0
		detached.Last.TAP = test.tap
		files.syncPath = func(path string) error {
			if file, err := readVMFile(path); err == nil && file.Detached != nil {
				syncCount++
			}
			return nil
		}
		if err := files.writeDetachment(&detached, &detachedFile{&detached}); err != nil || syncCount != test.expectedCount {
			t.Errorf("%+v: syncCount is %d with error %v, expected %d", test, syncCount, err, test.expectedCount)
		}
	}
}
