package test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/ops/deploy"
)

// newTLSClient returns a client of member that has only the public packages' view of the certificate in pki/.
func (f *inventoryFabric) newTLSClient(member deploy.Member, certificateName string) *client.Client {
	settings, err := client.LoadTLSConfig(filepath.Join(f.directory, "pki", certificateName))
	requireNoError(f.t, err)
	target := client.Target{Address: member.GetAdminEndpoint(), Role: member.Role, RouterID: member.GetIdentity().RouterID}
	return client.NewTLS(target, func() *tls.Config { return settings })
}

func expectErrorCode(t *testing.T, description string, err error, expected api.ErrorCode) {
	t.Helper()
	if code := api.GetErrorCode(err); code != expected {
		t.Errorf("%s: the error is %v with code %q, expected code %q", description, err, code, expected)
	}
}

func TestOrchestratorDrivesFabric(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, twoSiteNodes)
	// Each step needs the state that the previous one leaves.
	f.checkOpenAPI()
	f.checkAgentCertificate()
	f.checkPages()
	f.checkWatch()
}

func (f *inventoryFabric) checkAgentCertificate() {
	const asAgent = " --inventory inventory.yaml --certificate pki/agent-nova.pem"
	t, ctx := f.t, f.t.Context()
	f.expectCommand("cert --dir pki --agent nova", 2, "rack")
	f.expectCommand("cert --dir pki --agent nova --rack 1,3", 0, "pki/agent-nova.pem")
	f.expectCommand("vm attach --rack 1 --vni 101 --mac 02:00:00:00:01:01 --ip 10.1.1.1 --managed --name web-1"+asAgent, 0, "attached")
	f.expectCommand("vm migrate --rack 1 --name web-1 --to-rack 2"+asAgent, 2, "not for rack 2")
	f.expectCommand("vm migrate --rack 1 --name web-1 --to-rack 3"+asAgent, 0, "migrated to rack 3")
	f.expectCommand("vm wait --rack 3 --name web-1 --timeout 1m"+asAgent, 0, "web-1")
	f.waitForOutput("locate --name web-1"+asReader, "is in rack 3")
	f.expectCommand("vm detach --rack 3 --name web-1"+asAgent, 0, "detached")
	f.expectCommand("vm detach --rack 3 --name web-1"+asAgent, 2, "no VM has the name")
	f.expectCommand("vm detach --rack 3 --name web-1 --missing-ok"+asAgent, 0, "")

	host := f.newTLSClient(f.getMember("racks-1"), "agent-nova.pem")
	list, err := host.ListVMs(ctx, api.VMFilter{})
	if err != nil || len(list) != 1 || list[0].Rack != 1 {
		t.Errorf("the agent lists %v with the error %v, expected only the VM of rack 1", list, err)
	}
	_, err = host.DetachVM(ctx, api.DetachRequest{VMName: api.VMName{Rack: 2, VNI: 100, MAC: 2<<40 | 2}})
	expectErrorCode(t, "detach in another rack", err, api.CodeForbidden)
	_, err = host.DetachVM(ctx, api.DetachRequest{VMName: api.VMName{Rack: 1, VNI: 100, MAC: 2<<40 | 9}})
	expectErrorCode(t, "detach of an unknown VM", err, api.CodeNotFound)
	_, err = host.AttachVM(ctx, api.VM{Rack: 1, VNI: 100, MAC: 2<<40 | 9, Interface: "missing0"})
	expectErrorCode(t, "attach of a missing device", err, api.CodeBadDevice)
	_, err = api.RestartProcess.Call(ctx, host, api.Empty{})
	expectErrorCode(t, "restart", err, api.CodeForbidden)
	_, err = api.ReadCapture.Call(ctx, f.newTLSClient(f.getMember("leaf-1"), "agent-nova.pem"), api.CaptureRequest{Rack: 1})
	expectErrorCode(t, "capture", err, api.CodeForbidden)
}

func (f *inventoryFabric) checkPages() {
	const vmCount = 25
	t, host, expected := f.t, f.newTLSClient(f.getMember("racks-1"), "operator-alice.pem"), map[fabric.Key]int{}
	for index := range vmCount {
		vm, err := host.AttachVM(t.Context(), api.VM{Rack: 2, VNI: fabric.VNI(200 + index%3), MAC: fabric.MAC(2<<40 | 0x200 + index), IP: fabric.IPv4(10<<24 + index + 1), IsManaged: true})
		requireNoError(t, err)
		expected[vm.GetName().GetKey()] = 1
	}
	expected[fabric.Key{VNI: 100, MAC: 2<<40 | 2}] = 1
	reflector := f.newTLSClient(f.getMember("rr-3"), "reader-monitoring.pem")
	for _, pageSize := range []int{1, 4, vmCount + 1, 0} {
		waitUntil(t, fmt.Sprintf("pages of %d have each address of rack 2 once", pageSize), func() bool {
			counts := map[fabric.Key]int{}
			for record, err := range reflector.ListAddresses(t.Context(), api.AddressFilter{Rack: 2, Limit: pageSize}) {
				requireNoError(t, err)
				counts[record.Key]++
			}
			return maps.Equal(counts, expected)
		})
	}
}

func (f *inventoryFabric) checkWatch() {
	const vm = " --vni 100 --mac 02:00:00:00:00:02" + asOperator
	t := f.t
	f.expectCommand("watch --vni 0"+asReader, 2, "--vni is 0")
	output, err := os.Create(filepath.Join(f.directory, "changes.json"))
	requireNoError(t, err)
	defer output.Close()
	watcher := f.newCommand(context.Background(), "watch --json --timeout 1m --vni 100"+asReader)
	watcher.Stdout = output
	f.startLoggedProcess("watch", watcher)
	f.waitForLog("watch", "watching rr-")
	var expected []string
	expectChange := func(change string) {
		expected = append(expected, change)
		waitUntil(t, fmt.Sprint("the changes are ", expected), func() bool {
			var changes []string
			for line := range bytes.Lines(f.readFile("changes.json")) {
				var fields map[string]any
				if json.Unmarshal(line, &fields) == nil {
					changes = append(changes, fmt.Sprintf("%v %v %v %v", fields["vni"], fields["mac"], fields["rack"], fields["withdrawn"]))
				}
			}
			return slices.Equal(changes, expected)
		})
	}
	f.expectCommand("vm detach --rack 2 --vni 200 --mac 02:00:00:00:02:00"+asOperator, 0, "")
	f.expectCommand("vm migrate --rack 2 --to-rack 3"+vm, 0, "")
	expectChange("100 02:00:00:00:00:02 3 false")
	reflectorNames := []string{"rr-1", "rr-2", "rr-3"}
	for _, name := range reflectorNames {
		f.killNode(name)
	}
	f.expectCommand("vm migrate --rack 3 --to-rack 1"+vm, 0, "")
	for _, name := range reflectorNames {
		f.startMember(name)
	}
	expectChange("100 02:00:00:00:00:02 1 false")
	f.expectCommand("vm detach --rack 1"+vm, 0, "")
	expectChange("100 02:00:00:00:00:02 1 true")
	requireNoError(t, watcher.Process.Signal(syscall.SIGINT))
	requireNoError(t, watcher.Wait())
}
