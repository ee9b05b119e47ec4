package main

import (
	"encoding/json"
	"strings"
	"testing"

	"bilvane.example/evpn/api"
)

func listTestVMs(attributes string) ([]api.VM, error) {
	guest, err := parseDomain(strings.NewReader(`<domain><uuid>u</uuid><metadata>
<o:ports xmlns:o="urn:other"><o:port/></o:ports><e:ports xmlns:e="urn:evpn:libvirt:1"><e:port ` + attributes + `/></e:ports></metadata><devices>
<interface type="bridge"><mac address="02:00:00:00:00:0b"/><target dev="vnet1"/></interface>
<interface type="ethernet"><mac address="02:00:00:00:00:0a"/><target dev="vnet0"/></interface></devices></domain>`))
	if err != nil {
		return nil, err
	}
	return guest.listVMs(7)
}

func TestMetadataBecomesAttachRequest(t *testing.T) {
	vms, err := listTestVMs(`mac="02-00-00-00-00-0A" vni="100" ips="fd00::1, 10.0.0.1" allow-dhcp-server="yes"`)
	const expected = `[{"rack":7,"vni":100,"name":"libvirt/u/02:00:00:00:00:0a","mac":"02:00:00:00:00:0a","ip":"10.0.0.1",` +
		`"ips":["fd00::1","10.0.0.1"],"allow_dhcp_server":true,"interface":"vnet0","managed":true}]`
	if actual, _ := json.Marshal(vms); err != nil || string(actual) != expected {
		t.Errorf("the requests are %s with the error %v, expected %s", actual, err, expected)
	}
}

func TestWrongMetadataNamesItsCause(t *testing.T) {
	const valid = `mac="02:00:00:00:00:0a" vni="100" `
	for attributes, expected := range map[string]string{
		`mac="02:00:00:00:00:0a"`: "vni is", `mac="02:00:00:00:00:0b" vni="1"`: "type='ethernet'", `vni="1"`: "invalid MAC",
		valid + `ip="10.0.0.1"`: `unknown attribute "ip"`, valid + `ips="10.0.0.256"`: "invalid IP", valid + `allow-dhcp-server="1"`: "yes or no",
	} {
		if _, err := listTestVMs(attributes); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: the error is %v, expected %q", attributes, err, expected)
		}
	}
}
