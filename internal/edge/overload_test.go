package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/device"
)

func TestOverloadedHostRequestsLongerDetectionWhileUnserved(t *testing.T) {
	for name, test := range map[string]struct {
		host               node.Host
		isServed, isLonger bool
	}{
		"overloaded and unserved": {host: saturatedHost{}, isLonger: true},
		"overloaded and served":   {host: saturatedHost{}, isServed: true},
		"unserved":                {},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.edge.device.Stall.Host, f.reflector.IsClosed = test.host, !test.isServed
			f.RunFor(device.OverloadGrace + time.Second)
			if interval := f.edge.device.Config.BFDInterval; f.control.DesiredMinTX > interval != test.isLonger {
				t.Errorf("DesiredMinTX is %v at an interval of %v, expected longer: %t", f.control.DesiredMinTX, interval, test.isLonger)
			}
		})
	}
}

func TestStartingSwitchRequestsLongerDetection(t *testing.T) {
	f := newUnconnectedFixture()
	interval := f.edge.device.Config.BFDInterval
	if f.RunFor(time.Second); f.control.DesiredMinTX < 5*interval {
		t.Errorf("without a table DesiredMinTX is %v, expected at least %v", f.control.DesiredMinTX, 5*interval)
	}
	f.connectReflector()
	if f.RunFor(time.Second); f.control.DesiredMinTX != interval {
		t.Errorf("with a table DesiredMinTX is %v, expected %v", f.control.DesiredMinTX, interval)
	}
}
