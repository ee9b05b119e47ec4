package daemon

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/reflector"
	"bilvane.example/evpn/internal/sys/driver"
)

// networkReader is a router for a query of its networks, which no quarantine affects.
type networkReader struct{ router }

func (reader networkReader) CheckComplete(vni fabric.VNI) error {
	if err := reader.router.CheckComplete(vni); !errors.Is(err, reflector.ErrQuarantined) {
		return err
	}
	return nil
}

// handleNetworkQueries serves the reading operations of a switch or reflector.
func (process *process) handleNetworkQueries(machine router) {
	admin.Handle(process.admin, api.ListNetworks, func(ctx context.Context, filter api.NetworkFilter) (networks []api.Network, err error) {
		err = process.readCompleteTable(ctx, networkReader{machine}, 0, func() { networks = machine.GetNetworks().DescribeNetworks(filter) })
		return networks, err
	})
	admin.Handle(process.admin, api.ListRoutes, func(ctx context.Context, filter api.RouteFilter) ([]api.Route, error) {
		var query *vrf.RouteQuery
		for isComplete := false; !isComplete; {
			err := process.readCompleteTable(ctx, networkReader{machine}, 0, func() {
				if query == nil {
					query = machine.GetNetworks().StartRouteQuery(filter)
				}
				isComplete = machine.GetNetworks().ContinueRouteQuery(query, func(route *api.Route) api.RouteFault { return findRouteFault(machine, route) })
			})
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return nil, err
			}
		}
		return query.ListRoutes(), nil
	})
}

// findRouteFault takes a route to a VM, and sets its IsUnheard. It assumes that the VM is in its rack if the table of machine may lack it.
func findRouteFault(machine router, route *api.Route) api.RouteFault {
	info, isKnown := machine.GetAddress(fabric.Key{VNI: route.VNI, MAC: route.MAC})
	forwarder, isSwitch := machine.(*edge.Switch)
	members := slices.DeleteFunc(info.Members, func(member api.MemberInfo) bool { return member.State == fabric.LinkDown.String() })
	switch {
	case info.Location() != route.Rack && (isKnown || !isSwitch && machine.CheckComplete(route.VNI) == nil):
		return api.RouteVMAbsent
	case isSwitch && !forwarder.MayReachRack(driver.Now(), route.Rack), !isSwitch && isKnown && len(members) == 0:
		return api.RouteRackUnreachable
	}
	route.IsUnheard = isKnown && !slices.ContainsFunc(members, func(member api.MemberInfo) bool { return member.IsReachable })
	return ""
}
