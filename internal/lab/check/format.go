package check

import (
	"fmt"
	"strings"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
)

func (c *checker) convertToSeconds(at fabric.Instant) float64 {
	return float64(at.Sub(c.run.LoadStart).Microseconds()) / 1e6
}

func (c *checker) formatTime(at fabric.Instant) string {
	if at == 0 {
		return "initial"
	}
	return fmt.Sprintf("%.4f", c.convertToSeconds(at))
}

func (c *checker) formatRouter(id fabric.RouterID) string {
	if known := c.routersByID[id]; known != nil {
		return known.Name
	}
	return id.String()
}

func (c *checker) formatRouters(ids []fabric.RouterID) []string {
	names := []string{}
	for _, id := range ids {
		names = append(names, c.formatRouter(id))
	}
	return names
}

func (c *checker) formatTargets(f *fault) []string {
	names := c.formatRouters(f.Nodes)
	for _, id := range f.Racks {
		names = append(names, formatRack(id))
	}
	for _, l := range f.links {
		names = append(names, formatLink(l))
	}
	return names
}

const maxListedTargets = 6

func joinTargets(names []string) string {
	if len(names) > maxListedTargets {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedTargets], ", "), len(names)-maxListedTargets)
	}
	return strings.Join(names, ", ")
}

func (c *checker) formatGap(current gap) string {
	first := current.flow.first
	listSwitches := func(id fabric.RackID) (names []string) {
		for _, l := range c.racks[id].links {
			names = append(names, l.owner.Name)
		}
		return names
	}
	return fmt.Sprintf("flow %d to %s delivered nothing from rack %d %v to rack %d %v for %v after %s s", first.id.Flow, formatKey(first.destination),
		first.source, listSwitches(first.source), current.destination, listSwitches(current.destination), current.getDuration(), c.formatTime(current.start))
}

func formatRack(id fabric.RackID) string {
	if id == fabric.NoRack {
		return "no rack"
	}
	return fmt.Sprintf("rack %d", id)
}

func formatLink(l *link) string { return fmt.Sprintf("rack %d via %s", l.rack, l.owner.Name) }

func formatKey(key fabric.Key) string { return fmt.Sprintf("%v in VNI %d", key.MAC, key.VNI) }

func formatPacket(id history.PacketID, destination fabric.Key, source fabric.RackID) string {
	return fmt.Sprintf("packet %d of flow %d (rack %d to %s)", id.Index, id.Flow, source, formatKey(destination))
}
