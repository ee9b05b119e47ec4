package operator

import (
	"fmt"
	"os"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

// A node of the previous release cannot record that a drain is temporary, so an empty file beside the inventory does.
// Without an inventory, or in a read-only directory, a killed command leaves that drain to 'evpn undrain'.

// getDrainMarkerPath returns "" without an inventory, for which each file operation fails.
func (f *Fabric) getDrainMarkerPath(target *Node, rack fabric.RackID) string {
	if f.Inventory == nil {
		return ""
	}
	return fmt.Sprintf("%s.%s.%d.drain", f.Inventory.GetPath(), target.Name, rack)
}

func (f *Fabric) createDrainMarker(target *Node, rack fabric.RackID) {
	if target.hasDrainMarker == nil {
		target.hasDrainMarker = map[fabric.RackID]bool{}
	}
	target.hasDrainMarker[rack] = os.WriteFile(f.getDrainMarkerPath(target, rack), nil, 0o644) == nil
}

func (f *Fabric) isDrainMarked(target *Node, rack fabric.RackID) bool {
	_, err := os.Stat(f.getDrainMarkerPath(target, rack))
	return err == nil
}

func (f *Fabric) removeDrainMarker(target *Node, rack fabric.RackID) {
	_ = os.Remove(f.getDrainMarkerPath(target, rack))
}

// listMarkedDrains returns the drains among the reasons of target that have a marker, as in admin.Status.TemporaryDrains.
func (f *Fabric) listMarkedDrains(target *Node, reasons []node.Reason) (racks []fabric.RackID) {
	for _, reason := range reasons {
		if isDrainReason(reason) && f.isDrainMarked(target, reason.Rack) {
			racks = append(racks, reason.Rack)
		}
	}
	return racks
}
