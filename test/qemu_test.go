package test

import (
	"bytes"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

var qemuRoundTripCount = flag.Int("qemu-round-trips", 1, "how often TestQEMUGuestGetsLeaseAndMigrates moves its guest into the client's rack and back")

// guestInit gets a DHCP lease without IPv6, and then echoes TCP port 7.
const guestInit = `#!/busybox sh
/busybox --install -s /bin
for module in /modules/*; do insmod $module; done
ip link set eth0 up
udhcpc -i eth0 -f -q -t 20 -T 1 -s /lease
echo guest is ready
exec nc -ll -p 7 -e cat
`

const buildInitramfs = `mkdir -p root/bin root/modules; cp "$(command -v busybox)" root/busybox; install init lease root
modprobe --all --show-depends --set-version "$1" virtio_pci virtio_net | awk '$1 == "insmod" && !seen[$2]++ {print $2}' |
  { index=10; while read -r module; do cp "$module" "root/modules/$index-${module##*/}"; index=$((index + 1)); done; }
cd root; find . | busybox cpio -o -H newc >../initramfs`

// buildGuestImage writes the file initramfs, and returns the kernel that it is for.
func (nodes *testFabric) buildGuestImage() (kernel string) {
	requirePrograms(nodes.t, "qemu-system-x86_64", "busybox", "modprobe")
	kernels, err := filepath.Glob("/boot/vmlinuz-*-amd64")
	if err != nil || len(kernels) == 0 {
		skipOutsideCI(nodes.t, "linux-image-cloud-amd64 is not installed")
	}
	nodes.writeFile("init", guestInit)
	nodes.writeFile("lease", "#!/busybox sh\n[ $1 != bound ] || ip address add $ip/$mask dev $interface\n")
	command := exec.Command("sh", "-ec", buildInitramfs, "sh", strings.TrimPrefix(kernels[0], "/boot/vmlinuz-"))
	command.Dir = nodes.directory
	if output, err := command.CombinedOutput(); err != nil {
		nodes.t.Fatalf("build the initramfs: %v\n%s", err, output)
	}
	return kernels[0]
}

// hypervisor is one QEMU process. Its TAP device, and its files, have its name.
type hypervisor struct {
	nodes   *testFabric
	name    string
	command *exec.Cmd
}

// startQEMU starts guest 2, with the options of docs/hosts.md. Its device goes with the process.
func (nodes *testFabric) startQEMU(host *namespace, name, kernel, options string) *hypervisor {
	command := exec.Command("ip", "netns", "exec", host.name, "qemu-system-x86_64", "-append", "console=ttyS0 quiet ipv6.disable=1")
	// The memory is 192 MiB and two pages. With a multiple of 64 pages, TCG before QEMU 9.0 can lose writes in a migration (journal/bugs/qemu-guest-panics.md).
	command.Args = append(command.Args, strings.Fields(fmt.Sprintf("-accel tcg -m 196616k -nodefaults -display none -kernel %s -initrd initramfs "+
		"-serial file:%[2]s.console -monitor unix:%[2]s.monitor,server,nowait -netdev tap,id=net,ifname=%[2]s,script=no,downscript=no "+
		"-device virtio-net-pci,netdev=net,romfile=,mac=%v,host_mtu=1390 %s", kernel, name, getGuestMAC(2), options))...)
	command.Dir, command.Stderr = nodes.directory, os.Stderr
	startProcess(nodes.t, command)
	nodes.t.Cleanup(func() {
		// These tell a guest that has crashed from one that gets no frames. An ended process has no device.
		if nodes.t.Failed() {
			counters, _ := host.newCommand("ip -statistics link show dev " + name).CombinedOutput()
			nodes.t.Logf("the console of %s shows:\n%s\n%s", name, nodes.readFile(name+".console"), counters)
		}
	})
	host.waitForSuccess("ip link set " + name + " mtu 1390")
	return &hypervisor{nodes, name, command}
}

// runMonitor returns the output of one command of QEMU's monitor.
func (qemu *hypervisor) runMonitor(commandLine string) string {
	t := qemu.nodes.t
	var connection net.Conn
	waitUntil(t, "QEMU's monitor listens", func() bool {
		var err error
		connection, err = net.Dial("unix", filepath.Join(qemu.nodes.directory, qemu.name+".monitor"))
		return err == nil
	})
	defer connection.Close()
	fmt.Fprintln(connection, commandLine)
	var output []byte
	for buffer := make([]byte, 4096); bytes.Count(output, []byte("(qemu) ")) < 2; {
		count, err := connection.Read(buffer)
		if output = append(output, buffer[:count]...); err != nil {
			t.Fatalf("%s: %v\n%s", commandLine, err, output)
		}
	}
	return string(output)
}

// logStall shows where the frames between client and the guest stop. A frame for the guest counts as TX of its device once QEMU has read it.
func (qemu *hypervisor) logStall(client, host *namespace) {
	logOutput := func(space *namespace, commandLine string) {
		output, _ := space.newCommand(commandLine).CombinedOutput()
		qemu.nodes.t.Logf("%s:\n%s", commandLine, output)
	}
	logOutput(client, "ss --tcp --info --options --numeric")
	logOutput(client, "ip neighbor")
	logOutput(host, "ip -statistics link")
	logOutput(client, "ping -n -c 5 -i 0.2 -W 1 192.168.0.50")
	logOutput(host, "ip -statistics link")
	qemu.nodes.t.Logf("%s:\n%s", qemu.name, qemu.runMonitor("info status"))
}

// echoStream sends random blocks through one TCP connection to the guest, and compares what returns.
type echoStream struct {
	t          *testing.T
	blockCount atomic.Int64
	// longestGap is the longest time for one block, in nanoseconds.
	longestGap atomic.Int64
	isCorrupt  atomic.Bool
}

func startEchoStream(client *namespace) *echoStream {
	command := exec.Command("ip", "netns", "exec", client.name, "busybox", "nc", "192.168.0.50", "7")
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if inputErr != nil || outputErr != nil {
		client.t.Fatal(inputErr, outputErr)
	}
	startProcess(client.t, command)
	stream := &echoStream{t: client.t}
	go func() {
		// A block is several segments, so the guest uses its segmentation offload.
		sent, received := make([]byte, 16<<10), make([]byte, 16<<10)
		for {
			startedAt := time.Now()
			rand.Read(sent)
			if _, err := input.Write(sent); err != nil {
				return
			}
			if _, err := io.ReadFull(output, received); err != nil {
				return
			}
			stream.isCorrupt.CompareAndSwap(false, !bytes.Equal(sent, received))
			stream.longestGap.Store(max(stream.longestGap.Load(), int64(time.Since(startedAt))))
			stream.blockCount.Add(1)
		}
	}()
	return stream
}

func (stream *echoStream) waitForProgress(phase string) {
	stream.t.Helper()
	expected := stream.blockCount.Load() + 20
	waitUntil(stream.t, "the TCP connection makes progress "+phase, func() bool { return stream.blockCount.Load() >= expected })
	if stream.isCorrupt.Load() {
		stream.t.Fatal("the echo differs from what was sent")
	}
	stream.t.Logf("longest gap %s: %v", phase, time.Duration(stream.longestGap.Swap(0)))
}

func TestQEMUGuestGetsLeaseAndMigrates(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]string{"unmanaged": "", "managed": " --managed"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, host := newGuest(t, 1), newNamespace(t)
			nodes := newTestFabric(t)
			kernel := nodes.buildGuestImage()
			nodes.startTwoRacks()
			nodes.attachGuest(client, 1, "--vni 100 --ip 192.168.0.1")
			nodes.startDHCPServer(client)

			source := nodes.startQEMU(host, "vm0", kernel, "-S")
			nodes.expectCommand("vm attach --interface vm0 --netns "+host.name+flags+formatVMFlags(2, 2), 0, "attached")
			nodes.expectCommand("vm attach --interface vm0 --netns "+host.name+formatVMFlags(1, 3), 2, "another VM is attached")
			source.runMonitor("cont")
			waitUntil(t, "the guest has a lease", func() bool { return bytes.Contains(nodes.readFile("vm0.console"), []byte("guest is ready")) })
			nodes.expectCommand("vm wait"+formatVMFlags(2, 2), 0, "durable")
			client.waitForSuccess("busybox nc -w 1 192.168.0.50 7 -e true")
			stream := startEchoStream(client)
			// This precedes the cleanups, which end the processes.
			defer func() {
				if t.Failed() {
					source.logStall(client, host)
				}
			}()
			stream.waitForProgress("after the boot")

			// The guest moves into the client's rack, and out of it.
			for index, move := range slices.Repeat([][2]int{{2, 1}, {1, 2}}, *qemuRoundTripCount) {
				from, to, name := move[0], move[1], fmt.Sprint("vm", index+1)
				destination := nodes.startQEMU(host, name, kernel, "-incoming unix:"+name+".incoming")
				before := nodes.getRecord(getGuestMAC(2))
				nodes.expectCommand(fmt.Sprintf("vm prepare --to-admin rack%d.sock --to-rack %[1]d --to-interface %s", to, name)+formatVMFlags(from, 2), 0, "prepared")
				if after := nodes.expectStableLocation(getGuestMAC(2), fabric.RackID(from)); after != before {
					t.Errorf("prepare changed the record from %+v to %+v", before, after)
				}
				nodes.expectCommand("vm list"+formatVMFlags(to, 2), 0, string(api.VMInactive))
				stream.waitForProgress("while the destination is prepared")

				destination.runMonitor("info status")
				source.runMonitor("migrate -d unix:" + name + ".incoming")
				nodes.expectCommand("vm wait --timeout 50s"+formatVMFlags(to, 2), 0, "durable")
				stream.waitForProgress(fmt.Sprint("after the migration to rack ", to))
				nodes.waitForState(from, 2, api.VMSuperseded)
				if err := source.command.Process.Kill(); err != nil {
					t.Fatal(err)
				}
				nodes.waitForState(from, 2, api.VMFailed)
				nodes.expectCommand("vm detach --migration"+formatVMFlags(from, 2), 0, "detached")
				nodes.expectStableLocation(getGuestMAC(2), fabric.RackID(to))
				source = destination
			}

			nodes.killNode("rack2")
			nodes.startRack(2)
			stream.waitForProgress("after the restart of the rack process")
		})
	}
}
