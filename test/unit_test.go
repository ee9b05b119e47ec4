package test

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// limitToUnit makes command run with only the capabilities of the rendered unit of the node name.
func (f *inventoryFabric) limitToUnit(command *exec.Cmd, name string) {
	unit := f.readFile(fmt.Sprintf("rendered/%v/evpn-%s.service", f.getMember(name).Listen.IP, name))
	names := regexp.MustCompile(`(?m)^AmbientCapabilities=(.*)\nCapabilityBoundingSet=`).FindSubmatch(unit)[1]
	capabilities := "-all," + strings.NewReplacer("cap_", "+", " ", ",").Replace(strings.ToLower(string(names)))
	prefix := exec.Command("setpriv", "--no-new-privs", "--inh-caps", capabilities, "--bounding-set", capabilities)
	command.Path, command.Args = prefix.Path, append(prefix.Args, command.Args...)
}

func TestRackUnitMayOpenDeviceInNamespace(t *testing.T) {
	t.Parallel()
	guest := newNamespace(t)
	requirePrograms(t, "setpriv")
	guest.expectSuccess("ip tuntap add eth0 mode tap user nobody")
	guest.expectSuccess("ip link set eth0 address 02:00:00:00:01:01 mtu 1390 up")
	f := startInventoryFabric(t, twoSiteNodes)
	attach := "vm attach --admin run/racks-1/admin.sock --rack 1 --vni 100 --tap eth0 --netns " + guest.name
	for _, test := range []struct {
		unitName, expectedText string
		expectedCode           int
	}{{"leaf-1", "operation not permitted", 2}, {"racks-1", "attached to rack 1", 0}} {
		f.killNode("racks-1")
		command := f.newCommand(t.Context(), "rack --config etc/racks-1.yaml")
		f.limitToUnit(command, test.unitName)
		f.processes["racks-1"] = command
		startProcess(t, command)
		f.waitForCommand(attach, test.expectedCode, test.expectedText)
	}
}
