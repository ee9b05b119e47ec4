package test

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"bilvane.example/evpn/internal/link/mtu"
)

// isPayloadVisible pings 192.168.0.2 with the largest packet, and reports whether its pattern was in a datagram for site 1.
func (f *inventoryFabric) isPayloadVisible(guest *namespace) bool {
	var isVisible, hasFullDatagram atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, host := range []string{".4", ".5"} {
		capture, err := net.ListenPacket("ip4:udp", f.network+host)
		requireNoError(f.t, err)
		defer capture.Close()
		readers.Go(func() {
			for buffer := make([]byte, 1<<16); ; {
				count, _, err := capture.ReadFrom(buffer)
				if err != nil {
					return
				}
				if bytes.Contains(buffer[:count], bytes.Repeat([]byte{0xc0, 0xde}, 16)) {
					isVisible.Store(true)
				}
				if count > mtu.DefaultGuestMTU {
					hasFullDatagram.Store(true)
				}
			}
		})
	}
	// The second ping follows any probe of that size.
	for range 2 {
		hasFullDatagram.Store(false)
		waitUntil(f.t, "a ping is answered and captured", func() bool {
			return guest.newCommand(fmt.Sprintf("ping -c 1 -W 1 -M do -p c0de -s %d 192.168.0.2", mtu.DefaultGuestMTU-28)).Run() == nil && hasFullDatagram.Load()
		})
	}
	return isVisible.Load()
}

// expectSealing also requires that no node has dropped a datagram for its sealing.
func (f *inventoryFabric) expectSealing(mode string, secrets ...int) {
	f.t.Helper()
	for _, member := range f.listMembers() {
		status := f.getStatus(member.Name).Sealing
		if status.Mode != mode || !slices.Equal(status.Secrets, secrets) || status.Unsealed+status.Unauthentic+status.Replayed+status.NoKey > 0 {
			f.t.Errorf("%s has %+v, expected %s with the secrets %v and no drops", member.Name, status, mode, secrets)
		}
	}
}

func TestRunningFabricIsSealedAndChangesItsSecret(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	client, server := newGuest(t, 1), newGuest(t, 2)
	f := prepareInventoryFabric(t, twoSiteNodes)
	// The authority of 0.3 has no secret.
	requireNoError(t, os.Remove(filepath.Join(f.directory, "pki", "datagram.key")))
	f.startAllNodes()
	f.expectCommand("vm attach --rack 1 --vni 200 --tap eth0 --netns "+client.name+asOperator, 0, "attached")
	f.expectCommand("vm attach --rack 3 --vni 200 --tap eth0 --netns "+server.name+asOperator, 0, "attached")
	if f.expectSealing("off"); !f.isPayloadVisible(client) {
		t.Fatal("the capture of an unsealed fabric lacks the payload")
	}
	flows := startMeasuredFlows(t, client, server)

	f.editInventory("asn:", "secret: 2\nasn:")
	f.expectCommand("config apply"+asOperator, 2, "expected 2: install the file that 'evpn cert --new-secret' has written")
	f.expectCommand("cert --dir pki --new-secret", 0, "added secret 2 to 9 files")
	f.expectCommand("config apply"+asOperator, 0, "sealing changed")
	if f.expectSealing("require", 2); f.isPayloadVisible(client) {
		t.Error("the capture of a sealed fabric has the payload")
	}

	f.expectCommand("cert --dir pki --new-secret", 0, "added secret 3")
	f.editInventory("secret: 2", "secret: 3")
	f.expectCommand("config apply"+asOperator, 0, "applied and saved")
	f.expectSealing("require", 3)
	t.Log(flows.stopAndFormat())

	killProcess(t, f.processes["leaf-3"])
	f.editInventory("secret: 3", "secret: 3\nsealing: off")
	f.expectCommand("config apply --skip-unreachable"+asOperator, 1, "needs every node, but leaf-3 does not answer")
	f.startMember("leaf-3")
	f.waitUntilSettled()
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
}

func TestNewFabricDropsUnsealedDatagrams(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, `reflectors: [{name: rr-1, router_id: 10.255.0.1, listen: "NET.1:9400"}]
switches: [{name: leaf-1, router_id: 10.0.0.1, listen: "NET.2:9410"}]
rack_processes: [{name: racks-1, listen: "NET.3:9420", racks: [{id: 1, switches: [leaf-1]}]}]
`)
	for _, member := range f.listMembers() {
		socket, err := net.Dial("udp", member.Listen.String())
		requireNoError(t, err)
		waitUntil(t, member.Name+" counts an unsealed datagram", func() bool {
			_, err := socket.Write([]byte("unsealed"))
			return err == nil && f.getStatus(member.Name).Sealing.Unsealed > 0
		})
		socket.Close()
	}
}
