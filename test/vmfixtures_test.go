package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/sys/tap"
)

// The indexes of the VMs that testdata/vmfiles/record.py has created.
const (
	fixtureConfigured = iota + 1
	fixtureConfiguredUnmanaged
	fixtureConfiguredDetached
	fixtureConfiguredMarked
	fixtureManaged
	fixtureUnmanaged
	fixtureInactive
	fixtureGuest
	fixturePrepared
	fixtureDeleted
)

// installVMFiles copies the fixture of release, and replaces the recorded device by eth0 of guest.
func (nodes *testFabric) installVMFiles(release string, guest *namespace) {
	requireNoError(nodes.t, os.CopyFS(nodes.directory, os.DirFS(filepath.Join("testdata/vmfiles", release))))
	location := tap.Location{Name: "eth0", NamespacePath: "/run/netns/" + guest.name}
	description, err := tap.Inspect(location)
	requireNoError(nodes.t, err)
	identity, err := json.Marshal(description.Identity)
	requireNoError(nodes.t, err)
	path := fmt.Sprintf("rack1.sock.vms/1-100-%012x.json", uint64(getGuestMAC(fixtureGuest)))
	content := regexp.MustCompile(`/proc/\d+/fd/\d+`).ReplaceAll(nodes.readFile(path), []byte(location.NamespacePath))
	nodes.writeFile(path, string(regexp.MustCompile(`\{"boot_id"[^}]*\}`).ReplaceAll(content, identity)))
}

func (nodes *testFabric) startFixtureRack() {
	var vms []string
	for index := fixtureConfigured; index <= fixtureConfiguredMarked; index++ {
		vms = append(vms, fmt.Sprintf(`{vni: 100, mac: "%v", ip: 192.168.0.%d, managed: %t}`, getGuestMAC(index), index, index != fixtureConfiguredUnmanaged))
	}
	nodes.startNode("rack", "rack1", `
listen: HOST:1900
racks: [{id: 1, switches: [{router_id: 10.0.0.1, address: "HOST:1800"}, {router_id: 10.0.0.2, address: "HOST:1802"}], vms: [`+strings.Join(vms, ", ")+`]}]`)
	nodes.waitForOutput("show status --admin rack1.sock", "\nserving: true")
}

func (nodes *testFabric) waitForFixtureStates(absentIndexes []int) {
	for index := fixtureConfigured; index <= fixtureDeleted; index++ {
		expected := api.VMDurable
		if slices.Contains(absentIndexes, index) {
			expected = stateAbsent
		} else if index == fixtureInactive {
			expected = api.VMInactive
		}
		waitUntil(nodes.t, fmt.Sprintf("VM %d is %s", index, expected), func() bool { return nodes.getVMStatus(getVMName(1, index)).State == expected })
	}
}

func TestReleasedVMFilesRestoreTheirVMs(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	// recordedLocationEpoch is the sequence number in configured.stays.
	const recordedLocationEpoch fabric.Sequence = 1799536355744984626
	for name, test := range map[string]struct {
		release string
		// lostDirectory is deleted before the start.
		lostDirectory string
		// absentIndexes has the VMs that the rack must not host.
		absentIndexes     []int
		expectedSequences map[int]fabric.Sequence
	}{
		"0e3c786": {release: "0e3c786", expectedSequences: map[int]fabric.Sequence{fixtureManaged: 7, fixtureGuest: 7}},
		"d932909": {
			release: "d932909", absentIndexes: []int{fixtureConfiguredDetached, fixtureConfiguredMarked, fixtureDeleted},
			expectedSequences: map[int]fabric.Sequence{fixtureConfigured: recordedLocationEpoch, fixtureManaged: 7, fixtureGuest: 7},
		},
		"d932909 after a reboot": {
			release: "d932909", lostDirectory: "rack1.sock.vms", expectedSequences: map[int]fabric.Sequence{fixtureConfigured: recordedLocationEpoch},
			absentIndexes: []int{
				fixtureConfiguredDetached, fixtureConfiguredMarked, fixtureManaged, fixtureUnmanaged, fixtureInactive, fixtureGuest, fixturePrepared, fixtureDeleted,
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, nodes := newGuest(t, 20), newTestFabric(t)
			if nodes.installVMFiles(test.release, newSilentGuest(t, fixtureGuest)); test.lostDirectory != "" {
				requireNoError(t, os.RemoveAll(filepath.Join(nodes.directory, test.lostDirectory)))
			}
			nodes.startNode("reflector", "reflector", reflectorConfig)
			nodes.startSwitch(1, bothLinks)
			nodes.startSwitch(2, bothLinks)
			nodes.startRack(2)
			nodes.waitUntilSettled("rack2")
			nodes.attachGuest(client, 2, "--vni 100 --managed")
			// The second start reads what the first has stored.
			for range 2 {
				nodes.startFixtureRack()
				nodes.waitForFixtureStates(test.absentIndexes)
				for index, expected := range test.expectedSequences {
					if sequence := nodes.getRecord(getGuestMAC(index)).Sequence; sequence != expected {
						t.Errorf("the sequence number of VM %d is %d, expected %d", index, sequence, expected)
					}
				}
				if test.lostDirectory == "" {
					client.waitForSuccess(fmt.Sprint("ping -c 1 -W 1 192.168.0.", fixtureGuest))
				}
				if name == "d932909" {
					nodes.expectCommand("vm pause"+formatVMFlags(1, fixturePrepared), 0, "")
				}
				nodes.killNode("rack1")
			}
		})
	}
}
