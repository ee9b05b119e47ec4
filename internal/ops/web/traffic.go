package web

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/ops/operator"
)

// trafficCache holds the reports of the rack processes of one observation. Only a scrape asks for them.
type trafficCache struct {
	once    sync.Once
	hosts   []*operator.Node
	reports []operator.Answer[api.TrafficReport]
}

// addTraffic adds the series per rack and link, and with request also per tenant segment. A process that does not answer has none.
func (s *snapshot) addTraffic(ctx context.Context, o *observation, request api.TrafficRequest) {
	cache := &o.traffic
	cache.once.Do(func() {
		for _, member := range o.nodes {
			if member.Role == api.RoleRack && member.hasAnswered() {
				cache.hosts = append(cache.hosts, member.Node)
			}
		}
		// Other scrapes get the result too, so this one's disconnection must not cancel it.
		cache.reports, _ = operator.AskNodes(context.WithoutCancel(ctx), o.fabric, cache.hosts, client.Bind(api.GetTraffic, request))
	})
	for index, answer := range cache.reports {
		for _, rack := range answer.Result {
			labels := prometheus.Labels{"node": answer.Node, "site": fmt.Sprint(o.getRackSite(cache.hosts[index], &rack)), "rack": fmt.Sprint(rack.Rack)}
			upCount := 0
			for _, link := range rack.Links {
				linkLabels, isUp := addLabel(labels, "switch", o.getName(link.Switch)), link.State == fabric.LinkUp.String()
				s.addMetric("link_up", "1 if the rack uses the link.", isUp, linkLabels)
				if s.addTrafficCounters("link", link.Traffic, linkLabels); isUp {
					upCount++
				}
			}
			s.addMetric("ethernet_segment_links_up", "Links that the rack uses.", float64(upCount), labels)
			s.addMetric("ethernet_segment_vms", "VMs in the rack.", float64(rack.VMCount), labels)
			for _, segment := range rack.TenantSegments {
				s.addTrafficCounters("tenant_segment", segment.Traffic, addLabel(labels, "vni", fmt.Sprint(segment.VNI)))
			}
		}
	}
}

// getRackSite returns the site of the first switch of rack, because a rack process has none of its own.
func (o *observation) getRackSite(host *operator.Node, rack *api.RackTraffic) fabric.SiteID {
	for _, link := range rack.Links {
		if member := o.routers[link.Switch]; member != nil {
			return member.Site
		}
	}
	return host.Site
}

func addLabel(labels prometheus.Labels, name, value string) prometheus.Labels {
	extended := maps.Clone(labels)
	extended[name] = value
	return extended
}

func (s *snapshot) addTrafficCounters(prefix string, traffic api.Traffic, labels prometheus.Labels) {
	for direction, counts := range map[string][2]uint64{"sent": {traffic.FramesSent, traffic.BytesSent}, "received": {traffic.FramesReceived, traffic.BytesReceived}} {
		labels := addLabel(labels, "direction", direction)
		s.addMetric(prefix+"_frames_total", "Ethernet frames that the guests have sent or received.", float64(counts[0]), labels)
		s.addMetric(prefix+"_bytes_total", "Bytes of those frames, without the encapsulation.", float64(counts[1]), labels)
	}
}

// addSites adds the site and the role of each node, and their sums per site.
func (s *snapshot) addSites(o *observation) {
	type group struct {
		site fabric.SiteID
		role api.Role
	}
	type nodeCounts struct{ known, serving float64 }
	groups := map[group]nodeCounts{}
	for _, member := range o.nodes {
		s.addMetric("node_info", "The site and the role of the node.", true, prometheus.Labels{"node": member.Name, "site": fmt.Sprint(member.Site), "role": string(member.Role)})
		counts := groups[group{member.Site, member.Role}]
		if counts.known++; member.status.IsServing {
			counts.serving++
		}
		groups[group{member.Site, member.Role}] = counts
	}
	for key, counts := range groups {
		labels := prometheus.Labels{"site": fmt.Sprint(key.site), "role": string(key.role)}
		s.addMetric("site_nodes", "Nodes of the site.", counts.known, labels)
		s.addMetric("site_nodes_serving", "Nodes of the site that answer and are serving.", counts.serving, labels)
	}
}
