package test

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestCommandsReachEveryMachineOfAnInventory(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, twoSiteNodes)
	f.waitForCommand("locate 10.1.0.3"+asReader, 0, "is in rack 3")
	f.waitForCommand("trace 10.1.0.1 10.1.0.3"+asReader, 0, "delivers into rack 3")
	f.waitForCommand("trace 10.1.0.3"+asReader, 0, "racks reached: 2")
	for _, command := range []string{"status", "peers", "bfd", "links", "es", "es --rack 3", "df --rack 1", "mac", "vni", "routes"} {
		f.expectCommand("show "+command+asReader, 0, "")
	}
	f.expectCommand("duplicates"+asReader, 0, "No duplicate")

	const vm = " --vni 100 --mac 02:00:00:00:00:09"
	f.expectCommand("vm attach --rack 1 --ip 10.1.0.9 --managed"+vm+asOperator, 0, "attached to rack 1")
	f.expectCommand("vm migrate --rack 1 --to-rack 9"+vm+asOperator, 2, "rack 9 is not in inventory.yaml")
	f.expectCommand("vm migrate --rack 1 --to-rack 3"+vm+asOperator, 0, "migrated to rack 3")
	f.expectCommand("vm wait --rack 3"+vm+asReader, 0, "durable")
	f.expectCommand("restart racks-2"+asOperator, 0, "batch 1 of 1: racks-2")
	f.expectCommand("vm list"+vm+asReader, 0, "10.1.0.9")
	f.expectCommand("vm detach --rack 3"+vm+asReader, 2, "read-only")
	f.expectCommand("vm detach"+vm+asOperator, 2, `"rack" not set`)

	t.Log("only an operator changes a node or reads frames")
	f.expectCommand("drain leaf-1"+asReader, 2, "reader monitoring is read-only")
	f.expectCommand("capture leaf-1 --rack 1 --output link.pcap --duration 100ms"+asReader, 2, "read-only")
	f.expectCommand("capture leaf-1 --rack 1 --output link.pcap --duration 100ms"+asOperator, 0, "frames captured")
	f.expectCommand("drain leaf-1"+asOperator, 0, "is drained")
	f.waitForLog("leaf-1", "path=/v1/drain user=alice")
	f.expectCommand("undrain leaf-1"+asOperator, 0, "no longer drained")
	f.expectCommand("show status -i inventory.yaml", 2, "needs --certificate")
	f.expectCommand("show status -i inventory.yaml --certificate pki/switch-10.0.0.1.pem", 2, "expected OU=operator or OU=reader")
	f.expectCommand("show status --admin run"+asReader, 2, "none of the others")

	t.Log("a site does not answer")
	f.signalNodes(syscall.SIGSTOP, "rr-3", "leaf-3", "leaf-4", "racks-2")
	if output := f.expectCommand("show status"+asReader, 1, "no answer from rr-3, leaf-3, leaf-4, racks-2 ("); !strings.Contains(output, "within 600ms") {
		t.Errorf("expected the straggler timeout to end the requests:\n%s", output)
	}
	f.expectCommand("locate 10.1.0.1"+asReader, 1, "NO ANSWER rr-3")
	f.expectCommand("vm list --rack 3"+asReader, 2, "no answer within 600ms")
	f.expectCommand("trace 10.1.0.3 10.1.0.1 --ingress leaf-3"+asReader, 1, "no answer within 600ms")
	f.expectCommand("trace 10.1.0.3 10.1.0.1"+asReader, 1, "no answer from racks-2")
	f.expectCommand("config diff"+asOperator, 1, "no answer within 600ms")
	f.waitForCommand("trace 10.1.0.1 10.1.0.2"+asReader, 0, "delivers into rack 2")
}

func TestCertificatesAreReplacedWithoutRestart(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, twoSiteNodes)
	before := f.getStatus("leaf-1")
	f.expectCommand("cert --dir pki --inventory inventory.yaml --renew --validity 1h", 0, "rack "+f.network+".6")
	for _, name := range []string{"leaf-1", "rr-1", "racks-1"} {
		if certificate := f.getStatus(name).Certificate; time.Until(certificate.ExpiresAt) > time.Hour {
			t.Errorf("%s has the certificate %+v, expected the one that expires in 1h", name, certificate)
		}
	}

	t.Log("an invalid file leaves the earlier certificate in use")
	f.writeFile("pki/switch-10.0.0.1.pem", string(f.readFile("pki/switch-10.0.0.2.pem")))
	if certificate := f.getStatus("leaf-1").Certificate; !strings.Contains(certificate.ReloadError, "expected switch 10.0.0.1") {
		t.Errorf("leaf-1 has the certificate %+v, expected a reload error", certificate)
	}

	t.Log("the authority is replaced, and only sessions make the nodes read their files")
	f.expectCommand("cert --dir next --inventory inventory.yaml --operator alice --reader monitoring", 0, "")
	f.writeFile("former.pem", string(f.readFile("pki/operator-alice.pem")))
	f.writeFile("ca.crt", string(f.readFile("pki/ca.crt"))+string(f.readFile("next/ca.crt")))
	names := []string{"ca.crt", "operator-alice.pem", "reader-monitoring.pem"}
	for _, member := range f.listMembers() {
		names = append(names, strings.ReplaceAll(member.GetIdentity().String(), " ", "-")+".pem")
	}
	for _, name := range names {
		f.writeFile("pki/"+name, string(f.readFile("next/"+name)))
	}
	f.killNode("rr-1")
	f.startMember("rr-1")
	f.expectCommand("deploy ready --settled --admin run/rr-1/admin.sock", 0, "")
	f.waitUntilSettled()
	f.expectCommand("show status --node leaf-1 -i inventory.yaml --certificate former.pem", 2, "leaf-1: admin API")
	if after := f.getStatus("leaf-1"); after.PID != before.PID || after.Certificate.ReloadError != "" {
		t.Errorf("leaf-1 is process %d with the certificate %+v, expected process %d and no error", after.PID, after.Certificate, before.PID)
	}
}
