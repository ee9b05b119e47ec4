package test

import (
	"slices"
	"strings"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/ops/operator"
)

func (lab operatedLab) getPeers(name string) []api.PeerInfo {
	return decodeOutput[[]operator.Answer[[]api.PeerInfo]](lab.workspace, "show peers --node "+name)[0].Result
}

func testConfig(lab operatedLab) {
	original := string(lab.readFile("current/switch-0.yaml"))
	writeVariant := func(replacements ...string) {
		lab.writeFile("next.yaml", strings.NewReplacer(replacements...).Replace(original))
	}
	uptime := lab.getPeers("switch-0")[0].UptimeSeconds
	lab.expectCommand("config validate switch current/switch-0.yaml", 0, "is valid")
	lab.expectCommand("config validate reflector current/switch-0.yaml --json", 1, `"valid": false`)

	writeVariant("address_timeout: 5m0s", "address_timeout: never")
	lab.expectCommand("config apply switch-0 next.yaml", 2, "address_timeout")
	lab.expectCommand("config apply switch-0 .", 2, "regular file")
	writeVariant("address_timeout: 5m0s", "address_timeout: 4m", "asn: 65000", "asn: 65001")
	lab.expectCommand("config diff switch-0 next.yaml", 1, "asn              65000  65001  true")
	lab.expectCommand("config apply switch-0 next.yaml", 1, "nothing was applied")
	lab.expectCommand("config diff switch-0 current/switch-0.yaml", 0, "No change")

	lab.writeFile("next.yaml", strings.Replace(original, "- rack: 1\n", "- rack: 1\n      segments: [2-6]\n", 1))
	lab.expectCommand("config apply switch-0 next.yaml", 0, "links[1].segments")
	lab.expectCommand("trace 10.0.0.1 10.0.0.2 --ingress switch-0", 1, "DROP segment_denied")
	lab.expectCommand("show es --rack 1", 1, "configuration mismatch on rack 1")
	lab.expectCommand("config apply switch-0 current/switch-0.yaml --json", 0, `"applied": true`)
	lab.expectCommand("trace 10.0.0.1 10.0.0.2 --ingress switch-0", 0, "delivers into rack 2")

	lab.writeFile("next.yaml", string(lab.readFile("current/reflector-0.yaml"))+"allow: [127.0.0.2/32]\n")
	lab.expectCommand("config apply reflector-0 next.yaml", 0, "127.0.0.2/32")
	lab.expectCommand("config apply current/reflector-0.yaml --admin current/reflector-0.sock", 0, "127.0.0.2/32")
	lab.expectCommand("config apply current/reflector-0.yaml", 2, "NODE is required")
	if peer := lab.getPeers("switch-0")[0]; peer.UptimeSeconds <= uptime {
		lab.t.Errorf("the session was reset: its uptime went from %v s to %v s", uptime, peer.UptimeSeconds)
	}
}

func testReflectorDrain(lab operatedLab) {
	lab.expectNoLoss(func() {
		lab.expectCommand("drain reflector-0", 0, "reflector-0 is drained")
		if peers := lab.getPeers("switch-0"); peers[0].IsActive || !peers[1].IsActive {
			lab.t.Errorf("switch-0 has the feeds %+v, expected only the second to be active", peers)
		}
		lab.expectCommand("drain reflector-1 --timeout 1s", 1, "no other reflector")
		lab.expectCommand("show status --node reflector-1", 0, "drained: false")
		lab.expectCommand("undrain reflector-0", 0, "no longer drained")
		waitUntil(lab.t, "switch-0 uses reflector-0 again", func() bool { return lab.getPeers("switch-0")[0].IsActive })
	})
}

func testRestart(lab operatedLab) {
	lab.expectCommand("restart", 2, "--all")
	lab.expectCommand("restart switch-0 --exec false", 2, "--exec for switch-0: exit status 1")
	lab.expectCommand("restart switch-0 --exec true --settle-timeout 2s", 2, "still the old process")
	before := decodeOutput[[]operator.Answer[api.Status]](lab.workspace, "show status")
	lab.expectNoLoss(func() {
		expected := [][]string{{"reflector-0"}, {"reflector-1"}, {"switch-0", "switch-1"}, {"switch-2", "switch-3"}}
		if batches := decodeOutput[[][]string](lab.workspace, "restart --all"); !slices.EqualFunc(batches, expected, slices.Equal) {
			lab.t.Errorf("the batches are %v, expected %v", batches, expected)
		}
	})
	for index, answer := range decodeOutput[[]operator.Answer[api.Status]](lab.workspace, "show status") {
		if status := answer.Result; status.Role != api.RoleRack && status.PID == before[index].Result.PID {
			lab.t.Errorf("%s was not restarted", answer.Node)
		}
	}
}
