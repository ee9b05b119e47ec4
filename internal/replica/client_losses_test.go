package replica

import (
	"testing"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/table"
)

type unheardRackHost struct {
	ClientHost
	isUnheard bool
}

func (host *unheardRackHost) IsRackUnheard(fabric.RackID) bool { return host.isUnheard }

func TestRecordOfOneReflectorIsKeptUntilItsRackIsHeard(t *testing.T) {
	const vni, bothFeeds, secondFeed = 100, 0b11, 0b10
	host, now := &unheardRackHost{isUnheard: true}, fabric.Instant(1)
	c := NewClient(ClientConfig{}, host)
	imported := &Import{Table: Table{Segment: table.NewSegment(vni)}, confirmed: bothFeeds, staging: &staging{sweepAt: now}}
	replicated := fabric.Address{Key: fabric.Key{VNI: vni, MAC: 2}, Sequence: 10, Rack: 1}
	unreplicated := fabric.Address{Key: fabric.Key{VNI: vni, MAC: 4}, Sequence: 20, Rack: 1}
	c.pending.replace(&unreplicated, secondFeed)
	expectKept := func(step string, at fabric.Instant, record *fabric.Address, expected bool) {
		t.Helper()
		if actual := c.mayBeOnlyCopy(at, imported, record); actual != expected {
			t.Errorf("%s: mayBeOnlyCopy = %t, expected %t", step, actual, expected)
		}
	}
	expectKept("no restart", now, &unreplicated, false)
	c.recordLostSource(imported)
	expectKept("two reflectors had it", now, &replicated, false)
	expectKept("one reflector had it", now, &unreplicated, true)
	expectKept("after MaxSwitchAbsence", now.Add(MaxSwitchAbsence), &unreplicated, false)
	host.isUnheard = false
	expectKept("the rack has just returned", now.Add(sweepDelay), &unreplicated, true)
	expectKept("the rack has not advertised it", now.Add(2*sweepDelay), &unreplicated, false)
}

func (*unheardRackHost) MergeAddress(fabric.Instant, *Import, *fabric.Address, bool) bool {
	return true
}

func TestRecordBetweenTwoRestartsIsKept(t *testing.T) {
	const vni, bothFeeds, now = 100, 0b11, fabric.Instant(1)
	c := NewClient(ClientConfig{}, &unheardRackHost{isUnheard: true})
	imported := &Import{Table: Table{Segment: table.NewSegment(vni)}, confirmed: bothFeeds, staging: &staging{sweepAt: now}}
	record := fabric.Address{Key: fabric.Key{VNI: vni, MAC: 2}, Sequence: 10, Rack: 1}
	c.recordLostSource(imported)
	(&Feed{client: c}).mergeAddress(now, imported, &record, false)
	if c.mayBeOnlyCopy(now, imported, &record) {
		t.Error("mayBeOnlyCopy = true for a record that has arrived after the last restart")
	}
	imported.confirmed = 0b01
	if c.recordLostSource(imported); !c.mayBeOnlyCopy(now, imported, &record) {
		t.Error("mayBeOnlyCopy = false for a record that has arrived after the first restart")
	}
}
