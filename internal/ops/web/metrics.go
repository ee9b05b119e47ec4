package web

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/core/node"
)

// snapshot is the result of one scrape. The nodes keep plain counters and know nothing of Prometheus.
type snapshot struct {
	metrics      []prometheus.Metric
	descriptions map[string]*prometheus.Desc
}

// Describe implements prometheus.Collector. It describes nothing, because the names depend on the nodes.
func (*snapshot) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s *snapshot) Collect(metrics chan<- prometheus.Metric) {
	for _, metric := range s.metrics {
		metrics <- metric
	}
}

// addMetric ignores a value that is neither a number nor a boolean. A name that ends in _total is a counter.
func (s *snapshot) addMetric(name, help string, value any, labels prometheus.Labels) {
	number, isNumber := value.(float64)
	if isTrue, isBoolean := value.(bool); !isNumber && !isBoolean {
		return
	} else if isTrue {
		number = 1
	}
	labelNames := slices.Sorted(maps.Keys(labels))
	if s.descriptions[name] == nil {
		s.descriptions[name] = prometheus.NewDesc("evpn_"+name, help, labelNames, nil)
	}
	labelValues := make([]string, len(labelNames))
	for index, labelName := range labelNames {
		labelValues[index] = labels[labelName]
	}
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	metric, err := prometheus.NewConstMetric(s.descriptions[name], kind, number, labelValues...)
	if err != nil {
		metric = prometheus.NewInvalidMetric(s.descriptions[name], err)
	}
	s.metrics = append(s.metrics, metric)
}

func (s *snapshot) addHistogram(name, help string, histogram node.LatencyHistogram) {
	buckets, count := map[float64]uint64{}, uint64(0)
	for index, bucketCount := range histogram.Counts {
		if count += bucketCount; index < len(node.LatencyBounds) {
			buckets[node.LatencyBounds[index].Seconds()] = count
		}
	}
	s.metrics = append(s.metrics, prometheus.MustNewConstHistogram(prometheus.NewDesc("evpn_"+name, help, nil, nil), count, histogram.SumSeconds, buckets))
}

// addStatus exports each number of the status, so that a new counter of a node needs no code here.
func (s *snapshot) addStatus(name string, status api.Status) {
	labels, prefix := prometheus.Labels{"node": name}, string(status.Role)+"_"
	s.addMetric("serving", "1 if the node is serving.", status.IsServing, labels)
	s.addMetric("settled", "1 if every session and link is up and no resynchronization is in progress.", status.IsSettled, labels)
	s.addMetric("uptime_seconds", "Time since the process started.", status.UptimeSeconds, labels)
	s.addMetric("socket_overflows_total", "Datagrams dropped at a full socket buffer.", float64(status.Sockets.DataOverflows+status.Sockets.LivenessOverflows), labels)
	if certificate := status.Certificate; certificate != nil {
		s.addMetric("certificate_expiry_timestamp_seconds", "When the node's certificate expires.", float64(certificate.ExpiresAt.Unix()), labels)
		s.addMetric("authority_expiry_timestamp_seconds", "When the issuer of the node's certificate expires.", float64(certificate.AuthorityExpiresAt.Unix()), labels)
		s.addMetric("certificate_reload_failed", "1 if the node has refused its present certificate files.", certificate.ReloadError != "", labels)
	}
	if sealing := status.Sealing; sealing != nil {
		s.addMetric("unsealed", "1 if the node accepts unsealed datagrams at an address beyond loopback.", sealing.IsExposed, labels)
		s.addMetric("sealing_handshakes_total", "Sessions of sealing that were established.", float64(sealing.Handshakes), labels)
		for reason, count := range map[string]uint64{"unsealed": sealing.Unsealed, "unauthentic": sealing.Unauthentic, "replayed": sealing.Replayed, "no_key": sealing.NoKey} {
			s.addMetric("sealing_drops_total", "Datagrams that sealing has dropped.", float64(count), prometheus.Labels{"node": name, "reason": reason})
		}
	}
	if disk := status.Disk; disk != nil {
		s.addMetric("disk_available_bytes", "Free space in the data directory.", float64(disk.AvailableBytes), labels)
		s.addMetric("disk_size_bytes", "Size of the data directory's file system.", float64(disk.SizeBytes), labels)
	}
	reasonCounts := map[api.ReasonKind]float64{}
	for _, reason := range status.Reasons {
		reasonCounts[reason.Kind]++
	}
	for kind, count := range reasonCounts {
		s.addMetric("unsettled_reasons", "Reasons for which the node is not settled.", count, prometheus.Labels{"node": name, "kind": string(kind)})
	}
	s.addMetric("goroutines", "Goroutines of the process.", float64(status.GoroutineCount), labels)
	s.addCounters("socket_", convertToGroup(status.Sockets), labels)
	s.addCounters("tls_", convertToGroup(status.TLS), labels)
	s.addGroup(prefix, convertToGroup(status.Detail), labels)
}

// convertToGroup returns the JSON object of value, or nil.
func convertToGroup(value any) (group map[string]any) {
	if data, err := json.Marshal(value); err != nil || json.Unmarshal(data, &group) != nil {
		return nil
	}
	return group
}

func (s *snapshot) addCounters(prefix string, counters map[string]any, labels prometheus.Labels) {
	for counter, count := range counters {
		s.addMetric(prefix+counter+"_total", "The counter "+counter+" of the node's status.", count, labels)
	}
}

func (s *snapshot) addGroup(prefix string, values map[string]any, labels prometheus.Labels) {
	for key, value := range values {
		group, _ := value.(map[string]any)
		switch key {
		case "serving", "settled", "fabric_time", "collection_horizon", "address_latency", "withdrawal_latency":
		case "counters":
			s.addCounters(prefix, group, labels)
		case "drops":
			for reason, count := range group {
				s.addMetric(prefix+"drops_total", "Dropped packets.", count, prometheus.Labels{"node": labels["node"], "reason": reason})
			}
		default:
			s.addMetric(prefix+convertToMetricName(key), "The value "+key+" of the node's status.", value, labels)
			s.addGroup(prefix+key+"_", group, labels)
		}
	}
}

// convertToMetricName follows Prometheus, which spells out units and reserves the suffix _count for histograms.
func convertToMetricName(key string) string {
	if stem, isSeconds := strings.CutSuffix(key, "_s"); isSeconds {
		return stem + "_seconds"
	}
	return strings.Replace(key, "_count", "s", 1)
}

func (o *observation) collectMetrics() *snapshot {
	s := &snapshot{descriptions: map[string]*prometheus.Desc{}}
	for _, member := range o.nodes {
		s.addMetric("up", "1 if the node answers on its admin API.", member.hasAnswered(), prometheus.Labels{"node": member.Name})
		if member.hasAnswered() {
			s.addStatus(member.Name, member.status)
		}
	}
	s.addSites(o)
	s.addHistogram("address_convergence_seconds", "Time from the creation or move of an address to its arrival, per switch.", o.latencies.Address)
	s.addHistogram("withdrawal_convergence_seconds", "Time from a link going down or standby to the arrival of that record, per switch.", o.latencies.Withdrawal)
	s.addMetric("partitions", "Groups of serving reflectors that do not reach each other.", float64(len(o.mesh.partitions)), nil)
	if certificate := o.fabric.GetCertificateStatus(); certificate != nil {
		s.addMetric("client_certificate_expiry_timestamp_seconds", "When the certificate of this server expires.", float64(certificate.ExpiresAt.Unix()), nil)
	}
	racks, _ := o.describeRacks()
	counts := map[healthState]float64{stateUp: 0, stateDegraded: 0, stateDown: 0}
	for _, rack := range racks {
		counts[rack.State]++
	}
	for state, count := range counts {
		s.addMetric("racks", "Racks by the state of their links.", count, prometheus.Labels{"state": string(state)})
	}
	return s
}
