package deploy

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
)

// everyProcess is the Listen of a rack that had left the inventory before its retirement.
const everyProcess = "*"

// retiredRack goes to the file of the rack process at Listen, which need not be in the inventory, and to that of the process with its ID.
type retiredRack struct {
	Rack   config.RetiredRack `yaml:",inline"`
	Listen string             `yaml:"listen"`
}

func (check *validator) requireRetiredRacks(source *Inventory) {
	for index, entry := range source.RetiredRacks {
		prefix := fmt.Sprintf("retired_racks[%d]", index)
		check.err = cmp.Or(check.err, entry.Rack.Validate(prefix, check.document.Errorf))
		_, err := netip.ParseAddrPort(entry.Listen)
		check.require(err == nil || entry.Listen == everyProcess, prefix+".listen", "expected the IPv4:port of the rack process that had the rack, got %q", entry.Listen)
	}
}

// ListRetiredRacks returns the IDs in retired_racks.
func (source *Inventory) ListRetiredRacks() (ids []fabric.RackID) {
	for _, entry := range source.RetiredRacks {
		ids = append(ids, entry.Rack.ID)
	}
	return ids
}

// indexRetiredRacks returns the entries of retired_racks by the listen of each process that gets them.
func (source *Inventory) indexRetiredRacks() map[string][]config.RetiredRack {
	byProcess, processes := map[string][]config.RetiredRack{}, source.indexRackProcesses()
	for _, entry := range source.RetiredRacks {
		byProcess[entry.Listen] = append(byProcess[entry.Listen], entry.Rack)
		// The former process may have returned at another address.
		if listen := processes[entry.Rack.ID]; listen != "" && listen != entry.Listen && entry.Listen != everyProcess {
			byProcess[listen] = append(byProcess[listen], entry.Rack)
		}
	}
	return byProcess
}

// indexRackProcesses returns the listen of each rack's process.
func (source *Inventory) indexRackProcesses() map[fabric.RackID]string {
	processes := map[fabric.RackID]string{}
	for _, host := range source.RackProcesses {
		for _, current := range host.Racks {
			processes[current.ID] = host.Listen.String()
		}
	}
	return processes
}

// buildRetiredRacks returns the new entries of retired_racks for removal.
func (source *Inventory) buildRetiredRacks(removal Removal) (entries []retiredRack) {
	if removal.RetiredAt.IsZero() {
		return nil
	}
	processes := source.indexRackProcesses()
	for _, id := range removal.Racks {
		if processes[id] != "" || removal.HasRecords {
			entries = append(entries, retiredRack{config.RetiredRack{ID: id, Time: removal.RetiredAt.UTC().Truncate(time.Second)}, cmp.Or(processes[id], everyProcess)})
		}
	}
	return entries
}

// appendRetiredRacks adds entries to the list in root, the inventory's mapping.
func appendRetiredRacks(root *yaml.Node, entries []retiredRack) error {
	const key = "retired_racks"
	for _, entry := range entries {
		var element yaml.Node
		if err := element.Encode(entry); err != nil {
			return err
		}
		element.Style = yaml.FlowStyle
		if findKey(root, key) < 0 {
			root.Content = append(root.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: key}, &yaml.Node{Content: slices.Clone(findValue(root, key).Content)})
		}
		// The value may have been null.
		list := findValue(root, key)
		list.Kind, list.Tag, list.Value, list.Content = yaml.SequenceNode, "", "", append(list.Content, &element)
	}
	return nil
}
