package check

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
)

// acceptance is a record from another router that has changed the table of a reflector.
type acceptance struct {
	at               fabric.Instant
	sender, receiver *router
	rack             fabric.RackID
	id               history.RouteID
	// flag has history.FlagWithdrawal and history.FlagRoute.
	flag uint8
}

// isRoute reports whether the sender originated the record.
func (accepted *acceptance) isRoute() bool { return accepted.flag&history.FlagRoute != 0 }

// hasLocationOf reports whether accepted and route both advertise, or both withdraw, one rack.
func (accepted *acceptance) hasLocationOf(route *routeRecord) bool {
	return accepted.rack == route.Rack && accepted.flag&history.FlagWithdrawal == route.Flag
}

// parseAcceptance omits the addresses that no switch has advertised during the load, as no rule asks for them.
func (p *tableParser) parseAcceptance(record *history.Record) {
	index, isKnown := p.findVM(record.Key)
	sender := p.routersByID[record.Node]
	if !isKnown || sender == nil || len(p.vms[index].advertisements) == 0 {
		return
	}
	if p.table.acceptances == nil {
		p.table.acceptances = map[int32][]acceptance{}
	}
	p.table.acceptances[index] = append(p.table.acceptances[index], acceptance{record.Time, sender, p.router, record.Rack, record.RouteID, record.Flag})
}
