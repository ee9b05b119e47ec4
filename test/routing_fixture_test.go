package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bilvane.example/evpn/internal/link/mtu"
)

const atReflector = " --admin reflector.sock"

// createNetwork gives the network name one subnet per index: the VNI firstVNI+index, with 10.0.index.1/24 and fd00:index::1/64.
func (nodes *testFabric) createNetwork(name string, firstVNI int, flags string, indexes ...int) {
	nodes.t.Helper()
	nodes.expectCommand(fmt.Sprintf("network create %s --vni %d", name, 50000+firstVNI)+atReflector, 0, name)
	for _, index := range indexes {
		nodes.addSubnet(name, firstVNI+index, index, flags)
	}
}

func (nodes *testFabric) addSubnet(name string, vni, index int, flags string) {
	nodes.t.Helper()
	nodes.expectCommand(fmt.Sprintf("network add-subnet %s --vni %d --gateway 10.0.%d.1/24,fd00:%[3]d::1/64 %s", name, vni, index, flags)+atReflector, 0, "has the subnet")
}

// newBareGuest returns a namespace whose eth0 has the MAC of index, and no IP but its link-local one.
func newBareGuest(t *testing.T, index int) *namespace {
	guest := newNamespace(t)
	guest.runScript(fmt.Sprintf(`ip tuntap add eth0 mode tap; sysctl -qw net.ipv6.conf.eth0.accept_dad=0
		ip link set eth0 address %v mtu %d up`, getGuestMAC(index), mtu.DefaultGuestMTU))
	return guest
}

// newRoutedGuest returns a guest with 10.0.subnet.host and fd00:subnet::host, and default routes. Its MAC is that of index.
func newRoutedGuest(t *testing.T, index, subnet, host int) *namespace {
	guest := newBareGuest(t, index)
	guest.runScript(fmt.Sprintf(`ip address add 10.0.%d.%d/24 dev eth0; ip address add fd00:%[1]d::%[2]d/64 dev eth0 nodad
		ip route add default via 10.0.%[1]d.1; ip route add default via fd00:%[1]d::1`, subnet, host))
	return guest
}

// waitForPing returns once guest has had an answer from each of destinations, which may start with options of ping.
func (space *namespace) waitForPing(destinations ...string) {
	space.t.Helper()
	for _, destination := range destinations {
		space.waitForSuccess("ping -c 1 -W 1 " + destination)
	}
}

// waitForText repeats commandLine, which may fail, until it prints expected.
func (space *namespace) waitForText(commandLine, expected string) {
	space.t.Helper()
	waitUntil(space.t, fmt.Sprintf("%s prints %q", commandLine, expected), func() bool {
		output, _ := space.newCommand(commandLine).CombinedOutput()
		return strings.Contains(string(output), expected)
	})
}

// countEchoRequests returns the number of pings that the namespace has received.
func (space *namespace) countEchoRequests() int {
	return space.readCounter("IcmpInEchos") + space.readCounter("Icmp6InEchos")
}

// sendPings sends 5 pings to each of destinations, which need not answer.
func (space *namespace) sendPings(destinations ...string) {
	for _, destination := range destinations {
		_ = space.newCommand("ping -c 5 -i 0.02 -W 0.1 " + destination).Run() // The caller checks the receiver.
	}
}

// writeScript returns the path of a new shell script.
func (space *workspace) writeScript(name, body string) string {
	path := filepath.Join(space.directory, name)
	space.writeFile(name, "#!/bin/sh\n"+body+"\n")
	requireNoError(space.t, os.Chmod(path, 0o700))
	return path
}
