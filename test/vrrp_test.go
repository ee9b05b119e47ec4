package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// The backup becomes master each time that the primary stops, and only an advertisement from the other rack ends that.
func TestVRRPHasOneMasterAfterEachFailover(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "keepalived", "nstat")
	const (
		virtualIP             = "192.168.0.100"
		virtualMAC fabric.MAC = 0x00005e000101
		settings              = "use_vmac\nvirtual_ipaddress {\n" + virtualIP + "\n}"
		// masterDownInterval exceeds the time after which a backup without advertisements becomes master.
		masterDownInterval = 2 * time.Second
	)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	// Guests 1 and 2 are clients, and 3 and 4 routers. Odd ones are in rack 1.
	var guests [5]*namespace
	for index := 1; index < len(guests); index++ {
		guests[index] = newGuest(t, index)
		nodes.attachGuest(guests[index], 2-index%2, fmt.Sprint("--vni 100 --ip 192.168.0.", index))
	}
	primary, backup := guests[3], guests[4]
	isMaster := func(router *namespace) bool {
		output, err := router.newCommand("ip -4 address show").Output()
		if err != nil {
			t.Fatal(err)
		}
		return strings.Contains(string(output), virtualIP+"/")
	}
	expectOnlyMaster := func(master, other *namespace, rackID fabric.RackID) {
		t.Helper()
		waitUntil(t, master.name+" is the only master", func() bool { return isMaster(master) && !isMaster(other) })
		nodes.waitForLocation(virtualMAC, rackID)
		for _, client := range guests[1:3] {
			waitForEcho(client, master, virtualIP)
		}
	}
	nodes.startKeepalived(backup, 100, settings)
	expectOnlyMaster(backup, primary, 2)
	for range 5 {
		stopPrimary := nodes.startKeepalived(primary, 200, settings)
		expectOnlyMaster(primary, backup, 1)
		time.Sleep(masterDownInterval)
		if isMaster(backup) {
			t.Fatal("the backup has become master again beside the primary")
		}
		stopPrimary()
		expectOnlyMaster(backup, primary, 2)
	}
}
