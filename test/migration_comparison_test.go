package test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/codec/packet"
)

var comparedMoveCount = flag.Int("compared-moves", 2, "number of moves per system in TestMigrationBesideFRR")

const (
	moveProbePort, moveProbeInterval = 9000, time.Millisecond
	// A move is measured from moveProbeLead probes before it until moveProbeTail have arrived after it.
	moveProbeLead, moveProbeTail = 20, 200
)

// movingVM is one address on two silent guests, of which only the current one counts. A client sends it numbered probes.
type movingVM struct {
	t      *testing.T
	client *net.UDPConn
	guests [2]*namespace
	// announcers holds a packet socket on each guest's eth0.
	announcers [2]int

	mutex sync.Mutex
	// isRunning tells which guests take probes, and arrivals when each number was taken.
	isRunning [2]bool
	arrivals  map[uint32][]time.Time
	current   int
	sentCount uint32
}

func newMovingVM(client *namespace, guests [2]*namespace) *movingVM {
	client.expectSuccess(fmt.Sprintf("ip neighbor replace 192.168.0.2 lladdr %v dev eth0", getGuestMAC(2)))
	vm := &movingVM{t: client.t, client: client.listenUDP(0), guests: guests, isRunning: [2]bool{true}}
	for index, guest := range guests {
		guest.expectSuccess("ip link set eth0 arp off")
		requireNoError(vm.t, guest.runInside(func() error {
			device, err := net.InterfaceByName("eth0")
			if err == nil {
				vm.announcers[index], err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
			}
			if err != nil {
				return err
			}
			vm.t.Cleanup(func() { unix.Close(vm.announcers[index]) })
			return unix.Bind(vm.announcers[index], &unix.SockaddrLinklayer{Ifindex: device.Index})
		}))
		go vm.receiveProbes(index, guest.listenUDP(moveProbePort))
	}
	return vm
}

func (vm *movingVM) receiveProbes(guest int, connection *net.UDPConn) {
	for buffer := make([]byte, 4); ; {
		if _, err := connection.Read(buffer); err != nil {
			return
		}
		vm.mutex.Lock()
		if number := binary.BigEndian.Uint32(buffer); vm.isRunning[guest] && vm.arrivals != nil {
			vm.arrivals[number] = append(vm.arrivals[number], time.Now())
		}
		vm.mutex.Unlock()
	}
}

// announceGuest sends RARP from the current guest, as a hypervisor does.
func (vm *movingVM) announceGuest() {
	_, err := unix.Write(vm.announcers[vm.current], packet.AppendRARP(nil, getGuestMAC(2)))
	requireNoError(vm.t, err)
}

// sendProbes sends until count more probes have arrived. The guest repeats its announcement while they are late.
func (vm *movingVM) sendProbes(count int) {
	countArrivals := func() int {
		vm.mutex.Lock()
		defer vm.mutex.Unlock()
		return len(vm.arrivals)
	}
	ticker, deadline := time.NewTicker(moveProbeInterval), time.Now().Add(waitTimeout)
	defer ticker.Stop()
	for expected, first := countArrivals()+count, vm.sentCount; countArrivals() < expected; vm.sentCount++ {
		if sentCount := int(vm.sentCount - first); sentCount > 2*count && sentCount%moveProbeTail == 0 {
			vm.announceGuest()
		}
		if (<-ticker.C).After(deadline) {
			vm.t.Fatalf("guest %d got fewer than %d probes in %v", vm.current, count, waitTimeout)
		}
		_, err := vm.client.WriteToUDP(binary.BigEndian.AppendUint32(nil, vm.sentCount), &net.UDPAddr{IP: net.IPv4(192, 168, 0, 2), Port: moveProbePort})
		requireNoError(vm.t, err)
	}
}

// moveResults accumulates the moves of one system.
type moveResults struct {
	gaps                      []time.Duration
	lostCount, duplicateCount int
}

// moveGuest stops the current guest and announces the other. With a pause, the fabric stops the delivery instead.
func (vm *movingVM) moveGuest(results *moveResults, pause func()) {
	vm.mutex.Lock()
	vm.arrivals, vm.isRunning[1-vm.current] = map[uint32][]time.Time{}, false
	vm.mutex.Unlock()
	vm.sendProbes(moveProbeLead)
	first := vm.sentCount
	if pause != nil {
		pause()
	}
	vm.mutex.Lock()
	vm.isRunning[vm.current], vm.isRunning[1-vm.current], vm.current = pause != nil, true, 1-vm.current
	vm.mutex.Unlock()
	vm.announceGuest()
	vm.sendProbes(moveProbeTail)
	end := vm.sentCount
	vm.sendProbes(moveProbeLead)

	vm.mutex.Lock()
	defer vm.mutex.Unlock()
	var instants []time.Time
	for number, arrivals := range vm.arrivals {
		if instants = append(instants, arrivals[0]); number >= first && number < end {
			results.lostCount, results.duplicateCount = results.lostCount-1, results.duplicateCount+len(arrivals)-1
		}
	}
	slices.SortFunc(instants, time.Time.Compare)
	longest := time.Duration(0)
	for index := range instants[1:] {
		longest = max(longest, instants[index+1].Sub(instants[index]))
	}
	results.gaps, results.lostCount = append(results.gaps, longest.Round(100*time.Microsecond)), results.lostCount+int(end-first)
}

func (results *moveResults) String() string {
	gaps := slices.Sorted(slices.Values(results.gaps))
	return fmt.Sprintf("%d moves, blackout p50 %v, p90 %v, max %v, %d probes lost, %d duplicates",
		len(gaps), gaps[len(gaps)/2], gaps[len(gaps)*9/10], gaps[len(gaps)-1], results.lostCount, results.duplicateCount)
}

// startFRRFabric starts a route reflector and three switches with kernel VXLAN, each with one guest.
func startFRRFabric(t *testing.T) *movingVM {
	const header = "router bgp 65000\n bgp router-id 192.0.2.%d\n no bgp default ipv4-unicast\n neighbor fabric peer-group\n neighbor fabric remote-as 65000\n" +
		" neighbor fabric timers connect 1\n %s\n address-family l2vpn evpn\n  neighbor fabric activate\n  %s\n exit-address-family\n"
	nodes := newGatewayFabric(t, "")
	startFRR(nodes.addUnderlayHost(10), fmt.Sprintf(header, 10, "bgp listen range 192.0.2.0/24 peer-group fabric", "neighbor fabric route-reflector-client"))
	var guests [3]*namespace
	for index := range guests {
		host := nodes.addUnderlayHost(20 + index)
		host.runScript(strings.ReplaceAll(readExample(t, "# Linux devices"), "192.0.2.20", fmt.Sprint("192.0.2.", 20+index)))
		frr := startFRR(host, fmt.Sprintf(header, 20+index, "neighbor 192.0.2.10 peer-group fabric", "advertise-all-vni\n  no dup-addr-detection"))
		guests[index] = addBridgedGuest(frr, min(1+index, 2))
		guests[index].expectSuccess("sysctl net.ipv6.conf.eth0.disable_ipv6=1")
		frr.waitForOutput("show bgp neighbors", []string{"BGP state = Established"})
	}
	return newMovingVM(guests[0], [2]*namespace(guests[1:]))
}

// startThreeSwitches is startFRRFabric with this product. The VM is attached to rack 2.
func (nodes *testFabric) startThreeSwitches() *movingVM {
	nodes.startNode("reflector", "reflector", strings.ReplaceAll(reflectorConfig, "[1, 2]", "[1, 2, 3]")+`  - {router_id: 10.0.0.3, address: "HOST:1804", racks: [3]}`)
	var guests [3]*namespace
	for index := range guests {
		id := index + 1
		nodes.startSwitch(id, fmt.Sprintf(`links: [{rack: %d, address: "HOST:%d"}]`, id, 1898+2*id))
		nodes.startNode("rack", fmt.Sprint("rack", id), fmt.Sprintf("listen: HOST:%d\nracks: [{id: %d, switches: [{router_id: 10.0.0.%[2]d, address: \"HOST:%d\"}]}]", 1898+2*id, id, 1798+2*id))
		guests[index] = newGuest(nodes.t, min(id, 2))
		guests[index].expectSuccess("sysctl net.ipv6.conf.eth0.disable_ipv6=1")
	}
	nodes.waitUntilSettled("rack1", "rack2", "rack3")
	nodes.attachGuest(guests[0], 1, "--vni 100 --managed")
	nodes.attachGuest(guests[1], 2, "--vni 100 --managed")
	return newMovingVM(guests[0], [2]*namespace(guests[1:]))
}

func (nodes *testFabric) movePreparedGuest(vm *movingVM, results *moveResults, isPaused bool) {
	from, to := 2+vm.current, 3-vm.current
	nodes.expectCommand(fmt.Sprintf("vm prepare --to-admin rack%d.sock --to-rack %[1]d --to-netns %s", to, vm.guests[1-vm.current].name)+formatVMFlags(from, 2), 0, "prepared")
	var pause func()
	if isPaused {
		client := client.NewUnix(filepath.Join(nodes.directory, fmt.Sprintf("rack%d.sock", from)))
		pause = func() {
			_, err := api.PauseVM.Call(nodes.t.Context(), client, api.VMName{Rack: fabric.RackID(from), VNI: 100, MAC: getGuestMAC(2)})
			requireNoError(nodes.t, err)
		}
	}
	vm.moveGuest(results, pause)
	nodes.expectCommand("vm detach --migration"+formatVMFlags(from, 2), 0, "detached")
}

// TestMigrationBesideFRR alternates between the systems, and logs their figures. It asserts no speed.
func TestMigrationBesideFRR(t *testing.T) {
	t.Parallel()
	requirePrograms(t, zebraPath, bgpdPath, "vtysh")
	nodes := newTestFabric(t)
	frrVM, ownVM := startFRRFabric(t), nodes.startThreeSwitches()
	var frr, prepared, paused moveResults
	// The first move of each is a warm-up.
	frrVM.moveGuest(&moveResults{}, nil)
	nodes.movePreparedGuest(ownVM, &moveResults{}, false)
	for range *comparedMoveCount {
		frrVM.moveGuest(&frr, nil)
		nodes.movePreparedGuest(ownVM, &prepared, false)
		nodes.movePreparedGuest(ownVM, &paused, true)
	}
	t.Logf("FRR: %v\nwithout a pause: %v\nwith a pause: %v", &frr, &prepared, &paused)
	if paused.lostCount > 0 || paused.duplicateCount+prepared.duplicateCount > 0 {
		t.Error("expected no duplicate, and no loss after a pause")
	}
}
