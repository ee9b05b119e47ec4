package packet

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
)

func TestProbeDiffersFromVMWithTheSameMAC(t *testing.T) {
	probe, ownIPv6 := Probe{Tag: 0x417c, Nonce: 0x09d255}, GetLinkLocalIP(firstMAC)
	mac := probe.getMAC()
	answerFrame := func(request []byte) []byte {
		if arp, isARP := DecodeARP(request); isARP {
			return AppendARPReply(nil, &arp, firstMAC)
		}
		nd, _ := DecodeND(request)
		return AppendNDReply(nil, &nd, &fabric.Binding{BindingKey: fabric.BindingKey{IP: ownIPv6}, MAC: firstMAC})
	}
	request, _ := DecodeARP(AppendProbe(nil, probe, firstMAC, firstIP))
	for name, test := range map[string]struct {
		frame   []byte
		isProbe bool
	}{
		"probe":                {AppendProbe(nil, probe, firstMAC, firstIP), true},
		"IPv4 probe":           {AppendIPProbe(nil, probe, firstMAC, firstIP.ToIP()), true},
		"IPv6 probe":           {AppendIPProbe(nil, probe, firstMAC, ownIPv6), true},
		"address probe":        {AppendAddressProbe(nil, &request, firstMAC), true},
		"ARP request of a VM":  {AppendARPRequest(nil, mac, firstIP+1, firstIP), false},
		"ARP probe of a VM":    {AppendARPRequest(nil, mac, 0, firstIP), false},
		"probe IP of a VM":     {AppendARPRequest(nil, firstMAC+1, probeSenderIP, firstIP), false},
		"solicitation of a VM": {AppendND(nil, firstMAC, mac, &ND{SourceIP: GetLinkLocalIP(mac), DestinationIP: ownIPv6, TargetIP: ownIPv6, LinkMAC: mac}), false},
	} {
		if IsProbe(test.frame) != test.isProbe || IsProbeReply(answerFrame(test.frame)) != test.isProbe || HasValidSource(1, test.frame) == test.isProbe {
			t.Errorf("%s: expected that it and its answer are those of a probe: %t", name, test.isProbe)
		}
	}
	for _, reserved := range []fabric.MAC{Probe{}.getMAC(), GetRackMAC(fabric.NoRack), GetRackMAC(fabric.MaxRackID)} {
		if IsValidKey(fabric.Key{VNI: 1, MAC: reserved}) {
			t.Errorf("a VM may have %v", reserved)
		}
	}
}
