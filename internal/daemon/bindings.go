package daemon

import (
	"context"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/replication/table"
)

func (process *process) handleBindingQueries(machine router) {
	admin.Handle(process.admin, api.ListBindings, func(ctx context.Context, filter api.AddressFilter) (records []fabric.Binding, err error) {
		if err := filter.Validate(); err != nil {
			return nil, err
		}
		err = process.scanTables(ctx, machine, filter.VNI, func(segment *table.Segment) bool {
			for _, record := range segment.Bindings.List() {
				if (filter.IP == fabric.IP{} || record.IP == filter.IP) && (filter.MAC == 0 || record.MAC == filter.MAC) &&
					(filter.Rack == fabric.NoRack || record.Rack == filter.Rack) {
					if records = append(records, record); len(records) == filter.Limit {
						return false
					}
				}
			}
			return true
		})
		slices.SortFunc(records, func(left, right fabric.Binding) int { return left.Compare(right.BindingKey) })
		return records, err
	})
}

// newIPMatcher returns whether an address of segment has ip. A live binding overrides Address.IP, and
// the zero ip matches every address.
func newIPMatcher(segment *table.Segment, ip fabric.IP) func(*fabric.Address) bool {
	if binding, isBound := segment.Bindings.Get(ip); isBound && !binding.IsWithdrawn() {
		return func(record *fabric.Address) bool { return record.MAC == binding.MAC }
	}
	isAny, ipv4 := ip == fabric.IP{}, ip.ToIPv4()
	return func(record *fabric.Address) bool { return isAny || ipv4 != 0 && record.IP == ipv4 }
}
