package client

import (
	"cmp"
	"context"
	"iter"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// defaultPageSize is about 1 MB of JSON.
const defaultPageSize = 10_000

// ListAddresses yields every record of a reflector or a switch that matches filter, whose Limit is the size of a page, or zero.
// An error is the last element. Watch also delivers the changes during and after the listing.
func (client *Client) ListAddresses(ctx context.Context, filter api.AddressFilter) iter.Seq2[fabric.Address, error] {
	filter.Limit = cmp.Or(filter.Limit, defaultPageSize)
	return func(yield func(fabric.Address, error) bool) {
		for request := (api.PageRequest{AddressFilter: filter}); ; {
			page, err := api.ListAddressPage.Call(ctx, client, request)
			if err != nil {
				yield(fabric.Address{}, err)
				return
			}
			for _, record := range page.Addresses {
				if !yield(record, nil) {
					return
				}
			}
			if request.After = page.Next; page.Next == (fabric.Key{}) {
				return
			}
		}
	}
}
