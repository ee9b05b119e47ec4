package test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"bilvane.example/evpn/api"
)

// transferData sends byteCount bytes on one TCP connection, requires that they arrive intact, and returns the duration.
func transferData(from, to *namespace, toIP string, byteCount int64) time.Duration {
	t := from.t
	t.Helper()
	sender, receiver := connectGuests("tcp", from, to, toIP)
	defer receiver.Close()
	startedAt, sent, received, sendErrors := time.Now(), sha256.New(), sha256.New(), make(chan error, 1)
	go func() {
		defer sender.Close()
		_, err := io.CopyBuffer(io.MultiWriter(sent, sender), io.LimitReader(rand.NewChaCha8([32]byte{}), byteCount), make([]byte, 1<<20))
		sendErrors <- err
	}()
	requireNoError(t, receiver.SetDeadline(time.Now().Add(commandTimeout)))
	_, err := io.Copy(received, receiver)
	requireNoError(t, err)
	if requireNoError(t, <-sendErrors); string(sent.Sum(nil)) != string(received.Sum(nil)) {
		t.Errorf("the data for %s has changed", toIP)
	}
	return time.Since(startedAt)
}

func TestOffloadedTransfersArriveIntact(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "nstat")
	host := newNamespace(t)
	client, remote, neighbor := newGuest(t, 1), newVethGuest(t, host, "vm2", 2), newGuest(t, 3)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 1, "--vni 100")
	nodes.attachInterface(host, "vm2", 2, 2)
	nodes.attachGuest(neighbor, 1, "--vni 100")
	remote.expectSuccess("sysctl -w net.ipv6.conf.eth0.disable_ipv6=0")
	remote.expectSuccess("ip address replace fd00::2/64 dev eth0 nodad")
	for index, server := range map[int]*namespace{2: remote, 3: neighbor} {
		client.waitForSuccess(fmt.Sprintf("ping -c 1 -W 1 192.168.0.%d", index))
		client.waitForSuccess(fmt.Sprintf("ping -c 1 -W 1 fd00::%d", index))
		transferData(server, client, "192.168.0.1", 4<<20)
		transferData(client, server, fmt.Sprintf("[fd00::%d]", index), 4<<20)
		if count := server.readCounter("TcpInCsumErrors") + client.readCounter("TcpInCsumErrors"); count > 0 {
			t.Errorf("%d segments had a wrong checksum", count)
		}
	}
}

func TestEgressRateFollowsMigration(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	// Only the lower bound of the duration is tested, which no load can break.
	const byteCount, minDuration = 250_000, 190 * time.Millisecond
	client, server := newGuest(t, 1), newGuest(t, 2)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 1, "--vni 100 --egress-rate 10Mbit")
	nodes.attachGuest(server, 2, "--vni 100")
	for _, isMigrated := range []bool{false, true} {
		if client.waitForSuccess("ping -c 1 -W 1 192.168.0.2"); isMigrated {
			nodes.migrateGuest(1, 1, 2)
		}
		if duration := transferData(client, server, "192.168.0.2", byteCount); duration < minDuration {
			t.Errorf("migrated %t: %d bytes took %v, expected at least %v", isMigrated, byteCount, duration, minDuration)
		}
	}
	const update = "vm update --admin rack2.sock --rack 2 --vni 100 --mac 02:00:00:00:00:01 --egress-rate "
	nodes.expectCommand(update+"10Mbps", 2, "such as 100Mbit")
	nodes.expectCommand(update+"2.5Gbit", 0, "updated")
	if rate := nodes.getVMStatus(getVMName(2, 1)).EgressRate; rate != api.BitRate(2_500_000_000) {
		t.Errorf("the rate is %v after the update", rate)
	}
}
