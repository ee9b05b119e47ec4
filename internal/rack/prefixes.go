package rack

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
)

// ErrPrefixCount is an error of AddVM and UpdatePort.
var ErrPrefixCount = fmt.Errorf("the rack has no room for the prefixes: it has %d slots, each for %d prefixes of one VM", vrf.MaxRackSlots, vrf.MaxPrefixesPerSlot)

// prefixTable holds the declarations of one rack, from the attach of each VM, even as inactive, until it has left or failed.
type prefixTable struct {
	// slots has nil for each of freeSlots.
	slots     []*vrf.Declaration
	freeSlots []int
	byVM      map[fabric.Key][]int
	digests   vrf.SlotDigests
	// changed holds the slots that the switches have not been sent.
	changed []int
	// departed holds the VMs that have migrated away, and when their slots are released, or zero until releaseDeparted has seen them.
	// A switch uses this rack's declaration until it has the move and the new rack's.
	departed map[fabric.Key]fabric.Instant
	// unsaved holds the VMs whose slots have changed since the last Advance.
	unsaved []fabric.Key
	// reserved marks the slots of an earlier process, until the first Advance.
	reserved []bool
}

func countSlots(prefixes []netip.Prefix) int {
	return (len(prefixes) + vrf.MaxPrefixesPerSlot - 1) / vrf.MaxPrefixesPerSlot
}

// checkRoom returns an error unless setPrefixes can take prefixes.
func (table *prefixTable) checkRoom(key fabric.Key, prefixes []netip.Prefix) error {
	if len(table.slots)-len(table.freeSlots)-len(table.byVM[key])+countSlots(prefixes) > vrf.MaxRackSlots {
		return ErrPrefixCount
	}
	return nil
}

// setPrefixes replaces the declarations of the VM with key.
func (table *prefixTable) setPrefixes(key fabric.Key, prefixes []netip.Prefix) {
	slots, count := table.byVM[key], countSlots(prefixes)
	if len(slots)+count == 0 {
		return
	}
	delete(table.departed, key)
	if len(slots) != count {
		table.unsaved = append(table.unsaved, key)
	}
	for ; len(slots) > count; slots = slots[:len(slots)-1] {
		table.setSlot(slots[len(slots)-1], nil)
		table.freeSlots = append(table.freeSlots, slots[len(slots)-1])
	}
	for len(slots) < count {
		slots = append(slots, table.takeSlot())
	}
	for index, slot := range slots {
		rest := prefixes[index*vrf.MaxPrefixesPerSlot:]
		table.setSlot(slot, &vrf.Declaration{VM: key, Prefixes: rest[:min(len(rest), vrf.MaxPrefixesPerSlot)]})
	}
	table.assignSlots(key, slots)
}

func (table *prefixTable) assignSlots(key fabric.Key, slots []int) {
	if table.byVM == nil {
		table.byVM = map[fabric.Key][]int{}
	}
	if table.byVM[key] = slots; len(slots) == 0 {
		delete(table.byVM, key)
	}
}

// reserveSlots keeps slots for the VM with key. Other slots would interrupt its prefixes until the switches had fetched their page.
func (table *prefixTable) reserveSlots(key fabric.Key, slots []int) (isValid bool) {
	for index, slot := range slots {
		if slot < 0 || slot >= vrf.MaxRackSlots || slot < len(table.reserved) && table.reserved[slot] || slices.Contains(slots[:index], slot) {
			return false
		}
	}
	if len(table.slots) > len(table.reserved) || table.byVM[key] != nil {
		return false
	}
	for _, slot := range slots {
		for len(table.slots) <= slot {
			table.slots, table.reserved = append(table.slots, nil), append(table.reserved, false)
		}
		table.reserved[slot] = true
	}
	table.assignSlots(key, slots)
	return true
}

// releaseReservations frees the slots below the highest reserved one that no restored VM has filled.
func (table *prefixTable) releaseReservations() {
	if table.reserved == nil {
		return
	}
	for slot, isReserved := range table.reserved {
		if !isReserved {
			table.freeSlots = append(table.freeSlots, slot)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(table.byVM), fabric.Key.Compare) {
		if table.slots[table.byVM[key][0]] == nil {
			table.setPrefixes(key, nil)
		}
	}
	table.reserved = nil
}

// SlotObserver is called with the slots that the prefixes of a VM occupy, after each change of them.
type SlotObserver func(rack fabric.RackID, vm fabric.Key, slots []int)

// SetSlotObserver replaces the observer.
func (router *Router) SetSlotObserver(observe SlotObserver) { router.observeSlots = observe }

// RestoreSlots takes over the slots of vm from an earlier process before any AddVM, and reports whether the rack and slots are valid.
func (router *Router) RestoreSlots(id fabric.RackID, vm fabric.Key, slots []int) (isValid bool) {
	rack := router.host.racksByID[id]
	return rack != nil && len(slots) > 0 && rack.routing.prefixes.reserveSlots(vm, slots)
}

func (router *Router) saveSlots(rack *rack) {
	table := &rack.routing.prefixes
	table.releaseReservations()
	for _, key := range table.unsaved {
		if router.observeSlots != nil {
			router.observeSlots(rack.id, key, table.byVM[key])
		}
	}
	table.unsaved = nil
}

func (table *prefixTable) takeSlot() (slot int) {
	if last := len(table.freeSlots) - 1; last >= 0 {
		slot, table.freeSlots = table.freeSlots[last], table.freeSlots[:last]
		return slot
	}
	table.slots = append(table.slots, nil)
	return len(table.slots) - 1
}

func (table *prefixTable) setSlot(slot int, declaration *vrf.Declaration) {
	for _, toggled := range [...]*vrf.Declaration{table.slots[slot], declaration} {
		if toggled != nil {
			table.digests.Toggle(slot, toggled)
		}
	}
	table.slots[slot], table.changed = declaration, append(table.changed, slot)
}

// removeVM follows the end of the hosting of key, or the failure of its device. hasMigrated means that its guest may run in another rack.
func (table *prefixTable) removeVM(key fabric.Key, hasMigrated bool) {
	if table.byVM[key] == nil || !hasMigrated {
		table.setPrefixes(key, nil)
		return
	}
	if table.departed == nil {
		table.departed = map[fabric.Key]fabric.Instant{}
	}
	table.departed[key] = 0
}

func (table *prefixTable) releaseDeparted(now fabric.Instant) {
	for _, key := range slices.SortedFunc(maps.Keys(table.departed), fabric.Key.Compare) {
		if releaseAt := table.departed[key]; releaseAt == 0 {
			table.departed[key] = now.Add(packet.MaxDowntime)
		} else if now >= releaseAt {
			table.setPrefixes(key, nil)
		}
	}
}

// maxPushedSlots bounds the datagrams of one Advance. The switches find the other changes by the digests.
const maxPushedSlots = 2 * vrf.SlotsPerPage

func (table *prefixTable) takeChanges(entries []vrf.LinkEntry, readAt fabric.Timestamp) []vrf.LinkEntry {
	for _, slot := range table.changed[:min(len(table.changed), maxPushedSlots)] {
		entries = append(entries, vrf.Slot{Index: slot, Declaration: table.slots[slot], ReadAt: readAt})
	}
	table.changed = nil
	return entries
}

func (table *prefixTable) appendPage(entries []vrf.LinkEntry, page int, readAt fabric.Timestamp) []vrf.LinkEntry {
	for index := page * vrf.SlotsPerPage; index < (page+1)*vrf.SlotsPerPage; index++ {
		slot := vrf.Slot{Index: index, ReadAt: readAt}
		if index < len(table.slots) {
			slot.Declaration = table.slots[index]
		}
		entries = append(entries, slot)
	}
	return entries
}

// selectRoutedSource returns source, the sender of frame on port, unless that is a further MAC and frame is routed to a prefix of port.
// A switch keeps such a packet from returning only by the VM's own MAC, so frame then gets that, and the result is that VM.
func (rack *rack) selectRoutedSource(port *attachedPort, source *vm, frame []byte) *vm {
	if source.key == port.key || packet.GetDestination(frame) != vrf.GatewayMAC {
		return source
	}
	_, destination := packet.GetIPAddresses(frame)
	owner, subnet := rack.vms.findActive(port.key), rack.routing.subnets[port.key.VNI].Subnet
	if owner == nil || subnet == nil || subnet.IsGateway(destination) ||
		!slices.ContainsFunc(port.policy.Prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(destination) }) {
		return source
	}
	packet.SetMACs(frame, vrf.GatewayMAC, port.key.MAC)
	return owner
}
