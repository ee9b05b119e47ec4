package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestRoutingTutorialCommandsSucceed(t *testing.T) {
	t.Parallel()
	requirePrograms(t, zebraPath, bgpdPath, "busybox", "ethtool", "ping", "unshare")
	host := newNamespace(t)
	if output, err := host.newCommand("ip link add probe type vxlan id 1 dstport 4789").CombinedOutput(); err != nil {
		skipOutsideCI(t, fmt.Sprintf("the kernel has no vxlan device: %s", output))
	}
	page, err := os.ReadFile("../docs/routing-tutorial.md")
	requireNoError(t, err)
	// A reader repeats a query that a slow node has not answered in time.
	script := `evpn() { case $1 in locate|trace|show) for attempt in $(seq 20); do command evpn "$@" && return; sleep 1; done; return 1;; *) command evpn "$@";; esac; }` + "\n"
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		script += block[1]
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, "unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc", "bash", "-exc", script)
	command.Env = append(os.Environ(), "PATH="+filepath.Dir(binaryPath)+":"+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	for _, expected := range []string{"lease of 10.0.1.11 obtained", "network   blue, gateway 10.0.2.1/24", "VTEP 192.0.2.20 of blue", "sends VXLAN to third-party switch 192.0.2.20"} {
		if !strings.Contains(string(output), expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
}

// startBorderRouter starts FRR at 192.0.2.index with the L3 VNI 50099. It advertises default routes, and has 198.51.100.0/24 and 2001:db8::1.
func (nodes *gatewayFabric) startBorderRouter(index int) *speaker {
	host := nodes.addUnderlayHost(index)
	host.runScript(fmt.Sprintf(`ip route add 10.0.0.0/24 via 192.0.2.1; ip route add local 198.51.100.0/24 dev lo; ip address add 198.51.100.1/32 dev lo
		ip address add 2001:db8::1/128 dev lo; sysctl -qw net.ipv6.conf.default.accept_dad=0 net.ipv4.fib_multipath_hash_policy=1
		ip link add br50099 up address 02:bb:00:00:00:%d type bridge
		ip link add vxlan50099 up master br50099 mtu 1500 type vxlan id 50099 local 192.0.2.%[1]d dstport 4789 nolearning`, index))
	border := newSpeaker(host, fmt.Sprintf(`router bgp 65000
 bgp router-id 192.0.2.%d
 no bgp default ipv4-unicast
 neighbor 192.0.2.1 remote-as 65000
 neighbor 192.0.2.1 port 1790
 neighbor 192.0.2.1 timers connect 1
 address-family l2vpn evpn
  neighbor 192.0.2.1 activate
  advertise-all-vni
  default-originate ipv4
  default-originate ipv6
 exit-address-family
`, index))
	border.startZebra()
	border.configure("vni 50099")
	border.startBGPD()
	return border
}

func (daemon *speaker) configure(lines ...string) {
	daemon.waitForOutput("configure terminal\n"+strings.Join(lines, "\n"), nil)
}

func TestBorderRoutersConnectNetworkToOutside(t *testing.T) {
	t.Parallel()
	requirePrograms(t, zebraPath, bgpdPath, "vtysh")
	nodes := startGatewayFabric(t, `allow: [192.0.2.16/28]
gateway: {segments: [100-101, 50099], vteps: [{address: 192.0.2.20, rack: 900}, {address: 192.0.2.21, rack: 901}]}`)
	first := nodes.startBorderRouter(20)
	nodes.createNetwork("blue", 99, "", 1)
	nodes.createNetwork("red", 199, "", 1)
	guest, stranger := newRoutedGuest(t, 1, 1, 11), newRoutedGuest(t, 2, 1, 11)
	guest.expectSuccess("ip address add 203.0.113.10/32 dev lo")
	nodes.attachGuest(guest, 1, "--vni 100 --ips 10.0.1.11,fd00:1::11 --prefixes 203.0.113.10/32")
	nodes.attachGuest(stranger, 1, "--vni 200")
	first.host.waitForPing("-I 198.51.100.1 10.0.1.11", "-I 2001:db8::1 fd00:1::11", "-I 198.51.100.1 10.0.1.1")
	first.host.waitForText("ip route show 10.0.1.11", "br50099")
	guest.waitForPing("198.51.100.1", "2001:db8::1", "-I 203.0.113.10 198.51.100.1")
	stranger.waitForText("ping -c 1 -W 1 198.51.100.1", "Net Unreachable")
	first.host.waitForText("ping -c 1 -W 1 -t 1 -I 198.51.100.1 10.0.1.11", "From 10.0.1.1 icmp_seq=1 Time to live exceeded")
	first.host.waitForText("ping -c 1 -W 1 -t 1 -I 2001:db8::1 fd00:1::11", "From fd00:1::1 icmp_seq=1 Time exceeded")
	first.host.waitForText("ping -c 1 -W 1 -M do -s 1400 -I 198.51.100.1 10.0.1.11", "1390")
	nodes.migrateGuest(1, 1, 2)
	first.host.waitForPing("-I 198.51.100.1 203.0.113.10", "-I 2001:db8::1 fd00:1::11")

	second := nodes.startBorderRouter(21)
	pingEachAddress := func() {
		for index := range 16 {
			guest.waitForPing(fmt.Sprint("198.51.100.", 1+index))
		}
	}
	waitUntil(t, "both border routers get flows", func() bool {
		firstCount, secondCount := first.host.countEchoRequests(), second.host.countEchoRequests()
		pingEachAddress()
		return first.host.countEchoRequests() > firstCount && second.host.countEchoRequests() > secondCount
	})

	// The withdrawal of one family leaves the other.
	second.configure("router bgp 65000", "address-family l2vpn evpn", "no default-originate ipv4")
	waitUntil(t, "the second border router gets no IPv4 flow", func() bool {
		count := second.host.countEchoRequests()
		pingEachAddress()
		return second.host.countEchoRequests() == count
	})
	killProcess(t, first.process)
	guest.waitForText("ping -c 1 -W 1 198.51.100.1", "Net Unreachable")
	guest.waitForPing("2001:db8::1")
	nodes.killNode("switch1")
	guest.waitForPing("2001:db8::1")
}
