package test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/ops/deploy"
	"bilvane.example/evpn/internal/ops/operator"
)

const (
	asOperator = " --inventory inventory.yaml --certificate pki/operator-alice.pem"
	asReader   = " --inventory inventory.yaml --certificate pki/reader-monitoring.pem"
)

// twoSiteNodes has three machines per site. NET stands for the first three bytes of their addresses.
const twoSiteNodes = `reflectors:
  - {name: rr-1, router_id: 10.255.0.1, listen: "NET.1:9400", site: 0}
  - {name: rr-2, router_id: 10.255.0.2, listen: "NET.2:9400", site: 0}
  - {name: rr-3, router_id: 10.255.0.3, listen: "NET.4:9400", site: 1}
switches:
  # A comment that an edit must keep.
  - {name: leaf-1, router_id: 10.0.0.1, listen: "NET.1:9410", site: 0}
  - {name: leaf-2, router_id: 10.0.0.2, listen: "NET.2:9410", site: 0}
  - {name: leaf-3, router_id: 10.0.0.3, listen: "NET.4:9410", site: 1}
  - {name: leaf-4, router_id: 10.0.0.4, listen: "NET.5:9410", site: 1}
rack_processes:
  - name: racks-1
    listen: NET.3:9420
    racks:
      - {id: 1, switches: [leaf-1, leaf-2], vms: [{vni: 100, mac: "02:00:00:00:00:01", ip: 10.1.0.1}]}
      - {id: 2, switches: [leaf-1, leaf-2], vms: [{vni: 100, mac: "02:00:00:00:00:02", ip: 10.1.0.2, managed: true}]}
  - name: racks-2
    listen: NET.6:9420
    racks:
      - {id: 3, switches: [leaf-3, leaf-4], vms: [{vni: 100, mac: "02:00:00:00:00:03", ip: 10.1.0.3}]}
`

// inventoryFabric is a deployment in which each machine is a loopback address, and nodes are reached
// only through inventory.yaml.
type inventoryFabric struct {
	*testFabric
	network string
}

// startInventoryFabric returns once each node of nodes, which is part of an inventory, is settled.
func startInventoryFabric(t *testing.T, nodes string) *inventoryFabric {
	f := prepareInventoryFabric(t, nodes)
	f.startAllNodes()
	return f
}

// prepareInventoryFabric writes the inventory and the authority.
func prepareInventoryFabric(t *testing.T, nodes string) *inventoryFabric {
	f := &inventoryFabric{testFabric: newTestFabric(t), network: fmt.Sprintf("127.%d.%d", 3+rand.N(250), rand.N(256))}
	settings := "asn: 65000\ntls_directory: DIR/pki\nconfig_directory: DIR/etc\nruntime_directory: DIR/run\nstate_directory: DIR/state\n"
	f.writeFile("inventory.yaml", strings.NewReplacer("DIR", f.directory, "NET", f.network).Replace(settings+nodes))
	requireNoError(t, os.Mkdir(filepath.Join(f.directory, "etc"), 0o700))
	f.expectCommand("cert --dir pki --operator alice --reader monitoring", 0, "pki/reader-monitoring.pem")
	return f
}

func (f *inventoryFabric) startAllNodes() {
	var names []string
	for _, member := range f.listMembers() {
		names = append(names, member.Name)
	}
	f.installNodes(names...)
	f.waitUntilSettled()
}

func (f *inventoryFabric) listMembers() []deploy.Member {
	inventory, err := deploy.LoadInventory(filepath.Join(f.directory, "inventory.yaml"))
	requireNoError(f.t, err)
	return inventory.ListMembers()
}

func (f *inventoryFabric) getMember(name string) deploy.Member {
	members := f.listMembers()
	return members[slices.IndexFunc(members, func(member deploy.Member) bool { return member.Name == name })]
}

// editInventory takes pairs of a text, which must occur, and its replacement.
func (f *inventoryFabric) editInventory(replacements ...string) {
	f.t.Helper()
	text := string(f.readFile("inventory.yaml"))
	for pair := range slices.Chunk(replacements, 2) {
		if !strings.Contains(text, pair[0]) {
			f.t.Fatalf("the inventory lacks %q:\n%s", pair[0], text)
		}
		text = strings.Replace(text, pair[0], strings.ReplaceAll(pair[1], "NET", f.network), 1)
	}
	f.writeFile("inventory.yaml", text)
}

// installNodes issues the certificates of new nodes, installs their files and starts them.
func (f *inventoryFabric) installNodes(names ...string) {
	f.expectCommand("cert --dir pki --inventory inventory.yaml", 0, "")
	f.expectCommand("deploy render inventory.yaml --output rendered", 0, "")
	for _, name := range names {
		f.writeFile("etc/"+name+".yaml", string(f.readFile(fmt.Sprintf("rendered/%v/%s.yaml", f.getMember(name).Listen.IP, name))))
		f.startMember(name)
	}
}

func (f *inventoryFabric) startMember(name string) {
	f.processes[name] = f.newCommand(context.Background(), fmt.Sprintf("%s --config etc/%s.yaml", f.getMember(name).Role, name))
	f.startLoggedProcess(name, f.processes[name])
}

// startLoggedProcess appends the stderr of command to name.log, which a failed test prints once.
func (space *workspace) startLoggedProcess(name string, command *exec.Cmd) {
	path := filepath.Join(space.directory, name+".log")
	if _, err := os.Stat(path); err != nil {
		space.t.Cleanup(func() {
			if space.t.Failed() {
				space.t.Logf("%s logged:\n%s", name, space.readFile(name+".log"))
			}
		})
	}
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	requireNoError(space.t, err)
	defer log.Close()
	command.Stderr = log
	startProcess(space.t, command)
}

func (f *inventoryFabric) signalNodes(signal syscall.Signal, names ...string) {
	for _, name := range names {
		requireNoError(f.t, f.processes[name].Process.Signal(signal))
	}
}

func (f *inventoryFabric) waitUntilSettled() {
	f.t.Helper()
	f.expectCommand("deploy ready --settled --timeout 30s"+asReader, 0, "")
}

// getStatus also returns the status of a node that is not serving.
func (f *inventoryFabric) getStatus(name string) api.Status {
	f.t.Helper()
	var answers []operator.Answer[api.Status]
	waitUntil(f.t, name+" answers", func() bool {
		output, _ := f.runCommand("show status --json --node " + name + asReader)
		return json.NewDecoder(strings.NewReader(output)).Decode(&answers) == nil
	})
	return answers[0].Result
}
