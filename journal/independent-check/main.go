// Black-box check: real daemons in network namespaces, raw sockets as guests. It imports nothing of the project.
// Run as root: unshare -nmpf --kill-child --mount-proc ./blackbox -evpn BINARY -dir ABSOLUTE_DIRECTORY -steps idle,link,kill
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type D = time.Duration

const ms, sec = time.Millisecond, time.Second

var (
	binaryPath = flag.String("evpn", "/usr/local/bin/evpn", "")
	directory  = flag.String("dir", "", "")
	stepList   = flag.String("steps", "", "")
	seed       = flag.Int64("seed", 1, "")
	origin     = time.Now()
	mu         sync.Mutex
	isStopped  atomic.Bool
	be         = binary.BigEndian
)

func now() D { return time.Since(origin) }
func runShell(format string, a ...any) string {
	c := fmt.Sprintf(format, a...)
	o, err := exec.Command("sh", "-ec", c).CombinedOutput()
	if err != nil {
		report("command", now(), "%s: %v: %s", c, err, o)
	}
	return string(o)
}

var findings = map[string][]string{}
var findingMutex sync.Mutex
var steps []span
var stepNames []string

type span struct{ start, end D }

func findStep(at D) string {
	for i := len(steps) - 1; i >= 0; i-- {
		if steps[i].start <= at {
			return fmt.Sprintf("%s+%.3f", stepNames[i], (at - steps[i].start).Seconds())
		}
	}
	return "setup"
}
func report(kind string, at D, format string, a ...any) {
	findingMutex.Lock()
	findings[kind] = append(findings[kind], fmt.Sprintf("%.3f %s: ", at.Seconds(), findStep(at))+fmt.Sprintf(format, a...))
	findingMutex.Unlock()
}

type node struct {
	name, ip, role string
	octet          int
	command        *exec.Cmd
	client         *http.Client
	isolations     []span // no control path
	outages        []span // killed or paused
}

var reflectors, switches, racks, nodes []*node
var links = [][]int{{0, 1}, {4, 5}, {1, 2, 3}, {5, 6, 7}, {2, 3}, {6, 7}, {0, 1, 2, 3}, {4, 7}}

func (n *node) start() {
	log, _ := os.OpenFile(n.name+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	fmt.Fprintf(log, "--- start at %.3f\n", now().Seconds())
	n.command = exec.Command("nsenter", "--net=/run/netns/"+n.name, *binaryPath, n.role, "--config", "rendered/"+n.ip+"/"+n.name+".yaml")
	n.command.Stderr = log
	if err := n.command.Start(); err != nil {
		panic(err)
	}
}
func (n *node) kill()          { n.command.Process.Kill(); n.command.Wait() }
func (n *node) socket() string { return "/run/evpn/" + n.name + "/admin.sock" }
func (n *node) call(path string, in, out any) error {
	b, _ := json.Marshal(in)
	r, err := n.client.Post("http://localhost"+path, "application/json", bytes.NewReader(b))
	if err != nil {
		return err
	}
	defer r.Body.Close()
	b, err = io.ReadAll(r.Body)
	if err != nil || r.StatusCode != 200 {
		return fmt.Errorf("%d %s %v", r.StatusCode, b, err)
	}
	return json.Unmarshal(b, out)
}

type stay struct {
	start, end D // of the migration's two calls
	rack       int
}
type vm struct {
	index, vni, host int
	isManaged        bool
	tap              string
	socket           int
	stays            []stay
}

func (v *vm) mac() []byte { return []byte{2, 0, 0, 0, 1, byte(v.host)} }
func (v *vm) ip() net.IP  { return net.IP{10, 1, 0, byte(v.host)} }
func (v *vm) findStay(at D) int {
	return max(0, sort.Search(len(v.stays), func(i int) bool { return v.stays[i].start > at })-1)
}
func (v *vm) rackAt(at D) int { return v.stays[v.findStay(at)].rack }
func (v *vm) isSettled(from, to D) bool {
	i := v.findStay(to)
	return v.stays[i].end < from
}

var vms, anchors, mobiles, emulated []*vm

type packet struct {
	at       D
	flow     *flow
	receipts map[int]D
	hops     [][2]byte
	hopTimes []D
}
type flow struct {
	from, to *vm
	port     int
	packets  []*packet
}

var packets []*packet
var flows []*flow
var magic = []byte("BLACKBOX")

func checksum(b []byte) uint16 {
	s := 0
	for i := 0; i < len(b); i += 2 {
		s += int(be.Uint16(b[i:]))
	}
	for s > 0xffff {
		s = s&0xffff + s>>16
	}
	return ^uint16(s)
}

var broadcastMAC = []byte{255, 255, 255, 255, 255, 255}

func (f *flow) send() {
	mac, ip := broadcastMAC, net.IP{10, 1, 0, 255}
	if f.to != nil {
		mac, ip = f.to.mac(), f.to.ip()
	}
	p := &packet{at: now(), flow: f}
	mu.Lock()
	id := len(packets)
	packets, f.packets = append(packets, p), append(f.packets, p)
	mu.Unlock()
	h := slices.Concat([]byte{0x45, 0, 0, 40, 0, 0, 0, 0, 64, 17, 0, 0}, f.from.ip(), ip)
	be.PutUint16(h[10:], checksum(h))
	syscall.Write(f.from.socket, slices.Concat(mac, f.from.mac(), []byte{8, 0}, h, be.AppendUint16(nil, uint16(f.port)), []byte{0x30, 0x39, 0, 20, 0, 0}, magic, be.AppendUint32(nil, uint32(id))))
}
func openSocket(name string, handle func([]byte, D)) int {
	s, _ := syscall.Socket(syscall.AF_PACKET, syscall.SOCK_RAW|syscall.SOCK_CLOEXEC, 0)
	i, err := net.InterfaceByName(name)
	if err != nil {
		panic(err)
	}
	syscall.SetsockoptInt(s, syscall.SOL_SOCKET, syscall.SO_RCVBUFFORCE, 16<<20)
	syscall.SetsockoptInt(s, syscall.SOL_PACKET, 23, 1) // PACKET_IGNORE_OUTGOING
	syscall.Bind(s, &syscall.SockaddrLinklayer{Protocol: 0x0300, Ifindex: i.Index})
	go func() {
		b := make([]byte, 65536)
		for {
			if n, _ := syscall.Read(s, b); n > 14 {
				handle(b[:n], now())
			}
		}
	}()
	return s
}

// Virtual IPs move between guests.
type ownership struct {
	at    D
	owner *vm
}

var vips = []net.IP{{10, 1, 0, 250}, net.ParseIP("fd00::250")}
var owners []ownership

type request struct {
	at      D
	from    *vm
	ip      net.IP
	answers []byte
	times   []D
}

var requests []*request
var lastRequest = map[string]*request{}

func (v *vm) ip6() net.IP { return net.ParseIP(fmt.Sprintf("fd00::1:%x", v.host)) }
func (v *vm) ownsIP(ip net.IP) bool {
	mu.Lock()
	defer mu.Unlock()
	return ip.Equal(v.ip()) || ip.Equal(v.ip6()) || len(owners) > 0 && owners[len(owners)-1].owner == v && slices.ContainsFunc(vips, ip.Equal)
}
func (v *vm) sendARP(op byte, to, senderIP, targetMAC, targetIP []byte) {
	syscall.Write(v.socket, slices.Concat(to, v.mac(), []byte{8, 6, 0, 1, 8, 0, 6, 4, 0, op}, v.mac(), senderIP, targetMAC, targetIP))
}
func (v *vm) sendND(kind, flags byte, to, source, destination, target []byte) {
	body := slices.Concat([]byte{kind, 0, 0, 0, flags, 0, 0, 0}, target, []byte{kind - 134, 1}, v.mac())
	be.PutUint16(body[2:], checksum(slices.Concat(source, destination, []byte{0, 0, 0, 32, 0, 0, 0, 58}, body)))
	syscall.Write(v.socket, slices.Concat(to, v.mac(), []byte{0x86, 0xdd, 0x60, 0, 0, 0, 0, 32, 58, 255}, source, destination, body))
}
func (v *vm) requestIP(ip net.IP) {
	r := &request{at: now(), from: v, ip: ip}
	mu.Lock()
	requests, lastRequest[fmt.Sprint(v.index, ip)] = append(requests, r), r
	mu.Unlock()
	if len(ip) == 4 {
		v.sendARP(1, broadcastMAC, v.ip(), make([]byte, 6), ip)
	} else {
		v.sendND(135, 0, slices.Concat([]byte{0x33, 0x33, 0xff}, ip[13:]), v.ip6(), slices.Concat(net.ParseIP("ff02::1:ff00:0")[:13], ip[13:]), ip)
	}
}
func (v *vm) recordAnswer(ip net.IP, host byte, at D) {
	mu.Lock()
	if r := lastRequest[fmt.Sprint(v.index, ip)]; r != nil {
		r.answers, r.times = append(r.answers, host), append(r.times, at)
	}
	mu.Unlock()
}

var announcements = map[string][]D{}

func (v *vm) recordAnnouncement(ip net.IP, host byte, at D) {
	mu.Lock()
	key := fmt.Sprint(v.index, ip, host)
	announcements[key] = append(announcements[key], at)
	mu.Unlock()
}
func (v *vm) receive(b []byte, at D) {
	if b[0]&1 == 0 && !bytes.Equal(b[:6], v.mac()) {
		return
	}
	switch be.Uint16(b[12:]) {
	case 0x0806:
		if b[21] == 1 && v.ownsIP(b[38:42]) && !bytes.Equal(b[28:32], b[38:42]) {
			v.sendARP(2, b[22:28], b[38:42], b[22:28], b[28:32])
		} else if bytes.Equal(b[28:32], b[38:42]) {
			v.recordAnnouncement(b[28:32], b[27], at)
		} else if b[21] == 2 && b[0]&1 == 0 {
			v.recordAnswer(b[28:32], b[27], at)
		}
	case 0x86dd:
		if len(b) >= 78 && b[54] == 135 && v.ownsIP(b[62:78]) {
			v.sendND(136, 0x60, b[6:12], b[62:78], b[22:38], b[62:78])
		} else if len(b) >= 86 && b[54] == 136 && b[0]&1 == 0 {
			v.recordAnswer(b[62:78], b[85], at)
		} else if len(b) >= 86 && b[54] == 136 {
			v.recordAnnouncement(b[62:78], b[85], at)
		}
	case 0x0800:
		if i := bytes.Index(b, magic); i > 0 {
			mu.Lock()
			defer mu.Unlock()
			p := packets[be.Uint32(b[i+8:])]
			if p.flow.from.vni != v.vni {
				report("leak", at, "vm %d to vm %d", p.flow.from.index, v.index)
			} else if first, ok := p.receipts[v.index]; ok {
				if v.isSettled(p.at, at) {
					report("duplicate at guest", at, "vm %d, first at %v, hops %v", v.index, first, p.hops)
				}
			} else {
				if p.receipts == nil {
					p.receipts = map[int]D{}
				}
				p.receipts[v.index] = at
			}
		}
	}
}

var plaintextCount, tcpCount atomic.Int64

func recordHop(b []byte, at D) {
	if be.Uint16(b[12:]) != 0x0800 {
		return
	}
	if b[23] == 6 {
		if tcpCount.Add(1); bytes.Contains(b, bytes.Repeat([]byte{255}, 16)) {
			plaintextCount.Add(1)
		}
	} else if i := bytes.Index(b, magic); i > 0 && b[23] == 17 {
		mu.Lock()
		p := packets[be.Uint32(b[i+8:])]
		p.hops, p.hopTimes = append(p.hops, [2]byte{b[29], b[33]}), append(p.hopTimes, at)
		mu.Unlock()
	}
}
func (v *vm) migrate(to int) {
	mu.Lock()
	from := v.stays[len(v.stays)-1].rack
	if from == to {
		to = (to + 1) % len(racks)
	}
	v.stays = append(v.stays, stay{now(), 1 << 60, to})
	mu.Unlock()
	var body map[string]any
	err := racks[from].call("/v1/vm/detach", map[string]any{"rack": from + 1, "vni": v.vni, "mac": net.HardwareAddr(v.mac()).String(), "migration": true}, &body)
	if err == nil {
		body["rack"] = to + 1
		err = racks[to].call("/v1/vm/attach", body, &body)
	}
	if err != nil {
		report("api", now(), "migrate %d: %v", v.index, err)
	}
	mu.Lock()
	v.stays[len(v.stays)-1].end = now()
	mu.Unlock()
}

const staticCount = 1500

var extraReflector = false

func renderInventory() {
	s := "asn: 65000\ntls_directory: " + *directory + "/pki\nreflectors:\n"
	for i, n := range reflectors {
		if i < 4 || extraReflector {
			s += fmt.Sprintf("  - {name: %s, router_id: 10.255.0.%d, listen: \"%s:1790\", site: %d}\n", n.name, i+1, n.ip, i/2%2)
		}
	}
	s += "switches:\n"
	for i, n := range switches {
		s += fmt.Sprintf("  - {name: %s, router_id: 10.0.0.%d, listen: \"%s:1800\", site: %d}\n", n.name, i+1, n.ip, i/4)
	}
	s += "rack_processes:\n"
	for i, n := range racks {
		var names, static []string
		for _, l := range links[i] {
			names = append(names, switches[l].name)
		}
		for j := range staticCount {
			static = append(static, fmt.Sprintf(`{vni: 300, mac: "02:00:00:%02x:%02x:%02x", ip: 10.%d.%d.%d, managed: %v}`, i+1, j/200, j%200, 10+i, j/200, j%200+1, j%2 == 0))
		}
		s += fmt.Sprintf("  - {name: %s, listen: \"%s:1900\", racks: [{id: %d, switches: [%s], vms: [%s]}]}\n", n.name, n.ip, i+1, strings.Join(names, ","), strings.Join(static, ","))
	}
	os.WriteFile("inventory.yaml", []byte(s), 0o644)
	runShell("%s deploy render inventory.yaml --output rendered", *binaryPath)
}
func addNodes(role, prefix string, count, base int) (list []*node) {
	for i := range count {
		n := &node{name: fmt.Sprint(prefix, i), role: role, octet: base + i, ip: fmt.Sprint("192.0.2.", base+i)}
		n.client = &http.Client{Timeout: 2 * sec, Transport: &http.Transport{MaxIdleConnsPerHost: 8, DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", n.socket()) }}}
		runShell(`mkdir -p /run/evpn/%[1]s; ip netns add %[1]s; ip link add %[1]s type veth peer name eth0 netns %[1]s
ip address add 192.0.2.254/32 dev %[1]s; ip link set %[1]s up; ip route add %[2]s dev %[1]s; echo 1 >/proc/sys/net/ipv4/conf/%[1]s/forwarding
printf 'address add %[2]s/32 dev eth0\nlink set lo up\nlink set eth0 up\nroute add default via 192.0.2.254 dev eth0 onlink\n' | ip -n %[1]s -b -`, n.name, n.ip)
		openSocket(n.name, recordHop)
		list, nodes = append(list, n), append(nodes, n)
	}
	return
}
func repeat(period D, f func()) {
	go func() {
		for t := time.NewTicker(period); !isStopped.Load(); <-t.C {
			f()
		}
	}()
}

type sample struct {
	start, end D
	count      int
	racks      map[int]int
}

var samples = map[*node][]sample{}

func (n *node) sampleTable() {
	var before, after struct {
		Serving   bool
		Pid       int
		Addresses int
	}
	var list []struct {
		MAC         string
		Rack        int
		WithdrawnAt any `json:"withdrawn_at"`
	}
	s := sample{start: now(), racks: map[int]int{}}
	if n.call("/v1/status", struct{}{}, &before) != nil || n.call("/v1/addresses", map[string]int{"vni": 100, "limit": 1000}, &list) != nil ||
		n.call("/v1/status", struct{}{}, &after) != nil || before.Pid != after.Pid {
		return
	}
	mu.Lock()
	hasServed := servedPids[before.Pid] && n.role == "switch" || before.Serving && after.Serving
	servedPids[before.Pid] = servedPids[before.Pid] || hasServed
	mu.Unlock()
	if !hasServed {
		return
	}
	for _, e := range list {
		if m, _ := net.ParseMAC(e.MAC); e.WithdrawnAt == nil {
			s.racks[int(m[5])] = e.Rack
		}
	}
	s.end, s.count = now(), after.Addresses
	mu.Lock()
	samples[n] = append(samples[n], s)
	mu.Unlock()
}

var servedPids = map[int]bool{}

type deadAttachment struct {
	span
	from, to int // octets; from 0 is any switch
}

var (
	deadAttachments []deadAttachment
	controlCuts     []span // some switches are not joined
	noPaths         []span // some racks have no path
	lossFree        []span
	areMovesHeld    atomic.Bool
)

func block(from, to []*node, isTwoWay bool) func() {
	rules := ""
	for _, a := range from {
		for _, b := range to {
			if a != b {
				rules += "rule OP from " + a.ip + " to " + b.ip + " blackhole priority 100\n"
				if isTwoWay {
					rules += "rule OP from " + b.ip + " to " + a.ip + " blackhole priority 100\n"
				}
			}
		}
	}
	apply := func(op string) { runShell("echo '%s' | ip -b -", strings.ReplaceAll(rules, "OP", op)) }
	apply("add")
	return func() { apply("del") }
}
func stopNodes(list []*node, isKill bool, disk string, duration D) {
	start := now()
	for _, n := range list {
		if isKill {
			n.kill()
			if disk != "" && n.role == "reflector" {
				runShell("rm -rf /var/lib/evpn/%[1]s; [ %[2]s = empty ] || cp -a /var/lib/evpn/%[1]s.old /var/lib/evpn/%[1]s", n.name, disk)
			}
		} else {
			n.command.Process.Signal(syscall.SIGSTOP)
		}
	}
	time.Sleep(duration)
	for _, n := range list {
		end := now()
		if isKill {
			n.start()
		} else {
			n.command.Process.Signal(syscall.SIGCONT)
		}
		mu.Lock()
		n.outages = append(n.outages, span{start, end})
		if n.role == "switch" {
			deadAttachments = append(deadAttachments, deadAttachment{span{start, end}, 0, n.octet})
		}
		mu.Unlock()
	}
}
func during(list *[]span, f func()) { s := now(); f(); *list = append(*list, span{s, now()}) }
func cut(from, to []*node, isTwoWay bool, duration D) {
	heal := block(from, to, isTwoWay)
	time.Sleep(duration)
	heal()
}
func applyConfig(list ...*node) {
	for _, n := range list {
		runShell("%s config apply %s/rendered/%s/%s.yaml --admin %s", *binaryPath, *directory, n.ip, n.name, n.socket())
	}
}
func withoutLoss(f func()) { during(&lossFree, func() { f(); time.Sleep(sec) }) }
func overlaps(list []span, from, to D) bool {
	return slices.ContainsFunc(list, func(s span) bool { return s.start <= to && from <= s.end })
}

func main() {
	flag.Parse()
	os.MkdirAll(*directory, 0o755)
	os.Chdir(*directory)
	runShell(`mkdir -p /var/lib/evpn; mount -t tmpfs none /run; mkdir -p data; mount --bind data /var/lib/evpn; ip link set lo up
echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6; echo 0 >/proc/sys/net/ipv4/conf/all/forwarding; echo 0 >/proc/sys/net/ipv4/conf/default/forwarding
%s cert --dir pki --reflector 10.255.0.1,10.255.0.2,10.255.0.3,10.255.0.4,10.255.0.5 --switch $(seq -s, -f 10.0.0.%%g 8)`, *binaryPath)
	reflectors, switches, racks = addNodes("reflector", "rr", 5, 1), addNodes("switch", "sw", 8, 10), addNodes("rack", "rack", 8, 100)
	renderInventory()
	spare := reflectors[4]
	rr := reflectors[:4:4]
	for _, n := range nodes {
		if n != spare {
			n.start()
		}
	}
	for _, n := range slices.Concat(rr, switches, racks) {
		runShell("%s deploy ready --admin %s --settled", *binaryPath, n.socket())
	}
	addVM := func(vni, host, rack int, hasTAP bool) *vm {
		v := &vm{index: len(vms), vni: vni, host: host, isManaged: host%2 == 0, stays: []stay{{0, 0, rack}}}
		vms = append(vms, v)
		body := map[string]any{"rack": rack + 1, "vni": vni, "mac": net.HardwareAddr(v.mac()).String(), "ip": v.ip().String(), "managed": v.isManaged}
		if hasTAP {
			v.tap = fmt.Sprint("tap", v.index)
			runShell("ip tuntap add %[1]s mode tap; ip link set %[1]s address %s mtu 1390 up", v.tap, net.HardwareAddr(v.mac()))
			v.socket = openSocket(v.tap, v.receive)
			body["tap"], body["netns"] = v.tap, fmt.Sprintf("/proc/%d/ns/net", os.Getpid())
		}
		if err := racks[rack].call("/v1/vm/attach", body, &body); err != nil {
			report("api", now(), "%v", err)
		}
		return v
	}
	for i := range 8 {
		anchors = append(anchors, addVM(100, 1+i, i, true))
	}
	for i := range 8 { // The second tenant has the same MACs and IPs in other racks.
		anchors = append(anchors, addVM(200, 1+i, (i+3)%8, true))
	}
	for i := range 8 {
		mobiles = append(mobiles, addVM(100, 20+i, i, true))
	}
	for i := range 120 {
		emulated = append(emulated, addVM(100, 40+i, i%8, false))
	}
	time.Sleep(3 * sec)
	for _, n := range rr {
		n.command.Process.Signal(syscall.SIGSTOP)
		runShell("cp -a /var/lib/evpn/%[1]s /var/lib/evpn/%[1]s.old", n.name)
		n.command.Process.Signal(syscall.SIGCONT)
	}
	time.Sleep(2 * sec)
	for i := range 8 {
		for _, offset := range []int{1, 2, 3, 4} {
			flows = append(flows, &flow{from: anchors[i], to: anchors[(i+offset)%8], port: 4000 + 17*len(flows)})
		}
		flows = append(flows, &flow{from: anchors[8+i], to: anchors[8+(i+1)%8], port: 5000 + i}, &flow{from: anchors[i], to: mobiles[i], port: 6000 + i})
	}
	for _, i := range []int{0, 1, 6, 12} {
		flows = append(flows, &flow{from: anchors[i], port: 7000 + i})
	}
	tick := 0
	repeat(10*ms, func() {
		for tick++; ; {
			for _, f := range flows {
				if f.to != nil || tick%2 == 0 {
					f.send()
				}
			}
			return
		}
	})
	for i, v := range mobiles {
		random := rand.New(rand.NewSource(*seed*100 + int64(i)))
		go func() {
			for time.Sleep(D(random.Intn(2000)) * ms); !areMovesHeld.Load(); time.Sleep(D(1300+random.Intn(1500)) * ms) {
				v.migrate(random.Intn(8))
			}
		}()
	}
	for part := range 4 {
		random := rand.New(rand.NewSource(*seed*1000 + int64(part)))
		zipf := rand.NewZipf(random, 1.1, 3, 29)
		repeat(40*ms, func() {
			if v := emulated[part*30+int(zipf.Uint64())]; !areMovesHeld.Load() {
				if v.migrate(random.Intn(8)); random.Intn(10) == 0 {
					time.Sleep(D(5+random.Intn(30)) * ms)
					v.migrate(random.Intn(8))
				}
			}
		})
	}
	vipRandom := rand.New(rand.NewSource(*seed))
	repeat(2300*ms, func() {
		if areMovesHeld.Load() {
			return
		}
		v := slices.Concat(anchors[4:8], mobiles[:2])[vipRandom.Intn(6)]
		mu.Lock()
		owners = append(owners, ownership{now(), v})
		mu.Unlock()
		for range 2 {
			v.sendARP(1, broadcastMAC, vips[0], make([]byte, 6), vips[0])
			v.sendND(136, 0x20, []byte{0x33, 0x33, 0, 0, 0, 1}, vips[1], net.ParseIP("ff02::1"), vips[1])
			time.Sleep(100 * ms)
		}
	})
	repeat(200*ms, func() {
		for i, v := range anchors[:4] {
			for _, ip := range []net.IP{vips[0], vips[1], mobiles[i].ip(), mobiles[i].ip6()} {
				v.requestIP(ip)
			}
		}
	})
	for _, n := range slices.Concat(reflectors, switches) {
		repeat(40*ms, n.sampleTable)
	}
	sw := func(list ...int) (r []*node) {
		for _, i := range list {
			r = append(r, switches[i])
		}
		return
	}
	isolate := func(list []*node, f func()) {
		s := now()
		during(&controlCuts, f)
		for _, n := range list {
			n.isolations = append(n.isolations, span{s, now()})
		}
	}
	blackhole := func(from, to []*node, isTwoWay bool, s, r int) {
		start := now()
		heal := block(from, to, isTwoWay)
		time.Sleep(2 * sec)
		deadAttachments = append(deadAttachments, deadAttachment{span{start, now()}, switches[s].octet, racks[r].octet})
		heal()
	}
	actions := map[string]func(){
		"idle":       func() { withoutLoss(func() { time.Sleep(2 * sec) }) },
		"link":       func() { blackhole(sw(0), racks[:1], true, 0, 0) },
		"link-up":    func() { blackhole(racks[2:3], sw(2), false, 2, 2) },
		"link-down":  func() { blackhole(sw(5), racks[1:2], false, 5, 1) },
		"kill":       func() { stopNodes(sw(1, 7), true, "", 2*sec) },
		"pause":      func() { stopNodes(sw(0, 6), false, "", 2500*ms) },
		"long-pause": func() { stopNodes(sw(1, 2), false, "", 6*sec) },
		"rr-kill":    func() { withoutLoss(func() { stopNodes(rr[:1], true, "empty", sec) }) },
		"rr-site":    func() { withoutLoss(func() { stopNodes(rr[2:], true, "old", 2*sec) }) },
		"rr-suspend": func() { withoutLoss(func() { stopNodes(rr[:2], false, "", 1200*ms) }) },
		"rr-pause":   func() { withoutLoss(func() { during(&controlCuts, func() { stopNodes(rr, false, "", 3*sec) }) }) },
		"rr-empty": func() {
			withoutLoss(func() { during(&controlCuts, func() { stopNodes(rr, true, "empty", 2*sec); time.Sleep(3 * sec) }) })
		},
		"rr-old": func() {
			withoutLoss(func() { during(&controlCuts, func() { stopNodes(rr, true, "old", 2*sec); time.Sleep(3 * sec) }) })
		},
		"suspend":     func() { withoutLoss(func() { isolate(sw(0, 1), func() { cut(sw(0, 1), rr, true, 1200*ms) }) }) },
		"isolate":     func() { withoutLoss(func() { isolate(sw(0, 1), func() { cut(sw(0, 1), rr, true, 5*sec) }) }) },
		"isolate-out": func() { withoutLoss(func() { isolate(sw(6, 7), func() { cut(sw(6, 7), rr, false, 4*sec) }) }) },
		"isolate-in":  func() { withoutLoss(func() { isolate(sw(4, 5), func() { cut(rr, sw(4, 5), false, 4*sec) }) }) },
		"tunnels":     func() { cut(sw(0, 1), sw(4, 5), true, 3*sec) },
		"tunnel-one":  func() { cut(sw(2, 3), sw(6, 7), false, 3*sec) },
		"alone":       func() { isolate(sw(2), func() { cut(sw(2), slices.Concat(rr, switches), true, 3*sec) }) },
		"mesh":        func() { withoutLoss(func() { during(&controlCuts, func() { cut(rr[:2], rr[2:], true, 4*sec) }) }) },
		"site": func() {
			during(&noPaths, func() {
				during(&controlCuts, func() { cut(slices.Concat(rr[:2], sw(0, 1, 2, 3)), slices.Concat(rr[2:], sw(4, 5, 6, 7)), true, 4*sec) })
			})
		},
		"headless-kill": func() {
			during(&controlCuts, func() {
				go func() { time.Sleep(sec); stopNodes(sw(3), false, "", 1500*ms) }()
				stopNodes(rr, true, "", 3*sec)
				time.Sleep(2 * sec)
			})
		},
		"power": func() {
			during(&noPaths, func() {
				during(&controlCuts, func() { stopNodes(slices.Concat(rr, switches), true, "", sec); time.Sleep(5 * sec) })
			})
		},
		"short-isolation": func() {
			withoutLoss(func() {
				during(&controlCuts, func() {
					for _, duration := range []D{100 * ms, 170 * ms, 250 * ms, 400 * ms} {
						cut(switches, rr, true, duration)
						time.Sleep(900 * ms)
					}
				})
			})
		},
		"link-flap": func() {
			for range 6 {
				cut(sw(4), racks[1:2], true, 220*ms)
				cut(sw(0), racks[:1], true, 220*ms)
				time.Sleep(300 * ms)
			}
		},
		"rr-rolling-empty": func() {
			withoutLoss(func() {
				during(&controlCuts, func() {
					for _, n := range rr {
						stopNodes([]*node{n}, true, "empty", 300*ms)
					}
					time.Sleep(2 * sec)
				})
			})
		},
		"kill-during-resync": func() {
			during(&controlCuts, func() {
				stopNodes(rr[:2], true, "empty", 500*ms)
				stopNodes(sw(0, 3), true, "", 300*ms)
				stopNodes(rr[2:], true, "old", 500*ms)
				time.Sleep(3 * sec)
			})
		},
		"link-while-isolated": func() {
			isolate(sw(0, 1, 2, 3, 4, 5, 6, 7), func() {
				heal := block(switches, rr, true)
				time.Sleep(sec)
				cut(sw(0), racks[:1], true, 2*sec)
				time.Sleep(sec)
				heal()
			})
		},
		"drain": func() {
			withoutLoss(func() {
				runShell("%s drain sw1 --admin /run/evpn", *binaryPath)
				stopNodes(sw(1), true, "", sec)
				runShell("%s deploy ready --admin %s --settled", *binaryPath, switches[1].socket())
			})
		},
		"restart": func() {
			withoutLoss(func() {
				// The harness is the service manager: it restarts a node that has exited.
				for _, n := range slices.Concat(rr, switches) {
					runShell("echo %d > %s.pid", n.command.Process.Pid, n.name)
				}
				var group sync.WaitGroup
				for _, n := range slices.Concat(rr, switches) {
					group.Go(func() {
						n.command.Wait()
						n.outages = append(n.outages, span{now() - 50*ms, now()})
						n.start()
					})
				}
				before := len(findings["command"])
				runShell(`mkdir -p /run/few; for n in /run/evpn/*; do [ $n = /run/evpn/rr4 ] || ln -sf $n/admin.sock /run/few/${n##*/}.sock; done; %s restart --all --admin /run/few --exec 'kill $(cat $EVPN_NODE.pid)' >restart.out 2>&1 || { cat restart.out; false; }`, *binaryPath)
				if len(findings["command"]) == before {
					group.Wait()
				}
			})
		},
		"config": func() {
			withoutLoss(func() {
				links[0], extraReflector = []int{0, 1, 2}, true
				renderInventory()
				applyConfig(rr...)
				spare.start()
				runShell("%s deploy ready --admin %s", *binaryPath, spare.socket())
				applyConfig(append(sw(0, 1, 2, 3, 4, 5, 6, 7), racks[0])...)
				time.Sleep(2 * sec)
				runShell("%s drain sw2 --rack 1 --admin /run/evpn; %[1]s drain rr4 --admin /run/evpn", *binaryPath)
				links[0], extraReflector = []int{0, 1}, false
				renderInventory()
				applyConfig(append(sw(0, 1, 2, 3, 4, 5, 6, 7), racks[0])...)
				applyConfig(rr...)
				spare.outages = append(spare.outages, span{0, 1 << 60})
				spare.kill()
				os.Remove(spare.socket())
			})
		},
	}
	time.Sleep(sec)
	for _, name := range strings.Split(*stepList, ",") {
		findingMutex.Lock()
		steps, stepNames = append(steps, span{now(), 0}), append(stepNames, name)
		findingMutex.Unlock()
		actions[name]()
		time.Sleep(2 * sec)
	}
	areMovesHeld.Store(true)
	time.Sleep(5 * sec)
	end := now()
	time.Sleep(300 * ms)
	isStopped.Store(true)
	time.Sleep(300 * ms)
	os.WriteFile("status.json", []byte(runShell("%s show status --json --admin /run/evpn || true", *binaryPath)), 0o644)
	for _, n := range nodes {
		if n.command != nil {
			n.kill()
		}
	}
	mu.Lock()
	analyze(end)
	os.Exit(0)
}

func analyze(end D) {
	maximum := map[string]map[string]D{}
	raise := func(figure string, at, value D) {
		step, _, _ := strings.Cut(findStep(at), "+")
		if maximum[step] == nil {
			maximum[step] = map[string]D{}
		}
		maximum[step][figure] = max(maximum[step][figure], value)
	}
	deliveredCount := 0
	for _, p := range packets {
		deliveredCount += min(1, len(p.receipts))
		into, edges := map[byte]int{}, map[[2]byte]int{}
		source := byte(racks[p.flow.from.rackAt(p.at)].octet)
		for i, h := range p.hops {
			into[h[1]]++
			edges[h]++
			switch {
			case h[1] == source:
				report("echo", p.at, "%v", p.hops)
			case h[1] >= 100 && into[h[1]] > 1:
				report("duplicate on links", p.at, "%v", p.hops)
			case p.flow.to != nil && into[h[1]] > 1, len(p.hops) > 40:
				report("loop", p.at, "%v", p.hops)
			}
			for _, d := range deadAttachments {
				if at := p.hopTimes[i]; p.flow.to != nil && int(h[1]) == d.to && (d.from == 0 || int(h[0]) == d.from) && d.start < at && at < d.end {
					if raise("dead", at, at-d.start); at > d.start+650*ms {
						report("sent to dead attachment", at, "%v", p.hops)
					}
				}
			}
		}
	}
	for _, f := range flows {
		receivers, limit, figure := []*vm{f.to}, 500*ms, "unicast"
		if f.to == nil {
			receivers, limit, figure = nil, sec, "broadcast"
			for _, v := range anchors {
				if v.vni == f.from.vni && v != f.from {
					receivers = append(receivers, v)
				}
			}
		} else if len(f.to.stays) > 1 {
			limit, figure = sec, "mobile"
		}
		for _, v := range receivers {
			first, lostCount := (*packet)(nil), 0
			for _, p := range f.packets {
				at, ok := p.receipts[v.index]
				if (!ok || at-p.at > 100*ms) && p.at < end {
					if lostCount++; first == nil {
						first = p
					}
				} else if first != nil {
					start := first.at
					at = max(at, p.at)
					for _, s := range noPaths {
						if overlaps([]span{s}, start, at) {
							start = max(start, s.end+500*ms)
						}
					}
					if figure == "mobile" {
						start = max(start, v.stays[v.findStay(p.at)].start)
						for _, s := range controlCuts {
							if overlaps([]span{s}, start, at) {
								start = max(start, s.end)
							}
						}
					}
					if raise(figure, first.at, at-start); at-start > limit {
						report("gap "+figure, first.at, "%v from rack %d to vm %d in rack %d, first hops %v", at-start, f.from.stays[0].rack, v.index, v.rackAt(at), first.hops)
					} else if figure == "unicast" && overlaps(lossFree, first.at, first.at) {
						report("loss without a data plane fault", first.at, "%d packets from rack %d to %d, hops %v", lostCount, f.from.stays[0].rack, v.rackAt(at), first.hops)
					}
					first, lostCount = nil, 0
				}
			}
		}
	}
	sampleCount, moveCount := 0, 0
	for _, v := range vms {
		moveCount += len(v.stays) - 1
	}
	for n, list := range samples {
		sampleCount += len(list)
		if last := list[len(list)-1]; last.end < end && n != reflectors[4] {
			report("final", end, "%s does not serve", n.name)
		}
		for _, s := range list {
			if s.count < 8*staticCount+len(vms) {
				report("address count", s.start, "%s has %d of %d", n.name, s.count, 8*staticCount+len(vms))
			}
		}
		for _, v := range vms {
			if v.vni != 100 {
				continue
			}
			known, lastReported := 0, -1
			for _, s := range list {
				rack, ok := s.racks[v.host]
				if !ok {
					report("lost address", s.start, "%s lacks vm %d", n.name, v.index)
					continue
				}
				find := func(from int) int {
					for i := from; i < len(v.stays) && v.stays[i].start <= s.end; i++ {
						if v.stays[i].rack == rack-1 {
							return i
						}
					}
					return -1
				}
				match := find(known)
				if match < 0 && n.role == "switch" && lastReported != known {
					lastReported = known
					report("stale override", s.start, "%s has vm %d (managed %v) in rack %d after %v", n.name, v.index, v.isManaged, rack-1, v.stays[max(0, known-2):min(known+2, len(v.stays))])
				}
				if match > known {
					known = match
					for _, o := range reflectors {
						_ = o
					}
				}
				if n.role == "reflector" && match >= 0 {
					// A stay that began and is seen within an isolation of all the rack's switches was advertised while cut off.
					st := v.stays[match]
					if !slices.ContainsFunc(links[st.rack], func(l int) bool {
						return !slices.ContainsFunc(switches[l].isolations, func(i span) bool { return i.start+500*ms < st.start && s.end < i.end-100*ms })
					}) {
						report("isolated advertisement", s.start, "%s has vm %d in rack %d", n.name, v.index, st.rack)
					}
				}
				if s.start > end && rack-1 != v.rackAt(end) {
					report("final", s.start, "%s has vm %d in rack %d", n.name, v.index, rack-1)
				}
				if n.role == "switch" && !overlaps(controlCuts, s.start-sec, s.start) && !overlaps(n.outages, s.start-sec, s.end) {
					due := v.findStay(s.start)
					for due > 0 && find(due) < 0 {
						if age := s.start - v.stays[due].start; !overlaps(controlCuts, v.stays[due].start, s.start) && !overlaps(n.outages, v.stays[due].start, s.end) {
							raise("move", s.start, age)
						}
						if s.start-v.stays[due].end > sec {
							report("late move", s.start, "%s has vm %d (managed %v) in rack %d, expected %v", n.name, v.index, v.isManaged, rack-1, v.stays[due])
							break
						}
						due--
					}
				}
			}
		}
	}
	answeredCount := 0
	for _, r := range requests {
		answeredCount += min(1, len(r.answers))
		owner, since := (*vm)(nil), D(0)
		if slices.ContainsFunc(vips, r.ip.Equal) {
			for _, o := range owners {
				if o.at <= r.at+200*ms {
					owner, since = o.owner, o.at
				}
			}
		} else {
			owner = mobiles[r.from.index]
		}
		if owner == nil || r.at < since+sec || overlaps(controlCuts, r.at-sec, r.at+200*ms) || r.at > end {
			continue
		}
		for i, host := range r.answers {
			if int(host) != owner.host {
				correction := D(-1)
				for _, at := range announcements[fmt.Sprint(r.from.index, r.ip, owner.host)] {
					if at > r.times[i] && correction < 0 {
						correction = at - r.times[i]
					}
				}
				report("wrong neighbor answer", r.times[i], "%v for vm %d is host %d, expected %d since %v, corrected after %v", r.ip, r.from.index, host, owner.host, since, correction)
			}
		}
		if len(r.answers) == 0 && overlaps(lossFree, r.at, r.at) && owner.isSettled(r.at-sec, r.at+200*ms) {
			report("unanswered request", r.at, "%v for vm %d, owner %d", r.ip, r.from.index, owner.index)
		}
	}
	if plaintextCount.Load() > 0 {
		report("plaintext", 0, "%d segments", plaintextCount.Load())
	}
	load, _ := os.ReadFile("/proc/loadavg")
	fmt.Printf("packets %d delivered %d moves %d samples %d requests %d answered %d tcp %d load %s", len(packets), deliveredCount, moveCount, sampleCount, len(requests), answeredCount, tcpCount.Load(), load)
	for i, name := range stepNames {
		m := maximum[name]
		fmt.Printf("%7.2f %-14s unicast %4d broadcast %4d mobile %4d move %4d dead %4d\n", steps[i].start.Seconds(), name, m["unicast"]/ms, m["broadcast"]/ms, m["mobile"]/ms, m["move"]/ms, m["dead"]/ms)
	}
	all := ""
	for kind, list := range findings {
		byStep := map[string]int{}
		fmt.Printf("== %s: %d\n", kind, len(list))
		for _, line := range list {
			all += kind + ": " + line + "\n"
			step, _, _ := strings.Cut(strings.Fields(line)[1], "+")
			if byStep[step]++; byStep[step] <= 2 {
				fmt.Println("  ", line)
			}
		}
		fmt.Println("  ", byStep)
	}
	os.WriteFile("findings.txt", []byte(all), 0o644)
}
