package test

import "testing"

func TestApplyChangesReflectorsAndLinksTogether(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, twoSiteNodes)
	const applyCommand = "config apply --settle-timeout 20s" + asOperator
	f.editInventory(`.1:9410", site: 0`, `.1:9410", site: 0, reflectors: [rr-1]`)
	f.expectCommand(applyCommand, 0, "")
	f.waitUntilSettled()

	t.Log("leaf-1 gains a reflector and loses a rack")
	f.editInventory("reflectors: [rr-1]", "reflectors: [rr-2]", "{id: 1, switches: [leaf-1, leaf-2]", "{id: 1, switches: [leaf-2]")
	f.expectCommand(applyCommand, 0, "")
	f.waitUntilSettled()
	f.expectCommand("config diff"+asOperator, 0, "No change")

	t.Log("leaf-1 loses a reflector, and the only links of racks 1 and 2 depend on each other's replacement")
	f.editInventory("{id: 2, switches: [leaf-1, leaf-2]", "{id: 2, switches: [leaf-1]")
	f.expectCommand(applyCommand, 0, "")
	f.editInventory("reflectors: [rr-2]", "reflectors: [rr-1]",
		"{id: 1, switches: [leaf-2]", "{id: 1, switches: [leaf-1]", "{id: 2, switches: [leaf-1]", "{id: 2, switches: [leaf-2]")
	f.expectCommand(applyCommand+" --parallel 1", 0, "leaf-1: old reflectors dropped")
	f.waitForLinks("1-1:up 2-2:up 3-3:up 3-4:up", "rr-1", "leaf-1")
	f.expectCommand("config diff"+asOperator, 0, "No change")
}
