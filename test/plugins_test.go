package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// referencePluginDirectory is where Debian's containernetworking-plugins has host-local.
const referencePluginDirectory = "/usr/lib/cni"

// buildPrograms puts the programs of packages into the workspace.
func (space *workspace) buildPrograms(packages ...string) {
	space.t.Helper()
	if output, err := exec.Command("go", append([]string{"build", "-buildvcs=false", "-o", space.directory}, packages...)...).CombinedOutput(); err != nil {
		space.t.Fatalf("go build %v: %v\n%s", packages, err, output)
	}
}

func (nodes *testFabric) listVMs(rackID int) []api.VMStatus {
	list, err := client.NewUnix(filepath.Join(nodes.directory, fmt.Sprintf("rack%d.sock", rackID))).ListVMs(nodes.t.Context(), api.VMFilter{})
	requireNoError(nodes.t, err)
	return list
}

// expectCNI runs cnitool with the configuration of rackID. A mount namespace keeps its cache out of the host's /var/lib/cni.
func (nodes *testFabric) expectCNI(rackID int, arguments string, container *namespace, expectedError string) {
	nodes.t.Helper()
	script := fmt.Sprintf("mkdir -p cache && mount --bind cache /var/lib && NETCONFPATH=cni%d CNI_PATH=$PWD:%s ./cnitool %s /run/netns/%s", rackID, referencePluginDirectory, arguments, container.name)
	command := nodes.underlay.newCommand("sh -c")
	command.Args, command.Dir = append(command.Args, script), nodes.directory
	if output, err := command.CombinedOutput(); (err == nil) != (expectedError == "") || !strings.Contains(string(output), expectedError) {
		nodes.t.Fatalf("cnitool %s: %v, expected the error %q:\n%s", arguments, err, expectedError, output)
	}
}

func TestCNIPluginAttachesContainers(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", referencePluginDirectory+"/host-local")
	nodes := newTestFabric(t)
	nodes.underlay = newNamespace(t)
	nodes.buildPrograms("../plugins/evpn-cni", "github.com/containernetworking/cni/cnitool")
	nodes.startTwoRacks()
	for _, rackID := range []int{1, 2} {
		requireNoError(t, os.Mkdir(filepath.Join(nodes.directory, fmt.Sprint("cni", rackID)), 0o700))
		ipam := fmt.Sprintf(`"ipam": {"type": "host-local", "dataDir": "%s/ipam", "routes": [{"dst": "0.0.0.0/0"}], "ranges": [[{"subnet": "10.1.0.0/24"}], [{"subnet": "fd00::/64"}]]}`, nodes.directory)
		for name, settings := range map[string][2]string{"blue": {"1.0.0", ipam}, "jumbo": {"1.0.0", `"mtu": 9000, ` + ipam}, "bare": {"1.1.0", `"mtu": 1300`}} {
			nodes.writeFile(fmt.Sprintf("cni%d/%s.conflist", rackID, name), fmt.Sprintf(
				`{"cniVersion": %q, "name": %q, "plugins": [{"type": "evpn-cni", "admin": "%s/rack%d.sock", "rack": %[4]d, "vni": 100, %[5]s}]}`, settings[0], name, nodes.directory, rackID, settings[1]))
		}
	}
	first, second, third := newNamespace(t), newNamespace(t), newNamespace(t)
	nodes.expectCNI(1, "add blue", first, "")
	nodes.expectCNI(2, "add blue", second, "")
	nodes.expectCNI(2, "add blue", second, "file exists")
	first.waitForSuccess("ping -c 1 -W 1 10.1.0.3")
	first.waitForSuccess("ping -c 1 -W 1 fd00::3")
	if routes := first.expectSuccess("ip route"); !strings.Contains(routes, "default via 10.1.0.1") {
		t.Errorf("the container has the routes %q, expected the default route of the IPAM", routes)
	}
	port := nodes.listVMs(2)[0]
	if len(port.IPs) != 2 || !port.IsManaged {
		t.Errorf("the port is %+v, expected a managed one with two declared IPs", port)
	}
	nodes.expectCNI(2, "check blue", second, "")
	second.expectSuccess("ip address delete 10.1.0.3/24 dev eth0")
	nodes.expectCNI(2, "check blue", second, "lacks the address 10.1.0.3")
	nodes.expectCNI(2, "del blue", second, "")
	nodes.expectCNI(2, "del blue", second, "")
	nodes.waitForLocation(port.MAC, fabric.NoRack)

	// A failed ADD leaves no interface, so the next can use its name, and no allocation.
	nodes.expectCNI(1, "add jumbo", third, "MTU 9000")
	if allocated, _ := filepath.Glob(nodes.directory + "/ipam/jumbo/10.*"); len(allocated) > 0 {
		t.Errorf("the failed ADD has left the allocations %v", allocated)
	}
	nodes.expectCNI(1, "add bare", third, "")
	nodes.expectCNI(1, "status bare", third, "")
	// Without its cache, cnitool deletes nothing itself, so only the plug-in's GC finds the port.
	requireNoError(t, os.RemoveAll(filepath.Join(nodes.directory, "cache")))
	nodes.expectCNI(1, "gc bare", third, "")
	if list := nodes.listVMs(1); len(list) != 1 || !strings.HasPrefix(string(list[0].PortName), "cni/blue/") {
		t.Errorf("after the GC rack 1 has %+v, expected only the port of the other network", list)
	}
	nodes.killNode("rack1")
	nodes.expectCNI(1, "status bare", third, "not ready")
}

// libvirtScript runs a libvirtd whose files are all in the directory $1, with the hook for rack $2. Its PID namespace ends each QEMU with it.
const libvirtScript = `set -e
etc=$1/etc/libvirt
mkdir -p $etc/hooks/qemu.d $1/run $1/var/lib $1/var/log $1/var/cache
echo '{"admin": "'$PWD/rack$2.sock'", "rack": '$2'}' >$1/hook.json
printf '#!/bin/sh\nEVPN_LIBVIRT_HOOK_SETTINGS=%s exec %s "$@"\n' $PWD/$1/hook.json $PWD/evpn-libvirt-hook >$etc/hooks/qemu.d/evpn
chmod +x $etc/hooks/qemu.d/evpn
printf '%s\n' 'user = "root"' 'group = "root"' 'security_driver = "none"' 'stdio_handler = "file"' 'cgroup_controllers = []' 'namespaces = []' 'remember_owner = 0' >$etc/qemu.conf
printf '%s\n' 'auth_unix_rw = "none"' 'unix_sock_dir = "'$PWD/$1'"' 'host_uuid = "00000000-0000-4000-8000-00000000000'$2'"' >$etc/libvirtd.conf
printf '%s\n' 'root:x:0:0::/root:/bin/sh' 'libvirt-qemu:x:64055:64055::/:/bin/false' >$1/etc/passwd
printf '%s\n' 'root:x:0:' 'libvirt-qemu:x:64055:' 'kvm:x:64056:' >$1/etc/group
echo 127.0.0.1 $1 >$1/etc/hosts
for directory in var/lib var/log var/cache run etc; do mount --bind $1/$directory /$directory; done
hostname $1
# The shell stays as PID 1, because libvirtd does not reap a daemonized QEMU.
libvirtd &
wait`

const domainXML = `<domain type="qemu"><name>guest</name><memory unit="MiB">32</memory><os><type arch="x86_64" machine="pc">hvm</type></os>
<metadata><evpn:ports xmlns:evpn="urn:evpn:libvirt:1"><evpn:port mac="02:00:00:00:00:01" vni="100" ips="192.168.0.1"/></evpn:ports></metadata>
<devices><interface type="ethernet"><mac address="02:00:00:00:00:01"/><model type="virtio"/><mtu size="1390"/><rom enabled="no"/></interface>
<controller type="usb" model="none"/><memballoon model="none"/></devices></domain>`

func (nodes *testFabric) getLibvirtURI(rackID int) string {
	return fmt.Sprintf("qemu+unix:///system?socket=%s/server%d/libvirt-sock", nodes.directory, rackID)
}

func (nodes *testFabric) formatVirsh(rackID int, arguments string) string {
	return fmt.Sprintf("virsh -c %s %s", nodes.getLibvirtURI(rackID), arguments)
}

func TestLibvirtHookFollowsLiveMigration(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "libvirtd", "virsh", "qemu-system-x86_64", "unshare")
	nodes := newTestFabric(t)
	nodes.underlay = newNamespace(t)
	host := nodes.underlay
	nodes.buildPrograms("../plugins/evpn-libvirt-hook")
	nodes.startTwoRacks()
	nodes.writeFile("libvirt.sh", libvirtScript)
	for _, rackID := range []int{1, 2} {
		command := exec.Command("ip", "netns", "exec", host.name, "unshare", "--uts", "--pid", "--mount-proc", "--kill-child", "sh", "libvirt.sh", fmt.Sprint("server", rackID), fmt.Sprint(rackID))
		command.Dir = nodes.directory
		nodes.startLoggedProcess(fmt.Sprint("libvirtd", rackID), command)
	}
	host.waitForSuccess(nodes.formatVirsh(1, "list"))
	host.waitForSuccess(nodes.formatVirsh(2, "list"))
	expectPorts := func(description string, expected ...string) {
		t.Helper()
		waitUntil(t, description, func() bool {
			var states []string
			for _, vm := range slices.Concat(nodes.listVMs(1), nodes.listVMs(2)) {
				states = append(states, fmt.Sprint(vm.Rack, " ", vm.State, " ", vm.IPs))
			}
			return slices.Equal(states, expected)
		})
	}
	nodes.writeFile("jumbo.xml", strings.Replace(domainXML, "1390", "9000", 1))
	if output, _ := host.newCommand(nodes.formatVirsh(1, "create "+nodes.directory+"/jumbo.xml")).CombinedOutput(); !strings.Contains(string(output), "has MTU 9000") {
		t.Fatalf("virsh create has printed %q, expected the hook's refusal", output)
	}
	nodes.writeFile("guest.xml", domainXML)
	host.expectSuccess(nodes.formatVirsh(1, "create "+nodes.directory+"/guest.xml"))
	expectPorts("the guest is attached", "1 durable [192.168.0.1]")

	// The destination starts, but the source connects to an address at which it does not listen.
	migration := "migrate --live --listen-address 127.0.0.1 guest " + nodes.getLibvirtURI(2)
	sequence := nodes.listVMs(1)[0].Sequence
	if output, _ := host.newCommand(nodes.formatVirsh(1, migration+" tcp://127.0.0.2")).CombinedOutput(); !strings.Contains(string(output), "Connection refused") {
		t.Fatalf("virsh migrate has printed %q, expected a refused connection", output)
	}
	expectPorts("the guest has stayed", "1 durable [192.168.0.1]")
	if after := nodes.listVMs(1)[0].Sequence; after != sequence {
		t.Errorf("the failed migration has changed the sequence number from %d to %d", sequence, after)
	}
	host.expectSuccess(nodes.formatVirsh(1, migration+" tcp://127.0.0.1"))
	expectPorts("the guest has migrated", "2 durable [192.168.0.1]")
	nodes.waitForLocation(getGuestMAC(1), 2)
	host.expectSuccess(nodes.formatVirsh(2, "destroy guest"))
	expectPorts("the guest is detached")
	nodes.waitForLocation(getGuestMAC(1), fabric.NoRack)
}
