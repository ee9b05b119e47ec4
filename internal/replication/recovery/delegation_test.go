package recovery

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// onlyDelegate is the one reflector that hears every switch.
type onlyDelegate fabric.RouterID

func (id onlyDelegate) CanFlush(reflector, _ fabric.RouterID) bool {
	return reflector == fabric.RouterID(id)
}

func TestRecoveringReflectorLeavesSwitchesToAnAskedOne(t *testing.T) {
	const second, stranger = 3, 9
	everyReflector := []fabric.RouterID{1, 2, 3, 4}
	for name, test := range map[string]struct {
		delegate                     onlyDelegate
		marker                       wire.Marker
		isMeshIncomplete, isAnswered bool
	}{
		"an asked reflector hears the switch": {second, wire.Marker{Asked: everyReflector}, false, true},
		"no reflector hears it":               {stranger, wire.Marker{Asked: everyReflector}, false, false},
		"that reflector is not asked":         {second, wire.Marker{Asked: []fabric.RouterID{1, 2, 4}}, false, false},
		"the round precedes the mesh":         {second, wire.Marker{Asked: everyReflector, Age: time.Second}, false, false},
		"a reflector is absent":               {second, wire.Marker{Asked: everyReflector}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.SetDelegates(test.delegate)
			f.edge.isBlocked = true
			f.connect(f.first, f.second, f.third, f.edge)
			if test.isMeshIncomplete {
				f.disconnect(f.third)
			}
			f.runUntil(time.Second)
			f.ReceiveMarker(f.now, f.first.source, &test.marker)
			f.runUntil(2 * time.Second)
			if isAnswered := len(f.first.answers) == 1 && !f.first.answers[0].IsPartial; isAnswered != test.isAnswered || f.HasRecovered() {
				t.Errorf("the answers are %+v, expected a whole one: %t; recovered without the switch: %t", f.first.answers, test.isAnswered, f.HasRecovered())
			}
		})
	}
}
