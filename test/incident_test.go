package test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/ops/operator"
)

// listLinks returns the attachments that a node knows, as RACK-SWITCH:STATE with the last byte of the router ID.
func (f *inventoryFabric) listLinks(name string) string {
	var links []string
	for _, rack := range decodeOutput[[]operator.Answer[[]api.EthernetSegmentInfo]](f.workspace, "show es --node "+name+asReader)[0].Result {
		for _, member := range rack.Members {
			links = append(links, fmt.Sprint(rack.Rack, "-", uint8(member.Switch), ":", member.State))
		}
	}
	return strings.Join(links, " ")
}

func (f *inventoryFabric) waitForLinks(expected string, names ...string) {
	f.t.Helper()
	for _, name := range names {
		waitUntil(f.t, name+" has the links "+expected, func() bool { return f.listLinks(name) == expected })
	}
}

func (f *inventoryFabric) waitForWithdrawal(mac string, names ...string) {
	f.t.Helper()
	for _, name := range names {
		f.waitForCommand("show mac "+mac+" --node "+name+asReader, 1, "it is withdrawn")
	}
}

func (f *inventoryFabric) killNodes(names ...string) {
	for _, name := range names {
		f.killNode(name)
	}
}

func TestDrainSurvivesCrash(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, twoSiteNodes)
	for _, subject := range []string{"leaf-1 --rack 2", "leaf-3", "rr-1"} {
		f.expectCommand("drain "+subject+asOperator, 0, "is drained")
	}
	crashNodes := func() {
		for _, name := range []string{"leaf-1", "leaf-3", "rr-1"} {
			f.killNode(name)
			f.startMember(name)
		}
	}
	crashNodes()
	for name, expected := range map[string]string{"leaf-1": "the link to rack 2 is drained", "leaf-3": "drained", "rr-1": "drained"} {
		waitUntil(t, name+" is only drained", func() bool { return f.getStatus(name).Reasons.String() == expected })
	}
	const drainedLinks = "1-1:up 1-2:up 2-1:standby 2-2:up 3-3:standby 3-4:up"
	f.waitForLinks(drainedLinks, "rr-2")

	t.Log("a rolling restart keeps the drains that it found")
	f.expectCommand("restart leaf-1 leaf-3"+asOperator, 0, "batch 1 of 1")
	f.waitForLinks(drainedLinks, "rr-2")

	for _, subject := range []string{"leaf-1 --rack 2", "leaf-3", "rr-1"} {
		f.expectCommand("undrain "+subject+asOperator, 0, "no longer drained")
	}
	crashNodes()
	f.waitUntilSettled()

	t.Log("a node that cannot save the drain is drained all the same")
	requireNoError(t, os.Mkdir(filepath.Join(f.directory, "etc/leaf-2.yaml.drain"), 0o700))
	f.expectCommand("drain leaf-2"+asOperator, 0, "a restart of leaf-2 undoes this")
}

func TestRestartSkipsWhatIsDeadOrUnsafe(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, twoSiteNodes)
	f.killNodes("rr-2", "leaf-4")
	output := f.expectCommand("restart --all"+asOperator, 1, "skipped leaf-3: refused: leaf-3 has the last active link of the racks [3]")
	for _, member := range f.listMembers() {
		isDead := member.Name == "rr-2" || member.Name == "leaf-4"
		if isSkipped := isDead || member.Name == "leaf-3"; strings.Contains(output, "skipped "+member.Name) != isSkipped {
			t.Errorf("expected %s to be skipped: %t. Output:\n%s", member.Name, isSkipped, output)
		} else if log := string(f.readFile(member.Name + ".log")); strings.Count(log, "msg=started") != 1+strings.Count(log, "msg=restarting") ||
			strings.Contains(log, "msg=restarting") == isSkipped {
			t.Errorf("%s, which was skipped: %t, logged:\n%s", member.Name, isSkipped, log)
		}
	}
	f.expectCommand("trace 10.1.0.1 10.1.0.3"+asReader, 0, "delivers into rack 3")
	f.expectCommand("restart leaf-3 --force"+asOperator, 0, "batch 1 of 1: leaf-3")

	t.Log("the last reflector needs --force")
	f.killNode("rr-3")
	f.expectCommand("restart rr-1"+asOperator, 1, "has no other reflector to use")
	f.expectCommand("restart rr-1 --force --timeout 1s"+asOperator, 0, "")
	f.waitForCommand("trace 10.1.0.1 10.1.0.3"+asReader, 0, "delivers into rack 3")

	t.Log("a node that would not start again keeps running")
	f.writeFile("etc/leaf-1.yaml", "listen: nowhere")
	f.expectCommand("restart leaf-1"+asOperator, 2, "not restarting")
	if reasons := f.getStatus("leaf-1").Reasons; slices.Contains(reasons, api.Reason{Kind: api.ReasonDrained}) {
		t.Errorf("leaf-1 has the reasons %v after the failure", reasons)
	}
}

func TestRestartAnswersRequestsInProgress(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, twoSiteNodes)
	connection, err := net.Dial("unix", filepath.Join(f.directory, "run/racks-1/admin.sock"))
	requireNoError(t, err)
	defer connection.Close()
	const body = `{"rack": 1, "vni": 100, "mac": "02:00:00:00:00:09", "ip": "10.1.0.9"}`
	_, err = fmt.Fprintf(connection, "POST /v1/vm/attach HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", len(body))
	requireNoError(t, err)
	responses := bufio.NewReader(connection)
	expectResponse := func(expectedCode int) {
		response, err := http.ReadResponse(responses, nil)
		requireNoError(t, err)
		if requireNoError(t, response.Body.Close()); response.StatusCode != expectedCode {
			t.Fatalf("the response is %s, expected %d", response.Status, expectedCode)
		}
	}
	expectResponse(http.StatusContinue)
	client := client.NewUnix(filepath.Join(f.directory, "run/racks-1/admin.sock"))
	_, err = api.RestartProcess.Call(t.Context(), client, api.Empty{})
	requireNoError(t, err)
	waitUntil(t, "racks-1 accepts no request", func() bool {
		_, err := client.GetStatus(t.Context())
		return err != nil
	})
	_, err = io.WriteString(connection, body)
	requireNoError(t, err)
	expectResponse(http.StatusOK)
	f.waitForLog("racks-1", "msg=restarting")
	f.waitForCommand("vm list --rack 1"+asReader, 0, "10.1.0.9")
}

func TestDestroyedNodesAreRetiredAndReplaced(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, twoSiteNodes)
	f.waitForCommand("trace 10.1.0.3"+asReader, 0, "racks reached: 2")
	original := string(f.readFile("inventory.yaml"))
	f.expectCommand("retire leaf-1"+asOperator, 1, "leaf-1 answers")
	f.expectCommand("retire --rack 3"+asOperator, 1, "rack 3 still has a working link")
	f.expectCommand("retire --rack 9"+asOperator, 1, "not found")
	f.expectCommand("retire leaf-9"+asOperator, 2, "unknown node")

	t.Log("a machine with a reflector and a switch")
	f.killNodes("rr-1", "leaf-1")
	f.waitForCommand("retire rr-1 leaf-1 --dry-run"+asOperator, 0, "Would retire rr-1, leaf-1: 0 addresses, and 2 links")
	f.expectCommand("retire rr-1 leaf-1"+asReader, 1, "read-only")
	if string(f.readFile("inventory.yaml")) != original {
		t.Fatal("a refusal or a dry run changed the inventory")
	}
	f.expectCommand("retire rr-1 leaf-1"+asOperator, 0, "Retired rr-1, leaf-1")
	if text := string(f.readFile("inventory.yaml")); strings.Contains(text, "leaf-1") || !strings.Contains(text, "# A comment") {
		t.Errorf("the inventory is now:\n%s", text)
	}
	f.waitUntilSettled()
	f.waitForLinks("1-2:up 2-2:up 3-3:up 3-4:up", "rr-2", "rr-3", "leaf-2", "leaf-3")

	t.Log("a rack with one of its switches")
	url, _ := f.startWebProcess(asReader)
	waitForMetrics := func(lines ...string) {
		waitUntil(t, fmt.Sprint("the metrics have ", lines), func() bool {
			_, metrics := sendRequest(t, http.DefaultClient, http.MethodGet, url+"metrics")
			return !slices.ContainsFunc(lines, func(line string) bool { return !strings.Contains(metrics, line) })
		})
	}
	f.killNodes("racks-2", "leaf-4")
	waitForMetrics(`evpn_racks{state="down"} 1`)
	f.expectCommand("deploy ready --timeout 1s"+asReader, 1, "leaf-4, racks-2 (")
	f.expectCommand("deploy ready rr-2 leaf-2"+asReader, 0, "")
	f.waitForCommand("retire racks-2 leaf-4"+asOperator, 0, "rack 3: 1 addresses, and 1 links")
	f.waitUntilSettled()
	f.waitForLinks("1-2:up 2-2:up", "rr-2", "rr-3", "leaf-2", "leaf-3")
	f.waitForWithdrawal("02:00:00:00:00:03", "rr-2", "rr-3", "leaf-2")
	waitForMetrics(`evpn_racks{state="down"} 0`, `evpn_racks{state="degraded"} 0`)

	t.Log("replacements, which take the same addresses")
	f.writeFile("inventory.yaml", original)
	requireNoError(t, os.RemoveAll(filepath.Join(f.directory, "state/rr-1")))
	f.installNodes("rr-1", "leaf-1", "leaf-4", "racks-2")
	f.waitForCommand("config apply"+asOperator, 0, "5 of 5 nodes")
	f.waitUntilSettled()
	f.waitForLinks("1-1:up 1-2:up 2-1:up 2-2:up 3-3:up 3-4:up", "rr-1", "rr-3", "leaf-1", "leaf-3")
	f.waitForCommand("trace 10.1.0.3"+asReader, 0, "racks reached: 2")
}

func TestForgottenAddressReturnsOnlyIfItsVMExists(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, twoSiteNodes)
	f.waitForCommand("trace 10.1.0.3"+asReader, 0, "racks reached: 2")
	f.killNode("racks-2")
	f.expectCommand("forget 02:00:00:00:00:03"+asReader, 1, "read-only")
	f.expectCommand("forget 02:00:00:00:00:03"+asOperator, 0, "is withdrawn from rack 3")
	f.waitForWithdrawal("02:00:00:00:00:03", "rr-1", "rr-3", "leaf-1", "leaf-2")
	f.expectCommand("forget 02:00:00:00:00:03"+asOperator, 1, "it is withdrawn")

	for rack, address := range map[string]string{"1": "10.1.0.1", "2": "10.1.0.2"} {
		f.expectCommand("forget "+address+asOperator, 0, "is withdrawn from rack "+rack)
		f.waitForCommand("locate "+address+asReader, 0, "is in rack "+rack)
	}
	f.startMember("racks-2")
	f.waitForCommand("locate 10.1.0.3"+asReader, 0, "is in rack 3")
}

func TestInventoryIsAppliedInSafeOrder(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, twoSiteNodes)
	f.expectCommand("config diff"+asOperator, 0, "No change")
	f.expectCommand("config apply --admin run", 2, "expected FILE or --inventory")

	t.Log("a rack moves to other switches, and a switch to another reflector")
	f.editInventory("{id: 1, switches: [leaf-1, leaf-2]", "{id: 1, switches: [leaf-3, leaf-4]", `.1:9410", site: 0`, `.1:9410", site: 0, reflectors: [rr-3]`)
	f.expectCommand("config diff"+asOperator, 1, "links[1].address")
	output := f.expectCommand("config apply"+asOperator, 0, "leaf-3: additions applied")
	if strings.LastIndex(output, "additions applied") > strings.Index(output, "applied and saved") {
		t.Errorf("a removal preceded an addition:\n%s", output)
	}
	for _, name := range []string{"leaf-1", "leaf-2"} {
		f.waitForLog(name, "drained=true rack=1")
	}
	f.waitUntilSettled()
	f.waitForLinks("1-3:up 1-4:up 2-1:up 2-2:up 3-3:up 3-4:up", "rr-1", "leaf-1")
	f.expectCommand("trace 10.1.0.2 10.1.0.1"+asReader, 0, "delivers into rack 1")
	f.killNode("leaf-3")
	f.startMember("leaf-3")
	f.waitUntilSettled()
	f.expectCommand("config diff"+asOperator, 0, "No change")

	t.Log("nothing changes if a working switch or a rack with addresses is missing")
	applied := string(f.readFile("inventory.yaml"))
	f.editInventory("  - {name: leaf-1,", "  # ", "[leaf-1, leaf-2]", "[leaf-2]")
	f.expectCommand("config apply"+asOperator, 1, "switch 10.0.0.1 has a link to rack 2, but is not in the inventory")
	f.writeFile("inventory.yaml", applied)
	f.editInventory("- {id: 2,", "# ")
	f.expectCommand("config apply"+asOperator, 1, "rack 2 has addresses, but is not in the inventory")
	f.writeFile("inventory.yaml", applied)
	f.expectCommand("config diff"+asOperator, 0, "No change")

	t.Log("a link stays while its replacement is down, and the later nodes keep the old links in their files")
	f.killNode("leaf-4")
	f.editInventory("[leaf-1, leaf-2]", "[leaf-4]")
	f.expectCommand("config apply"+asOperator, 1, "nothing was applied")
	f.expectCommand("config apply --skip-unreachable --settle-timeout 3s"+asOperator, 1, "keeps its link to rack 2")
	f.expectCommand("trace 10.1.0.2 10.1.0.1"+asReader, 0, "delivers into rack 1")
	host, err := config.LoadRackHost(filepath.Join(f.directory, "etc/racks-1.yaml"))
	requireNoError(t, err)
	var savedLinks []string
	for _, rack := range host.Racks {
		for _, peer := range rack.Switches {
			savedLinks = append(savedLinks, fmt.Sprint(rack.ID, "-", peer.RouterID))
		}
	}
	if actual, expected := strings.Join(savedLinks, " "), "1-10.0.0.3 1-10.0.0.4 2-10.0.0.4 2-10.0.0.1 2-10.0.0.2"; actual != expected {
		t.Errorf("the file of racks-1 has the links %s after the failure, expected %s", actual, expected)
	}
	f.startMember("leaf-4")
	f.waitForCommand("config apply"+asOperator, 0, "leaf-4: applied and saved")
	f.waitForLinks("1-3:up 1-4:up 2-4:up 3-3:up 3-4:up", "rr-1", "leaf-3")

	t.Log("a change that needs a restart")
	f.editInventory(`.5:9410", site: 1`, `.5:9410", site: 0`)
	f.expectCommand("config apply"+asOperator, 1, "only after 'evpn restart' of leaf-4")
	f.expectCommand("restart leaf-4 --force"+asOperator, 0, "")
	f.expectCommand("config diff"+asOperator, 0, "No change")
}

func TestBackupRestoresFabricThatLostEveryDisk(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, twoSiteNodes)
	f.waitForCommand("trace 10.1.0.3"+asReader, 0, "racks reached: 2")
	f.expectCommand("backup --output fabric.tar.gz"+asReader, 2, "read-only")
	f.expectCommand("backup leaf-1 --output fabric.tar.gz"+asOperator, 2, "not a reflector")
	waitUntil(t, "rr-2 has saved every address", func() bool {
		status := f.getStatus("rr-2")
		return status.AddressCount == 3 && strings.Contains(string(status.Detail), `"unsaved_addresses": 0`)
	})
	f.expectCommand("backup rr-2 --output fabric.tar.gz"+asOperator, 0, "Wrote the store of rr-2")
	const restore = " --config etc/rr-1.yaml"
	f.expectCommand("restore fabric.tar.gz"+restore, 2, "already has a store")

	for _, member := range f.listMembers() {
		f.killNode(member.Name)
	}
	requireNoError(t, os.RemoveAll(filepath.Join(f.directory, "state")))
	archive := f.readFile("fabric.tar.gz")
	f.writeFile("short.tar.gz", string(archive[:len(archive)-1]))
	f.expectCommand("restore short.tar.gz"+restore, 2, "not an intact backup")
	f.writeFile("etc/other.yaml", strings.Replace(string(f.readFile("etc/rr-1.yaml")), "asn: 65000", "asn: 65001", 1))
	f.expectCommand("restore fabric.tar.gz --config etc/other.yaml", 2, "belongs to another fabric")
	f.expectCommand("restore fabric.tar.gz"+restore, 0, "Restored 3 addresses")

	t.Log("no rack process runs, so the addresses can only come from the backup")
	for _, name := range []string{"rr-1", "rr-2", "rr-3", "leaf-1", "leaf-2", "leaf-3", "leaf-4"} {
		f.startMember(name)
	}
	f.waitForCommand("show mac --node rr-3"+asReader, 0, "10.1.0.3")
	f.waitForCommand("show mac --node leaf-1"+asReader, 0, "10.1.0.3")
}
