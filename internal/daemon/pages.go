package daemon

import (
	"cmp"
	"context"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/daemon/watch"
	"bilvane.example/evpn/internal/replication/table"
)

// readAddressPage returns to the event loop after each step of its scan. A switch omits the tenant segments that it is joining.
func (process *process) readAddressPage(ctx context.Context, machine router, request api.PageRequest) (page api.AddressPage, err error) {
	if err := request.Validate(); err != nil {
		return page, err
	}
	page.Addresses = []fabric.Address{}
	collect := func(segment *table.Segment, records []fabric.Address) {
		if machine.CheckComplete(segment.VNI()) != nil {
			return
		}
		hasIP, view := newIPMatcher(segment, request.IP), machine.GetAddressView()
		for _, stored := range records {
			record, isKnown := view.Present(stored, true)
			isMatch := isKnown && hasIP(&record) && (request.Rack == fabric.NoRack || record.Location() == request.Rack) && (request.MAC == 0 || record.MAC == request.MAC)
			if isMatch && len(page.Addresses) < request.Limit {
				page.Addresses = append(page.Addresses, record)
			}
		}
	}
	var scan *watch.Scan
	for isDone := false; !isDone && len(page.Addresses) < request.Limit; {
		err := process.readCompleteTable(ctx, machine, request.VNI, func() {
			if scan == nil {
				scan = watch.NewScan(machine, request.VNI, request.After)
			}
			isDone = scan.ReadNext(collect)
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return api.AddressPage{}, err
		}
	}
	if len(page.Addresses) == request.Limit {
		page.Next = page.Addresses[request.Limit-1].Key
	}
	return page, nil
}
