package tap

import (
	"errors"
	"math"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// filterPriority is the last one. The kernel puts a filter without a priority, such as libvirt's policer, before it.
	filterPriority = math.MaxUint16
	// formerFilterPriority is that of the releases up to 0.3, whose filters outlast their process.
	formerFilterPriority = 0x4556
)

func newFilter(index int, priority uint16) *netlink.U32 {
	return &netlink.U32{FilterAttrs: netlink.FilterAttrs{LinkIndex: index, Parent: netlink.HANDLE_MIN_INGRESS, Priority: priority, Protocol: unix.ETH_P_ALL}}
}

// listFilters returns the tc filters that any rack process has added to the interface with index.
func listFilters(handle *netlink.Handle, index int) (own []*netlink.U32, hasOther bool, err error) {
	filters, err := handle.FilterList(newLink(index), netlink.HANDLE_MIN_INGRESS)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, false, err
	}
	for _, filter := range filters {
		if u32, isU32 := filter.(*netlink.U32); isU32 && (u32.Priority == filterPriority || u32.Priority == formerFilterPriority) {
			own = append(own, u32)
		} else {
			hasOther = true
		}
	}
	return own, hasOther, nil
}

// redirectByFilter adds its filter before it deletes an earlier one, so that no frame reaches the host in between.
func redirectByFilter(handle *netlink.Handle, fromIndex, toIndex int) (hasOtherFilter bool, err error) {
	previous, hasOtherFilter, err := listFilters(handle, fromIndex)
	if err != nil || len(previous) == 1 && previous[0].Priority == filterPriority && previous[0].Sel.Nkeys == 0 && slices.ContainsFunc(previous[0].Actions, func(action netlink.Action) bool {
		mirred, isMirred := action.(*netlink.MirredAction)
		return isMirred && mirred.Ifindex == toIndex
	}) {
		return hasOtherFilter, err
	}
	ingress := &netlink.Ingress{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: fromIndex, Parent: netlink.HANDLE_INGRESS}}
	if err := handle.QdiscAdd(ingress); err != nil && !errors.Is(err, unix.EEXIST) {
		return hasOtherFilter, err
	}
	filter := newFilter(fromIndex, filterPriority)
	// The default selector has a key of 4 bytes, which a shorter payload does not match.
	filter.Sel = &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL}
	filter.Actions = []netlink.Action{netlink.NewMirredAction(toIndex)}
	if err := handle.FilterAdd(filter); err != nil {
		return hasOtherFilter, err
	}
	for _, outdated := range previous {
		filter = newFilter(fromIndex, outdated.Priority)
		filter.Handle = outdated.Handle
		err = errors.Join(err, handle.FilterDel(filter))
	}
	return hasOtherFilter, err
}
