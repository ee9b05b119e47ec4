package test

import (
	"syscall"
	"testing"
	"time"
)

// allHealthy is the end of the summary of a healthy fabric.
const allHealthy = " up, 0 degraded, 0 down"

func (space *workspace) openLivePage(flags string) *browser {
	url, _ := space.startWebProcess(flags)
	return openBrowser(space.t, url)
}

func (page *browser) searchAddress(address string) {
	page.waitForScript(`getElement("query").value = "` + address + `", getElement("search").requestSubmit()`)
}

func testLivePage(lab operatedLab) {
	page := lab.openLivePage("")
	page.waitForText("summary", allHealthy)
	page.searchAddress("<b id=markup>")
	page.waitForScript(`getElement("location").textContent.includes("<b id=markup>") && !getElement("markup")`)
	lab.expectCommand("lab move 6 2", 0, "")
	page.searchAddress("10.0.0.7")
	page.waitForText("location", "is in rack 3\nswitches: switch-0 up, switch-2 up")
	lab.expectCommand("lab move 6 3", 0, "")
	page.waitForText("location", "is in rack 4")
	page.waitForScript(`document.querySelectorAll("#address circle").length > 0`)

	// The second click comes after the answer to the first. As a fault of its own it would cut the rack's other link.
	page.clickElement("[data-name='rack 1']", 1)
	page.clickElement("[data-action=link_down]", 1)
	page.waitForText("faults", "link_down rack 1/switch-")
	page.clickElement("[data-action=link_down]", 2)
	page.clickElement("[data-name=switch-1]", 1)
	page.clickElement("[data-action=kill]", 1)
	page.waitForText("faults", "kill switch-1")
	page.waitForScript(`overview.faults.length === 2 && cells.get("switch-1").dataset.state === "down" && cells.get("rack 1").dataset.state === "degraded"`)
	for _, expected := range []string{"switch-1: no answer", "rack 2, rack 4: the link to switch-1 is down", ": the link to rack 1 is down"} {
		page.waitForText("unhealthy", expected)
	}
	page.waitForText("summary", " up, 4 degraded, 1 down")
	page.saveScreenshot("live.png")
	page.clickElement("[data-action='undo all faults']", 1)
	page.waitForText("summary", allHealthy)
}

func testPageOfStoppedServer(lab operatedLab) {
	url, server := lab.startWebProcess("")
	page := openBrowser(lab.t, url)
	page.waitForText("summary", allHealthy)
	requireNoError(lab.t, server.Signal(syscall.SIGSTOP))
	defer func() { _ = server.Signal(syscall.SIGCONT) }()
	lab.expectCommand("lab fault kill --role switch --index 1", 0, "")
	page.waitForText("stale", "Not current")
	page.waitForScript(`/as of ([6-9]|\d\d) s ago/.test(getElement("age").textContent) && getComputedStyle(document.querySelector("main")).filter === "grayscale(1)"`)
	page.saveScreenshot("live-stale.png")
	requireNoError(lab.t, server.Signal(syscall.SIGCONT))
	page.waitForText("unhealthy", "switch-1: no answer")
	page.waitForScript(`getElement("stale").textContent === ""`)
}

func testPageWithoutReflectors(lab operatedLab) {
	lab.expectCommand("lab fault kill --role reflector --count 2", 0, "")
	// This server has never seen a reflector's table.
	page := lab.openLivePage("")
	page.waitForText("unhealthy", "switch-0, switch-1, switch-2, switch-3: no reflector: forwarding on its last state")
	page.waitForText("unhealthy", "reflector-0, reflector-1: no answer")
	page.waitForText("notices", "No reflector")
	page.waitForScript(`overview.elements.filter(({ kind, state }) => kind === "rack" && state === "up").length === 4`)
	page.saveScreenshot("live-no-reflector.png")
	lab.expectCommand("lab fault link_down --role link --rack 1 --index 0", 0, "")
	page.waitForText("unhealthy", "rack 2: the link to switch-1 is down")
}

// TestPageShowsPartitionAndFollowsNewLab has a lab of its own, with two reflectors in each of three sites.
func TestPageShowsPartitionAndFollowsNewLab(t *testing.T) {
	t.Parallel()
	findProgram(t, "chromium")
	space := newWorkspace(t)
	space.writeFile("first.yaml", "topology: {sites: 3, reflectors_per_site: 2, switches: 6, racks: 6, links_per_rack: [2, 2], segments: 3, vms: 30, site_rtt: 4ms}")
	space.writeFile("second.yaml", smallTopology)
	t.Cleanup(func() { space.runCommand("lab down") })
	space.expectCommand("lab up first.yaml", 0, "The lab is up")
	page := space.openLivePage("")
	page.waitForText("summary", allHealthy)

	space.expectCommand("lab fault partition --role any --site 2", 0, "")
	page.waitForText("notices", "Partition 1: sites 0, 1; reflector-0, reflector-1, reflector-3, reflector-4; switches: 4.Partition 2: site 2; reflector-2, reflector-5; switches: 2.")
	page.waitForText("unhealthy", "reflector-3, reflector-4: no session with reflector-2; no session with reflector-5")
	const isSteady = `overview.partitions.length === 2 && overview.elements.every(({ kind, state }) => state !== "down" && (kind !== "reflector" || state === "degraded"))`
	for range 8 {
		if page.evaluateScript(isSteady) != true {
			t.Fatalf("the picture of the partition changed to %v", page.evaluateScript(`JSON.stringify(overview)`))
		}
		time.Sleep(time.Second)
	}
	page.saveScreenshot("live-partition.png")
	// The VM moves to site 2, and the reflector that is asked first still has its old rack.
	space.expectCommand("lab move 10.0.0.1 2", 0, "")
	page.evaluateScript(`void followAddress("10.0.0.1", new AbortController().signal)`)
	page.waitForScript(`/ is in rack 3\n.*\n\S+Z in rack 3\n/.test(getElement("location").textContent)`)

	space.expectCommand("lab down", 0, "")
	page.waitForText("notices", "no lab is running")
	page.waitForText("summary", " 0 up, 0 degraded")
	page.evaluateScript(`createActionButton("kill", "api/faults", { action: "kill", kind: "switch", index: 1 }).click()`)
	page.waitForText("action-error", "connect to the lab's supervisor")
	space.expectCommand("lab up second.yaml", 0, "The lab is up")
	page.waitForText("summary", allHealthy)
	page.waitForScript(`getElement("action-error").textContent === ""`)
	page.waitForScript(`cells.has("switch-3") && !cells.has("switch-5") && !cells.has("rack 6") && getElement("notices").textContent === ""`)
	page.clickElement("[data-name=switch-1]", 1)
	page.clickElement("[data-action=drain]", 1)
	page.waitForText("unhealthy", "switch-1: drained")
}

func TestPageFollowsSocketsOfDeadNodes(t *testing.T) {
	t.Parallel()
	findProgram(t, "chromium")
	d := newDeployment(t)
	d.expectCommand("cert --dir pki --reflector 10.255.0.1 --switch 10.0.0.1,10.0.0.2,10.0.0.3 --rack-process "+d.address, 0, "")
	d.renderInventory([]int{1}, []int{1, 2, 3}, describeRack(1, "leaf-1, leaf-2, leaf-3"))
	d.startUnit("switch", "leaf-1")
	d.startUnit("switch", "leaf-2")
	d.startUnit("switch", "leaf-3")
	d.startUnit("reflector", "rr-1")
	d.startUnit("rack", "racks")
	flag := d.waitUntilSettled()
	requireNoError(t, d.processes["leaf-2"].Process.Kill())
	_ = d.processes["leaf-2"].Wait() // It reports the signal.

	onlyDeadPage := d.openLivePage(formatAdminFlag("leaf-2"))
	onlyDeadPage.waitForText("unhealthy", "downleaf-2: no answer")
	page := d.openLivePage(flag)
	page.waitForText("unhealthy", "downleaf-2: no answer")
	d.startUnit("switch", "leaf-2")
	page.waitForText("summary", ": 6"+allHealthy)
	onlyDeadPage.waitForText("summary", ": 2"+allHealthy)

	t.Log("a node that stops removes its socket from the directory")
	d.stopUnit("leaf-2")
	page.waitForText("summary", ": 4 up, 1 degraded, 1 down")
	page.waitForText("unhealthy", "rack 1: the link to leaf-2 is down")
	d.startUnit("switch", "leaf-2")
	page.waitForText("summary", ": 6"+allHealthy)
}
