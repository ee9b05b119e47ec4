package test

import (
	"fmt"
	"testing"
	"time"
)

func TestVMCannotTakeOverStickyMACOfFRR(t *testing.T) {
	t.Parallel()
	nodes, frr := startFabricWithFRR(t)
	client := nodes.addFabricGuest(1, 1)
	for index, flags := range map[int]string{3: "", 4: "--managed"} {
		owner, mac := addBridgedGuest(frr, index), getGuestMAC(index)
		frr.host.expectSuccess(fmt.Sprintf("bridge fdb replace %v dev guest%d master static sticky", mac, index))
		frr.waitForOutput(fmt.Sprint("show evpn mac vni 100 mac ", mac), []string{"Sticky Mac"})
		ping := fmt.Sprint("ping -c 1 -W 1 192.168.0.", index)
		client.waitForSuccess(ping)
		nodes.waitForOutput(fmt.Sprintf("locate %v%s", mac, adminFlags), "sticky")

		nodes.expectCommand(fmt.Sprintf("vm attach --admin rack2.sock --rack 2 --vni 100 --mac %v --ip 192.168.0.%d %s", mac, index, flags), 0, "attached")
		// This outlasts the rack's announcements and the gateway's correction delay.
		echoCount := owner.readCounter("IcmpInEchos")
		for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); echoCount++ {
			if record := nodes.getAddress(index); record.Location() != 900 {
				t.Fatalf("a VM with the flags %q has taken over the address: %+v", flags, record)
			}
			client.expectSuccess(ping)
		}
		if count := owner.readCounter("IcmpInEchos"); count < echoCount {
			t.Errorf("the owner has received %d echo requests, expected %d", count, echoCount)
		}
	}
	nodes.waitForLog("switch1", "sticky")

	// The rack of the managed VM still announces it, so it gets the address once the owner has left.
	frr.host.expectSuccess("ip link delete guest4")
	nodes.waitForLocation(getGuestMAC(4), 2)
	if record := nodes.getAddress(4); record.Mobility != 1 {
		t.Errorf("the record is %+v, expected the MAC Mobility number 1", record)
	}
}
